package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

// All nodes coordinate, and an equal share of the queue memory is that of 1,000 nodes with the default budget.
func TestOneCoordinatorGetsTheReadAllowancesThatOthersDoNotUse(t *testing.T) {
	t.Parallel()
	world := newWorldProfile(*windowGroupCount)
	world.AttemptCost, world.Settings.QueueBytes = 0, 176<<20**windowGroupCount/200
	runScript(t, world, func(s *script) {
		s.warmUp()
		s.startLoad(s.hosts, 3*float64(len(s.hosts)), 3*time.Second, func() txn.Request { return newTransfer(s.drawAccount(0)) })
		key := s.drawAccount(0)
		put := txn.Request{Operations: []txn.Operation{{Kind: txn.Put, Key: key, Value: make([]byte, 24<<10)}}}
		require.NotNil(t, s.commitWithRetries(put, s.hosts[0], time.Minute, true))
		s.runFor(500 * millisecond)
		trades := s.startLoad(s.hosts[:1], 100, 2*time.Second, func() txn.Request {
			trade := newTransfer(s.drawAccount(0))
			trade.Operations = append(trade.Operations, txn.Operation{Kind: txn.Get, Key: key})
			return trade
		})
		require.Zero(t, trades.summarizeCalls().ErrorCount, "limit exceeded: refused or failed calls")
		s.requireWithin(1.3, trades.summarizeInterval(trades.endTime-time.Second, trades.endTime))
	})
}
