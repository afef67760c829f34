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
	// frameOverheadBytes is the memory charged per frame besides its payload.
	frameOverheadBytes = 128
	noDeadline         = time.Duration(math.MaxInt64)
)

// queuedFrame is a frame in flight. The scheduler reuses it after its delivery.
type queuedFrame struct {
	arrival, sentAt time.Duration
	tag             uint64
	payload         []byte
	queue           *frameQueue
	next            *queuedFrame
}

// frameQueue holds the frames in flight on one connection, whose arrival times do not decrease.
type frameQueue struct {
	head, tail *queuedFrame
	deliver    FrameHandler
}

// queueHeap orders the queues that are not empty by their first arrival.
type queueHeap []*frameQueue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h queueHeap) Less(i, j int) bool { return h[i].head.arrival < h[j].head.arrival }
func (h *queueHeap) Push(value any)    { *h = append(*h, value.(*frameQueue)) }
func (h *queueHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}

// scheduler delivers frames at given host times, with one alarm for all. In a
// steady state it does not allocate.
type scheduler struct {
	alarm   *hrtimer.Alarm
	stopped chan struct{}
	// deliveryMutex keeps deliveries in order when two goroutines make them.
	deliveryMutex sync.Mutex
	due           []*queuedFrame // The batch that is being delivered.

	mutex       sync.Mutex
	queues      queueHeap
	unused      []*queuedFrame
	queuedBytes int
	// deadline is when the goroutine next inspects queues: in the past while it is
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
	for s.collectDueFrames() {
		for _, frame := range s.due {
			frame.queue.deliver(frame.sentAt, frame.tag, frame.payload)
			*frame = queuedFrame{}
		}
	}
}

func (s *scheduler) setManual(isManual bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isManual = isManual
	s.setDeadline(0)
}

// scheduleFrame appends frame to its queue.
func (s *scheduler) scheduleFrame(frame queuedFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount := len(frame.payload) + frameOverheadBytes
	if s.queuedBytes+byteCount > maxQueuedBytes {
		return
	}
	s.queuedBytes += byteCount
	if len(s.unused) == 0 {
		s.unused = append(s.unused, new(queuedFrame))
	}
	added, queue := s.unused[len(s.unused)-1], frame.queue
	*added, s.unused = frame, s.unused[:len(s.unused)-1]
	if queue.head == nil {
		queue.head = added
		heap.Push(&s.queues, queue)
	} else {
		queue.tail.next = added
	}
	if queue.tail = added; frame.arrival < s.deadline {
		s.setDeadline(frame.arrival)
	}
}

// collectDueFrames replaces s.due with the frames that have arrived, in order of
// arrival. If there is none, it arms the alarm and returns false.
func (s *scheduler) collectDueFrames() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unused, s.due = append(s.unused, s.due...), s.due[:0]
	if len(s.queues) == 0 || s.isClosed {
		s.deadline = noDeadline
		return false
	}
	for now := hrtimer.Now(); len(s.queues) > 0 && s.queues[0].head.arrival <= now; {
		queue := s.queues[0]
		s.due = append(s.due, queue.head)
		s.queuedBytes -= len(queue.head.payload) + frameOverheadBytes
		if queue.head = queue.head.next; queue.head == nil {
			heap.Pop(&s.queues)
		} else {
			heap.Fix(&s.queues, 0)
		}
	}
	if len(s.due) == 0 {
		s.setDeadline(s.queues[0].head.arrival)
		return false
	}
	s.deadline = 0
	return true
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
