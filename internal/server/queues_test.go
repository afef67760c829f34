package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestInboxBoundsFramesAndCallsButNotCompletions(t *testing.T) {
	b := newInbox()
	require.True(t, b.pushFrame(receivedFrame{}, maxQueuedFrameBytes))
	require.False(t, b.pushFrame(receivedFrame{}, 1))
	require.Nil(t, b.pushCalls(make([]txn.Call, maxQueuedCalls)))
	require.Equal(t, txn.CodeOverloaded, b.pushCalls(make([]txn.Call, 1)).Code)
	require.True(t, b.pushEvent(event{log: &state.LogWrite{}}))
	require.Len(t, b.ready, 1)

	var batch inputs
	b.swapInputs(&batch)
	require.Equal(t, []int{1, maxQueuedCalls, 1}, []int{len(batch.frames), len(batch.calls), len(batch.events)})
	require.True(t, b.pushFrame(receivedFrame{}, 1))

	b.rejectInputs()
	require.False(t, b.pushFrame(receivedFrame{}, 1))
	require.False(t, b.pushEvent(event{}))
	require.Equal(t, txn.CodeUnavailable, b.pushCalls(make([]txn.Call, 1)).Code)
}

func TestInputPathDoesNotAllocate(t *testing.T) {
	b, calls := newInbox(), []txn.Call{{Token: new(int)}}
	var batch inputs
	var table callTable
	require.Zero(t, testing.AllocsPerRun(100, func() {
		b.pushFrame(receivedFrame{}, 100)
		_ = b.pushCalls(calls)
		b.swapInputs(&batch)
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

func TestLatencyWindowResolvesAndForgetsTheTail(t *testing.T) {
	window := newLatencyWindow()
	for range 99_980 {
		window.recordLatency(100 * time.Millisecond)
	}
	for range 20 {
		window.recordLatency(400 * time.Millisecond)
	}
	summary := window.getSummary(latencyInterval)
	require.InEpsilon(t, 100, summary.P99Ms, 0.01)
	require.InEpsilon(t, 400, summary.P9999Ms, 0.01)
	require.InEpsilon(t, 100_000, summary.ResultsPerS, 0.01)
	for interval := range time.Duration(latencyIntervalCount) {
		window.recordLatency(time.Millisecond)
		summary = window.getSummary((interval + 2) * latencyInterval)
	}
	require.InEpsilon(t, 1, summary.P9999Ms, 0.01)
	require.InEpsilon(t, 1, summary.ResultsPerS, 0.01)
}
