package execution_test

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// The attempts form four chains, and together have ten times the size of all queues.
func TestEvictedAttemptsFreeTheirBatchesAndCommitAfterTheOutage(t *testing.T) {
	const blockedCount, valueBytes = 160, 256 << 10
	for _, restarts := range []bool{false, true} {
		layout := protocoltest.NewLayout(1, 2)
		r := newReplica(t, layout, 0)
		r.context.QueueBytes, r.downGroups = 4<<20, []int{1}
		var blocked []sentAttempt
		var keys []string
		var batches []weak.Pointer[byte]
		for index := range blockedCount {
			tag := fmt.Sprint(index % 4)
			for layout.GetKeyGroup(tag) != 0 {
				tag += "x"
			}
			put := txn.Operation{Kind: txn.Put, Key: fmt.Sprintf("{%s}/%d", tag, index), Value: bytes.Repeat([]byte{byte(index)}, valueBytes)}
			attempt := r.deliverOperations(append([]txn.Operation{put}, newAdds(layout, 1)...)...)
			batches, attempt.Batch = append(batches, weak.Make(&attempt.Data[0])), &wire.Batch{Ref: attempt.Ref}
			blocked, keys = append(blocked, attempt), append(keys, put.Key)
		}
		r.runFor(20 * time.Second)
		runtime.GC()
		retainedBytes := 0
		for _, batch := range batches {
			if batch.Value() != nil {
				retainedBytes += valueBytes
			}
		}
		if require.Less(t, retainedBytes, r.context.QueueBytes/2); restarts {
			r.restartExecutor()
		}
		r.deliverPut()
		require.Len(t, r.runFor(settlingTime).listResults(), 1)

		r.downGroups = nil
		for _, attempt := range blocked {
			r.receiveEmptyReport(attempt, 1)
		}
		r.runFor(20 * time.Second)
		for index, key := range keys {
			require.Equal(t, valueBytes, bytes.Count(r.spaces[state.DataSpace][key].Value, []byte{byte(index)}), "key %s", key)
		}
		require.Empty(t, r.listPending())
	}
}

func TestEvictedStepsAreLoadedWithinTheMemory(t *testing.T) {
	r := newSmallReplica(t)
	r.downGroups = []int{1}
	var blocked []sentAttempt
	for range 200 {
		blocked = append(blocked, r.deliverPut(1))
	}
	r.runFor(20 * time.Second)
	for _, attempt := range blocked {
		r.receiveEmptyReport(attempt, 1)
	}
	for range 1000 {
		r.runTick()
		require.Less(t, r.loadedBytes-len(r.spaces[state.DataSpace])*(32<<10), r.context.QueueBytes/4, "the bytes that are loaded but not applied")
	}
	require.Equal(t, len(blocked), len(r.spaces[state.DataSpace])) //nolint:testifylint // Len would print the values.
}

// The restart omits the steps of the second task, and eviction stops after the first. Loading those steps resumes it.
func TestLoadedStepsAreNotEvictedAgain(t *testing.T) {
	r := newSmallReplica(t)
	r.context.QueueBytes, r.downGroups = 512<<10, []int{1}
	var blocked []sentAttempt
	for range 9 {
		blocked = append(blocked, r.deliverPut(1))
	}
	r.runFor(20 * time.Second)
	r.restartExecutor()
	r.deliverPut(1)
	r.runFor(2 * r.tuning.DeferDelay)
	r.receiveEmptyReport(blocked[1], 1)
	r.runFor(settlingTime)
	require.Equal(t, 1, len(r.spaces[state.DataSpace])) //nolint:testifylint // Len would print the values.
}
