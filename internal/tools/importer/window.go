package importer

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/client"
)

// The sizes are in slots. A request takes one for each maxBatchBytes, rounded to a multiple of minWindowSize.
const (
	minWindowSize = 1.0 / 16
	// initialWindowSize takes half of attemptTimeout at the slowest upload rate that a node accepts.
	initialWindowSize = 4
	// maxQueueingDelay is the latency above the lowest at which the window shrinks. Both omit the headroom of the stamp, which is
	// about a second longer for an idle group. A smaller window would only leave more groups idle.
	maxQueueingDelay = 600 * time.Millisecond
	// maxAttemptLatency shrinks a window of any size, because attempts that share a link would all time out together.
	maxAttemptLatency = attemptTimeout / 4
)

// window limits the requests in flight, and admits the oldest first. It doubles in a round
// trip in which all succeed promptly and halves in one in which none does, so that many load
// machines together keep a cluster busy without overloading it.
type window struct {
	// maxLag, if not 0, bounds how long after the first attempt of an unfinished request another request starts.
	maxLag time.Duration
	// minSlotCount is the least that a request takes. It is 1 by default, because a small request may have a large result.
	minSlotCount float64

	mutex         sync.Mutex
	requests      []*windowRequest // Unfinished, oldest first.
	size          float64
	inFlightCount float64 // In slots.
	peakCount     float64 // The highest inFlightCount so far.
	minLatency    time.Duration
	lastSuccessAt time.Time
}

// windowRequest keeps the position of a request in a window across its attempts.
type windowRequest struct {
	slotCount   float64
	isWaiting   bool
	isInFlight  bool
	firstSentAt time.Time
	admitted    chan struct{}
}

func newWindow() *window {
	return &window{minSlotCount: 1, size: initialWindowSize, minLatency: math.MaxInt64, lastSuccessAt: time.Now()}
}

// addRequest registers a request until removeRequest.
func (w *window) addRequest(byteCount int) *windowRequest {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := &windowRequest{slotCount: w.countSlots(byteCount), admitted: make(chan struct{}, 1)}
	w.requests = append(w.requests, request)
	return request
}

func (w *window) countSlots(byteCount int) float64 {
	return max(math.Round(float64(byteCount)/maxBatchBytes/minWindowSize)*minWindowSize, w.minSlotCount)
}

// resizeRequest changes the size of request, which is not waiting.
func (w *window) resizeRequest(request *windowRequest, byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slotCount := w.countSlots(byteCount)
	if request.isInFlight {
		w.inFlightCount += slotCount - request.slotCount
	}
	request.slotCount = slotCount
}

// getByteCount returns the size of the window in bytes.
func (w *window) getByteCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return int(w.size * maxBatchBytes)
}

func (w *window) removeRequest(request *windowRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.requests = slices.DeleteFunc(w.requests, func(other *windowRequest) bool { return other == request })
	w.admitRequests()
}

// acquireSlot waits until an attempt of request may be sent and returns that time.
func (w *window) acquireSlot(request *windowRequest) time.Time {
	w.mutex.Lock()
	request.isWaiting = true
	w.admitRequests()
	w.mutex.Unlock()
	<-request.admitted
	return time.Now()
}

// admitRequests needs w.mutex. A request that exceeds the window's size is sent alone.
func (w *window) admitRequests() {
	for index, request := range w.requests {
		if !request.isWaiting {
			continue
		}
		if w.inFlightCount > 0 && w.inFlightCount+request.slotCount > w.size {
			return
		}
		if request.firstSentAt.IsZero() {
			if index > 0 && w.maxLag != 0 && time.Since(w.requests[0].firstSentAt) > w.maxLag {
				return
			}
			request.firstSentAt = time.Now()
		}
		w.inFlightCount += request.slotCount
		w.peakCount = max(w.peakCount, w.inFlightCount)
		request.isWaiting, request.isInFlight = false, true
		request.admitted <- struct{}{}
	}
}

// releaseSlot ends an attempt, whose result is nil after an error, and returns the time since any request succeeded.
func (w *window) releaseSlot(request *windowRequest, sentAt time.Time, result *client.Result) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	latency, slotCount := time.Since(sentAt), request.slotCount
	minQueuedSize := initialWindowSize * min(slotCount, 1) // Queueing delay alone shrinks the window no further.
	succeeded, queueingDelay := result != nil, time.Duration(0)
	if succeeded {
		netLatency := max(latency-result.Trace.Headroom, 0) // The result may be that of an earlier attempt.
		w.minLatency, w.lastSuccessAt = min(w.minLatency, netLatency), time.Now()
		queueingDelay = netLatency - w.minLatency
	}
	switch {
	case !succeeded && latency > maxAttemptLatency: // Only a few rounds of timeouts fit in defaultStallTimeout, so each quarters what is in use.
		w.size = max(min(w.size, w.peakCount)-slotCount*3/4, minWindowSize)
	case !succeeded || latency > maxAttemptLatency:
		w.size = max(w.size-slotCount/2, minWindowSize)
	case queueingDelay > maxQueueingDelay && w.size >= minQueuedSize:
		w.size = max(w.size-slotCount/2, minQueuedSize)
	default:
		w.size = min(w.size+slotCount, max(w.size, 2*w.peakCount))
	}
	w.inFlightCount, request.isInFlight = w.inFlightCount-request.slotCount, false
	w.admitRequests()
	return time.Since(w.lastSuccessAt)
}
