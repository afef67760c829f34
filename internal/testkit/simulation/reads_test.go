package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// newRead returns a read of the keys of a transfer.
func newRead(transfer txn.Request, snapshot *txn.SnapshotRead) txn.Request {
	for i := range transfer.Operations {
		transfer.Operations[i] = txn.Operation{Kind: txn.Get, Key: transfer.Operations[i].Key}
	}
	transfer.Snapshot = snapshot
	return transfer
}

func TestStrictReadsNeedNoAttemptAndLessThanOneRoundTrip(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		s.startLoad(s.hosts, 500, time.Second, s.drawTrade)
		reads := s.startLoad(s.hosts, 1000, time.Second, func() txn.Request { return newRead(s.drawTrade(), nil) })
		summary := reads.summarizeCalls()
		s.requireWithin(1.25, summary)
		require.LessOrEqual(t, summary.MedianRatio, 0.9)
		require.False(t, slices.ContainsFunc(reads.calls, func(read *call) bool { return read.reply.Trace.AttemptCount > 0 }), "a read is logged")
	})
}

// Each account is written about twice per second, so half of the reads meet a write.
func TestStrictReadsThatMeetAWriteEnterTheLogEarly(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		accounts := make([]string, 1000)
		for i := range accounts {
			accounts[i] = s.drawAccount(i % 2)
		}
		drawTrade := func() txn.Request {
			return newTransfer(drawElement(s.scheduler, accounts...), drawElement(s.scheduler, accounts...))
		}
		// A replica lists the writes that arrive only once its region has strict reads.
		s.startLoad(s.hosts, 1000, 2*time.Second, func() txn.Request { return s.drawTradeOrRead(drawTrade) })
		s.runFor(time.Second)
		s.requireWithin(1.75, s.startLoad(s.hosts, 500, time.Second, func() txn.Request { return newRead(drawTrade(), nil) }).summarizeCalls())
	})
}

func TestStrictReadsOfAPausedReplicaAskAnother(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		s.startLoad(s.getReplicas(0), 500, time.Second, s.drawTrade)
		reads := s.startLoad(s.getReplicas(0), 500, time.Second, func() txn.Request { return newRead(newTransfer(s.drawAccount(1)), nil) })
		s.runFor(400 * millisecond)
		s.getHost(0, 1).process.pausedUntil = s.now + 600*millisecond
		s.requireWithin(2, reads.summarizeCalls())
	})
}

func TestSnapshotReadsOfHotAccountsAreFreshAndStayInTheRegion(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		drawTrade := s.newHotTrades(2)
		trades := s.startLoad(s.hosts, 1000, 1500*millisecond, drawTrade)
		s.runFor(300 * millisecond)
		reads := s.startLoad(s.hosts, 500, time.Second, func() txn.Request {
			return newRead(drawTrade(), &txn.SnapshotRead{MaxStaleness: 200 * millisecond, LocalOnly: true})
		})
		s.requireWithin(0.4, reads.summarizeCalls())
		s.requireWithin(1.5, trades.summarizeCalls())
	})
}

func TestIsolatedRegionServesSnapshotsWithinTheirBounds(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		isolated := s.getHost(2, 0)
		readSnapshot := func(snapshot txn.SnapshotRead) *txn.Reply {
			return s.waitForReply(s.sendCall(isolated, &call{request: s.newRequest(newRead(s.newCounterRequest(txn.Add), &snapshot), isolated)}))
		}
		requireCounters := func(expected string, reply *txn.Reply) {
			require.Nil(t, reply.Err)
			for _, output := range reply.Result.Operations {
				require.Equal(t, expected, string(output.Value))
			}
		}
		first := s.commitOnce(s.hosts[0], s.newIncrement()).Result.Position
		requireCounters("1", readSnapshot(txn.SnapshotRead{MinPosition: first, LocalOnly: true}))

		removeIsolation := s.isolateRegions(2)
		s.runFor(3 * time.Second)
		second := s.commitOnce(s.hosts[0], s.newIncrement()).Result.Position
		stale := readSnapshot(txn.SnapshotRead{MaxStaleness: time.Minute})
		requireCounters("1", stale)
		require.Greater(t, stale.Result.Staleness, 3*time.Second)
		for _, snapshot := range []txn.SnapshotRead{{MaxStaleness: time.Second}, {MinPosition: second}} {
			require.Equal(t, txn.CodeUnavailable, readSnapshot(snapshot).Err.Code)
			snapshot.LocalOnly = true
			err := readSnapshot(snapshot).Err
			require.Equal(t, txn.CodeTooStale, err.Code)
			require.Greater(t, err.Staleness, 3*time.Second)
		}

		removeIsolation()
		s.runFor(5 * time.Second)
		requireCounters("2", readSnapshot(txn.SnapshotRead{MinPosition: second}))
		future := txn.NewPosition(second.GetSlot()+uint64(time.Hour/txn.SlotWidth), 1)
		require.Equal(t, txn.CodeTooStale, readSnapshot(txn.SnapshotRead{MinPosition: future}).Err.Code)
	})
}

func TestIsolatedRegionAnswersNoStrictRead(t *testing.T) {
	// A read also waits for the slot of its arrival, which hides a missing bound unless the coordinator's clock is far behind.
	for _, lag := range []time.Duration{0, 400 * millisecond} {
		runCase(t, fmt.Sprint("lag=", lag), func(t *testing.T) { readInIsolatedRegion(t, lag) })
	}
}

