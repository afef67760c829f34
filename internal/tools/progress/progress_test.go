package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterLogsRecentRateAndTimeLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		meter := Start(&output, "loading", 1e9)
		for _, byteCount := range []int64{1e8, 3e8, 0} {
			meter.AddBytes(byteCount)
			time.Sleep(logInterval + time.Millisecond)
		}
		meter.Stop()
		require.Equal(t, "loading: 10% of 1000.0 MB, 10.0 MB/s, 1m30s left\nloading: 40% of 1000.0 MB, 30.0 MB/s, 20s left\n"+
			"loading: 40% of 1000.0 MB, 0.0 MB/s\n", output.String())
	})
}
