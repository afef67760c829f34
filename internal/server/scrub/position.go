package scrub

import (
	"slices"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// maxSectorCount is the number of runs of shards for which a scrubPosition keeps a slot.
const maxSectorCount = 64

// scrubPosition is the progress of a group. Each round's verdict carries it, and each replica stores it, so no restart loses it.
//
// The pass advances only over spans on which all replicas agree, and so has no gaps. While a replica is absent or a
// difference is known, the rounds compare the others from Lookahead on. A value is never modified.
type scrubPosition struct {
	RoundCount int `json:"round_count"`
	// Next is where the pass continues. It has been in that sector since SectorStartSlot.
	Next            storage.SpanStart `json:"next"`
	SectorStartSlot state.Slot        `json:"sector_start_slot"`
	// AgreedSlots holds, by sector, the slot at which the pass last entered it before it reached its end.
	AgreedSlots []state.Slot `json:"agreed_slots,omitempty"`
	// Lookahead is nil if the last round has advanced the pass as far as it has compared.
	Lookahead     *storage.SpanStart `json:"lookahead,omitzero"`
	WasIncomplete bool               `json:"was_incomplete"` // The last round did not end with the agreement of all replicas.
}

// getStart returns the first span of the next round that repeats no mismatch.
func (p scrubPosition) getStart(hasMismatch bool) storage.SpanStart {
	if p.Lookahead != nil && (p.WasIncomplete || hasMismatch) {
		return *p.Lookahead
	}
	return p.Next
}

// getAgreedSlot returns a slot since which all replicas have agreed on every span, or 0.
func (p scrubPosition) getAgreedSlot() state.Slot {
	if len(p.AgreedSlots) == 0 {
		return 0
	}
	return slices.Min(p.AgreedSlots)
}

// addRound returns the position after round. isRepeat states that it began at a mismatch or a prioritized shard, and not at getStart.
func (p scrubPosition) addRound(round scrubRound, isRepeat bool, shardCount int) scrubPosition {
	end, isCompared := round.findNextStart()
	if !isCompared {
		return p
	}
	agreedCount := round.countAgreedSpans()
	bounds := round.answers[0].listBounds()[:agreedCount+1]
	p.RoundCount, p.WasIncomplete = p.RoundCount+1, agreedCount == 0 || !bounds[agreedCount].Equal(end)
	if hasAdvanced := p.addAgreedSpans(round.slot, bounds, shardCount); isRepeat {
		return p
	} else if hasAdvanced && !p.WasIncomplete {
		p.Lookahead = nil
	} else {
		p.Lookahead = &end
	}
	return p
}

// addAgreedSpans records that all replicas agreed at slot on the spans between the consecutive bounds, and reports whether that has advanced the pass.
func (p *scrubPosition) addAgreedSpans(slot state.Slot, bounds []storage.SpanStart, shardCount int) (hasAdvanced bool) {
	sectorShardCount := (shardCount-1)/maxSectorCount + 1
	startsSector := func(start storage.SpanStart) bool { return len(start.Key) == 0 && start.Shard%sectorShardCount == 0 }
	agreedSlots := make([]state.Slot, (shardCount-1)/sectorShardCount+1)
	copy(agreedSlots, p.AgreedSlots)
	for index, start := range bounds[:len(bounds)-1] {
		if !start.Equal(p.Next) {
			continue
		}
		if startsSector(start) {
			p.SectorStartSlot = slot
		}
		if p.Next, hasAdvanced = bounds[index+1], true; startsSector(p.Next) {
			agreedSlots[start.Shard/sectorShardCount] = p.SectorStartSlot
		}
	}
	p.AgreedSlots = agreedSlots
	return hasAdvanced
}

// findNewestPosition returns the position of the replica that has learned the latest verdict.
func (r scrubRound) findNewestPosition() scrubPosition {
	return slices.MaxFunc(r.answers, func(a, b scrubAnswer) int { return a.Position.RoundCount - b.Position.RoundCount }).Position
}
