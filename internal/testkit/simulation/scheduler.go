package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// scheduler is the true time, the event queue and the only source of
// randomness of a run. Events with equal times run in the order of scheduling.
type scheduler struct {
	*rand.Rand
	now        time.Duration
	heap       []event
	eventCount uint64
	// maxEventCount ends a run in which events multiply or time stands still. 0 is no limit.
	maxEventCount uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

func newScheduler(seed uint64) *scheduler {
	return &scheduler{Rand: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15))}
}

// scheduleEvent runs action after delay. The heap is typed because container/heap
// would allocate for each of the millions of events.
func (s *scheduler) scheduleEvent(delay time.Duration, action func()) {
	if s.eventCount++; s.eventCount == s.maxEventCount {
		panic(violation(fmt.Sprintf("no progress: the run has scheduled %d events", s.eventCount)))
	}
	added := event{s.now + max(delay, 0), s.eventCount, action}
	index := len(s.heap)
	s.heap = append(s.heap, added)
	for ; index > 0 && added.isBefore(&s.heap[(index-1)/2]); index = (index - 1) / 2 {
		s.heap[index] = s.heap[(index-1)/2]
	}
	s.heap[index] = added
}

func (s *scheduler) popEvent() event {
	size := len(s.heap) - 1
	first, moved := s.heap[0], s.heap[size]
	index := 0
	for child := 1; child < size; child = 2*index + 1 {
		if child+1 < size && s.heap[child+1].isBefore(&s.heap[child]) {
			child++
		}
		if !s.heap[child].isBefore(&moved) {
			break
		}
		s.heap[index], index = s.heap[child], child
	}
	s.heap[index] = moved
	s.heap[size] = event{}
	s.heap = s.heap[:size]
	return first
}

func (s *scheduler) runNextEvent() {
	next := s.popEvent()
	s.now = next.time
	next.action()
}

// runFor executes the events of the next duration of true time.
func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.heap) > 0 && s.heap[0].time <= end {
		s.runNextEvent()
	}
	s.now = end
}

// runUntil executes events until condition holds or timeout has passed, and
// reports whether it holds.
func (s *scheduler) runUntil(timeout time.Duration, condition func() bool) bool {
	const pollInterval = 20 * time.Millisecond
	for deadline := s.now + timeout; !condition(); s.runFor(pollInterval) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

func (s *scheduler) drawBool(probability float64) bool {
	return probability > 0 && s.Float64() < probability
}

// drawUniform returns a duration in [low, high].
func (s *scheduler) drawUniform(low, high time.Duration) time.Duration {
	return low + time.Duration(s.Int64N(int64(high-low)+1))
}

// drawLogUniform returns a duration in [low, high] with every order of
// magnitude equally likely.
func (s *scheduler) drawLogUniform(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), s.Float64()))
}

func (s *scheduler) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(s.ExpFloat64() * float64(mean))
}

func drawElement[T any](s *scheduler, elements ...T) T { return elements[s.IntN(len(elements))] }
