package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
)

// recorder encodes and hashes the effects of resolved tasks, which it only reads.
type recorder struct {
	context *protocol.Context
	records []encodedRecord  // The output of a phase.
	entry   wire.RecordEntry // Scratch.
}

// encodedRecord is the record of a slot, in [start, end) of its part's buffer.
type encodedRecord struct {
	slot       state.Slot
	start, end int
	sums       wire.DigestSums
}

func (r *recorder) releaseValues() { r.entry = wire.RecordEntry{} }

// reserveRecords returns data with room for the records of those slots whose tasks are large on average. A buffer
// that grew entry by entry would leave four times its size as garbage, all within one step.
func (r *recorder) reserveRecords(data []byte, slots []*slotState) []byte {
	const minAverageTaskBytes, itemBytes = 8 << 10, 64
	byteCount := 0
	for _, s := range slots {
		if s.resolvedSize < minAverageTaskBytes*len(s.tasks) {
			continue
		}
		for _, t := range s.tasks {
			if t.program.ReadOnly || t.isExcluded {
				continue
			}
			if byteCount += itemBytes; len(t.reports) > 1 {
				byteCount += len(t.reports[t.program.Participant])
			}
			for i := range t.keys {
				if key := &t.keys[i]; key.written {
					byteCount += itemBytes + len(key.key) + len(key.own.Value)
				}
			}
		}
	}
	return slices.Grow(data, byteCount)
}

// appendRecord appends the record of the tasks of s to data, and passes each to visit. The record omits reads:
// a group that pulls one later gets "excluded", which has the same effect on its state, and
// by then every group has emitted its real report.
func (r *recorder) appendRecord(data []byte, s *slotState, visit func(*task)) []byte {
	record, encoder := encodedRecord{slot: s.slot, start: len(data)}, wire.RecordEncoder{Version: r.context.View.GetActiveVersion()}
	for index, t := range s.tasks {
		if prefetchEffects(s.tasks, index); !t.program.ReadOnly && !t.isExcluded {
			effects, sums := r.digestEffects(t)
			data = encoder.AppendEntry(data, effects)
			record.sums.AddSums(sums)
		}
		visit(t)
	}
	if record.end = len(data); record.end > record.start {
		r.records = append(r.records, record)
	}
	return data
}

// digestEffects returns the record entry of a resolved write, in scratch memory, and its share of the digests.
func (r *recorder) digestEffects(t *task) (*wire.RecordEntry, wire.DigestSums) {
	if t.effects != nil {
		return t.effects, divergence.SumCopied(t.Slot, t.effects, r.context.Group)
	}
	entry, reports, writes := &r.entry, r.entry.Reports[:0], r.entry.Writes[:0]
	*entry = wire.RecordEntry{}
	entry.ID, entry.VersionIndex, entry.Groups, entry.Reports, entry.Writes = t.ID, t.getVersionIndex(), t.program.Groups, reports, writes
	if len(t.reports) > 1 {
		entry.Reports = append(entry.Reports, wire.GroupReport{Group: r.context.Group, Data: t.reports[t.program.Participant]})
	}
	for i := range t.keys {
		switch key := &t.keys[i]; {
		case !key.written:
		case key.isInstalled:
			entry.IsInstall = true
			entry.Writes = append(entry.Writes, wire.NewInstalledWrite(key.space, key.key, key.own.KeyState))
		case key.space == state.ResultSpace:
			entry.StoredResult, entry.RequestID, entry.HomePartition = key.own.Value, t.program.ID, t.links[key.link].hash
			entry.IsFirstWriteHome = t.keys[0].written && t.keys[0].link == key.link && len(entry.Writes) > 0
		default:
			write := arena.AppendZero(&entry.Writes)
			write.Key, write.Value, write.Deleted, write.PriorHash = key.key, key.own.Value, key.own.Version == 0, key.priorHash
		}
	}
	return entry, divergence.SumExecuted(t.Slot, entry, &t.program, t.reports)
}

func (t *task) getVersionIndex() int { return int(t.version & (1<<wire.VersionIndexBits - 1)) }
