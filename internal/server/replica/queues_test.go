package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestMailboxBoundsPeerInputAndCallsButNotCompletions(t *testing.T) {
	const role = protocol.RoleOrdering
	m := mailbox{maxPeerBytes: 100}
	pushEnvelope := func(size int32) (droppedCount int) {
		droppedCount, _ = m.pushEnvelopes(role, []protocol.Envelope{{To: role, Size: size}, {To: protocol.RoleExecution, Size: size}})
		return droppedCount
	}
	require.Zero(t, pushEnvelope(1000), "an input larger than the bound still passes")
	require.Equal(t, 1, pushEnvelope(1))
	require.Zero(t, pushEnvelope(0))
	require.Nil(t, m.pushCalls(make([]txn.Call, minCallCapacity)))
	require.Equal(t, txn.CodeOverloaded, m.pushCalls(make([]txn.Call, 1)).Code)

	var batch inputs
	m.swapInputs(&batch)
	require.Equal(t, []protocol.Envelope{{To: role, Size: 1000}, {To: role}}, batch.envelopes)
	require.Len(t, batch.calls, minCallCapacity)
	require.Zero(t, pushEnvelope(1))

	m.rejectInputs()
	pushEnvelope(0)
	require.Equal(t, txn.CodeUnavailable, m.pushCalls(make([]txn.Call, 1)).Code)
	batch.resetInputs()
	m.swapInputs(&batch)
	require.Len(t, batch.envelopes, 1)
	require.Empty(t, batch.calls)
}

func TestMailboxKeepsFramesInOrderUpToItsBound(t *testing.T) {
	const frameCount = 100
	m := mailbox{maxPeerBytes: frameCount}
	for i := range frameCount + 1 {
		require.Equal(t, i < frameCount, m.pushFrame(1, protocol.Frame{Data: []byte{byte(i)}}))
	}
	require.True(t, m.isUrgent())
	var batch inputs
	m.swapInputs(&batch)
	require.Len(t, batch.envelopes, frameCount)
	for i, envelope := range batch.envelopes {
		require.Equal(t, []byte{byte(i)}, envelope.Body.(*protocol.Frame).Data)
	}
}

func TestOnlyTheFirstInputThatIsNotLazyWakesARole(t *testing.T) {
	var m mailbox
	isNewlyUrgent := func(role protocol.Role, route protocol.Route) bool {
		_, isNewlyUrgent := m.pushEnvelopes(role, []protocol.Envelope{{To: role, Route: route}})
		return isNewlyUrgent
	}
	require.False(t, isNewlyUrgent(protocol.RoleOrdering, protocol.RouteLazy))
	require.False(t, m.isUrgent())
	require.True(t, isNewlyUrgent(protocol.RoleOrdering, protocol.RoutePaced))
	require.False(t, isNewlyUrgent(protocol.RoleOrdering, protocol.RoutePaced))
	require.True(t, m.isUrgent())

	var batch inputs
	m.swapInputs(&batch)
	require.Len(t, batch.envelopes, 3)
	require.True(t, isNewlyUrgent(protocol.RoleNetwork, protocol.RouteLazy), "the network role must schedule a lazy message")
}

func TestInputPathDoesNotAllocate(t *testing.T) {
	m, calls, envelopes := mailbox{maxPeerBytes: 1000}, []txn.Call{{Token: new(int)}}, []protocol.Envelope{{Size: 100}}
	var batch inputs
	var table callTable
	require.Zero(t, testing.AllocsPerRun(100, func() {
		m.pushEnvelopes(protocol.RoleNetwork, envelopes)
		m.pushFrame(1, protocol.Frame{})
		_ = m.pushCalls(calls)
		m.swapInputs(&batch)
		reply := txn.Reply{Token: table.addCall(batch.calls[0], 0).Token}
		table.removeCall(&reply)
		batch.resetInputs()
	}))
}

func TestWorkerPoolNeverBlocksAndKeepsOrder(t *testing.T) {
	processed := make(chan int)
	pool := newWorkerPool(1, func(item int) { processed <- item })
	const itemCount = 3 * workerQueueLength
	for item := range itemCount {
		pool.submitItems(item)
	}
	for expected := range itemCount {
		require.Equal(t, expected, <-processed)
		pool.submitItems()
	}
	pool.stopWorkers()
}

func TestCallTableListsOnlyUnansweredCalls(t *testing.T) {
	var table callTable
	first := table.addCall(txn.Call{Token: "first"}, time.Second)
	table.addCall(txn.Call{Token: "second"}, 0)
	reply := txn.Reply{Token: first.Token}
	require.Equal(t, time.Second, table.removeCall(&reply))
	require.Equal(t, "first", reply.Token)
	require.Equal(t, []any{"second"}, table.listTokens())
	require.Panics(t, func() { table.removeCall(&txn.Reply{Token: first.Token}) })
}

func TestCallCapacityOfAMailboxGrowsWithItsMemory(t *testing.T) {
	m := mailbox{maxPeerBytes: 2 * minCallCapacity * peerBytesPerCall}
	for range 2 {
		require.Nil(t, m.pushCalls(make([]txn.Call, minCallCapacity)))
	}
	require.Equal(t, txn.CodeOverloaded, m.pushCalls(make([]txn.Call, 1)).Code)
}
