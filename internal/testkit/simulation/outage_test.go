package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// crashMajority crashes the replicas of group in the last three of five regions.
func (s *script) crashMajority(group int) {
	for _, h := range s.getReplicas(group)[2:] {
		s.crashHost(h, 0)
	}
}

// An idle store writes once per second, so the outage begins in each part of that period.
func TestOutageAfterIdleTimeDelaysNoOtherPartition(t *testing.T) {
	t.Parallel()
	smallProfile := newWorldProfile(2)
	smallProfile.Settings.QueueBytes = 2 << 20
	for idleTime := time.Second; idleTime < 2*time.Second; idleTime += 200 * millisecond {
		runScript(t, smallProfile, func(s *script) {
			healthy := s.getReplicas(0)
			s.warmUp()
			s.runFor(idleTime)
			s.sendCall(healthy[0], &call{request: s.newIncrement()})
			s.runFor(20 * millisecond)
			s.crashMajority(1)
			writes := s.startLoad(healthy, 1000, time.Second, func() txn.Request { return newTransfer(s.drawAccount(0)) })
			s.requireWithin(contractRatio, writes.summarizeCalls())
		})
	}
}

// The writes of each round are many times what the execution queue holds.
func TestUnresolvedAttemptBlocksOnlyItsPartitions(t *testing.T) {
	t.Parallel()
	smallProfile := newWorldProfile(2)
	smallProfile.Settings.QueueBytes = 2 << 20
	runScript(t, smallProfile, func(s *script) {
		healthy, inFlight := s.getReplicas(0), s.newIncrement()
		s.warmUp()
		s.runFor(time.Second) // No other attempt is in flight.
		s.sendCall(healthy[0], &call{request: inFlight})
		s.runFor(20 * millisecond)
		s.crashMajority(1)
		for range 2 {
			writes := s.startLoad(healthy, 1000, 4*time.Second, func() txn.Request { return newTransfer(s.drawAccount(0)) })
			s.requireWithin(contractRatio, writes.summarizeCalls())
			for _, h := range healthy {
				require.NotEmpty(t, h.disk.visible.pending)
			}
			blocked := s.sendCall(healthy[1], &call{request: s.newRequest(newTransfer(s.getGroupKey(0)), healthy[1])})
			require.Equal(t, txn.CodeUnavailable, s.waitForReply(blocked).Err.Code)

			for _, h := range healthy {
				s.crashHost(h, 0)
			}
			for _, h := range healthy {
				s.restartHost(h)
			}
			s.runFor(3 * time.Second)
		}
		s.healCluster()
		s.waitUntilReady()
		s.runFor(3 * time.Second)
		s.commitOnce(healthy[0], inFlight)
		require.Equal(t, 1, s.readCounter(healthy[0]))
	})
}

// Each load would block more attempts than fit in memory before the group is known to be blocked. The
// rates, the queues of the default memory budget and the windows are all divided by scale.
func TestAdmissionKeepsBlockedAttemptsWithinMemory(t *testing.T) {
	const scale, refusalTime, outageTime = 32, 3 * time.Second, 14 * time.Second
	for _, test := range []struct{ groupCount, rate, valueBytes int }{{2, 60_000, 0}, {3, 18_000, 3800}, {3, 18_000, 5200}, {3, 18_000, 7000}, {3, 36_000, 3800}, {4, 90_000, 0}} {
		runCase(t, fmt.Sprintf("%+v", test), func(t *testing.T) {
			busy := newScriptProfile(3, test.groupCount)
			busy.Delays[0][2], busy.Delays[2][0] = 95*millisecond, 95*millisecond
			busy.Settings.QueueBytes = 176 << 20 / scale
			busy.Settings.Tuning.Coordinator.BaseWindow /= scale
			runScript(t, busy, func(s *script) {
				s.warmUp()
				coordinators, value := s.excludeHosts(s.getReplicas(1)...), make([]byte, test.valueBytes)
				drawTag := func() string { return fmt.Sprintf("{trader%d}/", int(math.Pow(s.Float64(), 1/0.3)*1e6/scale)) }
				s.startLoad(coordinators, float64(test.rate)/scale, time.Second+outageTime, func() txn.Request {
					buyer := drawTag()
					for len(value) > 0 && s.layout.GetKeyGroup(buyer) != 0 { // One group holds all values.
						buyer = drawTag()
					}
					trade := newTransfer(buyer+"balance", drawTag()+"savings")
					if len(value) > 0 {
						trade.Operations = append(trade.Operations, txn.Operation{Kind: txn.Put, Key: buyer + "item", Value: value})
					}
					return trade
				})
				s.runFor(time.Second)
				for _, h := range s.getReplicas(1)[1:] {
					s.crashHost(h, 0)
				}
				s.runFor(refusalTime)
				unrelated := s.startLoad(coordinators, 100, outageTime-refusalTime, func() txn.Request {
					return newTransfer(s.drawAccount(s.layout.GetGroup(drawElement(s.scheduler, coordinators...).id)))
				})
				s.requireWithin(contractRatio, unrelated.summarizeCalls())
				t.Logf("%d attempts are blocked", len(s.hosts[0].disk.visible.pending))
			})
		})
	}
}

