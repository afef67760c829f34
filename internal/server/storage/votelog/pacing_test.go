package votelog

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func TestSlowAppendsLowerTheRateOfBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latency atomic.Int64
		log := openTestLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".log") {
				time.Sleep(time.Duration(latency.Load()))
			}
			return nil
		})))
		measureRate := func(writeLatency time.Duration) float64 {
			latency.Store(int64(writeLatency))
			for range time.Second / writeLatency {
				require.NoError(t, log.Append(&state.LogWrite{Data: []byte("vote"), MaxSlot: 1}))
			}
			return log.disk.Pacer.GetRate()
		}
		idleRate := measureRate(2 * time.Millisecond)
		require.Less(t, measureRate(50*time.Millisecond), idleRate/10)
	})
}
