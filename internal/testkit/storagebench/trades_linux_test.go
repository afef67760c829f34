package storagebench

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// These follow a server.
const (
	heldSlotCount       = 50 // Between the prefetch of a slot's keys and their read.
	slotsPerBatch       = 8
	prefetchWorkerCount = 32
	storedResultBytes   = 56
)

// tradeSlot is the storage work of one slot.
type tradeSlot struct {
	encoder        wire.RecordEncoder
	slot           state.Slot
	trades         []workload.Trade
	keys           []string
	read           state.ReadBatch
	expectedValues map[int][]byte // By index of read.Entries; nil for an absent key.
	writes         []state.Entry
	votes, record  []byte
	prefetched     chan struct{}
}

func (s *tradeSlot) addKey(entry state.Entry) {
	if s.read.Entries = append(s.read.Entries, state.Entry{Space: entry.Space, Key: entry.Key}); entry.Space == state.DataSpace {
		s.keys = append(s.keys, entry.Key)
	}
	s.writes = append(s.writes, entry)
}

func (s *tradeSlot) addCheckedKey(entry state.Entry, expectedValue []byte) {
	s.expectedValues[len(s.read.Entries)] = expectedValue
	s.addKey(entry)
}

func (r *replica) generateSlot(tradeCount int) *tradeSlot {
	r.slot++
	s := &tradeSlot{slot: r.slot, expectedValues: map[int][]byte{}, prefetched: make(chan struct{})}
	d, version := r.dataset, uint64(r.slot)<<wire.VersionIndexBits
	var request txn.Request
	var planner txn.Planner
	var plan txn.Plan
	for range tradeCount {
		var trade workload.Trade
		if !r.chooser.DrawTrade(workload.Arrival{HotSet: workload.NoHotSet}, &trade) {
			panic("no seller has an item")
		}
		r.tradeCount++
		trade.ID, request.ID = r.tradeCount, txn.NewRequestID(time.Unix(0, int64(r.slot.GetEndTime())), r.random.Uint64(), r.random.Uint64())
		d.BuildTrade(&trade, &request)
		planner.BuildPlan(&plan, &request, r.layout)
		s.trades, s.votes = append(s.trades, trade), plan.AppendProgram(s.votes, 0)

		first := len(s.writes)
		for _, account := range [...]workload.Account{trade.Buyer, trade.Seller} {
			s.addKey(state.Entry{Key: d.GetBalanceKey(account), Value: d.GetBalanceValue(account, d.InitialBalances[account]+int64(trade.Price)), Version: version})
		}
		s.addCheckedKey(state.Entry{Key: d.GetItemKey(trade.Seller, trade.Item)}, d.GetItemValue(trade.Item))
		s.addCheckedKey(state.Entry{Key: d.GetItemKey(trade.Buyer, trade.Item), Value: d.GetItemValue(trade.Item), Version: version}, nil)
		for index, key := range d.AppendReceiptKeys(nil, &trade) {
			s.addCheckedKey(state.Entry{Key: key, Value: d.GetReceiptValue(&trade, index), Version: version}, nil)
			r.liveBytes += int64(len(key) + workload.ReceiptBytes)
		}
		r.owners[trade.Item] = trade.Buyer

		entry := wire.RecordEntry{RequestID: request.ID, StoredResult: d.GetReceiptValue(&trade, workload.MaxReceiptCount)[:storedResultBytes], HomePartition: topology.HashPartition(s.writes[first].Key), IsFirstWriteHome: true}
		for _, write := range s.writes[first:] {
			entry.Writes = append(entry.Writes, wire.Write{Key: write.Key, Value: write.Value, Deleted: write.Version == 0})
		}
		s.record = s.encoder.AppendEntry(s.record, &entry)
		s.addCheckedKey(state.Entry{Space: state.ResultSpace, Key: string(binary.BigEndian.AppendUint64(request.ID[:], entry.HomePartition)), Value: entry.StoredResult, Version: 1}, nil)
	}
	return s
}

// applySlots writes the slots as one batch, and makes their items available to later trades.
func (r *replica) applySlots(b *testing.B, slots []*tradeSlot) time.Duration {
	batch, indexes := r.newBatch(slots[len(slots)-1].slot), make(map[string]int, len(slots)*len(slots[0].writes)*5/4)
	r.excludeCPUTime(func() {
		for _, s := range slots {
			batch.Records = append(batch.Records, state.SlotRecord{Slot: s.slot, Data: s.record})
			for _, write := range s.writes {
				if index, found := indexes[write.Key]; found {
					batch.Entries[index] = write
				} else {
					indexes[write.Key], batch.Entries = len(batch.Entries), append(batch.Entries, write)
				}
			}
		}
	})
	start := time.Now()
	_, err := r.storage.Store.Apply(batch)
	assert.NoError(b, err)
	defer r.excludeCPUTime(func() {
		for _, s := range slots {
			for i := range s.trades {
				r.inventory.ReleaseItem(&s.trades[i], true)
			}
		}
	})
	return time.Since(start)
}

