package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// ledger is what the replicas of one group have applied. The first replica to apply a slot
// defines which writes it holds, the first to resolve a write defines its effects, and every
// other must agree.
type ledger struct {
	appliedSlot state.Slot
	writes      []wire.Ref // In the serial order.
	attempts    map[wire.Ref]ledgerAttempt
	// checksums holds the checksum of the data after each number of writes. A store has
	// it if it has deferred none of them.
	checksums map[int]uint64
	results   map[string][]byte
}

type ledgerAttempt struct {
	versionIndex int
	effects      string // The summary of a wire.RecordEntry, or empty while no replica has resolved it.
}

// storedAttempt is an entry of a slot record or of state.DeferredSpace.
type storedAttempt struct {
	wire.Ref
	entry     *wire.RecordEntry
	isPending bool
}

func newLedger() *ledger {
	return &ledger{attempts: map[wire.Ref]ledgerAttempt{}, checksums: map[int]uint64{0: 0}, results: map[string][]byte{}}
}

// applyUpdate applies update to the store of p and verifies it.
func (l *ledger) applyUpdate(p *process, update *storeUpdate) {
	if p.alteration != nil || p.skipsChecks {
		p.disk.writeUpdate(update)
		return
	}
	batch, current := &update.batch, p.disk.visible
	previousSlot := current.appliedSlot
	if batch.AppliedSlot < previousSlot {
		p.failf("node %d writes applied slot %d after %d", p.id, batch.AppliedSlot, previousSlot)
	}
	attempts := p.decodeAttempts(batch)
	l.checkWrites(p, batch.AppliedSlot, attempts)
	l.checkEffects(p, batch, attempts)
	p.disk.writeUpdate(update)
	if resolvedSlot := current.getResolvedSlot(); batch.RecordsNeededAfter > resolvedSlot || batch.Cut && resolvedSlot < batch.AppliedSlot {
		p.failf("node %d has resolved slot %d, and writes applied slot %d with cut %v and records needed after %d",
			p.id, resolvedSlot, batch.AppliedSlot, batch.Cut, batch.RecordsNeededAfter)
	}
	p.checkRecordDeletion(p.id, batch.RecordsNeededAfter)
	if p.feed != nil {
		p.feed.pollReplicas()
	}
	if slices.ContainsFunc(current.pending, l.isWrite) {
		return
	}
	writeCount := l.countWritesThrough(batch.AppliedSlot)
	if expected, ok := l.checksums[writeCount]; ok && expected != current.dataChecksum {
		p.failf("replicas diverge: node %d has checksum %x at slot %d, expected %x", p.id, current.dataChecksum, batch.AppliedSlot, expected)
	}
	l.checksums[writeCount] = current.dataChecksum
}

func (l *ledger) isWrite(ref wire.Ref) bool {
	_, ok := l.attempts[ref]
	return ok
}

func (l *ledger) countWritesThrough(slot state.Slot) int {
	return sort.Search(len(l.writes), func(i int) bool { return l.writes[i].Slot > slot })
}

// decodeAttempts returns the writes that batch records, defers or resolves, in the serial order.
func (p *process) decodeAttempts(batch *state.WriteBatch) (attempts []storedAttempt) {
	addRecord := func(slot state.Slot, data []byte, isPending bool) {
		entries, err := wire.DecodeRecord(nil, data, p.layout, p.layout.GetGroup(p.id))
		if err != nil {
			p.failf("node %d writes a malformed record of slot %d: %v", p.id, slot, err)
		}
		for i := range entries {
			if ref := (wire.Ref{Slot: slot, ID: entries[i].ID}); !isPending || p.messages.isWrite[ref] {
				attempts = append(attempts, storedAttempt{ref, &entries[i], isPending})
			}
		}
	}
	lastSlot := p.disk.visible.appliedSlot
	for _, record := range batch.Records {
		if record.Slot <= lastSlot || record.Slot > batch.AppliedSlot {
			p.failf("node %d writes a record of slot %d outside (%d, %d]", p.id, record.Slot, lastSlot, batch.AppliedSlot)
		}
		lastSlot = record.Slot
		addRecord(record.Slot, record.Data, false)
	}
	for _, entry := range batch.Entries {
		if entry.Space != state.DeferredSpace {
			continue
		}
		ref := parseDeferredKey(entry.Key)
		if ref.Slot > batch.AppliedSlot {
			p.failf("node %d defers attempt %v above applied slot %d", p.id, ref, batch.AppliedSlot)
		}
		if entry.Version != 0 {
			addRecord(ref.Slot, entry.Value, entry.Version == state.DeferredPending)
		} else if p.ledgers[p.layout.GetGroup(p.id)].isWrite(ref) {
			p.failf("replicas diverge: node %d deletes the deferred write %v", p.id, ref)
		}
	}
	slices.SortFunc(attempts, func(a, b storedAttempt) int { return a.Compare(b.Ref) })
	return attempts
}