func readInIsolatedRegion(t *testing.T, lag time.Duration) {
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.commitOnce(s.hosts[0], s.newIncrement())
		s.runFor(time.Second)
		// With a trailing clock, its replica has not voted on the slot of the write when that ends.
		s.getHost(2, 0).clock.setDrift(s.now, -0.9)
		s.runFor(lag)
		// The region hears nothing new, but still counts the others as connected.
		defer s.network.addLinkFault(700*millisecond, func(from, to topology.NodeID) bool {
			return s.layout.GetRegion(from) != 2 && s.layout.GetRegion(to) == 2
		})()
		s.commitOnce(s.hosts[0], s.newIncrement())
		s.getHost(2, 0).clock.setDrift(s.now, 0)
		for _, read := range []txn.Request{newRead(s.newCounterRequest(txn.Add), nil), newRead(newTransfer(s.getGroupKey(0)), nil)} {
			s.sendCall(s.getHost(2, 0), &call{request: s.newRequest(read, s.getHost(2, 0))})
		}
		s.runFor(2 * time.Second)
	})
}

// While the clocks of group 0 trail, a write to group 1 ends, and a later one to group 0 gets a lower slot. No read of both may see only the later.
func TestStrictReadsOfTwoGroupsSurviveATimestampInversion(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		late, other := s.getHost(0, 0), s.getHost(0, 1)
		setDrift := func(drift float64) {
			for _, replica := range s.getReplicas(0) {
				replica.clock.setDrift(s.now, drift)
			}
		}
		s.network.uninformedHosts = s.getReplicas(0)
		setDrift(-0.9)
		s.runFor(600 * millisecond)
		setDrift(0)
		for range 3 {
			s.sendCall(other, &call{request: s.newRequest(newRead(s.newCounterRequest(txn.Add), nil), other)})
			s.commitOnce(other, s.newRequest(newTransfer(s.getGroupKey(1)), other))
			s.commitOnce(late, s.newRequest(newTransfer(s.getGroupKey(0)), late))
		}
		s.runFor(time.Second)
		s.network.uninformedHosts = nil
	})
}

// The replica counts as slow for half a second after each pause, and the reads of that time exceed the budget for the log.
func TestStrictReadsReturnToAReplicaAfterItsPause(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		s.startLoad(s.hosts, 500, 2*time.Second, func() txn.Request { return s.drawTradeOrRead(s.drawTrade) })
		s.runFor(500 * millisecond)
		reads := s.startLoad([]*host{s.getHost(3, 0)}, 2000, 1500*millisecond, func() txn.Request { return newRead(s.drawTrade(), nil) })
		for range 3 {
			s.runFor(400 * millisecond)
			s.getHost(3, 1).process.pausedUntil = s.now + 70*millisecond
		}
		s.requireWithin(2, reads.summarizeCalls())
	})
}

// The reads exceed the budget for the log, so most of them ask another region twice.
func TestManyStrictReadsKeepTheContractWithTwoSlowDisks(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		s.getHost(3, 1).disk.extraLatency, s.getHost(0, 1).disk.extraLatency = 300*millisecond, 100*millisecond
		drawTrade := s.newHotTrades(2)
		s.startLoad(s.getReplicas(0), 300, time.Second, drawTrade)
		summary := s.startLoad([]*host{s.getHost(3, 0)}, 2000, time.Second, func() txn.Request { return newRead(drawTrade(), nil) }).summarizeCalls()
		s.getHost(3, 1).disk.extraLatency, s.getHost(0, 1).disk.extraLatency = 0, 0
		var violation error
		if summary.MaxRatio > contractRatio {
			violation = fmt.Errorf("a call took %.1f round trips", summary.MaxRatio)
		}
		knownbug.ExpectFailure(t, "strict_reads_without_a_local_replica", violation)
	})
}

// Group 0 is idle, so the last slot that it has closed by itself precedes most of the writes to group 1.
func TestPositionOfAStrictReadFollowsEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, regionCount := range []int{1, 5} {
		runScript(t, newCalmProfile(regionCount, 2), func(s *script) {
			h := s.hosts[0]
			for index := range 20 {
				s.runFor(s.drawUniform(0, 100*millisecond))
				write := s.commitOnce(h, s.newRequest(newTransfer(s.getGroupKey(1)), h))
				keys := []string{s.drawAccount(0), s.drawAccount(0), s.drawAccount(1)}[:1+index%3]
				sentAt := s.now
				read := s.commitOnce(h, s.newRequest(newRead(newTransfer(keys...), nil), h))
				require.Positive(t, read.Result.Position.Compare(write.Result.Position), "read %d", index)
				require.Zero(t, read.Trace.AttemptCount, "read %d is logged", index)
				require.Less(t, s.now-sentAt, 2*s.profile.Delays[0][regionCount-1]+20*millisecond, "read %d waits for the idle group", index)
			}
		})
	}
}

func TestSnapshotReadsThatFollowEachOtherHaveAscendingPositions(t *testing.T) {
	t.Parallel()
	runScript(t, newCalmProfile(3, 2), func(s *script) {
		last, slots := s.commitOnce(s.hosts[0], s.newIncrement()).Result.Position, map[uint64]bool{}
		for index := range 50 {
			h := s.getHost(0, index%2)
			position := s.commitOnce(h, s.newRequest(newRead(s.newCounterRequest(txn.Add), &txn.SnapshotRead{MinPosition: last, LocalOnly: true}), h)).Result.Position
			require.Positive(t, position.Compare(last), "read %d", index)
			last, slots[position.GetSlot()] = position, true
		}
		require.Less(t, len(slots), 10, "the reads wait for later slots")

		exhausted := txn.NewPosition(last.GetSlot(), math.MaxUint64)
		read := s.newRequest(newRead(s.newCounterRequest(txn.Add), &txn.SnapshotRead{MinPosition: exhausted}), s.hosts[0])
		require.Positive(t, s.commitOnce(s.hosts[0], read).Result.Position.Compare(exhausted))
	})
}
