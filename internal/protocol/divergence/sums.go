package divergence

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// The hashes are part of the peer protocol. They cover the fields of an attempt and not the encoding
// of its record, which may differ between releases that run side by side.

// SumExecuted returns the sums of a write that this replica has evaluated with reports, which are by participant.
func SumExecuted(slot state.Slot, effects *wire.RecordEntry, program *txn.Program, reports []txn.Report) (sums wire.DigestSums) {
	seed, ownHash, isExcluded := mixHash(uint64(slot), uint64(effects.ID)), uint64(0), false
	for participant := 0; participant < len(reports) && len(reports) > 1; participant++ {
		hash := hashReport(seed, int(program.Groups[participant]), reports[participant])
		if participant == program.Participant {
			ownHash, sums.SentReports = hash, hash*uint64(len(reports)-1)
		} else {
			sums.UsedReports += hash
		}
		isExcluded = isExcluded || string(reports[participant]) == string(txn.ExcludedReport)
	}
	if program.IsOneWayCopy() { // Its source uses no report, and counts as excluded, so the destination balances the region's sums.
		sums.SentReports = sums.UsedReports
	}
	if isExcluded { // A participant lacks the attempt, and so uses no report. No report has an effect either.
		sums = wire.DigestSums{}
	}
	sums.Effects = ownHash + hashWrites(seed, slot, effects)
	return sums
}

// SumCopied returns the sums of a write that a replica of group has taken from a peer's record.
func SumCopied(slot state.Slot, effects *wire.RecordEntry, group int) wire.DigestSums {
	seed := mixHash(uint64(slot), uint64(effects.ID))
	sums := wire.DigestSums{Effects: hashWrites(seed, slot, effects), HasCopies: true}
	if report := effects.FindReport(group); report != nil {
		sums.Effects += hashReport(seed, group, report)
	}
	return sums
}

// hashReport omits the result in the report of a duplicate. That was covered when it was stored, and
// replicas that stored it under different releases encode it differently.
func hashReport(seed uint64, group int, report txn.Report) uint64 {
	if report.GetVerdict() == txn.VerdictDuplicate {
		report = report[:1]
	}
	return mixHash(mixHash(seed, uint64(group)), xxhash.Sum64(report))
}

// hashWrites returns 0 for an attempt that changes nothing.
func hashWrites(seed uint64, slot state.Slot, effects *wire.RecordEntry) (sum uint64) {
	if len(effects.StoredResult) > 0 {
		sum = mixHash(^seed, xxhash.Sum64(effects.StoredResult))
	}
	for i := range effects.Writes {
		write := &effects.Writes[i]
		hash := mixHash(seed, xxhash.Sum64String(write.Key))
		if !write.Deleted {
			hash = mixHash(mixHash(hash, effects.GetWriteVersion(slot, write)), xxhash.Sum64(write.Value))
		}
		sum += hash
	}
	return sum
}

// mixHash is not symmetric in its arguments. The constants are the fractions of the square roots of 2 and 3.
func mixHash(hash, value uint64) uint64 {
	high, low := bits.Mul64(hash^0x6a09e667f3bcc909, value^0xbb67ae8584caa73b)
	return high ^ low
}
