package audit

import (
	"context"
	"slices"
	"sync"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// ReadLedger reads every account and item, and returns the ledger that leads there. It
// checks the invariants that hold whatever the trades were. No trade may be in flight.
func (a *Auditor) ReadLedger(ctx context.Context) (*Ledger, error) {
	ledger := NewLedger(a.Dataset, slices.Values([]*load.Sample(nil)))
	state, err := a.readState(ctx, ledger)
	if err != nil {
		return nil, err
	}
	for account, balance := range state.balances {
		ledger.BalanceChanges[account] = balance - a.Dataset.InitialBalances[account]
	}
	for item, owner := range state.owners {
		ledger.OwnerChanges[item] = workload.Account(owner) ^ a.Dataset.InitialOwners[item]
	}
	a.compareState(state, ledger, nil)
	return ledger, nil
}

// ResolveByOwners applies to ledger the unknown trades whose buyer holds the item, without
// reading the other keys. No item may be contested, and no trade in flight.
func (a *Auditor) ResolveByOwners(ctx context.Context, ledger *Ledger) error {
	var mutex sync.Mutex
	batcher := bulk.NewBatcher(ctx, bulk.MaxBatchOperationCount, bulk.MaxBatchBytes, func(ctx context.Context, trades []*workload.Trade) error {
		transaction := client.NewTxn()
		for _, trade := range trades {
			transaction.Get(a.Dataset.GetItemKey(trade.Buyer, trade.Item))
		}
		result, err := a.Session.Commit(ctx, transaction)
		mutex.Lock()
		defer mutex.Unlock()
		for i := 0; err == nil && i < len(trades); i++ {
			if result.Operations[i].Found {
				ledger.applyTrade(trades[i])
			}
		}
		return err
	})
	for i := range ledger.UnknownTrades {
		if trade := &ledger.UnknownTrades[i]; !batcher.AddElement(trade, a.Dataset.GetGroup(trade.Buyer), len(a.Dataset.GetItemValue(trade.Item))) {
			break
		}
	}
	err := batcher.FinishBatches()
	ledger.UnknownTrades = nil
	return err
}

// EncodeChanges is workload.Dataset.EncodeChanges for the state that the ledger leads to.
func (l *Ledger) EncodeChanges(dataset *workload.Dataset) []byte {
	balances, owners := slices.Clone(dataset.InitialBalances), slices.Clone(dataset.InitialOwners)
	for account, change := range l.BalanceChanges {
		balances[account] += change
	}
	for item, change := range l.OwnerChanges {
		owners[item] ^= change
	}
	return dataset.EncodeChanges(balances, owners)
}
