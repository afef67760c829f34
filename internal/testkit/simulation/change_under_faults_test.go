package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/txn"
)

// The seeds require the end of a change only after their last fault. Here one node or region is down, paused or cut off at all times.
func TestGroupIsReplacedWhileFaultsContinue(t *testing.T) {
	t.Parallel()
	const faultDuration, timeout = 1500 * millisecond, 110 * time.Second
	scriptProfile := newScriptProfile(3, 2)
	scriptProfile.Layout.ShardCount, scriptProfile.UnrequestedSyncRate = 12, 1
	runScript(t, scriptProfile, func(s *script) {
		s.activateMaxVersion()
		s.topology, s.moves = newTopologyChanges(s.cluster), newShardMoves(s.cluster)
		s.topology.isOperatorStopped = true
		s.warmUp()
		s.topology.updateState(func(next *clusterstate.State) error { return clusterstate.StartChange(next, []int{0, 2}) }, s.topology.scheduleStep)
		startTime := s.now
		for !s.topology.isRemoved(1) {
			require.Less(t, s.now-startTime, timeout, "limit exceeded: time of the change, which is at %v", s.topology.latest)
			h := drawElement(s.scheduler, s.hosts...)
			region := s.layout.GetRegion(h.id)
			s.startLoad(s.getHostsOutsideRegions(region), 20, faultDuration, func() txn.Request { return newTransfer(s.drawAccount(0), s.drawAccount(1)) })
			switch s.IntN(3) {
			case 0:
				s.crashHost(h, 0)
				s.runFor(faultDuration)
				s.restartHost(h)
			case 1:
				h.process.pausedUntil = s.now + faultDuration
				s.runFor(faultDuration)
			default:
				remove := s.isolateRegions(region)
				s.runFor(faultDuration)
				remove()
			}
		}
		t.Logf("the change took %v", s.now-startTime)
		s.topology.finishChange()
	})
}
