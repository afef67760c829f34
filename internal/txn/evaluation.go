package txn

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/codec"
)

// Evaluation builds reports, and computes the outcome of an attempt from the
// reports of all its participants. The zero value is ready for use. After and
// Written are valid until the next Run; values and encodings stay valid.
type Evaluation struct {
	// After and Written give the effect on each element of Program.Keys. The values
	// in After are meaningful only for local keys.
	After   []KeyState
	Written []bool
	// Deletions holds the further writes of the program's group. It is not reused.
	Deletions []Deletion

	program       *Program
	failure       Failure
	failedIndex   int
	failedValue   []byte // Encoded, or empty.
	priorVersions []uint64
	outputs       codec.Coder // Of the operations, encoded; in the home group and its mirror only.
	outputCost    int
	maxOutputCost int
	readBytes     int // Of all participants.
	deletedCount  int // By DeletePrefix, in all participants.

	participants []participantReader
	scans        []ScanResult
	// addBuffers holds, by key, the memory of a large value that an Add made and
	// that nothing else refers to. Later Adds rewrite only its digits.
	addBuffers [][]byte
	// integers holds, by key, what a condition has parsed. Leading zeros can make that take a millisecond.
	integers []parsedInteger

	scratch codec.Coder
	memory  arena.Arena[byte]
}

const (
	maxDigitBytes = 20
	// minBufferedSuffixBytes is the payload size from which an Add keeps its buffer.
	minBufferedSuffixBytes = 256
	maxScratchBytes        = 1 << 20
)

type parsedInteger struct {
	value   int64
	isValid bool
}

type participantReader struct {
	decoder      codec.Coder
	writeVersion uint64
	hasValues    bool
}

// Run evaluates program with one report per element of program.Groups. local is
// the ReportInput.Keys of the program's own report.
func (e *Evaluation) Run(program *Program, reports []Report, local []KeyState) Verdict {
	verdict, _ := e.RunWithinLimit(program, reports, local, math.MaxInt)
	return verdict
}

// RunWithinLimit is Run, unless the gets and scans return more than maxOutputBytes. It then stops, and
// its outcome is not valid. That may also happen for an attempt that fails.
func (e *Evaluation) RunWithinLimit(program *Program, reports []Report, local []KeyState, maxOutputBytes int) (_ Verdict, isWithinLimit bool) {
	e.program, e.outputCost, e.maxOutputCost = program, 0, min(program.outputBudget, maxOutputBytes)
	e.Written, e.Deletions, e.deletedCount = resizeSlice(e.Written, len(program.Keys)), nil, 0
	verdict, isTooLarge := VerdictEvaluated, program.sumsReads && sumReadBytes(reports) > MaxReadBytes
	for _, report := range reports {
		if verdictPrecedence[report.GetVerdict()] > verdictPrecedence[verdict] && (!isTooLarge || !report.IsMeasurement()) {
			verdict = report.GetVerdict()
		}
	}
	if verdict != VerdictEvaluated {
		return verdict, true
	}
	e.failure, e.failedIndex, e.failedValue = FailureReadTooLarge, 0, e.failedValue[:0]
	if readBytes := e.readReports(reports, local); readBytes <= MaxReadBytes {
		e.readBytes = readBytes
		e.failure, e.failedIndex = e.runSteps()
	}
	if e.failure != FailureNone {
		clear(e.Written)
		e.Deletions = nil
	}
	if program.Mirroring != nil && e.outputCost <= maxOutputBytes {
		e.installKeys()
	}
	return verdict, e.outputCost <= maxOutputBytes
}

// ReleaseValues drops all references to the values and reports of earlier calls of Run, and invalidates After.
func (e *Evaluation) ReleaseValues() {
	e.program, e.After, e.participants, e.scans, e.addBuffers, e.Deletions = nil, nil, nil, nil, nil, nil
}

