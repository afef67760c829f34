package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// driver runs the only node of a cluster. It steps a role only for an input that is not
// lazy or at the time that it requested, and its store stays empty, so a restart depends
// on the log. Package simulation tests clusters of several nodes.
type driver struct {
	*node.Node
	t   *testing.T
	now node.Time

	inputs     [protocol.RoleCount][]protocol.Envelope
	wakeAt     [protocol.RoleCount]time.Duration
	logChunks  [][]byte
	pendingLog *state.LogWrite
	logStalled bool
	replies    []txn.Reply
	stepCount  int
}

func startDriver(t *testing.T) *driver {
	d := &driver{t: t, now: node.Time{Wall: protocoltest.StartTime}}
	d.startNode()
	return d
}

func (d *driver) startNode() {
	config := node.Config{Parameters: protocoltest.NewParameters(protocoltest.NewLayout(1, 1), 0), Tuning: node.DefaultTuning, Seed: uint64(d.stepCount)}
	config.Trusted = d.Node == nil
	config.RequestWindow = node.DefaultRequestWindow
	started, err := node.New(config, node.Disk{LogChunks: d.logChunks}, d.now)
	require.NoError(d.t, err)
	*d = driver{Node: started, t: d.t, now: d.now, logChunks: d.logChunks, stepCount: d.stepCount}
	d.runUntil(func() bool { return d.GetStatus().Ready })
}

func (d *driver) postInput(envelope protocol.Envelope) {
	if d.inputs[envelope.To] = append(d.inputs[envelope.To], envelope); envelope.Route != protocol.RouteLazy {
		d.wakeAt[envelope.To] = 0
	}
}

// runStep steps the role that is due first.
func (d *driver) runStep() {
	if d.pendingLog != nil && !d.logStalled {
		d.postInput(protocol.Envelope{To: protocol.RoleOrdering, Body: d.pendingLog})
		d.logChunks, d.pendingLog = append(d.logChunks, slices.Clone(d.pendingLog.Data)), nil
	}
	role := protocol.Role(slices.Index(d.wakeAt[:], slices.Min(d.wakeAt[:])))
	elapsed := max(d.wakeAt[role]-d.now.Monotonic, 10*time.Microsecond)
	d.now = node.Time{Monotonic: d.now.Monotonic + elapsed, Wall: d.now.Wall + elapsed}
	outputs, wakeAt := d.Step(role, d.now, d.inputs[role])
	d.inputs[role], d.wakeAt[role] = nil, wakeAt
	d.stepCount++
	for _, output := range outputs {
		if output.To != protocol.RoleDriver {
			d.postInput(output)
			continue
		}
		switch body := output.Body.(type) {
		case *protocol.Answers:
			d.replies = append(d.replies, body.Replies...)
		case *state.LogWrite:
			d.pendingLog = body
		case *state.ReadBatch:
			d.postInput(protocol.Envelope{To: role, Body: body})
		}
	}
}

func (d *driver) setDraining(isDraining bool) {
	d.postInput(protocol.Envelope{To: protocol.RoleCoordinator, Body: protocol.Draining(isDraining)})
}

func (d *driver) runUntil(condition func() bool) {
	d.t.Helper()
	for deadline := d.now.Monotonic + time.Minute; !condition(); d.runStep() {
		require.Less(d.t, d.now.Monotonic, deadline, "timeout")
	}
}

func (d *driver) addToCounter(id txn.RequestID) txn.Reply {
	request := &txn.Request{ID: id, Operations: []txn.Operation{{Kind: txn.Add, Key: "counter", Delta: 1}}}
	d.postInput(protocol.Envelope{To: protocol.RoleCoordinator, Body: protocol.Calls{{Request: request, Timeout: time.Second}}})
	d.replies = nil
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
	d.setDraining(true)
	require.Equal(t, txn.CodeUnavailable, d.addToCounter(protocoltest.NewRequestID(protocoltest.StartTime, 1)).Err.Code)
	require.False(t, d.GetStatus().Ready)
	d.setDraining(false)
	d.requireCounter(1, 2)
}

func TestIdleNodeDoesNotWakeInEverySlot(t *testing.T) {
	d := startDriver(t)
	d.requireCounter(1, 1)
	const idleTime = 10 * time.Second
	stepCount, end := d.stepCount, d.now.Monotonic+idleTime
	d.runUntil(func() bool { return d.now.Monotonic >= end })
	require.Less(t, d.stepCount-stepCount, int(idleTime/state.SlotWidth)/2)
}
