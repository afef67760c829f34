package simulation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var alterationSeedCount = flag.Uint64("alteration-seeds", 24, "number of seeds of TestNoCorrectReplicaIsStoppedUnderFaults")

// alterationScript has a counter of 0 in each group, of which one replica of group 0 may hold 1. Its
// transfers commit only where their source is positive, so exactly the wrong replicas ever write a counter.
type alterationScript struct {
	*script
	wrongAt   map[topology.NodeID]time.Duration // When each node first emitted such a write.
	stoppedAt map[topology.NodeID]time.Duration
}

// runAlterationScript applies no final check, because the cluster ends without some replicas.
func runAlterationScript(t *testing.T, s *scheduler, scriptProfile profile, body func(s *alterationScript)) {
	t.Helper()
	var options Options
	if *logsScripts {
		options.Log = t.Output()
	}
	scriptProfile.UnrequestedSyncRate = 1
	c := newCluster(s, scriptProfile, options)
	require.NoError(t, c.catchFailure(func() {
		c.initializeCluster()
		c.activateMaxVersion()
		a := &alterationScript{&script{c, t}, map[topology.NodeID]time.Duration{}, map[topology.NodeID]time.Duration{}}
		var setup txn.Request
		for group := range c.layout.GroupCount {
			setup.Operations = append(setup.Operations, txn.Operation{Kind: txn.Put, Key: c.getGroupKey(group), Value: []byte("0")})
		}
		require.NotNil(t, c.commitWithRetries(setup, c.hosts[0], progressTimeout, true))
		c.requireProgress("durable counters", func() bool {
			return !slices.ContainsFunc(c.hosts, func(h *host) bool {
				return h.disk.durable.spaces[state.DataSpace][c.getGroupKey(c.layout.GetGroup(h.id))].Version == 0
			})
		})
		c.runFor(3 * time.Second)
		c.observeEnvelope = a.observeWrite
		body(a)
	}))
}

func (a *alterationScript) observeWrite(p *process, output *protocol.Envelope) {
	if batch, ok := output.Body.(*state.WriteBatch); ok && a.wrongAt[p.id] == 0 && slices.ContainsFunc(batch.Entries, isWrongCounter) {
		a.wrongAt[p.id] = a.now
	}
}

// hasEveryReplicaWrittenWrongly reports whether no replica of group 0 is left that could differ.
func (a *alterationScript) hasEveryReplicaWrittenWrongly() bool {
	return !slices.ContainsFunc(a.getReplicas(0), func(h *host) bool { return a.wrongAt[h.id] == 0 })
}

func isWrongCounter(entry state.Entry) bool {
	value, _ := strconv.Atoi(string(entry.Value))
	return entry.Space == state.DataSpace && strings.HasPrefix(entry.Key, "counter") && value > 0
}

func (a *alterationScript) alterCounter(region int) {
	a.alterValue(a.getHost(region, 0), a.getGroupKey(0), []byte("1"))
	a.alteration.stopReplica = func(h *host) {
		a.stoppedAt[h.id] = a.now
		a.crashHost(h, 0)
	}
}

// sendTransfer makes the group of target the home group, so that a correct source stores no wrong result.
func (a *alterationScript) sendTransfer(h *host, source, target int) {
	a.sendCall(h, &call{request: a.newRequest(txn.Request{
		Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: a.getGroupKey(target)}, {Kind: txn.IntegerAtLeast, Key: a.getGroupKey(source), Integer: 1}},
		Operations: []txn.Operation{{Kind: txn.Add, Key: a.getGroupKey(source), Delta: 1}, {Kind: txn.Add, Key: a.getGroupKey(target), Delta: 1}},
	}, h)})
}

func (a *alterationScript) runTransfers(duration time.Duration) {
	for end := a.now + duration; a.now < end; a.runFor(a.drawExponential(30 * millisecond)) {
		a.sendTransfer(drawElement(a.scheduler, a.hosts...), a.IntN(a.layout.GroupCount), a.IntN(a.layout.GroupCount))
	}
}

func (a *alterationScript) requireStoppedNodes(expected ...*host) {
	a.t.Helper()
	for _, h := range a.hosts {
		require.Equal(a.t, slices.Contains(expected, h), h.disk.isQuarantined, "quarantine of node %d", h.id)
	}
}

