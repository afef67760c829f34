package audit

import (
	"iter"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// Ledger is the net effect of a set of trades. Its size does not depend on the
// number of trades with a known outcome, and ledgers merge in any order.
type Ledger struct {
	// BalanceChanges is indexed by account.
	BalanceChanges []int64
	// OwnerChanges holds, by item, the XOR of the buyers and sellers of its
	// commits. Each buyer is the next seller, so this is the XOR of the first and
	// the last owner.
	OwnerChanges []workload.Account
	// ContestedCommits holds the commit count of each contested item that a trade named.
	ContestedCommits map[workload.Item]int
	// UnknownTrades may or may not have been applied.
	UnknownTrades []workload.Trade
}

// NewLedger returns the ledger of the trades among samples.
func NewLedger(dataset *workload.Dataset, samples iter.Seq[*load.Sample]) *Ledger {
	ledger := &Ledger{
		BalanceChanges:   make([]int64, len(dataset.InitialBalances)),
		OwnerChanges:     make([]workload.Account, len(dataset.InitialOwners)),
		ContestedCommits: map[workload.Item]int{},
	}
	for sample := range samples {
		if sample.Kind != load.Trade {
			continue
		}
		if sample.Trade.Contested {
			ledger.ContestedCommits[sample.Trade.Item] += 0
		}
		switch sample.Outcome {
		case load.Committed:
			ledger.applyTrade(&sample.Trade)
		case load.Unknown:
			ledger.UnknownTrades = append(ledger.UnknownTrades, sample.Trade)
		}
	}
	return ledger
}

func (l *Ledger) applyTrade(trade *workload.Trade) {
	l.BalanceChanges[trade.Buyer] -= int64(trade.Price)
	l.BalanceChanges[trade.Seller] += int64(trade.Price - trade.Fee)
	if trade.FeeAccount != workload.NoAccount {
		l.BalanceChanges[trade.FeeAccount] += int64(trade.Fee)
	}
	l.OwnerChanges[trade.Item] ^= trade.Buyer ^ trade.Seller
	if trade.Contested {
		l.ContestedCommits[trade.Item]++
	}
}

// Merge adds other, a ledger of the same dataset.
func (l *Ledger) Merge(other *Ledger) {
	for account, change := range other.BalanceChanges {
		l.BalanceChanges[account] += change
	}
	for item, change := range other.OwnerChanges {
		l.OwnerChanges[item] ^= change
	}
	for item, count := range other.ContestedCommits {
		l.ContestedCommits[item] += count
	}
	l.UnknownTrades = append(l.UnknownTrades, other.UnknownTrades...)
}
