package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

var linkSetCount = flag.Uint64("link-sets", 12, "number of random sets of blocked links per layout")

// blockPairs blocks both directions between the hosts of each pair.
func (s *script) blockPairs(pairs ...[2]*host) (remove func()) {
	return s.network.blockLinks(func(from, to topology.NodeID) bool {
		return slices.Contains(pairs, [2]*host{s.hosts[from], s.hosts[to]}) || slices.Contains(pairs, [2]*host{s.hosts[to], s.hosts[from]})
	})
}

func TestBlockedLinksWithinRegionsStopNoNode(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		for region := range 3 {
			s.blockPairs([2]*host{s.getHost(region, 0), s.getHost(region, 1)})
			s.runFor(3 * time.Second)
			s.waitUntilReady()
			require.Less(t, s.measureMaxLatency(s.hosts, 50*millisecond, time.Second), maxLatency)
		}
	})
}

// isLinkedToMajorities reports whether h has links to a majority of every group, counting only the
// replicas for which isUseful holds.
func (s *script) isLinkedToMajorities(h *host, isUseful func(*host) bool) bool {
	linkCounts := make([]int, s.layout.GroupCount)
	for _, other := range s.hosts {
		if (other == h || s.network.isConnected(h.id, other.id)) && isUseful(other) {
			linkCounts[s.layout.GetGroup(other.id)]++
		}
	}
	return slices.Min(linkCounts) > s.layout.RegionCount/2
}

// A node must be ready if direct links alone would let it commit, and must commit if it is ready.
func TestRandomBlockedLinks(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 2}, {3, 4}, {5, 2}} {
		for seed := range *linkSetCount {
			t.Run(fmt.Sprintf("%dx%d seed %d", size[0], size[1], seed), func(t *testing.T) {
				t.Parallel()
				runScript(t, newScriptProfile(size[0], size[1]), func(s *script) {
					random, isBlocked := rand.New(rand.NewPCG(seed, 0)), map[[2]topology.NodeID]bool{}
					share := 0.05 + 0.2*random.Float64()
					for _, from := range s.hosts {
						for _, to := range s.hosts {
							if from != to && random.Float64() < share {
								isBlocked[[2]topology.NodeID{from.id, to.id}] = true
							}
						}
					}
					t.Log("blocked:", isBlocked)
					s.network.blockLinks(func(from, to topology.NodeID) bool {
						return isBlocked[[2]topology.NodeID{from, to}] || seed%2 == 0 && isBlocked[[2]topology.NodeID{to, from}]
					})
					s.runFor(6 * time.Second)
					isConnected := func(h *host) bool { return s.isLinkedToMajorities(h, func(*host) bool { return true }) }
					isOutage := !slices.ContainsFunc(s.hosts, func(h *host) bool { return !h.process.seesGroupOutage() })
					for _, h := range s.hosts {
						isReady := h.process.node.GetStatus().Ready && !isOutage
						require.True(t, isReady || !s.isLinkedToMajorities(h, isConnected), "node %d is not ready", h.id)
						if isReady {
							s.requireCommit("with blocked links", h)
						}
					}
				})
			})
		}
	}
}

// seesGroupOutage reports whether p has heard of no progress of some group for two seconds. If every node
// has, they may stay ready for the other groups.
func (p *process) seesGroupOutage() bool {
	return slices.ContainsFunc(p.view.Groups, func(group wire.GroupStatus) bool {
		return p.getClusterTime()-group.Frontier.GetEndTime() > 2*time.Second
	})
}

func TestNodeWithoutAPathToAWorkingGroupIsNotReady(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		separated := s.getHost(0, 0)
		for region, replica := range s.getReplicas(1) {
			s.blockPairs([2]*host{separated, replica}, [2]*host{s.getHost(region, 0), replica})
		}
		s.runFor(5 * time.Second)
		require.False(t, separated.process.node.GetStatus().Ready)
		refused := s.sendCall(separated, &call{request: s.newIncrement()})
		require.ErrorContains(t, s.waitForReply(refused).Err, "cannot reach replica group 1")
		s.commitOnce(s.getHost(2, 0), s.newIncrement())
	})
}

func TestLossOfAGroupLeavesTheOtherNodesReady(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		s.runFor(2 * time.Second)
		for _, h := range s.getReplicas(1)[:3] {
			s.crashHost(h, 0)
		}
		for range 300 {
			s.runFor(10 * millisecond)
			for _, h := range s.getReplicas(0) {
				require.True(t, h.process.node.GetStatus().Ready, "node %d", h.id)
			}
		}
	})
}