func TestWrongReportStopsEveryReplicaThatUsedItWithinOneSecond(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		for region := range regionCount {
			runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(regionCount, 3), func(a *alterationScript) {
				a.alterCounter(region)
				a.sendTransfer(a.hosts[0], 0, 1)
				a.runFor(20 * millisecond)
				a.sendTransfer(a.hosts[0], 1, 2)
				a.runTransfers(3 * time.Second)
				require.Len(t, a.wrongAt, 3)
				var wrongHosts []*host
				for id, wrongAt := range a.wrongAt {
					wrongHosts = append(wrongHosts, a.hosts[id])
					require.Equal(t, region, a.layout.GetRegion(id))
					t.Logf("%d regions: node %d stops after %v", regionCount, id, a.stoppedAt[id]-wrongAt)
					require.Less(t, a.stoppedAt[id]-wrongAt, time.Second, "node %d", id)
				}
				a.requireStoppedNodes(wrongHosts...)
				require.Zero(t, a.alteration.disputeCount)
				require.Zero(t, a.readCounter(a.getHost((region+1)%regionCount, 0)))
			})
		}
	}
}

func TestWrongValueThatIsOnlyReadStopsItsReplicaWithinOneSecond(t *testing.T) {
	for _, region := range []int{0, 1} { // It sends the first result, or the second.
		runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(5, 2), func(a *alterationScript) {
			a.alterCounter(region)
			coordinator := a.getHost(0, 1)
			a.commitOnce(coordinator, a.newRequest(a.newCounterRequest(txn.Get), coordinator))
			a.runFor(time.Second)
			a.requireStoppedNodes(a.getHost(region, 0))
			require.EqualValues(t, 1, getCounter(coordinator, "read_mismatches"))
			require.Empty(t, a.wrongAt, "the repetition of the read has written a key")
		})
	}
}

func TestOneWrongReadAmongThousandsStopsItsReplicaWithinOneSecond(t *testing.T) {
	for region := range 5 {
		runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(5, 1), func(a *alterationScript) {
			a.alterCounter(region)
			altered := a.getHost(region, 0)
			sendOtherReads := func(count int) {
				for index := range count {
					other := txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: fmt.Sprint("other", index)}}}
					a.sendCall(altered, &call{request: a.newRequest(other, altered)})
				}
			}
			for range 20 {
				sendOtherReads(100)
				a.runFor(20 * millisecond)
			}
			sendOtherReads(100)
			a.commitOnce(altered, a.newRequest(a.newCounterRequest(txn.Get), altered))
			answeredAt := a.now
			a.runFor(time.Second)
			a.requireStoppedNodes(altered)
			t.Logf("region %d stops after %v", region, a.stoppedAt[altered.id]-answeredAt)
		})
	}
}

// Region 0 is the nearest to region 1, so its wrong replica becomes the source of the one that returns.
func TestCopiedRecordsOutvoteNoReplica(t *testing.T) {
	scriptProfile := newScriptProfile(3, 1)
	scriptProfile.CompactionRate, scriptProfile.Delays[1][2], scriptProfile.Delays[2][1] = 0, 90*millisecond, 90*millisecond
	runAlterationScript(t, newScheduler(*scriptSeed), scriptProfile, func(a *alterationScript) {
		returning := a.getHost(1, 0)
		a.crashHost(returning, 1)
		a.alterCounter(0)
		a.runTransfers(1500 * millisecond)
		a.restartHost(returning)
		a.runTransfers(5 * time.Second)
		require.Contains(t, a.wrongAt, returning.id)
		require.Positive(t, a.alteration.disputeCount)
		a.requireStoppedNodes()
	})
}

func TestCrashBeforeAFinalDisputeOutvotesNoReplica(t *testing.T) {
	require.NoError(t, crashAfterWrongWrite(t, time.Second))
}

// The digests are in memory, and the crash precedes their exchange.
func TestCrashBeforeTheComparisonOutvotesNoReplica(t *testing.T) {
	require.NoError(t, crashAfterWrongWrite(t, 60*millisecond))
}

