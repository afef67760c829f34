package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/txn"
)

// valueRun is a number of consecutive keys with equal sizes.
type valueRun struct{ count, storedBytes, valueBytes int }

// measureCopy returns the time that a scan takes to copy runs at bytesPerSecond, and their size. Each transfer takes 200 ms.
func measureCopy(t *testing.T, bytesPerSecond int64, runs []valueRun) (elapsed time.Duration, totalBytes int) {
	const latency, step = 200 * time.Millisecond, time.Millisecond
	m, valueBytes := newIdleMover(), map[string]int{}
	m.Tuning, m.Goal.BytesPerSecond = DefaultTuning, bytesPerSecond
	var page []ListedKey
	for _, run := range runs {
		for range run.count {
			key := fmt.Sprint(len(page))
			page, valueBytes[key], totalBytes = append(page, ListedKey{key, run.storedBytes}), run.valueBytes, totalBytes+len(key)+run.valueBytes
		}
	}
	p := &phase{mover: m, state: &cluster.State{}}
	p.addScan(txn.CopyRows, 0, 1, nil)
	s, running := p.scans[0], map[time.Duration][]*Action{}
	for s.isStarted, s.isListed, s.pages = true, true, [][]ListedKey{page}; !s.isComplete(); m.now += step {
		require.Less(t, m.now, 10*time.Minute)
		require.Less(t, m.now-p.getProgressTime(), m.Tuning.AbortTimeout, "the move would be aborted")
		p.startActions()
		running[m.now+latency], m.actions = m.actions, nil
		for _, action := range running[m.now] {
			readBytes := 0
			for _, key := range action.Request.Transfer.Keys {
				readBytes += valueBytes[key]
			}
			if action.Reply.Result = (&txn.Result{Operations: []txn.OperationResult{{Integer: int64(readBytes)}}}); readBytes > txn.MaxReadBytes {
				action.Reply.Result = &txn.Result{Failure: txn.FailureReadTooLarge}
			}
			m.CompleteAction(m.now, action)
		}
		delete(running, m.now)
	}
	require.EqualValues(t, totalBytes, m.Progress.CopiedBytes)
	return m.now, totalBytes
}

func TestCopyFollowsItsRateWhateverTheCompressionOfItsValues(t *testing.T) {
	const large, bytesPerSecond = 512 << 10, 4 << 20
	compressible, incompressible, small := valueRun{100, 100, large}, valueRun{40, large, large}, valueRun{2000, 1000, 1000}
	for name, runs := range map[string][]valueRun{
		"compressible first": {compressible, incompressible}, "compressible last": {incompressible, small, compressible},
		"alternating": {compressible, small, {1, 100, large}, small, incompressible, compressible, small},
	} {
		t.Run(name, func(t *testing.T) {
			elapsed, totalBytes := measureCopy(t, bytesPerSecond, runs)
			require.InEpsilon(t, bytesPerSecond, float64(totalBytes)/elapsed.Seconds(), 0.3)
		})
	}
}
