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

// blockRandomLinks blocks between minShare and minShare+0.2 of the directed links, and with an even seed also their reverse.
func (s *script) blockRandomLinks(seed uint64, minShare float64) {
	random, isBlocked := rand.New(rand.NewPCG(seed, 0)), map[[2]topology.NodeID]bool{}
	share := minShare + 0.2*random.Float64()
	for _, from := range s.hosts {
		for _, to := range s.hosts {
			if from != to && random.Float64() < share {
				isBlocked[[2]topology.NodeID{from.id, to.id}] = true
			}
		}
	}
	s.t.Log("blocked:", isBlocked)
	s.network.blockLinks(func(from, to topology.NodeID) bool {
		return isBlocked[[2]topology.NodeID{from, to}] || seed%2 == 0 && isBlocked[[2]topology.NodeID{to, from}]
	})
}

// A node must be ready if direct links alone would let it commit, and must commit if it is ready.
func TestRandomBlockedLinks(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 2}, {3, 4}, {5, 2}} {
		for seed := range *linkSetCount {
			t.Run(fmt.Sprintf("%dx%d seed %d", size[0], size[1], seed), func(t *testing.T) {
				t.Parallel()
				runScript(t, newScriptProfile(size[0], size[1]), func(s *script) {
					s.blockRandomLinks(seed, 0.05)
					s.runFor(6 * time.Second)
					isConnected := func(h *host) bool { return s.isLinkedToMajorities(h, func(*host) bool { return true }) }
					isOutage := !slices.ContainsFunc(s.hosts, func(h *host) bool { return !h.process.seesGroupOutage() })
					for _, h := range s.hosts {
						isReady := h.process.node.GetStatus().Ready && !isOutage
						require.True(t, isReady || !s.isLinkedToMajorities(h, isConnected), "node %d is not ready", h.id)
						require.False(t, h.process.seesGroupOutage() && s.isLinkedToMajorities(h, isConnected), "node %d sees an outage", h.id)
						if isReady {
							s.requireCommit("with blocked links", h)
						}
					}
				})
			})
		}
	}
}

// listComponent returns the hosts that h reaches over any number of links that work in both directions.
func (s *script) listComponent(h *host) []*host {
	component := []*host{h}
	for index := 0; index < len(component); index++ {
		for _, other := range s.hosts {
			if !slices.Contains(component, other) && s.network.isConnected(component[index].id, other.id) {
				component = append(component, other)
			}
		}
	}
	return component
}

// requireCommitsOfReadyNodes exempts a node only if its whole component takes a group for failed.
func (s *script) requireCommitsOfReadyNodes() {
	for _, h := range s.hosts {
		if h.process.node.GetStatus().Ready && slices.ContainsFunc(s.listComponent(h), func(other *host) bool { return !other.process.seesGroupOutage() }) {
			s.requireCommit("with blocked links", h)
			s.readCounter(h)
		}
	}
}

func TestReadyNodesCommitWithManyRandomBlockedLinks(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 2}, {3, 4}, {5, 1}, {5, 2}, {5, 3}} {
		for seed := range *linkSetCount {
			t.Run(fmt.Sprintf("%dx%d seed %d", size[0], size[1], seed), func(t *testing.T) {
				t.Parallel()
				runScript(t, newScriptProfile(size[0], size[1]), func(s *script) {
					s.blockRandomLinks(seed, 0.15+0.15*float64(seed%2))
					s.runFor(6 * time.Second)
					s.requireCommitsOfReadyNodes()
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

// commitsWithBlockedPairs blocks the links between each pair of nodes, and reports whether coordinator, which must stay ready, commits.
func (s *script) commitsWithBlockedPairs(coordinator topology.NodeID, pairs [][2]topology.NodeID) bool {
	for _, pair := range pairs {
		s.blockPairs([2]*host{s.hosts[pair[0]], s.hosts[pair[1]]})
	}
	s.runFor(6 * time.Second)
	require.True(s.t, s.hosts[coordinator].process.node.GetStatus().Ready)
	return s.commitWithRetries(s.workload.newProbe(), s.hosts[coordinator], 4*time.Second, true) != nil
}

// Node 0 reaches the majority 7, 8 and 9 of group 1, whose votes lose, since 7 and 8 do not hear each other.
func TestBatchIsPassedOnAlthoughItReachesAMajority(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		require.True(t, s.commitsWithBlockedPairs(0, [][2]topology.NodeID{{0, 5}, {0, 6}, {0, 9}, {1, 6}, {4, 8}, {5, 9}, {6, 9}, {7, 8}}))
	})
}

// Node 3 reaches the majority of group 3 only through node 5, which is slow. The last link of each other column to node 11 is blocked.
func TestBatchTakesASlowRelayIfNoOtherRouteIsKnownToWork(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 4), func(s *script) {
		require.True(t, s.commitsWithBlockedPairs(3, [][2]topology.NodeID{
			{0, 5}, {0, 8}, {0, 9}, {0, 10}, {1, 3}, {1, 4}, {1, 6}, {1, 10}, {1, 11}, {2, 4}, {2, 5}, {2, 6}, {2, 7}, {2, 11}, {3, 4}, {3, 9},
			{3, 10}, {4, 5}, {4, 6}, {4, 9}, {4, 10}, {6, 7}, {6, 10}, {7, 9}, {8, 10}, {8, 11}, {9, 10}, {9, 11},
		}))
	})
}

func TestReadyNodeCommitsWithMostLinksBlocked(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		require.True(t, s.commitsWithBlockedPairs(2, [][2]topology.NodeID{
			{0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}, {0, 8}, {1, 3}, {1, 4}, {1, 5}, {1, 6}, {1, 7}, {2, 5}, {2, 6}, {2, 7},
			{2, 9}, {3, 4}, {3, 6}, {3, 7}, {3, 8}, {3, 9}, {4, 5}, {4, 6}, {4, 8}, {4, 9}, {5, 7}, {5, 8}, {6, 8}, {8, 9},
		}))
	})
}

// Replicas 0, 1 and 2 each receive frames only from the previous one, so none gets a direct answer to a request.
func TestGroupWithOnlyOneWayLinksDecidesThroughAnotherGroup(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.blockRandomLinks(393, 0.3)
		s.runFor(6 * time.Second)
		s.requireReadiness(s.getReplicas(1), true, 10*millisecond)
		s.requireCommitsOfReadyNodes()
	})
}

func TestCrashOfRegionsCausesNoRelayPaths(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 3), func(s *script) {
		requestCount := 0
		s.network.observeFrame = func(_, _ topology.NodeID, data []byte) {
			frame, err := wire.DecodeFrame(data)
			require.NoError(t, err)
			for _, message := range frame.Messages {
				switch message.(type) {
				case *wire.PathRequest:
					requestCount++
				case *wire.PathResponse, *wire.Relay:
					t.Fatalf("unexpected %T at %v", message, s.now)
				}
			}
		}
		s.measureMaxLatency(s.hosts, 50*millisecond, 2*time.Second)
		require.Zero(t, requestCount)
		for _, h := range s.getHostsOutsideRegions(0, 1, 2) {
			s.crashHost(h, 0)
		}
		s.measureMaxLatency(s.getHostsOutsideRegions(3, 4), 50*millisecond, 3*time.Second)
		require.Positive(t, requestCount)
		s.network.observeFrame = nil
	})
}
