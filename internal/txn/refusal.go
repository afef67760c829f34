package txn

import (
	"encoding/binary"
	"slices"

	"github.com/forestamp/forestamp/internal/topology"
)

// A group may refuse an attempt for the state of its gate, or for its shards, at the attempt's slot. Its replicas decide that when they queue
// the slot, and mark the program. The mark then travels with the program: to the evaluator, into the store if the attempt is
// deferred, and to a peer that catches up. The report thus does not depend on when, or by whom, it is built.

// isRefusal reports whether a group can refuse an attempt with v.
func (v Verdict) isRefusal() bool {
	return v == VerdictFrozen || v == VerdictFenced || v == VerdictWrongOwner
}

// MarkRefused returns a copy of an encoded, unmarked program whose report is refusal, unless its request has a stored result.
func MarkRefused(program []byte, refusal Verdict) []byte {
	kind, kindBytes := binary.Uvarint(program)
	marked := binary.AppendUvarint(make([]byte, 0, len(program)+1), kind|refusalFlag)
	return append(appendCount(marked, int(refusal)), program[kindBytes:]...)
}

// SetRefusal makes the decoded program equal to that of a result of MarkRefused.
func (p *Program) SetRefusal(refusal Verdict) { p.refusal = refusal }

// ReadRestoreEpoch returns the Plan.RestoreEpoch of an encoded, unmarked program.
func ReadRestoreEpoch(program []byte) (epoch uint64) {
	if kind, kindBytes := binary.Uvarint(program); kind&restoreEpochFlag != 0 {
		epoch, _ = binary.Uvarint(program[kindBytes:])
	}
	return epoch
}

// IsRecheck returns the Plan.IsRecheck of an encoded program.
func IsRecheck(program []byte) bool {
	kind, _ := binary.Uvarint(program)
	return kind&recheckFlag != 0
}

// IsRefused reports whether the program is a result of MarkRefused.
func (p *Program) IsRefused() bool { return p.refusal != VerdictEvaluated }

// HasLocalUserKey reports whether the program reads or writes anything but system rows in its group for a user.
func (p *Program) HasLocalUserKey() bool {
	if p.IsTransfer() {
		return false
	}
	for i := range p.Keys {
		if p.IsLocal(i) && !topology.IsSystemKey(p.Keys[i].Key) {
			return true
		}
	}
	return slices.ContainsFunc(p.Scans, func(scan ProgramScan) bool { return int(scan.Participant) == p.Participant })
}
