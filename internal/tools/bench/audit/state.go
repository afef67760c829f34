package audit

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// maxScanCount is the number of accounts that one request scans.
	maxScanCount = 200
	// keyBytes is an estimate of the size of a key.
	keyBytes = 32
)

// finalState is the content of all accounts.
type finalState struct {
	balances []int64 // By account.
	found    []bool  // By account: it has a balance.
	owners   []int32 // By item; accessed atomically during the scans.
}

// CheckState reads every account and item and compares them with ledger, in
// which it first resolves the unknown trades. No trade may be in flight.
// isShareLost reports whether the ledger lacks the trades of the generator that
// trades an item; it is nil if the ledger is complete.
func (a *Auditor) CheckState(ctx context.Context, ledger *Ledger, isShareLost func(workload.Item) bool) error {
	state, err := a.readState(ctx, ledger)
	if err != nil {
		return err
	}
	if err := a.resolveUnknownTrades(ctx, ledger, state); err != nil {
		return err
	}
	a.compareState(state, ledger, isShareLost)
	return nil
}

func (a *Auditor) compareState(state *finalState, ledger *Ledger, isShareLost func(workload.Item) bool) {
	var difference int64
	for index, balance := range state.balances {
		account, initial := workload.Account(index), a.Dataset.InitialBalances[index]
		difference += balance - initial
		if !state.found[account] {
			a.Findings.AddViolation(CommitsPresent, "balance %q is absent", a.Dataset.GetBalanceKey(account))
		} else if balance < 0 {
			a.Findings.AddViolation(NonNegative, "balance %q is %d", a.Dataset.GetBalanceKey(account), balance)
		}
		if expected := initial + ledger.BalanceChanges[account]; balance != expected && isShareLost == nil {
			a.Findings.AddViolation(AppliedOnce, "balance %q is %d, expected %d from one application of each commit", a.Dataset.GetBalanceKey(account), balance, expected)
		}
	}
	if difference != 0 {
		a.Findings.AddViolation(MoneyConserved, "the sum of all balances changed by %d", difference)
	}
	for index, owner := range state.owners {
		item := workload.Item(index)
		_, contested := ledger.ContestedCommits[item]
		expected := a.Dataset.InitialOwners[item] ^ ledger.OwnerChanges[item]
		if workload.Account(owner) == workload.NoAccount {
			a.Findings.AddViolation(SingleOwner, "item %d has no owner", item)
		} else if workload.Account(owner) != expected && (isShareLost == nil || !contested && !isShareLost(item)) {
			a.Findings.AddViolation(CommitsPresent, "item %d belongs to account index %d, expected %d", item, owner, expected)
		}
	}
}

// resolveUnknownTrades applies to ledger the unknown trades that took effect.
// Receipts show that. For a trade without any the item's owner does, because
// no later trade names the item; trades of a contested item can share a buyer,
// so at most one of them is credited with the move.
func (a *Auditor) resolveUnknownTrades(ctx context.Context, ledger *Ledger, state *finalState) error {
	var trades []*workload.Trade
	for i := range ledger.UnknownTrades {
		trades = append(trades, &ledger.UnknownTrades[i])
	}
	var mutex sync.Mutex
	receiptCounts := map[*workload.Trade]uint8{}
	if err := a.readReceipts(ctx, slices.Values(trades), func(stored receipt, found bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if found {
			receiptCounts[stored.trade]++
		}
	}); err != nil {
		return err
	}
	for trade, count := range receiptCounts {
		if count == trade.ReceiptCount {
			ledger.applyTrade(trade)
		} else {
			a.Findings.AddViolation(AppliedOnce, "trade %+v with an unknown outcome has only %d of its receipts", *trade, count)
		}
	}
	for _, trade := range trades {
		moved := workload.Account(state.owners[trade.Item]) == trade.Buyer
		if moved && trade.ReceiptCount == 0 && ledger.ContestedCommits[trade.Item] == 0 {
			ledger.applyTrade(trade)
		}
	}
	ledger.UnknownTrades = nil
	return nil
}

