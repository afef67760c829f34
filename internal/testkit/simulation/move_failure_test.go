package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/txn"
)

// abortDelay bounds the time from the failure of a destination until the source serves its shards again.
const abortDelay = 3 * time.Second

// startCopyOfAccounts writes accounts in group 1, and returns once a move of all its shards to destination has copied the first.
func (s *script) startCopyOfAccounts(destination int) (accounts []string, mover *moverProcess) {
	s.activateMaxVersion()
	goal, rows := placement.Goal{Destinations: map[int]int{}, BytesPerSecond: 20_000}, txn.Request{}
	for index := 0; len(accounts) < 100; index++ {
		if key := fmt.Sprint("idle", index); s.layout.GetKeyGroup(key) == 1 {
			accounts, goal.Destinations[s.layout.GetShard(key)] = append(accounts, key), destination
			rows.Operations = append(rows.Operations, txn.Operation{Kind: txn.Put, Key: key, Value: make([]byte, 200)})
		}
	}
	s.commitOnce(s.hosts[0], s.newRequest(rows, s.hosts[0]))
	tuning := placement.DefaultTuning
	tuning.TransferKeyCount = 4
	mover = s.moves.startMover(s.getHost(0, 0), goal, tuning, never, func() {})
	require.True(s.t, s.runUntil(progressTimeout, func() bool { return mover.machine.Progress.CopiedBytes > 1000 }))
	return accounts, mover
}

func (s *script) writeAccounts(h *host, accounts []string) {
	var rows txn.Request
	for _, key := range accounts {
		rows.Operations = append(rows.Operations, txn.Operation{Kind: txn.Put, Key: key, Value: []byte(s.now.String())})
	}
	s.commitOnce(h, s.newRequest(rows, h))
}

func TestFailureOfADestinationDuringTheCopyBlocksNoIdleKey(t *testing.T) {
	for _, destination := range []int{0, 2} {
		t.Run(fmt.Sprint("group", destination), func(t *testing.T) {
			runMoveScript(t, func(s *script) {
				accounts, mover := s.startCopyOfAccounts(destination)
				for _, h := range s.getReplicas(destination)[1:] {
					s.crashHost(h, 0)
				}
				s.runFor(abortDelay)
				for _, h := range []*host{s.getHost(0, 1), s.getHost(1, 1), s.getHost(2, 2-destination)} {
					s.writeAccounts(h, accounts)
				}

				s.healCluster()
				require.True(t, s.runUntil(2*progressTimeout, func() bool { return mover.isEnded }))
				require.Equal(t, 1, mover.machine.Progress.AbortedMoveCount)
				for _, key := range accounts {
					require.NotEqual(t, make([]byte, 200), s.getHost(0, destination).disk.visible.spaces[0][key].Value)
					require.Contains(t, s.getHost(0, destination).disk.visible.spaces[0], key)
				}
			})
		})
	}
}

// The release is committed after the last transfer, and before the source learns that the copy has ended.
func TestDestinationDoesNotTakeOverFromAReleasedSource(t *testing.T) {
	runMoveScript(t, func(s *script) {
		s.activateMaxVersion()
		s.commitOnce(s.hosts[0], s.newSourceIncrement())
		mover, writer := s.startCounterMove(), s.getHost(2, 1)
		require.True(t, s.runUntil(progressTimeout, func() bool { return s.getMove() != nil }))
		copying := s.getHost(1, 0).process.view.ClusterState
		s.observeEnvelope = func(p *process, _ *protocol.Envelope) {
			if p.view.ClusterState.ShardMap.Move.GetCopiedSlot() != 0 {
				mover.endTime = 0
			}
		}
		require.True(t, s.runUntil(progressTimeout, func() bool { return mover.isEnded }))
		release := s.newRequest(clusterstate.NewReleaseRequest(copying, 1), writer)
		s.moves.internalIDs[release.ID] = true
		require.True(t, s.commitOnce(writer, release).Result.IsCommitted())
		s.commitOnce(writer, s.newSourceIncrement()) // No mover runs, so its coordinator finds the release.

		next := s.moves.startMover(s.getHost(0, 0), placement.Goal{}, placement.DefaultTuning, never, func() {})
		require.True(t, s.runUntil(progressTimeout, func() bool { return next.isEnded }))
		require.Equal(t, []int{1, 0}, []int{next.machine.Progress.AbortedMoveCount, next.machine.Progress.MovedShardCount}, "lost write")
		require.EqualValues(t, 3, s.commitOnce(writer, s.newSourceIncrement()).Result.Operations[0].Integer, "lost write")
	})
}