// crashAfterWrongWrite crashes both replicas that execute the first wrong write, delay after it. The third then copies that write.
func crashAfterWrongWrite(t *testing.T, delay time.Duration) (violation error) {
	scriptProfile := newScriptProfile(3, 1)
	scriptProfile.CompactionRate, scriptProfile.DurabilityLag = 0, millisecond
	scriptProfile.Delays[1][2], scriptProfile.Delays[2][1] = 90*millisecond, 90*millisecond
	runAlterationScript(t, newScheduler(1), scriptProfile, func(a *alterationScript) {
		altered, copying, correct := a.getHost(0, 0), a.getHost(1, 0), a.getHost(2, 0)
		a.crashHost(copying, 1)
		a.runFor(3 * time.Second)
		a.alterCounter(0)
		a.sendTransfer(altered, 0, 0)
		for a.wrongAt[altered.id] == 0 {
			a.runNextEvent()
		}
		a.runFor(delay)
		a.crashHost(altered, 1)
		a.crashHost(correct, 1)
		a.restartHost(altered)
		a.restartHost(copying)
		a.runFor(3 * time.Second)
		a.healCluster()
		a.waitUntilReady()
		a.runTransfers(5 * time.Second)
		require.Contains(t, a.wrongAt, copying.id)
		require.True(t, correct.disk.isDisputed || correct.disk.isQuarantined, "the difference is not reported")
		if correct.disk.isQuarantined {
			violation = errors.New("the only correct replica is stopped")
		}
	})
	return violation
}

// The wrong replica stops at once after its first wrong write, which is durable, and the next use of the key follows its start.
func TestRestartInTheWindowOfAWrongWriteStopsOnlyItsReplica(t *testing.T) {
	scriptProfile := newScriptProfile(5, 1)
	scriptProfile.DurabilityLag = millisecond
	runAlterationScript(t, newScheduler(1), scriptProfile, func(a *alterationScript) {
		altered := a.getHost(0, 0)
		a.alterCounter(0)
		a.sendTransfer(altered, 0, 0)
		for !isWrongCounter(altered.disk.durable.spaces[state.DataSpace][a.getGroupKey(0)]) || altered.disk.durable.effectSum.OpenWindow == 0 {
			require.Zero(t, a.stoppedAt[altered.id], "the write and the applied slot are in different windows")
			a.runNextEvent()
		}
		a.crashHost(altered, 1)
		a.restartHost(altered)
		a.runFor(3 * time.Second)
		a.requireStoppedNodes(altered)
		require.Zero(t, a.alteration.disputeCount)
	})
}

// Only the wrong replica executes the write. The others take it from its records, so no state is left that could differ.
func TestWrongWriteThatEveryReplicaCopiesIsReported(t *testing.T) {
	runAlterationScript(t, newScheduler(1), newScriptProfile(3, 1), func(a *alterationScript) {
		altered, absent, stalled := a.getHost(0, 0), a.getHost(1, 0), a.getHost(2, 0)
		a.crashHost(absent, 1)
		stalled.process.runners[protocol.RoleExecution].starvedUntil = a.now + time.Minute
		a.alterCounter(0)
		a.runFor(500 * millisecond)
		a.sendTransfer(altered, 0, 0)
		a.runFor(3 * time.Second)
		laterSlot := state.GetEndedSlot(altered.process.getClusterTime())
		a.restartHost(absent)
		a.runFor(5 * time.Second)
		a.crashHost(stalled, 0)
		a.restartHost(stalled)
		a.runTransfers(8 * time.Second)
		require.True(t, a.hasEveryReplicaWrittenWrongly())
		require.Positive(t, a.alteration.disputeCount, "the wrong write is not reported")
		for _, h := range []*host{altered, absent} {
			require.Less(t, h.process.node.GetStatus().ConfirmedSlot, laterSlot, "node %d passes it to the change feed", h.id)
		}
		a.requireStoppedNodes()
	})
}

