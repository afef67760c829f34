package txn

import (
	"fmt"
	"slices"
	"time"
)

// A local read is a read-only request that no log holds. One replica of each participant sends its report to the
// coordinator, which evaluates the request.

// SnapshotRead lets a read see any prefix of the serial order within its bounds. It must keep the layout of client.Snapshot.
type SnapshotRead struct {
	// MaxStaleness, unless it is 0, bounds the age of the prefix when the coordinator receives the call.
	MaxStaleness time.Duration
	// MinPosition is included in the prefix.
	MinPosition Position
	// LocalOnly selects CodeTooStale instead of a strict read, if the region cannot meet the bounds.
	LocalOnly bool
}

func (r *Request) validateSnapshot() *Error {
	switch {
	case r.Snapshot == nil:
	case !r.IsReadOnly():
		return newInvalidError("request has a snapshot and an operation that writes, expected only get and scan")
	case r.Snapshot.MaxStaleness < 0:
		return newInvalidError("the maximum staleness of the snapshot is %v, expected at least 0", r.Snapshot.MaxStaleness)
	case r.Snapshot.MinPosition.GetSlot() >= maxPositionSlot:
		return newInvalidError("the minimum position %v of the snapshot is invalid, expected that of a response", r.Snapshot.MinPosition)
	}
	return nil
}

// TestsCommitTime reports whether the request has a condition on time.
func (r *Request) TestsCommitTime() bool {
	return slices.ContainsFunc(r.Conditions, func(c Condition) bool { return c.Kind >= CommitBefore && c.Kind <= CommitNotBeforeValue })
}

// SetLocalRead follows Decode. The program's report then holds all needed values, and its evaluation uses only reports.
// Its report and its encoded result are valid only until the next use of the Evaluation.
func (p *Program) SetLocalRead() { p.isLocalRead = true }

// takeScratch returns the report or the result of program.
func (e *Evaluation) takeScratch(program *Program) []byte {
	if program.isLocalRead && cap(e.scratch.Data) <= maxScratchBytes {
		return e.scratch.Data
	}
	return e.memory.Take(&e.scratch.Data)
}

// LocalReadEvaluator computes the results of local reads. The zero value is ready for use.
type LocalReadEvaluator struct {
	program    Program
	encoded    []byte
	evaluation Evaluation
	decoder    ResultDecoder
}

// EvaluateRead returns the result of a read-only plan at position, and the size of its encoding. reports is parallel
// to plan.Groups, and each has VerdictEvaluated, or is a measurement in a sum above MaxReadBytes.
func (v *LocalReadEvaluator) EvaluateRead(plan *Plan, reports []Report, position Position) (*Result, int) {
	v.encoded = plan.AppendProgram(v.encoded[:0], 0)
	if err := v.program.Decode(v.encoded); err != nil {
		panic(fmt.Sprintf("the program of a read is malformed: %v", err))
	}
	v.program.SetLocalRead()
	v.program.SetPosition(position)
	v.evaluation.Run(&v.program, reports, nil)
	data := GetResult(v.evaluation.EncodeStoredResult(position))
	if isResultAliased(plan, data) {
		data = slices.Clone(data)
		v.evaluation.ReleaseValues()
	}
	result, err := v.decoder.DecodeResult(plan, data)
	if err != nil {
		panic(fmt.Sprintf("the result of a read does not match its request: %v", err))
	}
	result.Position = position
	return result, len(data)
}
