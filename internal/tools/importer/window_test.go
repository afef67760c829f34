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
		runRoundTrip(time.Second, true)
		require.EqualValues(t, 2*initialWindowSize, w.size, "a long round trip is not a queue")
		require.Zero(t, runRoundTrip(2*time.Second, true))
		require.EqualValues(t, initialWindowSize, w.size)
		for range 9 {
			runRoundTrip(time.Second, false)
		}
		require.Equal(t, 10*time.Second, runRoundTrip(time.Second, false))
		require.EqualValues(t, minWindowSize, w.size)
	})
}
