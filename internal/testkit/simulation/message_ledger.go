package simulation

import (
	"cmp"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// messageLedger verifies that all copies of a report or of a result are equal, whether a
// replica, a slot record or the evaluator produced them, and whether or not they arrive.
type messageLedger struct {
	reports map[reportKey]string
	results map[wire.Ref]string
	isWrite map[wire.Ref]bool
	parts   map[reportKey]*attemptPart
	voters  voterLedger
	digests digestLedger
	program txn.Program // Scratch.
}

type reportKey struct {
	wire.Ref
	group int
}

func (k reportKey) compare(other reportKey) int {
	return cmp.Or(k.Compare(other.Ref), k.group-other.group)
}

func newMessageLedger() *messageLedger {
	return &messageLedger{
		reports: map[reportKey]string{}, results: map[wire.Ref]string{}, isWrite: map[wire.Ref]bool{},
		parts: map[reportKey]*attemptPart{}, voters: voterLedger{}, digests: digestLedger{},
	}
}

// summarizeBytes returns a copy of data for comparisons, in which a hash replaces a long tail.
func summarizeBytes(data []byte) string {
	const maxCopiedBytes = 200
	if len(data) <= maxCopiedBytes {
		return string(data)
	}
	return fmt.Sprintf("%s%x", data[:maxCopiedBytes], xxhash.Sum64(data))
}

// checkMessage examines the body of an output of sender.
func (l *messageLedger) checkMessage(sender *process, body any) {
	switch message := body.(type) {
	case *wire.Batch:
		for id, data := range message.ListAttempts() {
			if err := l.program.Decode(data); err != nil {
				sender.failf("node %d sends the malformed attempt %d: %v", sender.id, id, err)
			}
			key := reportKey{wire.Ref{Slot: message.Slot, ID: id}, int(l.program.Groups[l.program.Participant])}
			if sender.topology != nil {
				sender.topology.recordAttempt(message.Slot, &l.program)
			}
			if l.isWrite[key.Ref] = !l.program.ReadOnly; len(l.program.Groups) > 1 && l.parts[key] == nil {
				l.parts[key] = newAttemptPart(&l.program)
			}
		}
	case *state.LogWrite:
		l.voters.checkLogWrite(sender, message)
	case *wire.EffectDigests:
		l.digests.checkDigests(sender, message)
	case *wire.Reports:
		var report wire.Report
		for reader := wire.NewReader(message.Data); reader.ReadReport(&report); {
			if l.checkReport(sender, &report); message.Route == wire.RoutePulled && report.Group != sender.layout.GetGroup(sender.id) && sender.topology.isRemoved(report.Group) {
				sender.countEvent("report_for_removed_group")
			}
		}
	case *wire.Results:
		var result wire.Result
		for reader := wire.NewReader(message.Data); reader.ReadResult(&result); {
			if expected, ok := l.results[result.Ref]; result.HasData() && !ok {
				l.results[result.Ref] = summarizeBytes(result.Data)
			} else if result.HasData() && expected != summarizeBytes(result.Data) {
				sender.failf("replicas diverge: node %d has result %.200x for %v, expected %.200x", sender.id, result.Data, result.Ref, expected)
			}
		}
	}
}

func (l *messageLedger) checkReport(sender *process, report *wire.Report) {
	key := reportKey{report.Ref, report.Group}
	if part := l.parts[key]; part != nil {
		part.recordReport(sender.now, report.Data)
	}
	// A read is "excluded" in a region that does not answer it, and once its slot is a record.
	if report.Data.GetVerdict() == txn.VerdictExcluded && !l.isWrite[report.Ref] {
		return
	}
	if expected, ok := l.reports[key]; !ok {
		l.reports[key] = summarizeBytes(report.Data)
	} else if expected != summarizeBytes(report.Data) {
		sender.failf("replicas diverge: node %d has report %.200x for %+v, expected %.200x", sender.id, report.Data, key, expected)
	}
}
