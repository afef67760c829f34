package emulation

import (
	"container/heap"
	"math"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

const (
	// maxQueuedBytes bounds the frames in flight to one node. Further frames are
	// dropped, as by a full router queue.
	maxQueuedBytes = 256 << 20
	// deliveryOverheadBytes is the memory charged per frame besides its data.
	deliveryOverheadBytes = 128
	noDeadline            = time.Duration(math.MaxInt64)
)

type delivery struct {
	arrival   time.Duration
	sequence  uint64 // Keeps deliveries with equal arrival times in FIFO order.
	byteCount int
	deliver   func()
}

type deliveryHeap []*delivery

func (h deliveryHeap) Len() int      { return len(h) }
func (h deliveryHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h deliveryHeap) Less(i, j int) bool {
	return h[i].arrival < h[j].arrival || h[i].arrival == h[j].arrival && h[i].sequence < h[j].sequence
}
func (h *deliveryHeap) Push(value any) { *h = append(*h, value.(*delivery)) }
func (h *deliveryHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}

// scheduler runs callbacks at given host times, with one alarm for all.
type scheduler struct {
	alarm   *hrtimer.Alarm
	stopped chan struct{}
	// deliveryMutex keeps deliveries in order when two goroutines make them.
	deliveryMutex sync.Mutex

	mutex       sync.Mutex
	queue       deliveryHeap
	queuedBytes int
	sequence    uint64
	// deadline is when the goroutine next inspects queue: in the past while it is
	// delivering, and noDeadline while the alarm is not armed.
	deadline time.Duration
	isManual bool // The alarm is not armed again.
	isClosed bool
}

func startScheduler() (*scheduler, error) {
	alarm, err := hrtimer.NewAlarm()
	if err != nil {
		return nil, err
	}
	s := &scheduler{alarm: alarm, stopped: make(chan struct{}), deadline: noDeadline}
	go func() {
		defer close(s.stopped)
		for alarm.Wait() {
			s.deliverDue()
		}
	}()
	return s, nil
}

func (s *scheduler) deliverDue() {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	for next := s.popDueDelivery(); next != nil; next = s.popDueDelivery() {
		next.deliver()
	}
}

func (s *scheduler) setManual(isManual bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isManual = isManual
	s.setDeadline(0)
}

func (s *scheduler) scheduleDelivery(arrival time.Duration, byteCount int, deliver func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount += deliveryOverheadBytes
	if s.queuedBytes+byteCount > maxQueuedBytes {
		return
	}
	s.queuedBytes += byteCount
	s.sequence++
	heap.Push(&s.queue, &delivery{arrival, s.sequence, byteCount, deliver})
	if arrival < s.deadline {
		s.setDeadline(arrival)
	}
}

// popDueDelivery returns the earliest delivery if it is due. Otherwise it arms
// the alarm and returns nil.
func (s *scheduler) popDueDelivery() *delivery {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(s.queue) == 0 || s.isClosed:
		s.deadline = noDeadline
		return nil
	case s.queue[0].arrival > hrtimer.Now():
		s.setDeadline(s.queue[0].arrival)
		return nil
	}
	s.deadline = 0
	next := heap.Pop(&s.queue).(*delivery)
	s.queuedBytes -= next.byteCount
	return next
}

func (s *scheduler) setDeadline(deadline time.Duration) {
	if s.deadline = deadline; !s.isManual {
		s.alarm.Reset(deadline - hrtimer.Now())
	}
}

func (s *scheduler) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.alarm.Close()
	<-s.stopped
}
