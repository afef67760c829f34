package scrub

import (
	"slices"
)

// A replica that is behind all records cannot be compared, and takes no snapshot while a mismatch without
// a majority names it. The other replicas therefore settle that mismatch where they can, and retain the outcome for it.

// maxSettledCount bounds the settled mismatches that are retained for an absent replica. The oldest are dropped.
const maxSettledCount = 16 * maxMismatchCount

// omitSettled returns a copy of mismatches without the elements of settled.
func omitSettled(mismatches, settled []shardMismatch) []shardMismatch {
	return slices.DeleteFunc(slices.Clone(mismatches), func(m shardMismatch) bool { return slices.ContainsFunc(settled, m.isSameFault) })
}

// listSettledMismatches returns the mismatches without a majority that this or an earlier
// round has ended, and that a replica may still hold. remaining is the result of listMismatches.
func (r scrubRound) listSettledMismatches(remaining []shardMismatch) (settled []shardMismatch) {
	isComplete := len(r.answers) == r.replicaCount && !slices.ContainsFunc(r.answers, func(a scrubAnswer) bool { return a.name == "" })
	for _, answer := range r.answers {
		if !isComplete {
			settled = mergeMismatches(settled, answer.Settled)
		}
		for _, mismatch := range omitSettled(answer.Mismatches, remaining) {
			if mismatch.Row = nil; !mismatch.HasMajority {
				settled = mergeMismatches(settled, []shardMismatch{mismatch})
			}
		}
	}
	return settled[max(len(settled)-maxSettledCount, 0):]
}

// listRedundantReplicas returns the replicas whose span was equal, in known, to that of a compared replica that has since
// copied nothing. While isDiffering, it returns only those that need a snapshot, because the others may yet complete a majority.
func (r scrubRound) listRedundantReplicas(known shardMismatch, compared []string, isDiffering bool) []string {
	if known.Row == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(known.Replicas), func(name string) bool {
		if isDiffering && !slices.ContainsFunc(r.answers, func(a scrubAnswer) bool { return a.name == name && a.NeedsSnapshot }) {
			return true
		}
		checksum := known.Row.SpanChecksums[name]
		return checksum == 0 || !slices.ContainsFunc(r.answers, func(a scrubAnswer) bool {
			return known.Row.SpanChecksums[a.name] == checksum && slices.Contains(compared, a.name) &&
				known.namesStore(a.name, a.FirstSlot) && a.FirstCopiedSlot > r.slot
		})
	})
}