// scan is the next page of an account.
type scan struct {
	account    workload.Account
	startAfter string
	limit      int
}

func (a *Auditor) readState(ctx context.Context, ledger *Ledger) (*finalState, error) {
	accountCount := len(a.Dataset.InitialBalances)
	state := &finalState{
		balances: make([]int64, accountCount), found: make([]bool, accountCount),
		owners: slices.Repeat([]int32{int32(workload.NoAccount)}, len(a.Dataset.InitialOwners)),
	}
	// The expected sizes only shape the batches; the scans read whatever exists.
	rowCounts, byteCounts := make([]int, accountCount), make([]int, accountCount)
	for item, owner := range a.Dataset.InitialOwners {
		if expected := int(owner ^ ledger.OwnerChanges[item]); expected < accountCount {
			rowCounts[expected]++
			byteCounts[expected] += len(a.Dataset.GetItemValue(workload.Item(item))) + keyBytes
		}
	}
	batcher := bulk.NewBatcher(ctx, maxScanCount, bulk.MaxBatchBytes, func(ctx context.Context, scans []scan) error { return a.readAccounts(ctx, scans, state) })
	for account, rowCount := range rowCounts {
		// The limit includes the balance, and a spare row that shows the end.
		page := scan{account: workload.Account(account), limit: min(rowCount+2, txn.MaxScanRows)}
		if !batcher.AddElement(page, a.Dataset.GetGroup(page.account), byteCounts[account]+a.Dataset.Scenario.Data.AccountValueBytes+keyBytes) {
			break
		}
	}
	return state, batcher.FinishBatches()
}

func (a *Auditor) readAccounts(ctx context.Context, scans []scan, state *finalState) error {
	for len(scans) > 0 {
		transaction := client.NewTxn()
		for _, page := range scans {
			transaction.Scan(a.Dataset.GetAccountPrefix(page.account), page.startAfter, page.limit)
		}
		result, err := a.Session.CommitAndRecord(ctx, transaction)
		if err != nil {
			return err
		}
		var unfinished []scan
		for i, page := range scans {
			rows := result.Operations[i].Rows
			for _, row := range rows {
				a.addRow(state, page.account, transaction.Operations[i].Key, row)
			}
			if result.Operations[i].More && len(rows) > 0 {
				page.startAfter, page.limit = rows[len(rows)-1].Key, min(2*page.limit, txn.MaxScanRows)
				unfinished = append(unfinished, page)
			}
		}
		scans = unfinished
	}
	return nil
}

func (a *Auditor) addRow(state *finalState, account workload.Account, prefix string, row client.Row) {
	var expected []byte
	if item := a.Dataset.ParseItemKey(prefix, row.Key); item != workload.NoItem {
		if previous := atomic.SwapInt32(&state.owners[item], int32(account)); workload.Account(previous) != workload.NoAccount {
			a.Findings.AddViolation(SingleOwner, "both %q and %q exist", a.Dataset.GetItemKey(workload.Account(previous), item), row.Key)
		}
		expected = a.Dataset.GetItemValue(item)
	} else if row.Key == a.Dataset.GetBalanceKey(account) {
		digits, _, _ := bytes.Cut(row.Value, []byte(" "))
		state.balances[account], _ = strconv.ParseInt(string(digits), 10, 64) // The comparison below detects a malformed value.
		state.found[account] = true
		expected = a.Dataset.GetBalanceValue(account, state.balances[account])
	} else {
		a.Findings.AddViolation(AppliedOnce, "key %q exists, but no request wrote it", row.Key)
		return
	}
	if !bytes.Equal(row.Value, expected) {
		a.Findings.AddViolation(CommitsPresent, "key %q has value %.80q, expected %.80q", row.Key, row.Value, expected)
	}
}
