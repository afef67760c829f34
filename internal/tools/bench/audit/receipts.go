package audit

import (
	"bytes"
	"context"
	"iter"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// Auditor reads the final state of one run.
type Auditor struct {
	Session  *bulk.Session
	Dataset  *workload.Dataset
	Findings *Findings
}

// CheckReadsAfterCommits verifies that each read that followed a commit saw it.
func CheckReadsAfterCommits(samples iter.Seq[*load.Sample], findings *Findings) {
	for sample := range samples {
		if sample.IsStale {
			findings.AddViolation(Serializable, "a read in region %d missed trade %+v, which had been acknowledged", sample.Region, sample.Trade)
		}
	}
}

// CheckReceipts verifies that the committed trades among samples have all their
// receipts, and that the trades without effect have none.
func (a *Auditor) CheckReceipts(ctx context.Context, samples iter.Seq[*load.Sample]) error {
	selectTrades := func(committed bool) iter.Seq[*workload.Trade] {
		return func(yield func(*workload.Trade) bool) {
			for sample := range samples {
				known := sample.Kind == load.Trade && sample.Outcome != load.Unknown && sample.Outcome != load.NotSent
				if known && (sample.Outcome == load.Committed) == committed && !yield(&sample.Trade) {
					return
				}
			}
		}
	}
	err := a.readReceipts(ctx, selectTrades(true), func(stored receipt, found bool) {
		if !found {
			a.Findings.AddViolation(CommitsPresent, "receipt %q of committed trade %+v is absent", stored.key, *stored.trade)
		}
	})
	if err != nil {
		return err
	}
	return a.readReceipts(ctx, selectTrades(false), func(stored receipt, found bool) {
		if found {
			a.Findings.AddViolation(AppliedOnce, "trade %+v was reported as not committed but has receipt %q", *stored.trade, stored.key)
		}
	})
}

// receipt is the receipt of trade with the given index.
type receipt struct {
	trade *workload.Trade
	index int
	key   string
}

// readReceipts checks the values of the receipts of trades, and calls visit,
// concurrently, for each that they write.
func (a *Auditor) readReceipts(ctx context.Context, trades iter.Seq[*workload.Trade], visit func(stored receipt, found bool)) error {
	batcher := bulk.NewBatcher(ctx, bulk.MaxBatchOperationCount, bulk.MaxBatchBytes, func(ctx context.Context, receipts []receipt) error {
		transaction := client.NewTxn()
		for _, stored := range receipts {
			transaction.Get(stored.key)
		}
		result, err := a.Session.Commit(ctx, transaction)
		if err != nil {
			return err
		}
		for i, stored := range receipts {
			output := &result.Operations[i]
			if output.Found && !bytes.Equal(output.Value, a.Dataset.GetReceiptValue(stored.trade, stored.index)) {
				a.Findings.AddViolation(CommitsPresent, "receipt %q has the wrong value %.40q", stored.key, output.Value)
			}
			visit(stored, output.Found)
		}
		return nil
	})
	var keys []string
	for trade := range trades {
		keys = a.Dataset.AppendReceiptKeys(keys[:0], trade)
		for index, key := range keys {
			if !batcher.AddElement(receipt{trade, index, key}, a.Dataset.GetKeyGroup(key), workload.ReceiptBytes) {
				return batcher.FinishBatches()
			}
		}
	}
	return batcher.FinishBatches()
}
