package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// startContendedTrades starts 600 trades per second for duration, each between one of accountCount accounts of group 1 and an
// unused one of group 2. It returns a generator of reads of such keys. With 150 accounts, about half of those meet a write.
func (s *script) startContendedTrades(accountCount int, duration time.Duration) (drawRead func() txn.Request) {
	s.activateMaxVersion()
	accounts := make([]string, accountCount)
	for i := range accounts {
		accounts[i] = s.drawAccount(1)
	}
	drawTrade := func() txn.Request { return newTransfer(drawElement(s.scheduler, accounts...), s.drawAccount(2)) }
	drawRead = func() txn.Request { return newRead(drawTrade(), nil) }
	s.startLoad(s.getReplicas(0), 600, time.Second+duration, drawTrade)
	s.startLoad(s.getReplicas(0), 100, time.Second, drawRead) // A replica lists the writes that arrive only once its region has strict reads.
	s.runFor(time.Second)
	return drawRead
}

// The paused replica reports no arriving write. A read that learned of one only from its check in another region would start its attempt after 1.5 round trips.
func TestStrictReadsEnterTheLogEarlyWhenTheirReplicaPauses(t *testing.T) {
	const pauseCount, period = 5, 800 * millisecond
	runWorldScript(t, 3, func(s *script) {
		reads := s.startLoad([]*host{s.getHost(3, 0)}, 200, pauseCount*period, s.startContendedTrades(150, pauseCount*period))
		for range pauseCount {
			s.runFor(period / 2)
			s.getHost(3, 1).process.pausedUntil = s.now + 300*millisecond
			s.runFor(period / 2)
		}
		s.requireWithin(2.25, reads.summarizeCalls())
	})
}

// A hedge that made its own attempt would end over two round trips after the start of a read that was about to finish.
func TestLoggedReadsOfAPausedCoordinatorGetCopiesOfTheirResults(t *testing.T) {
	const duration = 1500 * millisecond
	runWorldScript(t, 3, func(s *script) {
		startTime := s.now
		client := s.startExchangeClient(0, 900, duration, s.startContendedTrades(10, duration))
		s.runFor(600 * millisecond)
		s.getHost(0, 0).process.pausedUntil = s.now + 400*millisecond
		s.runFor(duration + clientTimeout)
		s.requireWithin(1.9, s.summarizeTrades([]*exchangeClient{client}, startTime, s.now).loadSummary)
		require.Positive(t, getCounter(s.getHost(0, 1), "calls_answered_by_standby"))
	})
}

// The write is stamped in the read's region, so its batch arrives at once, for a slot that is far above the bound. The local replica
// then pauses, and those that check the read have executed the write. The read's key is absent, so no version dates its state.
func TestStrictReadIgnoresAWriteAboveItsBound(t *testing.T) {
	runWorldScript(t, 3, func(s *script) {
		s.startContendedTrades(150, 0)
		h, account := s.getHost(3, 0), s.drawAccount(1)
		read := s.sendCall(h, &call{request: s.newRequest(newRead(newTransfer(account, s.drawAccount(2)), nil), h)})
		s.runFor(20 * millisecond)
		write := s.sendCall(h, &call{request: s.newRequest(newTransfer(account), h)})
		s.runFor(110 * millisecond)
		s.getHost(3, 1).process.pausedUntil = s.now + 400*millisecond
		reply := s.waitForReply(read)
		require.Nil(t, reply.Err)
		require.Zero(t, reply.Trace.AttemptCount, "the read is logged")
		require.False(t, slices.ContainsFunc(reply.Result.Operations, func(output txn.OperationResult) bool { return output.Found }))
		require.Negative(t, reply.Result.Position.Compare(s.waitForReply(write).Result.Position))
	})
}

// The stall makes group 1 congested until about 400 ms after its end. The trades of that time are admitted, and so must a few reads be.
func TestFewStrictReadsDoNotWaitForTheEndOfABriefCongestion(t *testing.T) {
	runWorldScript(t, 3, func(s *script) {
		drawRead := s.startContendedTrades(150, 2*time.Second)
		for _, replica := range s.getReplicas(1) {
			replica.process.runners[protocol.RoleExecution].starvedUntil = s.now + 300*millisecond
		}
		s.runFor(300 * millisecond)
		s.requireWithin(1.75, s.startLoad(s.getReplicas(0), 50, time.Second, drawRead).summarizeCalls())
	})
}
