package scrub

import (
	"slices"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxMismatchCount bounds the mismatches without a majority. Those with one are bounded by the replicas.
const maxMismatchCount = 16

// maxRowSpanCount keeps the rows of a round's spans within maxScrubMessageBytes.
const maxRowSpanCount = 4

// scrubAnswer is one replica's part of a scrub round.
type scrubAnswer struct {
	name string
	rows []spanRows // Of the spans that the leader has asked for.
	// FirstSlot is that of the scrubFile, and FirstCopiedSlot as in admin.Evidence.
	FirstSlot       state.Slot             `json:"first_slot"`
	FirstCopiedSlot state.Slot             `json:"first_copied_slot"`
	Spans           []storage.SpanChecksum `json:"spans"`
	Next            storage.SpanStart      `json:"next"`       // The end of Spans.
	Mismatches      []shardMismatch        `json:"mismatches"` // Known before the round.
	Settled         []shardMismatch        `json:"settled"`    // That of the scrubFile.
	Position        scrubPosition          `json:"position"`   // That of the scrubFile.
	// NeedsSnapshot is set while the replica refuses one because its store is disputed.
	NeedsSnapshot bool `json:"needs_snapshot"`
}

// listBounds returns the start of each span, and the end of the last.
func (a scrubAnswer) listBounds() (bounds []storage.SpanStart) {
	for _, span := range a.Spans {
		bounds = append(bounds, span.SpanStart)
	}
	return append(bounds, a.Next)
}

// shardMismatch is the first span of a shard that was found to differ.
type shardMismatch struct {
	Start storage.SpanStart `json:"start"`
	// HasMajority is set if a majority of the group agrees on the span. Replicas are then
	// those that it contradicts, and otherwise all that were compared.
	HasMajority bool       `json:"has_majority"`
	Replicas    []string   `json:"replicas"`
	Slot        state.Slot `json:"slot"` // Of the round that found it.
	// Row may be set without a majority, so that a replica that was down can complete one.
	Row *differingRow `json:"row,omitzero"`
	// Effects holds, by node, the digests of a mismatch in effectShard that has no majority.
	Effects map[string]uint64 `json:"effects,omitempty"`
	// IsEarlier is that of the divergence.Dispute.
	IsEarlier bool `json:"is_earlier,omitzero"`
}

func (m shardMismatch) isSameFault(other shardMismatch) bool {
	return m.Start.Shard == other.Start.Shard && m.Slot == other.Slot && slices.Equal(m.Replicas, other.Replicas)
}

// namesStore reports whether m lists the store that replica name has had since firstSlot, and not an earlier one.
func (m shardMismatch) namesStore(name string, firstSlot state.Slot) bool {
	return slices.Contains(m.Replicas, name) && firstSlot != 0 && firstSlot <= m.Slot
}

// contradictsStore reports whether m blames that store.
func (m shardMismatch) contradictsStore(name string, firstSlot state.Slot) bool {
	return m.HasMajority && m.namesStore(name, firstSlot)
}

func (m *shardMismatch) convertToMessage() *adminv1.ShardMismatch {
	if m == nil {
		return nil
	}
	return &adminv1.ShardMismatch{Shard: uint32(max(m.Start.Shard, 0)), InEffects: m.isInEffects(), Replicas: m.Replicas, Slot: uint64(m.Slot), HasMajority: m.HasMajority}
}

// isDecidedBy reports whether m lacks a majority, and verdict has since blamed one of its replicas for the same span.
func (m shardMismatch) isDecidedBy(verdict shardMismatch) bool {
	return !m.HasMajority && verdict.HasMajority && verdict.Slot > m.Slot && verdict.Start.Equal(m.Start) &&
		slices.ContainsFunc(verdict.Replicas, func(name string) bool { return slices.Contains(m.Replicas, name) })
}

// mergeMismatches returns the union of known and added, with the evidence of both and without
// those that another has decided. It modifies neither.
func mergeMismatches(known, added []shardMismatch) []shardMismatch {
	merged := slices.Clone(known)
	for _, mismatch := range added {
		if index := slices.IndexFunc(merged, mismatch.isSameFault); index < 0 {
			merged = append(merged, mismatch)
		} else if merged[index].Row != nil && mismatch.Row != nil {
			merged[index].Row = merged[index].Row.addEvidence(mismatch.Row.Evidence...)
		}
	}
	return slices.DeleteFunc(slices.Clone(merged), func(m shardMismatch) bool { return slices.ContainsFunc(merged, m.isDecidedBy) })
}

// scrubRound holds the answers of the replicas that hashed their state at slot.
type scrubRound struct {
	slot         state.Slot
	replicaCount int // Of the group, however many replicas answered.
	answers      []scrubAnswer
}

// listEvidence returns the checksums of the replicas that hashed the span at start.
func (r scrubRound) listEvidence(start storage.SpanStart) (evidence []admin.Evidence) {
	for _, answer := range r.answers {
		if index := slices.IndexFunc(answer.Spans, func(span storage.SpanChecksum) bool { return span.Equal(start) }); index >= 0 {
			evidence = append(evidence, admin.Evidence{Node: answer.name, Checksum: answer.Spans[index].Checksum, FirstCopiedSlot: answer.FirstCopiedSlot})
		}
	}
	return evidence
}

func (r scrubRound) listKnownMismatches() (mismatches []shardMismatch) {
	for _, answer := range r.answers {
		mismatches = mergeMismatches(mismatches, answer.Mismatches)
	}
	for _, answer := range r.answers {
		mismatches = omitSettled(mismatches, answer.Settled)
	}
	return mismatches
}

// compareSpan returns the replicas that hashed the span at start, and their mismatch or nil.
func (r scrubRound) compareSpan(start storage.SpanStart) (compared []string, mismatch *shardMismatch) {
	evidence := r.listEvidence(start)
	for _, item := range evidence {
		compared = append(compared, item.Node)
	}
	if !admin.HasDifference(evidence) {
		return compared, nil
	}
	row := r.findDifferingRow(start)
	for _, contradicted := range [][]string{
		admin.ListContradicted(evidence, r.slot, r.replicaCount), row.listContradicted(r.replicaCount), r.listStillContradicted(start),
	} {
		if len(contradicted) > 0 {
			return compared, &shardMismatch{Start: start, HasMajority: true, Replicas: contradicted, Slot: r.slot}
		}
	}
	return compared, &shardMismatch{Start: start, Replicas: compared, Slot: r.slot, Row: row}
}

// listStillContradicted returns the replicas that a known mismatch of the span at start proves wrong, and that
// still differ from a majority. Copies count toward that one, since it only shows that there was no repair.
func (r scrubRound) listStillContradicted(start storage.SpanStart) []string {
	var contradicted []string
	for _, known := range r.listKnownMismatches() {
		switch {
		case !known.Start.Equal(start):
		case known.HasMajority:
			contradicted = append(contradicted, known.Replicas...)
		default:
			contradicted = append(contradicted, known.Row.listContradicted(r.replicaCount)...)
		}
	}
	evidence := r.listEvidence(start)
	for index := range evidence {
		evidence[index].FirstCopiedSlot = admin.NoCopiedSlot
	}
	return slices.DeleteFunc(admin.ListContradicted(evidence, r.slot, r.replicaCount), func(name string) bool { return !slices.Contains(contradicted, name) })
}

// listFoundMismatches returns one mismatch for each span that differs in this round.
func (r scrubRound) listFoundMismatches() (mismatches []shardMismatch) {
	for _, answer := range r.answers {
		for _, span := range answer.Spans {
			if slices.ContainsFunc(mismatches, func(m shardMismatch) bool { return span.Equal(m.Start) }) {
				continue
			}
			if _, found := r.compareSpan(span.SpanStart); found != nil {
				mismatches = append(mismatches, *found)
			}
		}
	}
	return mismatches
}

// listMismatches returns the mismatches that any replica knew and that the round has not settled, and those that it found.
func (r scrubRound) listMismatches() []shardMismatch {
	mismatches := slices.DeleteFunc(r.listKnownMismatches(), r.isSuperseded)
	for _, found := range r.listFoundMismatches() {
		if r.isNewMismatch(found, mismatches) {
			mismatches = append(mismatches, found)
		}
	}
	slices.SortStableFunc(mismatches, func(a, b shardMismatch) int { return a.Start.Shard - b.Start.Shard })
	return mismatches
}

// isSuperseded reports whether the round's comparison of the span of known takes the place of known.
func (r scrubRound) isSuperseded(known shardMismatch) bool {
	compared, found := r.compareSpan(known.Start)
	if len(compared) < 2 {
		return false
	}
	if containsAll(compared, known.Replicas) {
		return found == nil || found.HasMajority && !known.HasMajority
	}
	compared = append(compared, r.listRedundantReplicas(known, compared, found != nil)...)
	// A quarantined replica takes part in no round, so the others show whether a difference remains without it.
	for _, other := range r.listKnownMismatches() {
		if other.HasMajority {
			compared = append(compared, other.Replicas...)
		}
	}
	return !known.HasMajority && containsAll(compared, known.Replicas)
}

// listUndecidedSpans returns the first spans that differ without a majority, whose rows may show one.
func (r scrubRound) listUndecidedSpans() (starts []storage.SpanStart) {
	for _, found := range r.listFoundMismatches() {
		if !found.HasMajority && len(starts) < maxRowSpanCount {
			starts = append(starts, found.Start)
		}
	}
	return starts
}

// countAgreedSpans returns how many of the first spans have one checksum on all replicas of the group.
func (r scrubRound) countAgreedSpans() (count int) {
	for _, span := range r.answers[0].Spans {
		if evidence := r.listEvidence(span.SpanStart); len(evidence) < r.replicaCount || admin.HasDifference(evidence) {
			break
		}
		count++
	}
	return count
}

// findNextStart returns where the slowest replica has stopped, or false unless two have hashed a span.
func (r scrubRound) findNextStart() (storage.SpanStart, bool) {
	answers := slices.DeleteFunc(slices.Clone(r.answers), func(a scrubAnswer) bool { return len(a.Spans) == 0 })
	if len(answers) < 2 {
		return storage.SpanStart{}, false
	}
	return slices.MinFunc(answers, func(a, b scrubAnswer) int { return len(a.Spans) - len(b.Spans) }).Next, true
}

// isNewMismatch reports whether found blames another store than known does or, without a majority, concerns another shard.
func (r scrubRound) isNewMismatch(found shardMismatch, known []shardMismatch) bool {
	if !found.HasMajority {
		return len(known) < maxMismatchCount &&
			!slices.ContainsFunc(known, func(m shardMismatch) bool { return !m.HasMajority && m.Start.Shard == found.Start.Shard })
	}
	return slices.ContainsFunc(r.answers, func(answer scrubAnswer) bool {
		contradictsAnswer := func(m shardMismatch) bool { return m.contradictsStore(answer.name, answer.FirstSlot) }
		return contradictsAnswer(found) && !slices.ContainsFunc(known, contradictsAnswer)
	})
}

func containsAll(names, expected []string) bool {
	return !slices.ContainsFunc(expected, func(name string) bool { return !slices.Contains(names, name) })
}
