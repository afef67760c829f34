package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// The results of repeatedGetAttemptCount attempts have five times the size of all queues.
const (
	repeatedGetAttemptCount = 100
	repeatedGetCount        = 400
	repeatedValueBytes      = 500
	repeatedResultBytes     = repeatedGetCount * repeatedValueBytes
)

func newRepeatedGetReplica(t *testing.T, layout topology.Layout, region int) *replica {
	r := newReplica(t, layout, layout.GetNode(region, 0))
	r.context.QueueBytes, r.context.RequestWindow = 4<<20, time.Hour
	return r
}

// deliverRepeatedGets delivers writes to distinct partitions, each of which repeatedly gets a value of group 1.
func (r *replica) deliverRepeatedGets(attemptsPerSlot int) (attempts []sentAttempt) {
	gets := slices.Repeat([]txn.Operation{{Kind: txn.Get, Key: protocoltest.FindGroupKey(r.context.Layout, 1)}}, repeatedGetCount)
	for suffix := 0; len(attempts) < repeatedGetAttemptCount; suffix++ {
		if key := fmt.Sprint("key", suffix); r.context.Layout.GetKeyGroup(key) == 0 {
			attempts = append(attempts, r.newAttempt(len(attempts), append([]txn.Operation{{Kind: txn.Put, Key: key}}, gets...)))
			if len(attempts)%attemptsPerSlot == 0 {
				r.deliverAgain(0, attempts[len(attempts)-attemptsPerSlot:]...)
			}
		}
	}
	r.runFor(100 * time.Millisecond)
	return attempts
}

func (r *replica) receiveRepeatedValues(attempts []sentAttempt) {
	input := &txn.ReportInput{Keys: []txn.KeyState{{Value: make([]byte, repeatedValueBytes), Version: 1}}}
	for _, attempt := range attempts {
		r.receiveReport(attempt, 1, new(txn.Evaluation).BuildReport(protocoltest.NewProgram(r.context.Layout, attempt.plan, 1), input))
	}
}

// requireBoundedOutput runs r until it has applied writeCount writes, each of which produces outputBytes.
func (r *replica) requireBoundedOutput(writeCount, outputBytes int) {
	for resultCount, deadline := 0, r.context.Now+settlingTime; len(r.spaces[state.ResultSpace]) < writeCount; {
		appliedCount := len(r.spaces[state.ResultSpace])
		resultCount += len(traffic(r.runTick()).listResults())
		require.Less(r.t, (resultCount-appliedCount)*outputBytes, r.context.QueueBytes*3/4, "the bytes that are produced but not applied")
		require.Less(r.t, r.context.Now, deadline, "%d of %d writes are applied", appliedCount, writeCount)
	}
}

func TestLargeResultsOfSmallTasksWaitForTheStore(t *testing.T) {
	for name, test := range map[string]struct {
		attemptsPerSlot, missingReportCount int
		isReversed, expectsDeferral         bool
	}{
		"reports in order":           {attemptsPerSlot: 1},
		"reports in reverse order":   {attemptsPerSlot: 1, isReversed: true},
		"one slot":                   {attemptsPerSlot: repeatedGetAttemptCount, expectsDeferral: true},
		"oldest slot lacks a report": {attemptsPerSlot: 1, missingReportCount: 1, expectsDeferral: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRepeatedGetReplica(t, protocoltest.NewLayout(1, 2), 0)
			attempts := r.deliverRepeatedGets(test.attemptsPerSlot)[test.missingReportCount:]
			if test.isReversed {
				slices.Reverse(attempts)
			}
			r.receiveRepeatedValues(attempts)
			r.requireBoundedOutput(len(attempts), repeatedResultBytes)
			require.Equal(t, test.expectsDeferral, r.context.Counters[protocol.AttemptsDeferred] > 0)
		})
	}
}

func TestSmallResultPassesLargeResultsThatWait(t *testing.T) {
	layout := protocoltest.NewLayout(1, 2)
	r := newRepeatedGetReplica(t, layout, 0)
	attempts := r.deliverRepeatedGets(1)
	small := r.deliverOperations(newAdds(layout, 0, 1)...)
	r.runFor(100 * time.Millisecond)
	r.receiveRepeatedValues(attempts)
	r.receiveEmptyReport(small, 1)
	results := traffic(r.runOnce()).listResults()
	require.Less(t, len(results), len(attempts))
	require.True(t, small.decodeResult(t, results).IsCommitted())
}

// Each add copies the payload of the value that its predecessor wrote, which no task has loaded.
func TestRewrittenPayloadsWaitForTheStore(t *testing.T) {
	const addCount, payloadBytes = 300, 60_000
	r := newRepeatedGetReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.spaces[state.DataSpace]["key"] = txn.Row{Key: "key", Value: append([]byte("0 "), make([]byte, payloadBytes)...), Version: 1}
	for range addCount {
		r.deliverOperations(txn.Operation{Kind: txn.Add, Key: "key", Delta: 1})
	}
	r.requireBoundedOutput(addCount, payloadBytes)
}

func TestSuppliedResultsOfQueuedTasksWaitForTheStore(t *testing.T) {
	layout := protocoltest.NewLayout(3, 2)
	r, peer := newRepeatedGetReplica(t, layout, 0), newRepeatedGetReplica(t, layout, 1)
	r.deliverRepeatedGets(1)
	peer.receiveRepeatedValues(peer.deliverRepeatedGets(1))
	peer.deliverBatches(peer.orderedSlot + 1000)
	peer.runFor(settlingTime)
	r.context.View.Peers[peer.context.Region] = peer.GetProgress().Progress
	for end := r.context.Now + settlingTime; r.context.Now < end; { // The store of r applies nothing.
		protocoltest.AdvanceTime(r.context, 10*time.Millisecond)
		for _, m := range append(r.runOnce(), peer.runTick()...) {
			for _, receiver := range []*replica{r, peer} {
				if m.to == receiver.context.Self {
					receiver.handleMessage(m.from, m.body)
				}
			}
		}
	}
	suppliedBytes := int(r.context.Counters[protocol.AttemptsFromEffects]) * repeatedResultBytes
	require.Positive(t, suppliedBytes)
	require.Less(t, suppliedBytes, r.context.QueueBytes*3/4)
	r.runWithPeer(peer, 4*settlingTime)
	require.Equal(t, repeatedGetAttemptCount, len(r.spaces[state.ResultSpace])) //nolint:testifylint // Len would print the values.
}
