package simulation

import (
	"bytes"
	"slices"
	"sort"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// ledger is what the replicas of one group have applied. The first replica to
// apply a slot defines it and every other must agree. Replicas end their
// batches at different slots, but only a slot with a record changes the state,
// so checksums are compared by the last such slot.
type ledger struct {
	appliedSlot state.Slot
	recordSlots []state.Slot
	checksums   map[state.Slot]uint64
	results     map[string][]byte
}

func newLedger() *ledger {
	return &ledger{checksums: map[state.Slot]uint64{0: 0}, results: map[string][]byte{}}
}

// checkBatch verifies the batch that advanced the store of p from previousSlot.
func (l *ledger) checkBatch(p *process, previousSlot state.Slot, batch *state.WriteBatch) {
	if batch.AppliedSlot < previousSlot || batch.RecordsNeededAfter > batch.AppliedSlot {
		p.failf("node %d writes applied slot %d after %d, with records needed after %d",
			p.id, batch.AppliedSlot, previousSlot, batch.RecordsNeededAfter)
	}
	l.checkRecordSlots(p, previousSlot, batch)
	current := p.disk.visible
	if expected, ok := l.checksums[current.lastRecordSlot]; ok && expected != current.dataChecksum {
		p.failf("replicas diverge: node %d has checksum %x at slot %d, expected %x",
			p.id, current.dataChecksum, current.lastRecordSlot, expected)
	}
	l.checksums[current.lastRecordSlot] = current.dataChecksum
	for _, entry := range batch.Entries {
		if entry.Space != state.ResultSpace {
			continue
		}
		id := txn.RequestID([]byte(entry.Key))
		if expected, ok := l.results[entry.Key]; ok && !bytes.Equal(expected, entry.Value) {
			p.failf("applied twice: node %d stores a second result for request %v", p.id, id)
		}
		l.results[entry.Key] = entry.Value
		p.recorder.recordStoredResult(id)
	}
}

func (l *ledger) checkRecordSlots(p *process, previousSlot state.Slot, batch *state.WriteBatch) {
	var slots []state.Slot
	for _, record := range batch.Records {
		slots = append(slots, record.Slot)
		if record.Slot > l.appliedSlot {
			l.recordSlots = append(l.recordSlots, record.Slot)
		}
	}
	l.appliedSlot = max(l.appliedSlot, batch.AppliedSlot)
	countThrough := func(slot state.Slot) int {
		return sort.Search(len(l.recordSlots), func(i int) bool { return l.recordSlots[i] > slot })
	}
	if expected := l.recordSlots[countThrough(previousSlot):countThrough(batch.AppliedSlot)]; !slices.Equal(slots, expected) {
		p.failf("replicas diverge: node %d has records of slots %v in (%d, %d], expected %v",
			p.id, slots, previousSlot, batch.AppliedSlot, expected)
	}
}

// reportLedger verifies that all copies of a report are equal, whether a
// replica, a slot record or the evaluator produced them.
type reportLedger struct {
	reports map[reportKey]txn.Report
	isWrite map[wire.Ref]bool
}

type reportKey struct {
	wire.Ref
	group int
}

func newReportLedger() *reportLedger {
	return &reportLedger{reports: map[reportKey]txn.Report{}, isWrite: map[wire.Ref]bool{}}
}

func (l *reportLedger) checkFrame(receiver *process, frame *wire.Frame) {
	for _, message := range frame.Messages {
		switch message := message.(type) {
		case *wire.Attempt:
			var request txn.Request
			_ = txn.DecodeRequest(&request, message.Body) // DecodeFrame has validated it.
			l.isWrite[message.Ref] = !request.IsReadOnly()
		case *wire.Watermark:
			receiver.countEvent("watermark")
		case *wire.Report:
			// Slot records omit reads, which therefore become "excluded" later.
			if message.Data.GetVerdict() == txn.VerdictExcluded && !l.isWrite[message.Ref] {
				continue
			}
			key := reportKey{message.Ref, message.Group}
			if expected, ok := l.reports[key]; ok && !bytes.Equal(expected, message.Data) {
				receiver.failf("replicas diverge: node %d receives report %x for %+v by route %d, expected %x",
					receiver.id, message.Data, key, message.Route, expected)
			}
			l.reports[key] = message.Data
		}
	}
}

// checkCut verifies that batch does not pass a slot that RequestCut accepted.
func (p *process) checkCut(batch *state.WriteBatch) {
	p.cutSlots = slices.DeleteFunc(p.cutSlots, func(slot state.Slot) bool {
		if slot < batch.AppliedSlot || slot == batch.AppliedSlot && !batch.Cut {
			p.failf("node %d writes applied slot %d without the requested cut at slot %d", p.id, batch.AppliedSlot, slot)
		}
		return slot == batch.AppliedSlot
	})
}
