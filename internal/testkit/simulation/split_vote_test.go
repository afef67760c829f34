package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A split vote delays the calls behind its batch by one confirm. The late call itself is stamped again
// after the votes, however late its batch is. With three voters that exceeds contractRatio; journal/split-votes.md has the floors.

// minSplitVoteLateness exceeds the largest close delay.
const minSplitVoteLateness = 15 * millisecond

// delayFirstBatch makes the first batch of coordinator that names key reach lateHosts lateness after
// the end of its slot. The other messages of its frames arrive on time. It needs a cluster of one group.
func (s *script) delayFirstBatch(coordinator *host, key string, lateHosts []*host, lateness time.Duration) (remove func()) {
	var delayed wire.Ref
	var isReplaced bool
	scheduleFrame := func(to topology.NodeID, sendTime, delay time.Duration, messages ...wire.Message) {
		var encoder wire.Encoder
		for _, message := range messages {
			encoder.Append(message)
		}
		s.network.scheduleDelivery(coordinator.process, to, encoder.Finish(sendTime), delay, 0)
	}
	s.network.observeFrame = func(from, to topology.NodeID, data []byte) {
		if isReplaced = false; from != coordinator.id || !slices.Contains(lateHosts, s.hosts[to]) {
			return
		}
		frame, err := wire.DecodeFrame(bytes.Clone(data))
		require.NoError(s.t, err)
		messages := slices.DeleteFunc(frame.Messages, func(message wire.Message) bool {
			if forward, ok := message.(*wire.Forward); ok {
				message = forward.Message
			}
			batch, ok := message.(*wire.Batch)
			if ok && delayed == (wire.Ref{}) && bytes.Contains(batch.Data, []byte(key)) {
				delayed = batch.Ref
				for _, late := range lateHosts {
					s.scheduleEvent(batch.Slot.GetEndTime()-frame.SendTime+lateness, func() { scheduleFrame(late.id, 0, 0, batch) })
				}
			}
			return ok && batch.Ref == delayed
		})
		if len(messages) < len(frame.Messages) {
			if len(messages) > 0 {
				scheduleFrame(to, frame.SendTime, s.network.getDelay(from, to), messages...)
			}
			isReplaced = true
		}
	}
	unblock := s.network.blockLinks(func(from, _ topology.NodeID) bool { return isReplaced && from == coordinator.id })
	return func() {
		require.NotZero(s.t, delayed, "no batch was delayed")
		s.network.observeFrame = nil
		unblock()
	}
}

// measureSplitVotes makes one batch late for each coordinator and each set of lateCount other voters. It returns
// the highest ratio of those calls, and that of the calls for the same account which follow them.
func (s *script) measureSplitVotes(voters []*host, lateCount int, lateness time.Duration) (splitRatio, queuedRatio float64) {
	for _, coordinator := range voters {
		others := slices.DeleteFunc(slices.Clone(voters), func(h *host) bool { return h == coordinator })
		for first := range others {
			account := s.drawAccount(0)
			s.startLoad(voters, 400, 200*millisecond, s.drawTrade) // Idle slots would close later.
			remove := s.delayFirstBatch(coordinator, account, slices.Concat(others, others)[first:first+lateCount], lateness)
			split := s.sendCall(coordinator, &call{request: s.newRequest(newTransfer(account), coordinator)})
			s.runFor(5 * millisecond)
			queued := s.startLoad(voters, 500, 40*millisecond, func() txn.Request { return newTransfer(account) })
			require.Nil(s.t, s.waitForReply(split).Err)
			splitRatio = max(splitRatio, s.getRatio(split))
			for _, sent := range queued.calls {
				require.Nil(s.t, s.waitForReply(sent).Err)
				queuedRatio = max(queuedRatio, s.getRatio(sent))
			}
			remove()
			s.runFor(3 * time.Second) // The coordinator's margin from lateness decays.
		}
	}
	return splitRatio, queuedRatio
}

func checkSplitVotes(t *testing.T, absentRegions []int, lateCount int, lateness time.Duration, maxSplitRatio, maxQueuedRatio float64) {
	t.Run(fmt.Sprintf("absent=%v,late=%d,lateness=%v", absentRegions, lateCount, lateness), func(t *testing.T) {
		runWorldScript(t, 1, func(s *script) {
			for _, region := range absentRegions {
				s.crashHost(s.hosts[region], 0)
			}
			s.runFor(2 * time.Second)
			splitRatio, queuedRatio := s.measureSplitVotes(s.getHostsOutsideRegions(absentRegions...), lateCount, lateness)
			t.Logf("the late calls have ratios up to %.2f, those behind them up to %.2f", splitRatio, queuedRatio)
			require.LessOrEqual(t, queuedRatio, maxQueuedRatio, "limit exceeded: latency behind a split vote")
			require.LessOrEqual(t, splitRatio, maxSplitRatio, "limit exceeded: latency of the late call")
		})
	})
}

func TestSplitVoteOfFourReplicasKeepsLatency(t *testing.T) {
	t.Parallel()
	for absent := range topology.MaxRegionCount {
		checkSplitVotes(t, []int{absent}, 2, minSplitVoteLateness, contractRatio, 1.8)
	}
	checkSplitVotes(t, []int{0}, 2, 300*millisecond, contractRatio, contractRatio)
}

func TestSplitVoteOfThreeReplicasKeepsLatency(t *testing.T) {
	t.Parallel()
	for _, absentRegions := range [][]int{{0, 2}, {1, 2}} { // The pairs with the highest latencies.
		for lateCount := 1; lateCount <= 2; lateCount++ {
			checkSplitVotes(t, absentRegions, lateCount, minSplitVoteLateness, 3.1, 1.95)
		}
	}
}
