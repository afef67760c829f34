package api_test

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestUnreadLargeResultDoesNotDelaySmallResults(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		var callCount, answerCount atomic.Int32
		node := startNode(t, time.Hour, func(call txn.Call) {
			byteCount := 60 << 10
			if callCount.Add(1) == 1 {
				byteCount = testMemoryBytes / 4
			}
			answerLargeKeys(byteCount, &answerCount)(call)
		})
		blocker := node.sendWithoutReading("unary", newRead("large"))
		waitUntil(t, "the first result", func() bool { return answerCount.Load() == 1 })
		require.NoError(t, node.commitOn(name, newRead("large")))
		require.NoError(t, blocker.Close())
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}

func TestDroppedResultIsFetchedAgainAfterRefusal(t *testing.T) {
	var callCount, answerCount atomic.Int32
	node := startNode(t, time.Hour, func(call txn.Call) {
		if callCount.Add(1) == 3 {
			api.Complete(txn.Reply{Token: call.Token, Err: &txn.Error{Code: txn.CodeOverloaded}})
		} else {
			answerLargeKeys(testMemoryBytes/8+1, &answerCount)(call)
		}
	})
	blocker := node.sendWithoutReading("unary", newRead("large"))
	waitUntil(t, "the first result", func() bool { return answerCount.Load() == 1 })
	var group errgroup.Group
	request := newWrite("large")
	request.TimeoutMs = 60000
	group.Go(func() error { return node.commitOn("http", request) })
	waitUntil(t, "the dropped result", func() bool { return answerCount.Load() == 2 })
	require.NoError(t, blocker.Close())
	require.NoError(t, group.Wait())
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}

// startNodeWithPendingWrites returns a node whose unanswered writes leave no memory for a
// further large message, and a function that answers them. It commits later calls at once.
func startNodeWithPendingWrites(t *testing.T) (node *testNode, answerWrites func()) {
	const writeCount = testMemoryBytes/8/txn.MaxValueBytes - 1
	var (
		callCount atomic.Int32
		group     errgroup.Group
	)
	calls := make(chan txn.Call, writeCount)
	node = startNode(t, time.Hour, func(call txn.Call) {
		if callCount.Add(1) <= writeCount {
			calls <- call
		} else {
			apitest.CommitCall(call)
		}
	})
	for range writeCount {
		group.Go(func() error { return node.commitOn("unary", newLargeWrite()) })
	}
	waitUntil(t, "the pending writes", func() bool { return len(calls) == writeCount })
	return node, func() {
		for range writeCount {
			apitest.CommitCall(<-calls)
		}
		require.NoError(t, group.Wait())
	}
}

func TestWaitingLargeMessageDoesNotDelayMediumMessages(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		node, answerWrites := startNodeWithPendingWrites(t)
		errs := make(chan error, 2)
		defer answerWrites()
		go func() { errs <- node.commitOn("unary", newLargeWrite()) }()
		waitUntil(t, "a waiting message", node.service.HasWaitingLargeMessage)
		go func() { errs <- node.commitOn(name, newPut(bytes.Repeat([]byte{1}, 150<<10))) }()
		waitUntil(t, "the reply to the medium message", func() bool { return len(errs) > 0 })
		require.NoError(t, <-errs)
	})
}

func TestWaitForMessageMemoryCountsTowardTimeout(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		node, answerWrites := startNodeWithPendingWrites(t)
		request, errs := newLargeWrite(), make(chan error, 1)
		request.TimeoutMs = 1
		go func() { errs <- node.commitOn(name, request) }()
		waitUntil(t, "a waiting message", node.service.HasWaitingLargeMessage)
		time.Sleep(100 * time.Millisecond) // Exceeds TimeoutMs.
		var violation error
		if len(errs) == 0 {
			violation = errors.New("a message that waits for memory has no reply after its timeoutMs")
		}
		answerWrites()
		require.EqualError(t, <-errs, "OVERLOADED")
		knownbug.ExpectFailure(t, "large_message_late_refusal", violation)
	})
}
