package audit

import (
	"bytes"
	"cmp"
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
	err := a.countReceipts(ctx, selectTrades(true), func(trade *workload.Trade, count uint8) {
		if count != trade.ReceiptCount {
			a.Findings.AddViolation(CommitsPresent, "committed trade %+v has %d receipts", *trade, count)
		}
	})
	if err != nil {
		return err
	}
	return a.countReceipts(ctx, selectTrades(false), func(trade *workload.Trade, count uint8) {
		if count != 0 {
			a.Findings.AddViolation(AppliedOnce, "trade %+v was reported as not committed but has %d receipts", *trade, count)
		}
	})
}

// countReceipts calls visit, concurrently, with the number of stored receipts
// of each trade that writes any.
func (a *Auditor) countReceipts(ctx context.Context, trades iter.Seq[*workload.Trade], visit func(trade *workload.Trade, count uint8)) error {
	group, ctx := bulk.NewGroup(ctx)
	type receiptBatch struct {
		trades   []*workload.Trade
		keyCount int
	}
	// Every participant receives a whole request, so a batch stays within the two
	// replica groups that hold a trade's receipts.
	batches := map[[2]int]receiptBatch{}
	sendBatch := func(batch receiptBatch) {
		group.Go(func() error { return a.countBatchReceipts(ctx, batch.trades, visit) })
	}
	var keys []string
	for trade := range trades {
		if keys = a.Dataset.AppendReceiptKeys(keys[:0], trade); len(keys) == 0 {
			continue
		}
		groups := [2]int{a.Dataset.GetKeyGroup(keys[0]), a.Dataset.GetKeyGroup(keys[len(keys)-1])}
		batch := batches[groups]
		batch.trades, batch.keyCount = append(batch.trades, trade), batch.keyCount+len(keys)
		if batches[groups] = batch; batch.keyCount+workload.MaxReceiptCount > bulk.MaxBatchOperationCount {
			if ctx.Err() != nil {
				return cmp.Or(group.Wait(), context.Cause(ctx))
			}
			sendBatch(batch)
			delete(batches, groups)
		}
	}
	for _, batch := range batches {
		sendBatch(batch)
	}
	return group.Wait()
}

func (a *Auditor) countBatchReceipts(ctx context.Context, trades []*workload.Trade, visit func(*workload.Trade, uint8)) error {
	var keys []string
	for _, trade := range trades {
		keys = a.Dataset.AppendReceiptKeys(keys, trade)
	}
	transaction := client.NewTxn()
	for _, key := range keys {
		transaction.Get(key)
	}
	result, err := a.Session.Commit(ctx, transaction)
	if err != nil {
		return err
	}
	position := 0
	for _, trade := range trades {
		var count uint8
		for index := range int(trade.ReceiptCount) {
			if receipt := &result.Operations[position]; receipt.Found {
				count++
				if !bytes.Equal(receipt.Value, a.Dataset.GetReceiptValue(trade, index)) {
					a.Findings.AddViolation(CommitsPresent, "receipt %q has the wrong value %.40q", keys[position], receipt.Value)
				}
			}
			position++
		}
		visit(trade, count)
	}
	return nil
}