func TestGroupWithoutQuorumIsRefusedByEveryNode(t *testing.T) {
	runWorldScript(t, 3, func(s *script) {
		s.crashMajority(1)
		s.runFor(2 * time.Second)
		for range 10 {
			for _, h := range s.excludeHosts(s.getReplicas(1)[2:]...) {
				refused := s.sendCall(h, &call{request: s.newIncrement()})
				require.Equal(t, txn.CodeUnavailable, s.waitForReply(refused).Err.Code)
				require.Less(t, refused.replyTime-refused.request.invokeTime, 5*millisecond, "node %d stamps the call", h.id)
			}
			s.runFor(300 * millisecond)
		}
	})
}

func TestNodeThatCannotSendIsNotReady(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		s.network.blockLinks(func(from, _ topology.NodeID) bool { return from == 0 })
		s.runFor(time.Second)
		for range 10 {
			for _, h := range s.hosts {
				require.Equal(t, h.id != 0, h.process.node.GetStatus().Ready, "node %d", h.id)
			}
			s.runFor(300 * millisecond)
		}
	})
}

// No group has a running replica in both of the regions 0 and 2.
func TestMajoritiesWithoutCommonColumnCommit(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		crashed := []*host{s.getHost(2, 0), s.getHost(0, 1)}
		for _, h := range crashed {
			s.crashHost(h, 0)
		}
		s.runFor(time.Second)
		require.Less(t, s.measureMaxLatency(s.excludeHosts(crashed...), 50*millisecond, 2*time.Second), maxLatency)
	})
}

// The burst is admitted before any coordinator notices the outage, and its values exceed the backlog twice.
// The healthy group drops some of its batches, whose calls thus wait in no listed partition.
func TestBurstOfValuesAtTheStartOfAnOutageBlocksOnlyItsPartitions(t *testing.T) {
	t.Parallel()
	smallProfile := newScriptProfile(3, 2)
	smallProfile.Settings.QueueBytes = 8 << 20
	runScript(t, smallProfile, func(s *script) {
		s.warmUp()
		healthy := s.getReplicas(0)
		resume := s.starveExecution(s.getReplicas(1)...)
		burst := s.startLoad(healthy, 1000, 300*millisecond, func() txn.Request {
			trade := newTransfer(s.drawAccount(1))
			trade.Operations = append(trade.Operations, txn.Operation{Kind: txn.Put, Key: s.drawAccount(0), Value: make([]byte, 32<<10)})
			return trade
		})
		for range 2 {
			s.runFor(4 * time.Second)
			unrelated := s.startLoad(healthy, 100, time.Second, func() txn.Request { return newTransfer(s.drawAccount(0)) })
			s.requireWithin(contractRatio, unrelated.summarizeCalls())
			require.GreaterOrEqual(t, len(healthy[0].disk.visible.pending), len(burst.calls)/2)
			s.crashHost(healthy[0], 0)
			s.restartHost(healthy[0])
		}
		resume()
	})
}

// The coordinators of a region normally learn the blocked partitions of a group from its replica there.
func TestBlockedPartitionIsRefusedInARegionWithoutItsReplica(t *testing.T) {
	runWorldScript(t, 3, func(s *script) {
		s.sendCall(s.hosts[0], &call{request: s.newIncrement()})
		s.runFor(20 * millisecond)
		s.crashMajority(1)
		for region := range 2 {
			s.crashHost(s.getHost(region, 0), 0)
			s.runFor(3 * time.Second)
			for range 10 {
				for _, h := range s.getReplicas(2) {
					refused := s.sendCall(h, &call{request: s.newRequest(newTransfer(s.getGroupKey(0)), h)})
					require.Equal(t, txn.CodeUnavailable, s.waitForReply(refused).Err.Code, "node %d", h.id)
				}
				s.runFor(300 * millisecond)
			}
		}
	})
}

