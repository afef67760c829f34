package txn

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/forestamp/forestamp/internal/codec"
)

// Evaluation computes the outcome of an attempt from the reports of all its
// participants. Its buffers are reused: results are valid until the next Run.
type Evaluation struct {
	// After and Written give the effect on each element of Plan.Keys. After is
	// meaningful only where Written is set.
	After   []KeyState
	Written []bool

	plan         *Plan
	result       Result
	duplicate    []byte
	participants []participantReader
	scans        []ScanResult
	// addBuffers holds, by key, the memory of a large value that an Add made and
	// that nothing else refers to. Later Adds rewrite only its digits.
	addBuffers [][]byte
}

const (
	maxDigitBytes = 20
	// minBufferedSuffixBytes is the payload size from which an Add keeps its buffer.
	minBufferedSuffixBytes = 256
)

type participantReader struct {
	decoder      codec.Coder
	writeVersion uint64
	hasValues    bool
}

// Run evaluates plan with one report per element of plan.Groups.
func (e *Evaluation) Run(plan *Plan, reports []Report) Verdict {
	e.plan, e.duplicate = plan, nil
	e.Written = resizeSlice(e.Written, len(plan.Keys))
	verdict := VerdictEvaluated
	for _, report := range reports {
		verdict = max(verdict, report.GetVerdict())
	}
	if verdict == VerdictDuplicate {
		e.duplicate = reports[0][1:]
	}
	if verdict != VerdictEvaluated {
		return verdict
	}
	e.result.Failure, e.result.FailedIndex = FailureReadTooLarge, 0
	if e.readReports(reports) <= MaxReadBytes {
		if e.result.Failure, e.result.FailedIndex = e.checkConditions(); e.result.IsCommitted() {
			e.result.Failure, e.result.FailedIndex = e.applyOperations()
		}
	}
	if !e.result.IsCommitted() {
		clear(e.Written)
	}
	for i, written := range e.Written {
		if written {
			e.result.Versions[i].After = e.After[i].Version
		}
	}
	return verdict
}

// EncodeResult returns the result after VerdictEvaluated or VerdictDuplicate,
// in the form that DecodeResult reads.
func (e *Evaluation) EncodeResult() []byte {
	if e.duplicate != nil {
		return e.duplicate
	}
	_, encoded := e.EncodeStoredResult(0)
	return encoded
}

// EncodeStoredResult returns, after VerdictEvaluated, the record that makes later
// attempts duplicates, and the part of it that is the output of EncodeResult.
func (e *Evaluation) EncodeStoredResult(digest uint64) (stored, encoded []byte) {
	size := digestBytes + 24 + 12*len(e.plan.Keys)
	for i := 0; e.result.IsCommitted() && i < len(e.result.Operations); i++ {
		if length := len(e.result.Operations[i].Value); length > 0 {
			size += length + 4
		}
	}
	encoder := codec.NewEncoder(make([]byte, 0, size))
	codec.Fixed64(&encoder, &digest)
	e.result.code(&encoder, e.plan)
	return encoder.Data, encoder.Data[digestBytes:]
}

// readReports loads the prior state and returns the total size of the values.
func (e *Evaluation) readReports(reports []Report) int {
	plan, totalBytes := e.plan, 0
	e.participants = resizeSlice(e.participants, len(reports))
	for i, report := range reports {
		reader, readBytes := &e.participants[i], 0
		reader.decoder = codec.NewDecoder(report[1:])
		codec.Uvarint(&reader.decoder, &reader.writeVersion)
		codec.Uvarint(&reader.decoder, &readBytes)
		reader.hasValues = readBytes <= MaxReadBytes
		totalBytes += readBytes
	}
	e.After = resizeSlice(e.After, len(plan.Keys))
	e.result.Versions = resizeSlice(e.result.Versions, len(plan.Keys))
	for i := range plan.Keys {
		reader := &e.participants[plan.Keys[i].Participant]
		e.After[i].code(&reader.decoder, reader.hasValues && plan.Keys[i].NeedsValue)
		e.result.Versions[i].Before, e.result.Versions[i].After = e.After[i].Version, e.After[i].Version
	}
	e.scans = resizeSlice(e.scans, len(plan.Scans))
	for i := range plan.Scans {
		if reader := &e.participants[plan.Scans[i].Participant]; reader.hasValues {
			e.scans[i].code(&reader.decoder)
		}
	}
	for i := range e.participants {
		if err := e.participants[i].decoder.Finish(); err != nil {
			panic(fmt.Sprintf("report of group %d does not match request %v: %v", plan.Groups[i], plan.ID, err))
		}
	}
	return totalBytes
}

func (e *Evaluation) checkConditions() (Failure, int) {
	for i := range e.plan.Conditions {
		if !e.plan.Conditions[i].isSatisfied(e.After[e.plan.keyIndexes[i]]) {
			return FailureCondition, i
		}
	}
	return FailureNone, 0
}

func (c *Condition) isSatisfied(state KeyState) bool {
	switch c.Kind {
	case Exists:
		return state.Version != 0
	case Absent:
		return state.Version == 0
	case ValueEquals:
		return state.Version != 0 && bytes.Equal(state.Value, c.Value)
	case VersionEquals:
		return state.Version == c.Version
	}
	integer, _, ok := state.parseInteger()
	if c.Kind == IntegerAtLeast {
		return ok && integer >= c.Integer
	}
	return ok && integer <= c.Integer
}

func (e *Evaluation) applyOperations() (Failure, int) {
	indexes, outputBytes := e.plan.keyIndexes[len(e.plan.Conditions):], 0
	budget := e.plan.GetOutputBudget()
	e.result.Operations = resizeSlice(e.result.Operations, len(e.plan.Operations))
	e.addBuffers = resizeSlice(e.addBuffers, len(e.plan.Keys))
	for i := range e.plan.Operations {
		operation, output, index := &e.plan.Operations[i], &e.result.Operations[i], indexes[0]
		indexes = indexes[1:]
		switch operation.Kind {
		case Get:
			output.Found, output.Value = e.After[index].Version != 0, e.After[index].Value
			e.addBuffers[index] = nil
			budget -= GetValueCost(len(output.Value))
			if outputBytes += len(output.Value); outputBytes > MaxReadBytes || budget < 0 {
				return FailureReadTooLarge, 0
			}
		case Scan:
			output.Rows, output.More = e.scans[index].Rows, e.scans[index].More
			for _, row := range output.Rows {
				budget -= GetRowCost(len(row.Key), len(row.Value))
			}
			if budget < 0 {
				return FailureReadTooLarge, 0
			}
		case Put:
			e.putKey(index, operation.Value)
		case Delete:
			e.deleteKey(index)
		case Add:
			if failure := e.addInteger(index, operation.Delta, output); failure != FailureNone {
				return failure, i
			}
		case Move:
			target := indexes[0]
			indexes = indexes[1:]
			if e.After[index].Version == 0 {
				return FailureSourceAbsent, i
			}
			if e.After[target].Version != 0 {
				return FailureTargetExists, i
			}
			e.putKey(target, e.After[index].Value)
			e.addBuffers[target] = e.addBuffers[index]
			e.deleteKey(index)
		}
	}
	return FailureNone, 0
}

func (e *Evaluation) putKey(index uint16, value []byte) {
	e.After[index] = KeyState{Value: value, Version: e.participants[e.plan.Keys[index].Participant].writeVersion}
	e.Written[index], e.addBuffers[index] = true, nil
}

func (e *Evaluation) deleteKey(index uint16) {
	e.After[index], e.Written[index], e.addBuffers[index] = KeyState{}, true, nil
}

func (e *Evaluation) addInteger(index uint16, delta int64, output *OperationResult) Failure {
	integer, suffix, ok := e.After[index].parseInteger()
	if !ok {
		return FailureNotInteger
	}
	output.Integer = integer + delta
	var digitBuffer [maxDigitBytes]byte
	digits := strconv.AppendInt(digitBuffer[:0], output.Integer, 10)
	if (output.Integer > integer) != (delta > 0) || len(digits)+len(suffix) > MaxValueBytes {
		return FailureOverflow
	}
	if len(suffix) < minBufferedSuffixBytes {
		e.putKey(index, append(append(make([]byte, 0, len(digits)+len(suffix)), digits...), suffix...))
		return FailureNone
	}
	buffer := e.addBuffers[index]
	if buffer == nil {
		buffer = append(make([]byte, maxDigitBytes, maxDigitBytes+len(suffix)), suffix...)
	}
	value := buffer[maxDigitBytes-len(digits):]
	copy(value, digits)
	e.putKey(index, value)
	e.addBuffers[index] = buffer
	return FailureNone
}

// parseInteger splits an integer value into its number and the rest, which is
// empty or begins with a space. An absent key is 0.
func (s KeyState) parseInteger() (integer int64, suffix []byte, ok bool) {
	if s.Version == 0 {
		return 0, nil, true
	}
	end := bytes.IndexByte(s.Value, ' ')
	if end < 0 {
		end = len(s.Value)
	}
	integer, err := strconv.ParseInt(string(s.Value[:end]), 10, 64)
	return integer, s.Value[end:], err == nil
}

// resizeSlice returns length zeroed elements, in the memory of slice if it suffices.
func resizeSlice[T any](slice []T, length int) []T {
	slice = slices.Grow(slice[:0], length)[:length]
	clear(slice)
	return slice
}
