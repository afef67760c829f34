package simulation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

// The evaluator cannot shorten a chain of scans, so its queue exceeds the delay from which a partition counts as blocked.
func TestOverloadOfHotPartitionsByScansIsNotReportedAsAnOutage(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		buyer, seller := s.drawAccount(0), s.drawAccount(1)
		trades := s.startLoad(s.hosts, 8000, 2500*millisecond, func() txn.Request {
			trade := newTransfer(buyer, seller)
			trade.Operations = append(trade.Operations, txn.Operation{Kind: txn.Scan, Key: strings.TrimSuffix(seller, "balance") + "items/"})
			return trade
		})
		trades.summarizeCalls()
		codeCounts := map[txn.ErrorCode]int{}
		for _, sent := range trades.calls {
			if err := sent.reply.Err; err != nil {
				codeCounts[err.Code]++
			}
		}
		require.Positive(t, codeCounts[txn.CodeOverloaded])
		require.Len(t, codeCounts, 1)
	})
}
