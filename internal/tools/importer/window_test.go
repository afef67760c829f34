package importer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
			for _, request := range requests {
				stallTime = w.releaseSlot(request, sentAt, succeeded)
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
