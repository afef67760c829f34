package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func newIdleMover() *Mover {
	m := NewMover(Config{Layout: topology.Layout{RegionCount: 3, GroupCount: 4}})
	m.view = &protocol.View{Health: slices.Repeat([]wire.Health{wire.Healthy}, m.Layout.NodeCount()), Groups: make([]wire.GroupStatus, m.Layout.GroupCount)}
	return m
}

// countCopiedKeys copies rows of rowBytes from group 0 to all others for duration. Each transfer ends at once.
func countCopiedKeys(m *Mover, rowBytes int, duration time.Duration) (keyCount int) {
	keys := make([]string, 100)
	for end := m.now + duration; m.now < end; m.now += 100 * time.Microsecond {
		transfer := &txn.Transfer{Kind: txn.CopyRows, Destination: 1 + m.random.IntN(m.Layout.GroupCount-1), Keys: keys}
		if flows := m.listFlows(transfer.Source, transfer.Destination); m.hasRoom(flows) {
			m.finishTransfer(flows, &Action{Request: &txn.Request{Transfer: transfer}}, m.chargeTransfer(flows, transfer, rowBytes*len(keys), rowBytes*len(keys)))
			keyCount += len(keys)
		}
	}
	return keyCount
}

func TestFlowsBoundTheKeysPerSecondOfOneSource(t *testing.T) {
	m := newIdleMover()
	countCopiedKeys(m, 100, 1300*time.Millisecond)
	require.InEpsilon(t, maxKeysPerSecond, countCopiedKeys(m, 100, time.Second), 0.03)
	m.view.Health[0] = wire.Silent
	require.InEpsilon(t, degradedKeysPerSecond, countCopiedKeys(m, 100, time.Second), 0.03)
}

func TestFlowStaysBelowTheRateThatOverloadedItsGroup(t *testing.T) {
	const rowBytes = 2000
	m := newIdleMover()
	countCopiedKeys(m, rowBytes, 2*time.Second)
	idleCount := countCopiedKeys(m, rowBytes, time.Second)
	require.Greater(t, idleCount*rowBytes, 100_000_000)
	m.view.Groups[0].QueueDelay = 2 * maxDelay
	require.Less(t, countCopiedKeys(m, rowBytes, time.Second)*rowBytes, minRate)
	m.view.Groups[0].QueueDelay = 0
	countCopiedKeys(m, rowBytes, time.Second)
	recoveredCount := countCopiedKeys(m, rowBytes, time.Second)
	require.Greater(t, recoveredCount, idleCount/2)
	require.Less(t, recoveredCount, idleCount*3/4)
}

func TestEachPhaseStartsAtTheInitialRate(t *testing.T) {
	m := newIdleMover()
	countCopiedKeys(m, 100, 3*time.Second)
	m.setState(&cluster.State{ShardMap: &shardMap{Revision: 1}}, 1)
	require.Less(t, countCopiedKeys(m, 100, adjustInterval)*keyCostBytes, initialRate/3)
}
