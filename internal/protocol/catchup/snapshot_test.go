package catchup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// disconnectPeer makes the peer in region silent, and returns the function that reverts that.
func (g *group) disconnectPeer(region int) (reconnectPeer func()) {
	view := g.context.View
	progress, health := view.Peers[region], view.Health[region]
	view.Peers[region], view.Health[region] = wire.Progress{}, wire.Silent
	return func() { g.context.View.Peers[region], g.context.View.Health[region] = progress, health }
}

// deleteNextRecord makes the peers in regions answer the replica's next request with Compacted.
func (g *group) deleteNextRecord(regions ...int) {
	for _, region := range regions {
		g.sources[region].compacted = g.executed + 1
	}
}

func TestRecordsComeFromThePeerThatIsHeardLast(t *testing.T) {
	g := newGroup(t, time.Second)
	for range 2 { // After the start, and after a later partition.
		g.deleteNextRecord(1, 2, 3)
		reconnectPeer := g.disconnectPeer(4)
		g.runFor(1500 * time.Millisecond)
		reconnectPeer()
		require.Zero(t, g.snapshotCount)
		g.requireCatchUp(time.Minute)
		require.False(t, g.IsWaitingForSnapshot())
		for region := 1; region < len(g.sources); region++ {
			g.sources[region].applied += 500
			g.context.View.Peers[region] = wire.Progress{Applied: g.sources[region].applied, Resolved: g.sources[region].applied}
		}
	}
}

func TestSnapshotIsRequestedAsSoonAsEveryPeerIsASource(t *testing.T) {
	g := newGroup(t, time.Second)
	g.deleteNextRecord(1, 2, 3, 4)
	reconnectPeer := g.disconnectPeer(4)
	g.runFor(time.Second)
	require.Zero(t, g.snapshotCount)
	require.True(t, g.IsWaitingForSnapshot())
	reconnectPeer()
	g.runFor(2 * roundTrip)
	require.Equal(t, 1, g.snapshotCount)
}

func TestFailedPeerDelaysOnlyTheFirstSnapshotRequest(t *testing.T) {
	g := newGroup(t, time.Second)
	g.deleteNextRecord(1, 2, 3)
	g.disconnectPeer(4)
	g.runFor(3 * time.Second)
	require.Equal(t, 1, g.snapshotCount)
	g.runFor(3 * time.Second)
	g.HandleInterruption(protocol.SnapshotInterruption{})
	g.runFor(roundTrip)
	require.Equal(t, 2, g.snapshotCount)
}

func TestSecondOutageAfterACatchUpWaitsForAllPeersAgain(t *testing.T) {
	g := newGroup(t, time.Second)
	for range 2 {
		g.deleteNextRecord(1, 2, 3)
		reconnectPeer := g.disconnectPeer(4)
		g.runFor(1500 * time.Millisecond)
		reconnectPeer()
		g.runFor(10 * time.Second)
		require.Zero(t, g.snapshotCount)
		require.Equal(t, g.sources[4].applied, g.executed)
		for region := 1; region < len(g.sources); region++ {
			g.sources[region].applied += 500
			g.context.View.Peers[region] = wire.Progress{Applied: g.sources[region].applied, Resolved: g.sources[region].applied}
		}
	}
}

func TestPeerThatIsFarBehindIsTheLastSourceOfASnapshot(t *testing.T) {
	g := newGroup(t, time.Minute)
	g.deleteNextRecord(1, 2, 3, 4)
	for region, lag := range map[int]time.Duration{1: 30 * time.Second, 2: time.Second} {
		g.sources[region].applied -= state.GetEndedSlot(lag)
		g.context.View.Peers[region] = wire.Progress{Applied: g.sources[region].applied, Resolved: g.sources[region].applied}
	}
	g.runFor(3 * time.Second)
	require.Equal(t, []topology.NodeID{2, 3, 4, 1}, g.snapshotSources)
}

// The two connected peers cannot decide another slot without this replica.
func TestStalledReplicaRequestsASnapshotOfItsDeliveredSlot(t *testing.T) {
	for _, test := range []struct {
		name            string
		isGroupBlocked  bool
		changePosition  func(position *catchup.Position)
		expectedSources []topology.NodeID
	}{
		{"stalled", true, func(*catchup.Position) {}, []topology.NodeID{1, 2}},
		{"group is not blocked", false, func(*catchup.Position) {}, nil},
		{"not stalled", true, func(p *catchup.Position) { p.IsStalled = false }, nil},
		{"peers have not applied the delivered slot", true, func(p *catchup.Position) { p.Delivered++ }, nil},
		{"store has applied the delivered slot", true, func(p *catchup.Position) {
			p.Applied, p.Executed, p.Deferred = p.Delivered, p.Delivered, p.Resolved+1
		}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			g := newGroup(t, time.Minute)
			g.deleteNextRecord(1, 2)
			g.disconnectPeer(3)
			g.disconnectPeer(4)
			progress := wire.Progress{Awaited: g.sources[1].applied + 1, Delivered: g.sources[1].applied, Applied: g.executed, Resolved: g.executed}
			g.fixedPosition = &catchup.Position{Progress: progress, Executed: g.executed, IsStalled: true}
			test.changePosition(g.fixedPosition)
			for range 5 * time.Second / tick {
				if test.isGroupBlocked { // Each tick resets Frontier.
					g.context.View.Groups[g.context.Group].Frontier = progress.Delivered
				}
				g.runFor(tick)
			}
			require.NotZero(t, g.sources[1].requestCount)
			require.Equal(t, test.expectedSources, g.snapshotSources)
		})
	}
}