func (r *replica) newBatch(slot state.Slot) *state.WriteBatch {
	oldest := txn.NewRequestID(time.Unix(0, int64(slot.GetEndTime()-node.DefaultRequestWindow)), 0, 0)
	return &state.WriteBatch{AppliedSlot: slot, RecordsNeededAfter: r.storage.Store.GetDurableSlot(), ResultsExpireBefore: string(oldest[:6])}
}

// excludeCPUTime runs work that is not the storage's.
func (r *replica) excludeCPUTime(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	r.excludedCPUTime.Add(int64(getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start))
}

func (r *replica) readSlot(b *testing.B, s *tradeSlot) {
	if <-s.prefetched; !r.storage.Store.ReadCached(&s.read) {
		assert.NoError(b, r.storage.Store.Read(&s.read))
	}
	for index, expected := range s.expectedValues {
		checkValue(b, &s.read.Entries[index], expected)
	}
}

func checkValue(b *testing.B, entry *state.Entry, expected []byte) {
	if !bytes.Equal(entry.Value, expected) {
		b.Errorf("key %q has %d bytes, expected another value of %d", entry.Key, len(entry.Value), len(expected))
	}
}

// measureTrades calls the storage as a server does, in real time. It slows down if the storage falls behind.
func (r *replica) measureTrades(b *testing.B, duration time.Duration) {
	var workers sync.WaitGroup
	var logDurations, readDurations, applyDurations []time.Duration
	prefetches, votes, decided := make(chan *tradeSlot, heldSlotCount), make(chan *tradeSlot, 1<<10), make(chan *tradeSlot, heldSlotCount)
	batches := make(chan []*tradeSlot, 4)
	before, firstTrade := r.sampleUsage(b), r.tradeCount
	r.excludedCPUTime.Store(0)
	for range prefetchWorkerCount {
		workers.Go(func() {
			for s := range prefetches {
				assert.NoError(b, r.storage.Store.Prefetch(s.keys))
				close(s.prefetched)
			}
		})
	}
	workers.Go(func() {
		for s := range votes {
			write := state.LogWrite{Data: s.votes, MaxSlot: s.slot}
			for range len(votes) {
				s = <-votes
				write.Data, write.MaxSlot = append(write.Data, s.votes...), s.slot
			}
			r.storage.Log.Truncate(r.storage.Store.GetDurableSlot())
			start := time.Now()
			assert.NoError(b, r.storage.Log.Append(&write))
			logDurations = append(logDurations, time.Since(start))
		}
	})
	workers.Go(func() {
		defer close(batches)
		var slots []*tradeSlot
		for s := range decided {
			start := time.Now()
			r.readSlot(b, s)
			if slots, readDurations = append(slots, s), append(readDurations, time.Since(start)); len(slots) == slotsPerBatch {
				batches <- slots
				slots = nil
			}
		}
		if len(slots) > 0 {
			batches <- slots
		}
	})
	workers.Go(func() {
		for slots := range batches {
			applyDurations = append(applyDurations, r.applySlots(b, slots))
		}
	})
	var held []*tradeSlot
	for next := time.Now(); time.Since(before.time) < duration; next = next.Add(state.SlotWidth) {
		time.Sleep(time.Until(next))
		r.excludeCPUTime(func() { held = append(held, r.generateSlot(r.tradesPerSecond/int(time.Second/state.SlotWidth))) })
		prefetches <- held[len(held)-1]
		if votes <- held[len(held)-1]; len(held) > heldSlotCount {
			decided <- held[0]
			held = held[1:]
		}
	}
	for _, s := range held {
		decided <- s
	}
	close(prefetches)
	close(votes)
	close(decided)
	workers.Wait()

	after, tradeCount := r.sampleUsage(b), float64(r.tradeCount-firstTrade)
	b.ReportMetric(tradeCount/after.time.Sub(before.time).Seconds(), "trades/s")
	b.ReportMetric(float64((after.cpuTime-before.cpuTime-time.Duration(r.excludedCPUTime.Load())).Microseconds())/tradeCount, "cpu-µs/trade")
	b.ReportMetric(float64(after.StateReadCount-before.StateReadCount)/tradeCount, "misses/trade")
	b.ReportMetric((after.deviceReadCount-before.deviceReadCount)/tradeCount, "reads/trade")
	b.ReportMetric((after.deviceReadBytes-before.deviceReadBytes)/tradeCount, "read-B/trade")
	b.ReportMetric((after.deviceWrittenBytes-before.deviceWrittenBytes)/tradeCount, "written-B/trade")
	b.ReportMetric(float64(after.StateBytes)/float64(r.liveBytes), "space/live")
	b.ReportMetric(float64(after.LevelCount), "levels")
	b.ReportMetric(float64(after.CompactionDebtBytes>>20), "debt-MiB")
	b.ReportMetric((after.anonymousBytes-float64(r.generatorBytes))/(1<<20), "memory-MiB")
	b.ReportMetric(getQuantileMilliseconds(logDurations, 0.999), "log-p99.9-ms")
	b.ReportMetric(getQuantileMilliseconds(readDurations, 0.999), "read-p99.9-ms")
	b.ReportMetric(getQuantileMilliseconds(applyDurations, 0.999), "apply-p99.9-ms")
}
