package importer

import (
	"math"
	"sync"
	"time"
)

const (
	minWindowSize     = 4
	initialWindowSize = 64
	// maxQueueingDelay is the latency above the lowest at which the window shrinks.
	maxQueueingDelay = 600 * time.Millisecond
)

// window limits the requests in flight. It doubles in a round trip in which all
// succeed promptly and halves in one in which none does, so that many load
// machines together keep a cluster busy without overloading it.
type window struct {
	mutex         sync.Mutex
	released      sync.Cond
	size          float64
	inFlightCount int
	peakCount     int // The highest inFlightCount so far.
	minLatency    time.Duration
	lastSuccessAt time.Time
}

func newWindow() *window {
	w := &window{size: initialWindowSize, minLatency: math.MaxInt64, lastSuccessAt: time.Now()}
	w.released.L = &w.mutex
	return w
}

// acquireSlot waits until a request may be sent and returns that time.
func (w *window) acquireSlot() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.inFlightCount >= int(w.size) {
		w.released.Wait()
	}
	w.inFlightCount++
	w.peakCount = max(w.peakCount, w.inFlightCount)
	return time.Now()
}

// releaseSlot ends a request and returns the time since any request succeeded.
func (w *window) releaseSlot(sentAt time.Time, succeeded bool) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	latency := time.Since(sentAt)
	if succeeded {
		w.minLatency, w.lastSuccessAt = min(w.minLatency, latency), time.Now()
	}
	if succeeded && latency-w.minLatency <= maxQueueingDelay {
		w.size = min(w.size+1, max(w.size, 2*float64(w.peakCount)))
	} else {
		w.size = max(w.size-0.5, minWindowSize)
	}
	w.inFlightCount--
	w.released.Signal()
	w.released.Signal() // The window may have grown by one.
	return time.Since(w.lastSuccessAt)
}