// Group 1 of region 1 uses the wrong reports of region 0, and passes the error to group 2, which uses only local reports.
func TestReportFromAnotherRegionOutvotesNoReplica(t *testing.T) {
	for name, isCrashed := range map[string]bool{"slow source": false, "crashed source": true} {
		t.Run(name, func(t *testing.T) {
			runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(3, 3), func(a *alterationScript) {
				if source := a.getHost(1, 0); isCrashed {
					a.crashHost(source, 1)
				} else {
					source.process.runners[protocol.RoleExecution].starvedUntil = a.now + 1100*millisecond
				}
				a.network.addLinkFault(60*millisecond, func(from, to topology.NodeID) bool { return a.layout.GetRegion(from)+a.layout.GetRegion(to) == 3 })
				a.runFor(500 * millisecond)
				a.alterCounter(0)
				for range 100 {
					a.sendTransfer(a.getHost(0, 1), 0, 1)
					a.sendTransfer(a.getHost(0, 1), 1, 2)
					a.runFor(40 * millisecond)
				}
				require.Contains(t, a.wrongAt, a.getHost(1, 2).id)
				require.NotContains(t, a.wrongAt, a.getHost(2, 2).id)
				require.Positive(t, a.alteration.disputeCount)
				for group := range 3 {
					require.False(t, a.getHost(2, group).disk.isQuarantined, "quarantine of group %d", group)
				}
			})
		})
	}
}

func TestWindowWithADeferredAttemptIsComparedWhenThatResolves(t *testing.T) {
	runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(3, 2), func(a *alterationScript) {
		a.alterCounter(0)
		const outage = 2 * time.Minute // Above the retention of other windows.
		for _, h := range a.getReplicas(1) {
			h.process.runners[protocol.RoleExecution].starvedUntil = a.now + outage
		}
		a.sendTransfer(a.getHost(0, 0), 1, 0)
		a.runFor(outage - time.Second)
		require.Positive(t, getCounter(a.getHost(0, 0), "attempts_deferred"))
		a.requireStoppedNodes()
		a.runFor(3 * time.Second)
		a.requireStoppedNodes(a.getHost(0, 0))
	})
}

// A snapshot may copy the wrong value itself, and is verified apart from the digests, so these seeds delete no record
// and lose no disk. A timestamp inversion would overwrite the counters.
func TestNoCorrectReplicaIsStoppedUnderFaults(t *testing.T) {
	for seed := range *alterationSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScheduler(seed)
			seedProfile := drawProfile(s)
			for seedProfile.Layout.RegionCount == 1 || seedProfile.Layout.GroupCount > 4 {
				seedProfile = drawProfile(s)
			}
			seedProfile.CompactionRate, seedProfile.RequestWindow, seedProfile.UsesClusterTime = 0, time.Hour, true
			seedProfile.FaultKinds = append(slices.DeleteFunc(seedProfile.FaultKinds, func(kind string) bool {
				return slices.Contains([]string{"empty_disk", "old_disk", "replaced_process", successiveLossesKind, rotationKind, inversionKind, "overload"}, kind)
			}), "pause")
			runAlterationScript(t, s, seedProfile, func(a *alterationScript) {
				var stoppedHosts []*host
				injector, region := startFaults(a.cluster), a.IntN(a.layout.RegionCount)
				a.runTransfers(a.drawUniform(0, time.Second))
				a.alterCounter(region)
				a.alteration.stopReplica = func(h *host) {
					// Its writes may trail its digests, so it runs on. It sends no frame.
					if h != a.getHost(region, 0) {
						stoppedHosts = append(stoppedHosts, h)
					}
				}
				a.runTransfers(min(a.profile.FaultDuration, 3*time.Second))
				injector.stopFaults()
				a.healCluster()
				// A key is read from the store only after a pause in its use.
				isDetected := func() bool { return a.alteration.disputeCount > 0 || a.getHost(region, 0).disk.isQuarantined }
				for deadline := a.now + progressTimeout; !isDetected() && a.now < deadline; a.runFor(2 * time.Second) {
					a.runTransfers(time.Second)
				}
				a.runTransfers(3 * time.Second)
				// A crash may have lost the wrong writes of a stopped replica.
				isCorrectStopped := slices.ContainsFunc(stoppedHosts, func(h *host) bool { return h.process != nil && a.wrongAt[h.id] == 0 })
				require.False(t, isCorrectStopped, "a correct replica is stopped")
				// A stopped replica may leave its group without a quorum. The sums of the others then await their deferred attempts.
				isWaiting := len(stoppedHosts) > 0 && len(a.getHost(region, 0).disk.visible.pending) > 0
				require.True(t, isDetected() || isWaiting, "the difference is not reported")
				t.Logf("outcome: quarantined %v, disputed %v", a.getHost(region, 0).disk.isQuarantined, a.alteration.disputeCount > 0)
			})
		})
	}
}