// The load starts when the group is late, and would exceed the memory before it counts as blocked.
// With one partition of group 0 per trade, unloading the blocked attempts suffices.
func TestLoadOnAStalledGroupStaysWithinMemory(t *testing.T) {
	t.Parallel()
	for _, partitionCount := range []int{1, 12} {
		checkLoadOnStalledGroup(t, partitionCount)
	}
}

func checkLoadOnStalledGroup(t *testing.T, partitionCount int) {
	smallProfile := newWorldProfile(2)
	smallProfile.Settings.QueueBytes = 2 << 20
	runScript(t, smallProfile, func(s *script) {
		healthy := s.getReplicas(0)
		s.warmUp()
		s.crashMajority(1)
		s.runFor(400 * millisecond)
		s.startLoad(healthy, 1000, 2*time.Second, func() txn.Request {
			var keys []string
			for range partitionCount {
				keys = append(keys, s.drawAccount(0))
			}
			return newTransfer(append(keys, s.drawAccount(1))...)
		})
		s.runFor(3 * time.Second)
		unrelated := s.startLoad(healthy, 100, 2*time.Second, func() txn.Request { return newTransfer(s.drawAccount(0)) })
		s.requireWithin(contractRatio, unrelated.summarizeCalls())
	})
}

// blockPartitionOfGroup0 crashes group 1 in regions 1 and 2 while a transaction on every group is in flight.
func (s *script) blockPartitionOfGroup0() {
	s.warmUp()
	s.sendCall(s.hosts[0], &call{request: s.newIncrement()})
	s.runFor(20 * millisecond)
	s.crashHost(s.getHost(1, 1), 0)
	s.crashHost(s.getHost(2, 1), 0)
	s.runFor(time.Second)
}

func TestBlockedPartitionIsRefusedBesideAReplicaThatHearsNoPeer(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 3), func(s *script) {
		s.blockPartitionOfGroup0()
		s.runFor(2 * time.Second)
		isolated := s.getHost(0, 0).id
		s.network.blockLinks(func(from, to topology.NodeID) bool {
			return (from == isolated || to == isolated) && s.layout.GetGroup(from) == s.layout.GetGroup(to)
		})
		// The requests also cover the change from the local replica's list to a relayed one.
		for round := range 220 {
			for group := range s.layout.GroupCount {
				h := s.getHost(0, group)
				refused := s.sendCall(h, &call{request: s.newRequest(newTransfer(s.getGroupKey(0)), h)})
				require.Equal(t, txn.CodeUnavailable, s.waitForReply(refused).Err.Code, "node %d, round %d", h.id, round)
			}
			s.runFor(50 * millisecond)
		}
	})
}

func TestLastNodeOfAFailedGroupRefusesABlockedPartition(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 3), func(s *script) {
		s.blockPartitionOfGroup0()
		s.crashHost(s.getHost(0, 0), 0)
		s.runFor(4 * time.Second)
		survivor := s.getHost(0, 1)
		for range 10 {
			refused := s.sendCall(survivor, &call{request: s.newRequest(newTransfer(s.getGroupKey(0)), survivor)})
			require.Equal(t, txn.CodeUnavailable, s.waitForReply(refused).Err.Code)
			s.runFor(300 * millisecond)
		}
	})
}

// No store syncs before the power loss, so group 0 replays every trade, as tasks of twice its memory.
func TestReplayBeyondTheMemoryDuringAnOutageBlocksOnlyItsPartitions(t *testing.T) {
	t.Parallel()
	smallProfile := newScriptProfile(3, 2)
	smallProfile.Settings.QueueBytes, smallProfile.UnrequestedSyncRate = 4<<20, 0
	runScript(t, smallProfile, func(s *script) {
		s.warmUp()
		trades := s.startLoad(s.hosts, 1500, 1500*millisecond, func() txn.Request { return newTransfer(s.drawAccount(0), s.drawAccount(1)) })
		s.requireWithin(contractRatio, trades.summarizeCalls())
		for _, h := range s.hosts {
			h.disk.dropUnsynced()
			s.crashHost(h, 0)
		}
		healthy := s.getReplicas(0)
		for range 2 {
			for _, h := range healthy {
				s.restartHost(h)
			}
			s.runFor(10 * time.Second)
			unrelated := s.startLoad(healthy, 100, time.Second, func() txn.Request { return newTransfer(s.drawAccount(0)) })
			s.requireWithin(contractRatio, unrelated.summarizeCalls())
			for _, h := range healthy {
				require.GreaterOrEqual(t, len(h.disk.visible.pending), len(trades.calls))
				h.process.startStoreSync()
			}
			s.runFor(2 * time.Second)
			for _, h := range healthy {
				s.crashHost(h, 0)
			}
		}
	})
}
