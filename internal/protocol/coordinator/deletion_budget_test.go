package coordinator_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

func (h *harness) setLowOnSpace(group int) { h.context.View.Groups[group].LowSpaceSlot = math.MaxInt64 }

// runDeletions submits a deletion every millisecond, answers all attempts, and returns the number of commits.
func (h *harness) runDeletions(duration time.Duration) (commitCount int) {
	for range duration / time.Millisecond {
		h.submitCall(txn.Call{Request: h.newRequest(txn.Delete)})
		h.runTick()
		for len(h.attempts) > 0 {
			h.sendResult(h.takeAttempt())
		}
		for len(h.replies) > 0 {
			if reply := h.takeReply(); reply.Err == nil {
				commitCount++
			} else {
				require.Equal(h.t, txn.CodeOverloaded, reply.Err.Code)
				require.Contains(h.t, reply.Err.Message, "nearly full")
			}
		}
	}
	return commitCount
}

func TestDeletionsFollowTheRateOfTheirHomeGroup(t *testing.T) {
	const resultBytes = 120
	h := newHarness(t)
	h.context.View.Groups[otherGroup].DeletionRate = 1
	require.Greater(t, h.runDeletions(time.Second), 900)

	h.context.View.Groups[homeGroup].DeletionRate = 100 * resultBytes
	h.runDeletions(2 * time.Second)
	for range 3 {
		require.InDelta(t, 300, h.runDeletions(3*time.Second), 45)
	}
	require.True(t, h.isRequestAdmitted(h.newRequest(txn.Get)))

	h.context.View.Groups[homeGroup].DeletionRate = 0
	require.Greater(t, h.runDeletions(time.Second), 900)
}

func TestVersion5LimitsTheDeletionsOfAGroupThatIsLowOnSpace(t *testing.T) {
	h := newHarness(t)
	h.context.RequestWindow = 5 * time.Minute
	h.setLowOnSpace(homeGroup)
	h.runDeletions(2 * time.Second)
	require.InDelta(t, 500, h.runDeletions(3*time.Second), 100)
}

func TestDeletionThatReadsReservesItsLargestResult(t *testing.T) {
	h := newHarness(t)
	h.context.View.Groups[homeGroup].DeletionRate = txn.MaxValueBytes
	h.runFor(time.Minute)
	for range 10 {
		h.submitCall(txn.Call{Request: &txn.Request{ID: h.newRequest(txn.Get).ID, Operations: []txn.Operation{{Kind: txn.Get, Key: homeKey}, {Kind: txn.Delete, Key: homeKey}}}})
	}
	require.Equal(t, 2, h.getAdmittedCount())
	for range 10 {
		h.sendResult(h.takeAttempt())
		require.Nil(t, h.takeReply().Err)
	}
}

func TestVersion5ChargesNoOutputsAgainstADiskOfUnknownSize(t *testing.T) {
	h := newHarness(t)
	h.context.RequestWindow = 5 * time.Minute
	h.setLowOnSpace(homeGroup)
	h.runFor(time.Minute)
	for range 10 {
		h.submitCall(txn.Call{Request: &txn.Request{ID: h.newRequest(txn.Get).ID, Operations: []txn.Operation{{Kind: txn.Get, Key: homeKey}, {Kind: txn.Delete, Key: homeKey}}}})
	}
	require.Equal(t, 10, h.getAdmittedCount())
}

func TestDeletionsOfLongKeysAreLimitedByTheirRequestSize(t *testing.T) {
	h := newHarness(t)
	h.context.RequestWindow = 5 * time.Minute
	h.context.View.Groups[homeGroup].DeletionRate = 5000
	h.runFor(time.Minute)
	submitDeletion := func(keyCount int) {
		request := h.newRequest(txn.Delete)
		request.Operations = append(request.Operations[:1], slices.Repeat([]txn.Operation{{Kind: txn.Delete, Key: strings.Repeat("k", 1000)}}, keyCount)...)
		h.submitCall(txn.Call{Request: request})
	}
	submitDeletion(1000)
	lookup := h.takeAttempt()
	require.Less(t, len(lookup.program), 128)
	h.sendLookupMiss(lookup)
	require.Contains(t, h.requireError(txn.CodeUnavailable).Err.Message, "delete fewer keys")

	for range 3 {
		submitDeletion(200)
	}
	require.Equal(t, 2, h.getAdmittedCount(), "the lookup and one deletion")
}

func TestDeletionsOfLongKeysAreLimitedOutsideTheirHomeGroup(t *testing.T) {
	const callCount = 3
	h := newHarness(t)
	h.context.RequestWindow = 5 * time.Minute
	h.context.View.Groups[otherGroup].DeletionRate = 5000
	h.runFor(time.Minute)
	deletion := txn.Operation{Kind: txn.Delete, Key: protocoltest.FindGroupKey(h.context.Layout, otherGroup) + strings.Repeat("k", 1000)}
	for range callCount {
		request := h.newRequest(txn.Delete)
		request.Operations = append(request.Operations[:1], slices.Repeat([]txn.Operation{deletion}, 200)...)
		h.submitCall(txn.Call{Request: request})
	}
	require.Equal(t, 1, h.getAdmittedCount(), "each call uses up the rate of the other group")

	h.runFor(time.Minute)
	admittedCount := h.getAdmittedCount()
	request := h.newRequest(txn.Delete)
	request.Operations = append(request.Operations[:1], deletion)
	h.submitCall(txn.Call{Request: request})
	require.Equal(t, admittedCount+1, h.getAdmittedCount(), "the debt is paid")
}

func TestKeysOfADeletePrefixAreLimitedOutsideTheHomeGroup(t *testing.T) {
	const callCount = 3
	h := newHarness(t)
	h.context.View.Groups[otherGroup].DeletionRate = 1
	for range callCount {
		request := h.newRequest(txn.Delete)
		request.Operations[1] = txn.Operation{Kind: txn.DeletePrefix, Key: "{" + otherKey + "}"}
		h.submitCall(txn.Call{Request: request})
	}
	var violation error
	if h.getAdmittedCount() == callCount {
		violation = errors.New("all calls are admitted, although the keys of one can exceed the rate of the other group")
	}
	knownbug.ExpectFailure(t, "batched_deletions_fill_disk", violation)
}
