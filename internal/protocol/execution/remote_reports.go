package execution

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// A write that uses another region's report repeats any error of that region, so the scrubber must
// treat it as a copy. Such reports are frequent, but an equal one normally follows from the local
// replica, and confirms it. No task waits for that. A second region confirms nothing: it may have copied the first.

const (
	// A report has between one and two confirmationIntervals to be confirmed.
	confirmationInterval = 2 * time.Second
	// maxUnconfirmedCount bounds a reportGeneration. Further reports count as copies at once.
	maxUnconfirmedCount = 1 << 16
)

type reportKey struct {
	wire.Ref
	group int
}

// reportGeneration holds the unconfirmed reports that arrived in one confirmationInterval.
type reportGeneration struct {
	reports   map[reportKey]uint64 // Their hashes.
	firstSlot state.Slot           // Of all that it has held since it was last empty.
}

// remoteReports tracks the reports from other regions that writes have used.
type remoteReports struct {
	generations [2]reportGeneration // Newest first.
	rotatedAt   time.Duration
	// firstCopiedSlot is for the next state.WriteBatch.
	firstCopiedSlot state.Slot
}

// getLowerSlot returns the minimum of a and b, of which 0 means none.
func getLowerSlot(a, b state.Slot) state.Slot { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// trackRemoteReport follows the use of report by t.
func (e *Executor) trackRemoteReport(t *task, report *wire.Report, source reportSource) {
	// The evaluator receives the values of the subscriptions' sources too.
	isRemote := int(source.region) != e.context.Region || source.isEvaluator && e.context.Now < e.substitution.subscribedUntil
	if !isRemote || t.program.ReadOnly || t.isExcluded || slices.Equal(report.Data, txn.ExcludedReport) {
		return
	}
	generation := &e.remoteReports.generations[0]
	switch len(generation.reports) {
	case maxUnconfirmedCount:
		e.remoteReports.addCopiedSlot(t.Slot)
		return
	case 0:
		if generation.firstSlot = t.Slot; generation.reports == nil {
			generation.reports = map[reportKey]uint64{}
		}
	}
	generation.reports[reportKey{report.Ref, report.Group}], generation.firstSlot = xxhash.Sum64(report.Data), min(generation.firstSlot, t.Slot)
}

// confirmRemoteReport compares a report of the local replica with the one that a write has used.
func (e *Executor) confirmRemoteReport(report *wire.Report, source reportSource) {
	if source.isEvaluator || int(source.region) != e.context.Region {
		return
	}
	for i := range e.remoteReports.generations {
		reports, key := e.remoteReports.generations[i].reports, reportKey{report.Ref, report.Group}
		if hash, found := reports[key]; found && hash == xxhash.Sum64(report.Data) {
			delete(reports, key)
		}
	}
}

func (r *remoteReports) addCopiedSlot(slot state.Slot) {
	r.firstCopiedSlot = getLowerSlot(r.firstCopiedSlot, slot)
}

// markBatch lists the unconfirmed reports in batch, and those whose time has ended as copies.
func (r *remoteReports) markBatch(batch *state.WriteBatch, now time.Duration) {
	if now-r.rotatedAt >= confirmationInterval {
		for key := range r.generations[1].reports {
			r.addCopiedSlot(key.Slot)
		}
		r.generations, r.rotatedAt = [2]reportGeneration{1: r.generations[0]}, now
	}
	batch.FirstCopiedSlot, r.firstCopiedSlot = getLowerSlot(batch.FirstCopiedSlot, r.firstCopiedSlot), 0
	for _, generation := range r.generations {
		if len(generation.reports) > 0 {
			batch.FirstUnconfirmedSlot = getLowerSlot(batch.FirstUnconfirmedSlot, generation.firstSlot)
		}
	}
}
