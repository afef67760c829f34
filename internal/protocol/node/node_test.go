package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// driver runs the only node of a cluster. It flushes only after an input and at
// Output.WakeAt, and its store stays empty, so a restart depends on the log.
// Package simulation tests clusters of several nodes.
type driver struct {
	*node.Node
	t   *testing.T
	now node.Time

	logChunks  [][]byte
	pendingLog *state.LogWrite
	logStalled bool
	replies    []txn.Reply
	wakeAt     time.Duration
	flushCount int
}

func startDriver(t *testing.T) *driver {
	d := &driver{t: t, now: node.Time{Wall: protocoltest.StartTime}}
	d.startNode()
	return d
}

func (d *driver) startNode() {
	config := node.Config{Layout: protocoltest.NewLayout(1, 1), RequestWindow: node.DefaultRequestWindow, Seed: uint64(d.flushCount), Trusted: d.Node == nil}
	var err error
	d.Node, err = node.New(config, node.Disk{LogChunks: d.logChunks}, d.now)
	require.NoError(d.t, err)
	d.pendingLog, d.wakeAt = nil, d.now.Monotonic
	d.runUntil(func() bool { return d.GetStatus().Ready })
}

func (d *driver) runStep() {
	if d.pendingLog != nil && !d.logStalled {
		d.logChunks, d.pendingLog, d.wakeAt = append(d.logChunks, d.pendingLog.Data), nil, 0
		d.CompleteLogWrite()
	}
	elapsed := max(d.wakeAt-d.now.Monotonic, 10*time.Microsecond)
	d.now = node.Time{Monotonic: d.now.Monotonic + elapsed, Wall: d.now.Wall + elapsed}
	output := d.Flush(d.now)
	d.flushCount++
	if d.replies, d.wakeAt = append(d.replies, output.Replies...), output.WakeAt; output.Log != nil {
		d.pendingLog = output.Log
	}
	for _, read := range append([]*state.ReadBatch(nil), output.Reads...) {
		d.CompleteRead(read)
		d.wakeAt = 0
	}
}

func (d *driver) runUntil(condition func() bool) {
	d.t.Helper()
	for deadline := d.now.Monotonic + time.Minute; !condition(); d.runStep() {
		require.Less(d.t, d.now.Monotonic, deadline, "timeout")
	}
}

func (d *driver) addToCounter(id txn.RequestID) txn.Reply {
	d.Submit(txn.Call{Request: &txn.Request{ID: id, Operations: []txn.Operation{{Kind: txn.Add, Key: "counter", Delta: 1}}}, Timeout: time.Second})
	d.replies, d.wakeAt = nil, 0
	d.runUntil(func() bool { return len(d.replies) > 0 })
	require.Len(d.t, d.replies, 1)
	return d.replies[0]
}

func (d *driver) requireCounter(expected int64, sequence uint64) *txn.Result {
	d.t.Helper()
	reply := d.addToCounter(protocoltest.NewRequestID(protocoltest.StartTime, sequence))
	require.Nil(d.t, reply.Err)
	require.Equal(d.t, expected, reply.Result.Operations[0].Integer)
	return reply.Result
}

func TestRestartRecoversCommitsAndResultsFromTheLog(t *testing.T) {
	d := startDriver(t)
	first := d.requireCounter(1, 1)
	second := d.requireCounter(2, 2)
	d.now.Wall -= time.Hour
	d.startNode()
	require.True(t, d.GetStatus().Rebuilding, "the store has not applied the slots from before the start")
	require.Equal(t, first, d.requireCounter(1, 1))
	require.Greater(t, d.requireCounter(3, 3).Versions[0].After, second.Versions[0].After)
}

func TestNoResultPrecedesTheLogSync(t *testing.T) {
	d := startDriver(t)
	d.logStalled = true
	reply := d.addToCounter(protocoltest.NewRequestID(protocoltest.StartTime, 1))
	require.Nil(t, reply.Result)
	require.True(t, reply.Err.IsOutcomeUnknown())
	d.runUntil(func() bool { return !d.GetStatus().Ready })

	d.logStalled = false
	d.runUntil(func() bool { return d.GetStatus().Ready })
	d.requireCounter(1, 1)
}

func TestDrainingNodeRefusesWithoutEffect(t *testing.T) {
	d := startDriver(t)
	d.SetDraining(true)
	require.Equal(t, txn.CodeUnavailable, d.addToCounter(protocoltest.NewRequestID(protocoltest.StartTime, 1)).Err.Code)
	require.False(t, d.GetStatus().Ready)
	d.SetDraining(false)
	d.requireCounter(1, 2)
}

func TestIdleNodeDoesNotWakeInEverySlot(t *testing.T) {
	d := startDriver(t)
	d.requireCounter(1, 1)
	const idleTime = 10 * time.Second
	flushCount, end := d.flushCount, d.now.Monotonic+idleTime
	d.runUntil(func() bool { return d.now.Monotonic >= end })
	require.Less(t, d.flushCount-flushCount, int(idleTime/state.SlotWidth)/2)
}
