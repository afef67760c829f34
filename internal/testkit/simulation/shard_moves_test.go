package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// runMoveScript is runScript with three groups and a host for movers.
func runMoveScript(t *testing.T, body func(s *script)) {
	scriptProfile := newScriptProfile(3, 3)
	scriptProfile.Layout.ShardCount = 12
	runScript(t, scriptProfile, func(s *script) {
		s.moves = newShardMoves(s.cluster)
		body(s)
	})
}

// startCounterMove moves the shard of the counter of group 1 to group 2, through a node of group 0.
func (s *script) startCounterMove() *moverProcess {
	goal := placement.Goal{Destinations: map[int]int{s.layout.GetShard(s.getGroupKey(1)): 2}}
	return s.moves.startMover(s.getHost(0, 0), goal, placement.DefaultTuning, never, func() {})
}

func (s *script) getMove() *clusterstate.Move {
	return s.getHost(1, 0).process.view.ClusterState.ShardMap.Move
}

func (s *script) newSourceIncrement() *request {
	return s.newRequest(txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: s.getGroupKey(1), Delta: 1}}}, s.hosts[0])
}

func (s *script) sumCounter(name string) (sum uint64) {
	for _, h := range s.hosts {
		sum += h.process.node.GetStatus().Counters[name]
	}
	return sum
}

func TestMoveOfAHotShardDelaysNoCallAndKeepsItsResults(t *testing.T) {
	runMoveScript(t, func(s *script) {
		calmLatency := s.measureMaxLatency(s.hosts, 5*millisecond, time.Second)
		retried := s.newSourceIncrement()
		expected := s.commitOnce(s.hosts[0], retried).Result
		mover, restampCount := s.startCounterMove(), s.sumCounter("attempts_restamped")
		require.Less(t, s.measureMaxLatency(s.hosts, 5*millisecond, 7*time.Second), calmLatency+20*millisecond)
		require.Equal(t, 1, mover.machine.Progress.MovedShardCount)
		require.Equal(t, restampCount, s.sumCounter("attempts_restamped"))

		require.Equal(t, expected, s.commitOnce(s.getHost(2, 2), retried).Result)
		require.NotContains(t, s.getHost(0, 1).disk.visible.spaces[0], s.getGroupKey(1))
		require.Contains(t, s.getHost(0, 2).disk.visible.spaces[0], s.getGroupKey(1))
	})
}

func TestMoveSplitsATransferThatExceedsMaxReadBytes(t *testing.T) {
	runMoveScript(t, func(s *script) {
		var keys []string
		for index := range 2*txn.MaxReadBytes/txn.MaxValueBytes + 1 {
			keys = append(keys, fmt.Sprint("{", topology.GetPartition(s.getGroupKey(1)), "}/large/", index))
			put := txn.Operation{Kind: txn.Put, Key: keys[index], Value: make([]byte, txn.MaxValueBytes)}
			s.commitOnce(s.hosts[0], s.newRequest(txn.Request{Operations: []txn.Operation{put}}, s.hosts[0]))
		}
		mover := s.startCounterMove()
		require.True(t, s.runUntil(2*progressTimeout, func() bool { return mover.isEnded }))
		require.Zero(t, mover.machine.Progress.AbortedMoveCount)
		for _, key := range keys {
			require.Len(t, s.getHost(0, 2).disk.visible.spaces[0][key].Value, txn.MaxValueBytes)
		}
	})
}

