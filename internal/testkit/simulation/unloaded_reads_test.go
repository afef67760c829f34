package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// runUnloadedTrades blocks trades between groups 0 and 1 behind one that needs group 2, until region 0, which has little memory, has
// unloaded their attempts. It then loads them from a slow disk, and meanwhile gets the reads that sendRead sends for random trades.
func runUnloadedTrades(t *testing.T, sendRead func(s *script, reader *host, trade *request)) {
	const tradeCount, tradesPerSlot = 80, 4
	small := newScriptProfile(3, 3)
	small.Settings.Tuning.Execution.DeferDelay, small.Settings.Tuning.Execution.MinEvictedBytes = 50*millisecond, 0
	small.Settings.Tuning.Health.SlowLag = 500 * millisecond // The strict reads stay with the replica that trails.
	runScript(t, small, func(s *script) {
		reader, writer := s.getHost(0, 0), s.getHost(1, 0)
		s.crashHost(reader, 0)
		s.profile.Settings.QueueBytes = 256 << 10
		s.restartHost(reader)
		s.profile.Settings.QueueBytes = protocol.DefaultQueueBytes
		s.waitUntilReady()
		s.runFor(4 * time.Second)
		feeAccounts, trades := []string{s.drawAccount(0), s.drawAccount(1)}, make([]*request, tradeCount)
		resumeGroup := s.starveExecution(s.getReplicas(2)...)
		s.sendCall(writer, &call{request: s.newRequest(newTransfer(feeAccounts[0], feeAccounts[1], s.drawAccount(2)), writer)})
		for index := range trades {
			if index%tradesPerSlot == 0 {
				s.runFor(8 * millisecond)
			}
			trades[index] = s.newRequest(newTransfer(s.drawAccount(0), s.drawAccount(1), feeAccounts[0], feeAccounts[1]), writer)
			s.sendCall(writer, &call{request: trades[index], timeout: time.Minute})
		}
		s.requireProgress("the attempts to be unloaded", func() bool { return reader.process.node.GetStatus().Counters["attempts_unloaded"] > 0 })
		reader.disk.extraLatency = 15 * millisecond
		resumeGroup()
		for range 1000 {
			s.runFor(millisecond)
			sendRead(s, reader, drawElement(s.scheduler, trades...))
		}
		s.runFor(2 * time.Second)
		reader.disk.extraLatency = 0
	})
}

// sendCheckedRead passes the outputs of content to check, if it gets a result from the replicas of its region.
func (s *script) sendCheckedRead(reader *host, content txn.Request, check func(outputs []txn.OperationResult)) {
	read := &call{request: s.newRequest(content, reader)}
	read.onReply = func() {
		if read.reply.Err == nil && !read.reply.Trace.Remote && read.reply.Trace.AttemptCount == 0 {
			check(read.reply.Result.Operations)
		}
	}
	s.sendCall(reader, read)
}

func TestSnapshotReadsOfUnloadedTradesSeeBothGroups(t *testing.T) {
	t.Parallel()
	checkedCount := 0
	runUnloadedTrades(t, func(s *script, reader *host, trade *request) {
		s.sendCheckedRead(reader, newRead(newTransfer(trade.Operations[0].Key, trade.Operations[1].Key), &txn.SnapshotRead{}), func(outputs []txn.OperationResult) {
			checkedCount++
			require.Equal(t, outputs[0].Found, outputs[1].Found, "a read sees half of a trade")
		})
	})
	require.Positive(t, checkedCount)
}

func TestStrictReadsOfUnloadedTradesSeeAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	checkedCount := 0
	runUnloadedTrades(t, func(s *script, reader *host, trade *request) {
		if trade.result != nil {
			s.sendCheckedRead(reader, newRead(newTransfer(trade.Operations[0].Key), nil), func(outputs []txn.OperationResult) {
				checkedCount++
				require.True(t, outputs[0].Found, "a strict read misses an acknowledged trade")
			})
		}
	})
	require.Positive(t, checkedCount)
}