// checkWrites verifies that the newly applied slots hold the same writes in every replica,
// and that any earlier write was pending.
func (l *ledger) checkWrites(p *process, appliedSlot state.Slot, attempts []storedAttempt) {
	var refs []wire.Ref
	previous := p.disk.visible
	for _, attempt := range attempts {
		if attempt.Slot > l.appliedSlot {
			l.writes, l.attempts[attempt.Ref] = append(l.writes, attempt.Ref), ledgerAttempt{versionIndex: attempt.entry.VersionIndex}
		}
		if attempt.Slot > previous.appliedSlot {
			refs = append(refs, attempt.Ref)
		} else if !slices.Contains(previous.pending, attempt.Ref) {
			p.failf("applied twice: node %d writes attempt %v, which is applied and not pending", p.id, attempt.Ref)
		}
	}
	l.appliedSlot = max(l.appliedSlot, appliedSlot)
	if expected := l.writes[l.countWritesThrough(previous.appliedSlot):l.countWritesThrough(appliedSlot)]; !slices.Equal(refs, expected) {
		p.failf("replicas diverge: node %d has the writes %v in slots (%d, %d], expected %v", p.id, refs, previous.appliedSlot, appliedSlot, expected)
	}
}

// checkEffects verifies that attempts have the same effects in every replica, and that the
// entries of batch are exactly those effects, applied in the serial order.
func (l *ledger) checkEffects(p *process, batch *state.WriteBatch, attempts []storedAttempt) {
	if len(attempts)+len(batch.Entries) == 0 {
		return
	}
	data, results := map[string]state.Entry{}, map[txn.RequestID][]byte{}
	positions := map[txn.RequestID]txn.Position{}
	for _, attempt := range attempts {
		if l.checkAttempt(p, attempt); attempt.isPending {
			continue
		}
		for _, write := range attempt.entry.Writes {
			version := cmp.Or(attempt.entry.GetWriteVersion(attempt.Slot, &write), uint64(attempt.Slot)<<wire.VersionIndexBits|uint64(attempt.entry.VersionIndex))
			if write.Space == state.ResultSpace {
				results[txn.RequestID([]byte(write.Key))] = write.Value
				continue
			}
			if write.Deleted && write.IsInstalled() { // It follows a version of the source, with which this group's are not ordered within a slot.
				version |= 1<<wire.VersionIndexBits - 1
			}
			if earlier := max(data[write.Key].Version, p.disk.visible.spaces[state.DataSpace][write.Key].Version); earlier > version || earlier == version && !write.IsInstalled() {
				p.failf("replicas diverge: node %d writes version %d of %q after version %d", p.id, version, write.Key, earlier)
			}
			if data[write.Key] = (state.Entry{Value: write.Value, Version: version}); write.Deleted {
				data[write.Key] = state.Entry{}
			}
		}
		if stored := attempt.entry.StoredResult; len(stored) > 0 {
			results[attempt.entry.RequestID], positions[attempt.entry.RequestID] = stored, attempt.GetPosition()
		}
	}
	for _, entry := range batch.Entries {
		switch entry.Space {
		case state.DataSpace:
			if expected, ok := data[entry.Key]; !ok || expected.Version != entry.Version || !bytes.Equal(expected.Value, entry.Value) {
				p.failf("replicas diverge: node %d writes %q as %.24q, version %d; its records say %.24q, version %d",
					p.id, entry.Key, entry.Value, entry.Version, expected.Value, expected.Version)
			}
			delete(data, entry.Key)
		case state.ResultSpace:
			id := txn.RequestID([]byte(entry.Key))
			if expected, ok := l.results[entry.Key]; ok && !bytes.Equal(expected, entry.Value) || !bytes.Equal(results[id], entry.Value) {
				p.failf("applied twice: node %d stores a second result for request %v", p.id, id)
			}
			delete(results, id)
			l.results[entry.Key] = entry.Value
			if position, isEvaluated := positions[id]; p.moves.recordResult(p, entry) && isEvaluated {
				p.recorder.recordStoredResult(id, position)
			}
		}
	}
	if len(data)+len(results) > 0 {
		p.failf("replicas diverge: node %d omits %d writes and %d results that its records hold", p.id, len(data), len(results))
	}
}

func (l *ledger) checkAttempt(p *process, attempt storedAttempt) {
	known := l.attempts[attempt.Ref]
	if attempt.entry.VersionIndex != known.versionIndex {
		p.failf("replicas diverge: node %d gives attempt %v version index %d, expected %d", p.id, attempt.Ref, attempt.entry.VersionIndex, known.versionIndex)
	}
	for _, report := range attempt.entry.Reports {
		p.messages.checkReport(p, &wire.Report{Ref: attempt.Ref, Group: report.Group, Data: report.Data})
	}
	if len(attempt.entry.Program) > 0 {
		if !attempt.isPending {
			p.failf("node %d stores attempt %v as resolved without its effects", p.id, attempt.Ref)
		}
		return
	}
	if participant := slices.Index(attempt.entry.Groups, uint16(p.layout.GetGroup(p.id))); participant < 0 || participant > 0 && len(attempt.entry.StoredResult) > 0 {
		p.failf("node %d records the participants %v for attempt %v, expected its own group, and first if it stores the result", p.id, attempt.entry.Groups, attempt.Ref)
	}
	effects := summarizeBytes(wire.EncodeRecord(wire.MinVersion, *attempt.entry))
	if known.effects == "" {
		l.attempts[attempt.Ref] = ledgerAttempt{known.versionIndex, effects}
	} else if known.effects != effects {
		p.failf("replicas diverge: node %d records the effects %.200q of attempt %v, expected %.200q", p.id, effects, attempt.Ref, known.effects)
	}
}