// The mover dies between the change of the cluster state and that of the ownership rows.
func TestShardStaysAvailableAfterTheDeathOfItsMover(t *testing.T) {
	for name, hasReached := range map[string]func(*clusterstate.Move) bool{
		"mirrored": func(move *clusterstate.Move) bool { return move != nil },
		"ended":    func(move *clusterstate.Move) bool { return move.GetEndAfterSlot() != 0 },
	} {
		t.Run(name, func(t *testing.T) {
			runMoveScript(t, func(s *script) {
				mover := s.startCounterMove()
				s.observeEnvelope = func(p *process, _ *protocol.Envelope) {
					if p.view.ClusterState != nil && hasReached(p.view.ClusterState.ShardMap.Move) {
						mover.endTime = 0
					}
				}
				require.True(t, s.runUntil(progressTimeout, func() bool { return mover.isEnded }))
				s.runFor(2 * placement.DefaultTuning.Lead)
				require.Greater(t, s.commitOnce(s.getHost(2, 1), s.newSourceIncrement()).Trace.AttemptCount, 1)
				require.Equal(t, 1, s.commitOnce(s.getHost(1, 2), s.newSourceIncrement()).Trace.AttemptCount)
			})
		})
	}
}

// Only the destination learns of the end of the move, and the reader's coordinator plans by the map before it.
func TestSourceServesNoReadAfterTheDestinationHasTakenOver(t *testing.T) {
	runMoveScript(t, func(s *script) {
		mover, reader := s.startCounterMove(), s.getHost(2, 1)
		require.True(t, s.runUntil(progressTimeout, func() bool { return reader.process.view.ClusterState.ShardMap.Move != nil }))
		s.moves.staleViews[reader.process] = reader.process.view
		s.observeEnvelope = func(p *process, _ *protocol.Envelope) {
			if p.view.ClusterState.ShardMap.Move.GetEndAfterSlot() != 0 {
				mover.endTime = 0
			}
		}
		require.True(t, s.runUntil(progressTimeout, func() bool { return mover.isEnded }))
		s.runFor(2 * placement.DefaultTuning.Lead)
		adoption := s.newRequest(clusterstate.NewOwnershipRequest(s.hosts[0].process.view.ClusterState, 2), s.hosts[0])
		s.moves.internalIDs[adoption.ID] = true
		s.commitOnce(s.hosts[0], adoption)

		written := s.commitOnce(s.hosts[0], s.newSourceIncrement())
		require.Equal(t, 1, written.Trace.AttemptCount)
		s.scheduleEvent(10*millisecond, func() { clear(s.moves.staleViews) })
		read := s.commitOnce(reader, s.newRequest(txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: s.getGroupKey(1)}}}, reader))
		require.Equal(t, written.Result.Versions[0].After, read.Result.Versions[0].Before, "stale read")
	})
}

func TestMoveToAFailedGroupIsAborted(t *testing.T) {
	runMoveScript(t, func(s *script) {
		mover := s.startCounterMove()
		require.True(t, s.runUntil(progressTimeout, func() bool { return s.getMove() != nil }))
		for _, h := range s.getReplicas(2) {
			s.crashHost(h, 0)
		}
		s.runFor(s.hosts[0].process.view.GetBlockedLag() + placement.DefaultTuning.Lead + 500*millisecond)
		require.True(t, s.getMove().IsAborted)
		s.commitOnce(s.getHost(2, 1), s.newSourceIncrement())

		s.healCluster()
		require.True(t, s.runUntil(2*progressTimeout, func() bool { return mover.isEnded }))
		require.Equal(t, []int{1, 1}, []int{mover.machine.Progress.AbortedMoveCount, mover.machine.Progress.MovedShardCount})
	})
}

var moveLoadRate = flag.Float64("move-load-rate", 500, "trades per second in TestHotAccountsKeepTheirLatencyWhileTheyMove")

// A quarter of the shards of groups 0 and 1 move to group 2, both hot accounts included.
func TestHotAccountsKeepTheirLatencyWhileTheyMove(t *testing.T) {
	t.Parallel()
	world := newWorldProfile(3)
	world.AttemptCost, world.Settings = 10*microsecond, defaultSettings
	runScript(t, world, func(s *script) {
		const duration = 7 * time.Second
		s.moves = newShardMoves(s.cluster)
		hotAccounts, goal := []string{s.drawAccount(0), s.drawAccount(1)}, placement.Goal{Destinations: map[int]int{}}
		for shard := range 750 {
			goal.Destinations[shard] = 2
		}
		for _, account := range hotAccounts {
			goal.Destinations[s.layout.GetShard(account)] = 2
			var items txn.Request
			for index := range txn.MaxOperationCount {
				items.Operations = append(items.Operations, txn.Operation{Kind: txn.Put, Key: fmt.Sprint(account, "/item", index), Value: make([]byte, 160)})
			}
			s.commitOnce(s.hosts[0], s.newRequest(items, s.hosts[0]))
		}
		s.warmUp()
		clients := s.startExchangeClients(*moveLoadRate, duration, func() txn.Request {
			switch share := s.Float64(); {
			case share < 0.05:
				return newTransfer(hotAccounts...)
			case share < 0.45:
				return newTransfer(drawElement(s.scheduler, hotAccounts...), s.drawAccount(s.IntN(3)))
			}
			return s.drawTrade()
		})
		mover := s.moves.startMover(s.getHost(0, 0), goal, placement.DefaultTuning, never, func() {})
		for index, h := range []*host{s.getHost(0, 2), s.getHost(2, 1), s.getHost(1, 0), s.getHost(4, 2)} {
			s.scheduleEvent(time.Duration(1100+1100*index)*millisecond, func() { h.process.pausedUntil = s.now + 300*millisecond })
		}
		startTime := s.now
		require.True(t, s.runUntil(duration, func() bool { return s.getMove().GetEndAfterSlot() != 0 }))
		t.Logf("the end of the move is announced after %v", s.now-startTime)
		s.runFor(startTime + duration + time.Second - s.now)
		s.requireWithin(1.75, s.summarizeTrades(clients, 0, s.now).loadSummary)
		require.True(t, s.runUntil(progressTimeout, func() bool { return mover.isEnded }))
		t.Logf("the move has ended after at most %v", s.now-startTime)
		require.Equal(t, len(goal.Destinations)-250, mover.machine.Progress.MovedShardCount)
	})
}

// The transfers of a hot account's rows are too large for an evaluator, and each hop takes several milliseconds, as on a busy host.
// A replica of the source and one of the destination crash before the copy begins.
func TestCopyOfAHotAccountKeepsItsChainInTheEvaluator(t *testing.T) {
	t.Parallel()
	const pageCount, rowsPerPage, duration = 80, 100, 2500 * millisecond
	world := newWorldProfile(3)
	world.AttemptCost, world.FlushDelay, world.Settings = 10*microsecond, 3*millisecond, defaultSettings
	runScript(t, world, func(s *script) {
		s.moves = newShardMoves(s.cluster)
		hotAccounts := []string{s.drawAccount(0), s.drawAccount(1)}
		page := 0
		s.startLoad(s.hosts[:1], pageCount, time.Second, func() (rows txn.Request) {
			for index := range rowsPerPage {
				rows.Operations = append(rows.Operations, txn.Operation{Kind: txn.Put, Key: fmt.Sprint(hotAccounts[1], "/", page, "/", index), Value: make([]byte, 700)})
			}
			page++
			return rows
		})
		s.warmUp()
		tuning := placement.DefaultTuning
		tuning.TransferKeyCount = 50
		mover := s.moves.startMover(s.getHost(0, 0), placement.Goal{Destinations: map[int]int{s.layout.GetShard(hotAccounts[1]): 2}}, tuning, never, func() {})
		s.runFor(500 * millisecond)
		s.crashHost(s.getHost(2, 1), 0)
		s.crashHost(s.getHost(3, 2), 0)
		s.runFor(800 * millisecond)
		trades := s.startLoad(s.excludeHosts(s.getHost(2, 1), s.getHost(3, 2)), 1000, duration, func() txn.Request {
			return newTransfer(hotAccounts[1], drawElement(s.scheduler, hotAccounts[0], s.drawAccount(s.IntN(3))))
		})
		s.requireWithin(1.75, trades.summarizeCalls())
		require.Greater(t, mover.machine.Progress.CopiedBytes, int64(page*rowsPerPage*700), "limit exceeded: the copy has not ended")
		s.healCluster()
		require.True(t, s.runUntil(progressTimeout, func() bool { return mover.isEnded }))
	})
}
