package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// initialBalance lets every trade commit, so the other groups' reports do not depend on their history.
const initialBalance = 1_000_000_000_000

// tradeSlot is the input of one slot.
type tradeSlot struct {
	delivery *protocol.Delivery
	reports  [][]byte // By group.
}

// tradeWorkload draws the trades that involve the group of the hot account, and tracks their effects.
type tradeWorkload struct {
	dataset     *workload.Dataset
	inventory   *workload.Inventory
	chooser     *workload.Chooser
	random      *rand.Rand
	group       int
	hotFraction float64

	balances   []int64            // By account.
	owners     []workload.Account // By item.
	tradeCount uint64

	planner    txn.Planner
	plan       txn.Plan
	program    txn.Program
	evaluation txn.Evaluation
}

// newTradeWorkload gives each group the 100,000 accounts and 300,000 items that it has in throughput.toml,
// up to the million accounts of full_size.toml.
func newTradeWorkload(b *testing.B, layout topology.Layout, hotFraction float64) *tradeWorkload {
	description, err := scenario.ReadFile("../../../scenarios/throughput.toml")
	require.NoError(b, err)
	description.Data.AccountCount = min(100_000*layout.GroupCount, 1_000_000)
	description.Data.ItemCount = 3 * description.Data.AccountCount
	d := workload.NewDataset(description, 1, layout, "")
	w := &tradeWorkload{
		dataset: d, inventory: workload.NewInventory(d, workload.Share{Count: 1}), random: rand.New(rand.NewPCG(1, 1)),
		group: d.GetGroup(workload.Account(description.Data.AccountCount)), hotFraction: hotFraction,
		balances: slices.Repeat([]int64{initialBalance}, len(d.InitialBalances)), owners: slices.Clone(d.InitialOwners),
	}
	w.chooser = workload.NewChooser(d, w.inventory, 0)
	return w
}

// listEntries returns the expected balances and items of the group.
func (w *tradeWorkload) listEntries() (entries []state.Entry) {
	d := w.dataset
	for index, balance := range w.balances {
		if account := workload.Account(index); d.GetGroup(account) == w.group {
			entries = append(entries, state.Entry{Key: d.GetBalanceKey(account), Value: d.GetBalanceValue(account, balance), Version: 1})
		}
	}
	for item, owner := range w.owners {
		if d.GetGroup(owner) == w.group {
			entries = append(entries, state.Entry{Key: d.GetItemKey(owner, workload.Item(item)), Value: d.GetItemValue(workload.Item(item)), Version: 1})
		}
	}
	return entries
}

func (w *tradeWorkload) loadStore(b *testing.B, store *storage.Store) {
	for entries := range slices.Chunk(w.listEntries(), 1000) {
		_, err := store.Apply(&state.WriteBatch{Entries: entries})
		require.NoError(b, err)
	}
	require.NoError(b, store.Flush())
}

// checkStore compares the items, and the integers with which the balances begin.
func (w *tradeWorkload) checkStore(b *testing.B, store *storage.Store) {
	const comparedBytes = 13
	expected, read := w.listEntries(), state.ReadBatch{Entries: w.listEntries()}
	require.NoError(b, store.Read(&read))
	for i, entry := range read.Entries {
		if len(entry.Value) < comparedBytes || string(entry.Value[:comparedBytes]) != string(expected[i].Value[:comparedBytes]) {
			b.Fatalf("key %q has the value %q, expected %q", entry.Key, entry.Value, expected[i].Value)
		}
	}
}

func (w *tradeWorkload) drawTrade() (trade workload.Trade) {
	var groups [8]int
	for {
		arrival := workload.Arrival{HotSet: workload.NoHotSet}
		if w.random.Float64() < w.hotFraction {
			arrival.HotSet = 0
		}
		if !w.chooser.DrawTrade(arrival, &trade) {
			continue
		}
		w.tradeCount++
		trade.ID = w.tradeCount
		isLocal := slices.Contains(w.dataset.AppendGroups(groups[:0], &trade), w.group)
		if w.inventory.ReleaseItem(&trade, isLocal); isLocal {
			w.balances[trade.Buyer] -= int64(trade.Price)
			w.balances[trade.Seller] += int64(trade.Price)
			w.owners[trade.Item] = trade.Buyer
			return trade
		}
	}
}

// generateSlot returns a slot whose batches have up to batchLength attempts each.
func (w *tradeWorkload) generateSlot(b *testing.B, slot state.Slot, attemptCount, batchLength int) tradeSlot {
	layout := w.dataset.GetLayout()
	generated := tradeSlot{&protocol.Delivery{Slot: slot, Next: slot + 1}, make([][]byte, layout.GroupCount)}
	var batch *wire.Batch
	var request txn.Request
	var body []byte
	for attemptIndex := range attemptCount {
		index := attemptIndex % batchLength
		if index == 0 {
			coordinator := topology.NodeID(attemptIndex * layout.GroupCount / attemptCount)
			id := wire.NewAttemptID(coordinator, wire.MaxBatchLength) + wire.AttemptID(wire.MaxBatchLength*len(generated.delivery.Batches))
			batch = &wire.Batch{Ref: wire.Ref{Slot: slot, ID: id}, ResultRegions: 1, Count: min(batchLength, attemptCount-attemptIndex)}
			generated.delivery.Batches = append(generated.delivery.Batches, protocol.Candidate{Batch: batch})
		}
		trade := w.drawTrade()
		request.ID = txn.NewRequestID(time.Unix(0, int64(slot.GetEndTime())), w.random.Uint64(), w.random.Uint64())
		w.dataset.BuildTrade(&trade, &request)
		w.planner.BuildPlan(&w.plan, &request, layout)
		for participant, group := range w.plan.Groups {
			if body = w.plan.AppendProgram(body[:0], participant); group == w.group {
				batch.Data = wire.AppendAttempt(batch.Data, index, body)
				continue
			}
			if err := w.program.Decode(body); err != nil {
				b.Fatal(err)
			}
			report := wire.Report{Ref: wire.Ref{Slot: slot, ID: batch.ID + wire.AttemptID(index)}, Group: group, Data: w.buildReport(&trade, slot)}
			generated.reports[group] = wire.AppendReport(generated.reports[group], report)
		}
	}
	return generated
}

// buildReport returns another group's report for w.program. The first keys of a trade are the buyer's balance,
// the seller's item and the seller's balance, and the others are absent.
func (w *tradeWorkload) buildReport(trade *workload.Trade, slot state.Slot) txn.Report {
	balance := w.dataset.GetBalanceValue(trade.Buyer, initialBalance)
	values := [...][]byte{balance, w.dataset.GetItemValue(trade.Item), balance}
	input := txn.ReportInput{WriteVersion: uint64(slot) << wire.VersionIndexBits}
	for index := range w.program.Keys {
		switch {
		case !w.program.IsLocal(index):
		case index < len(values):
			input.Keys = append(input.Keys, txn.KeyState{Value: values[index], Version: input.WriteVersion - 1})
		default:
			input.Keys = append(input.Keys, txn.KeyState{})
		}
	}
	return w.evaluation.BuildReport(&w.program, &input)
}
