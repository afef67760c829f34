package importer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

func TestWindowFollowsLatencyAndRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		runRoundTrip := func(latency time.Duration, succeeded bool) (stallTime time.Duration) {
			requests, sentAt := make([]*windowRequest, max(1, int(w.size))), time.Now()
			for index := range requests {
				requests[index] = w.addRequest(maxBatchBytes)
				w.acquireSlot(requests[index])
			}
			time.Sleep(latency)
			var result *client.Result
			if succeeded {
				result = new(client.Result)
			}
			for _, request := range requests {
				stallTime = w.releaseSlot(request, sentAt, result)
				w.removeRequest(request)
			}
			return stallTime
		}
		for _, factor := range []int{2, 4, 8, 16} {
			runRoundTrip(time.Second, true)
			require.Equal(t, float64(factor*initialWindowSize), w.size, "a long round trip is not a queue")
		}
		require.Zero(t, runRoundTrip(2*time.Second, true))
		require.Equal(t, 8.0*initialWindowSize, w.size, "queueing delay must halve the window")
		runRoundTrip(time.Second, false)
		require.Equal(t, 4.0*initialWindowSize, w.size, "refusals must halve the window")
		runRoundTrip(maxAttemptLatency+time.Millisecond, true)
		require.Equal(t, 2.0*initialWindowSize, w.size, "a latency over maxAttemptLatency must halve the window")
		for range 2 {
			runRoundTrip(2*time.Second, true)
			require.Equal(t, float64(initialWindowSize), w.size, "queueing delay alone must shrink the window no further")
		}
		for range 9 {
			runRoundTrip(time.Second, false)
		}
		require.Equal(t, 10*time.Second, runRoundTrip(time.Second, false))
		require.EqualValues(t, minWindowSize, w.size)
	})
}

// The first batch for an idle group is stamped over a second ahead.
func TestWindowTakesNoHeadroomForAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const decisionDelay = 100 * time.Millisecond
		w := newWindow()
		for round, headroom := range []time.Duration{100 * time.Millisecond, 1200 * time.Millisecond, 1200 * time.Millisecond} {
			requests, sentAt := make([]*windowRequest, int(w.size)), time.Now()
			for index := range requests {
				requests[index] = w.addRequest(maxBatchBytes)
				w.acquireSlot(requests[index])
			}
			time.Sleep(headroom + decisionDelay)
			for _, request := range requests {
				w.releaseSlot(request, sentAt, &client.Result{Trace: client.Trace{Headroom: headroom}})
				w.removeRequest(request)
			}
			require.EqualValues(t, 2*initialWindowSize<<round, w.size)
		}
	})
}