// readReports loads the prior state and returns the total size of the values.
func (e *Evaluation) readReports(reports []Report, local []KeyState) int {
	program, totalBytes := e.program, 0
	e.participants = setLength(e.participants, len(reports))
	for i, report := range reports {
		reader := &e.participants[i]
		reader.decoder.StartDecoding(report.getStates())
		reader.writeVersion = reader.decoder.ReadUvarint()
		readBytes := int(reader.decoder.ReadUvarint())
		reader.hasValues = readBytes <= MaxReadBytes && report.GetVerdict() == VerdictEvaluated
		totalBytes += readBytes
	}
	e.After, e.priorVersions = setLength(e.After, len(program.Keys)), setLength(e.priorVersions, len(program.Keys))
	for i := range program.Keys {
		key := &program.Keys[i]
		reader := &e.participants[key.Participant]
		prior := &e.After[i]
		prior.Value, prior.Version = nil, reader.decoder.ReadUvarint()
		if reader.hasValues && program.isReported(i) && prior.Version != 0 {
			prior.Value = reader.decoder.ReadBytes()
		}
		if program.IsLocal(i) && !program.isLocalRead { // The report may lack the value, or its payload.
			if prior.Value = local[0].Value; key.IsInstalled {
				prior.Version = local[0].Version
			}
			local = local[1:]
		}
		e.priorVersions[i] = prior.Version
	}
	if totalBytes > MaxReadBytes && program.isLocalRead { // No allowance bounds the sum of its reports, and decoded rows are several times larger.
		return totalBytes
	}
	e.scans = resizeSlice(e.scans, len(program.Scans))
	for i := range program.Scans {
		if reader := &e.participants[program.Scans[i].Participant]; reader.hasValues {
			e.scans[i].code(&reader.decoder)
		}
	}
	for i := range e.participants {
		if err := e.participants[i].decoder.Finish(); err != nil {
			panic(fmt.Sprintf("report of group %d does not match request %v: %v", program.Groups[i], program.ID, err))
		}
	}
	return totalBytes
}

func (e *Evaluation) runSteps() (Failure, int) {
	if e.outputs.Data = e.outputs.Data[:0]; cap(e.outputs.Data) > maxScratchBytes {
		e.outputs.Data = nil
	}
	e.addBuffers, e.integers = resizeSlice(e.addBuffers, len(e.program.Keys)), resizeSlice(e.integers, len(e.program.Keys))
	steps, conditionCount, operationCount, getBytes := codec.NewDecoder(e.program.steps), 0, 0, 0
	var s step
	for len(steps.Data) > 0 {
		if e.program.readStep(&steps, &s); s.isCondition() {
			if !e.isSatisfied(&s) {
				e.recordFailedValue(&s)
				return FailureCondition, conditionCount
			}
			conditionCount++
			continue
		}
		if s.kind == operationBase+uint8(Get) {
			getBytes += len(e.After[s.index].Value)
		}
		if failure := e.applyOperation(&s); failure != FailureNone {
			return failure, operationCount
		}
		if getBytes > MaxReadBytes || e.outputCost > e.maxOutputCost {
			return FailureReadTooLarge, 0
		}
		operationCount++
	}
	return FailureNone, 0
}

func (e *Evaluation) recordFailedValue(s *step) {
	kind := s.getConditionKind()
	if !kind.HasKey() {
		return
	}
	state, isBound := e.After[s.index], conditionNeeds[kind] == NeedInteger
	if isBound { // Another group's report may lack the payload.
		state.Value = state.Value[:findIntegerEnd(state.Value)]
	}
	if (isBound || kind == ValueEquals) && state.Version != 0 && s.keepsValue {
		e.failedValue = codec.AppendBytes(e.failedValue, state.Value[:min(len(state.Value), MaxFailedValueBytes)])
	}
}

// isSatisfied evaluates a condition. e.integers stays valid because all conditions precede the operations.
func (e *Evaluation) isSatisfied(s *step) bool {
	kind := s.getConditionKind()
	switch kind {
	case CommitBefore:
		return e.program.commitTimeUs < s.number
	case CommitNotBefore:
		return e.program.commitTimeUs >= s.number
	case CountAtMost:
		return !e.scans[s.index].More
	}
	state, integer := &e.After[s.index], &e.integers[s.index]
	switch kind {
	case Exists:
		return state.Version != 0
	case Absent:
		return state.Version == 0
	case ValueEquals:
		return state.Version != 0 && s.matchesValue(state.Value)
	case VersionEquals:
		return state.Version == uint64(s.number)
	}
	if !integer.isValid {
		integer.value, _, integer.isValid = state.parseInteger()
	}
	switch kind {
	case IntegerAtLeast:
		return integer.isValid && integer.value >= s.number
	case CommitBeforeValue:
		return integer.isValid && e.program.commitTimeUs < integer.value
	case CommitNotBeforeValue:
		return integer.isValid && e.program.commitTimeUs >= integer.value
	}
	return integer.isValid && integer.value <= s.number
}

func (e *Evaluation) applyOperation(s *step) Failure {
	isHome := e.program.needsOutputs()
	switch OperationKind(s.kind - operationBase) {
	case Get:
		state := &e.After[s.index]
		if e.outputCost += GetValueCost(len(state.Value)); isHome {
			if e.readBytes > max(maxScratchBytes, cap(e.outputs.Data)) && len(e.outputs.Data)+len(state.Value) > maxScratchBytes {
				// Growing value by value would leave up to four times the size as garbage.
				e.outputs.Data = append(make([]byte, 0, e.readBytes+MaxOperationCount*binary.MaxVarintLen64), e.outputs.Data...)
			}
			e.outputs.Data = codec.AppendBytes(append(e.outputs.Data, byte(min(state.Version, 1))), state.Value)
		}
	case Scan:
		for _, row := range e.scans[s.index].Rows {
			e.outputCost += GetRowCost(len(row.Key), len(row.Value))
		}
		if isHome {
			e.scans[s.index].code(&e.outputs)
		}
	case Put:
		e.putKey(s.index, s.getPutValue())
	case Delete:
		e.deleteKey(s.index)
	case DeletePrefix:
		return e.deletePrefix(s)
	case Add:
		sum, failure := e.addInteger(s.index, s.number)
		if isHome {
			e.outputs.Data = binary.AppendVarint(e.outputs.Data, sum)
		}
		return failure
	case Move:
		if e.After[s.index].Version == 0 {
			return FailureSourceAbsent
		}
		if e.After[s.target].Version != 0 {
			return FailureTargetExists
		}
		e.putKey(s.target, e.After[s.index].Value)
		e.addBuffers[s.target] = e.addBuffers[s.index]
		e.deleteKey(s.index)
	}
	return FailureNone
}

func (e *Evaluation) putKey(index int, value []byte) {
	after := &e.After[index]
	after.Value, after.Version = value, e.participants[e.program.Keys[index].Participant].writeVersion
	e.Written[index], e.addBuffers[index] = true, nil
}

func (e *Evaluation) deleteKey(index int) {
	e.After[index], e.Written[index], e.addBuffers[index] = KeyState{}, true, nil
}

func (e *Evaluation) addInteger(index int, delta int64) (int64, Failure) {
	integer, suffix, ok := e.After[index].parseInteger()
	if !ok {
		return 0, FailureNotInteger
	}
	sum := integer + delta
	var digitBuffer [maxDigitBytes]byte
	digits := strconv.AppendInt(digitBuffer[:0], sum, 10)
	if (sum > integer) != (delta > 0) || len(digits)+len(suffix) > MaxValueBytes {
		return 0, FailureOverflow
	}
	if len(suffix) < minBufferedSuffixBytes {
		value := e.memory.Allocate(len(digits) + len(suffix))
		copy(value[copy(value, digits):], suffix)
		e.putKey(index, value)
		return sum, FailureNone
	}
	buffer := e.addBuffers[index]
	if buffer == nil {
		buffer = append(make([]byte, maxDigitBytes, maxDigitBytes+len(suffix)), suffix...)
	}
	value := buffer[maxDigitBytes-len(digits):]
	copy(value, digits)
	e.putKey(index, value)
	e.addBuffers[index] = buffer
	return sum, FailureNone
}

// resizeSlice returns length zeroed elements, in the memory of slice if it suffices.
func resizeSlice[T any](slice []T, length int) []T {
	slice = setLength(slice, length)
	clear(slice)
	return slice
}

// setLength is resizeSlice for a caller that overwrites all elements.
func setLength[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }
