package txn

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
)

// Verdict is the disposition of an attempt: that of its report with the highest precedence.
type Verdict uint8

// The verdicts. Their values are stored, so a new one is appended, and gets a rank in verdictPrecedence.
const (
	VerdictEvaluated  Verdict = iota // The attempt commits or fails by its conditions.
	VerdictExcluded                  // A group's slot lacks the attempt, or it exceeds its read allowance; it has no effect.
	VerdictDuplicate                 // An earlier attempt of the request was evaluated.
	VerdictIDReused                  // A different request with this ID was evaluated, or a lookup found no result of its own.
	VerdictExpired                   // The attempt's slot is past the request's window.
	VerdictFrozen                    // A group was frozen at the attempt's slot; it has no effect.
	VerdictFenced                    // The attempt's Call.RestoreEpoch was below that which a group requires; it has no effect.
	VerdictWrongOwner                // A group lacked, at the attempt's slot, the role in a shard that the attempt gave it; it has no effect.
)

// verdictPrecedence ranks a refusal below VerdictDuplicate, so that the retry of a committed request gets its result.
// The refusals of a gate imply that the home group has none, which is unknown with VerdictWrongOwner.
var verdictPrecedence = [...]uint8{
	VerdictEvaluated: 0, VerdictFrozen: 1, VerdictFenced: 2, VerdictWrongOwner: 3, VerdictExcluded: 4, VerdictDuplicate: 5, VerdictIDReused: 6, VerdictExpired: 7,
}

// IsValid reports whether v is one of the verdicts.
func (v Verdict) IsValid() bool { return int(v) < len(verdictPrecedence) }

// Report is the encoded contribution of one group to an attempt: a verdict and,
// for VerdictEvaluated, the prior state of the group's keys. It depends only on
// decided slots, so all replicas of the group produce the same bytes.
type Report []byte

// ExcludedReport is the report of a group whose decided slot lacks the attempt.
var ExcludedReport = Report{byte(VerdictExcluded)}

// ExpiredReport is the report of an attempt that is past its request's window.
var ExpiredReport = Report{byte(VerdictExpired)}

// GetVerdict returns the verdict of a report, which must not be empty.
func (r Report) GetVerdict() Verdict { return Verdict(r[0]) }

// KeyState is the value and version of a key. Version 0 means absent.
type KeyState struct {
	Value   []byte
	Version uint64
}

// ScanResult is the output of one scan.
type ScanResult struct {
	Rows []Row
	More bool
}

func (s *ScanResult) code(c *codec.Coder) {
	if !c.IsDecoding() { // Growing row by row would leave four times the size as garbage.
		const maxRowHeaderBytes = 15 // Two lengths and a version.
		c.Data = slices.Grow(c.Data, s.GetSize()+(len(s.Rows)+1)*maxRowHeaderBytes)
	}
	codec.Bool(c, &s.More)
	codec.Length(c, &s.Rows)
	for i := range s.Rows {
		codec.String(c, &s.Rows[i].Key)
		codec.Bytes(c, &s.Rows[i].Value)
		codec.Uvarint(c, &s.Rows[i].Version)
	}
}

// GetSize returns the total size of the keys and values.
func (s *ScanResult) GetSize() int {
	size := 0
	for i := range s.Rows {
		size += len(s.Rows[i].Key) + len(s.Rows[i].Value)
	}
	return size
}

// ReportInput is the local state from which a participant builds its report.
type ReportInput struct {
	WriteVersion uint64     // The version that this group gives to the attempt's writes.
	Keys         []KeyState // The local elements of Program.Keys, in order.
	// OmittedBytes is the size of the needed values that Keys lacks. It must be 0
	// unless the needed values exceed MaxReadBytes or the allowance.
	OmittedBytes int
	// OmittedRepeatedBytes sums the size of each of those values times its RepeatCount.
	OmittedRepeatedBytes int
	// Scans holds the local elements of Program.Scans, in order. It may end early
	// once its size exceeds MaxReadBytes, and is ignored if the values exceed the allowance, unless Program.SumsReads.
	Scans []ScanResult
	// StoredResult is the record of an earlier attempt, in the home group only.
	StoredResult []byte
}

var idReusedReport = Report{byte(VerdictIDReused)}

// BuildReport returns the report of an attempt that has not expired.
func (e *Evaluation) BuildReport(program *Program, input *ReportInput) Report {
	if resultBytes := len(input.StoredResult); program.ExceedsAllowance(resultBytes) {
		return NewAllowanceReport(resultBytes)
	}
	if len(input.StoredResult) > 0 {
		if !program.matchesStoredResult(input.StoredResult) {
			return idReusedReport
		}
		return append(Report{byte(VerdictDuplicate)}, GetResult(input.StoredResult)...)
	}
	if program.isLookup && program.refusal != VerdictWrongOwner {
		return idReusedReport
	}
	if program.IsRefused() {
		return Report{byte(program.refusal)}
	}
	readBytes, repeatedBytes, states := input.OmittedBytes, input.OmittedRepeatedBytes, input.Keys
	for i := range program.Keys {
		if program.IsLocal(i) {
			if program.Keys[i].Need != NeedVersion {
				readBytes += len(states[0].Value)
				repeatedBytes += len(states[0].Value) * int(program.Keys[i].RepeatCount)
			}
			states = states[1:]
		}
	}
	if program.sumsReads || !program.ExceedsAllowance(AddRepeatedBytes(readBytes, repeatedBytes)) {
		readBytes += program.MeasureScans(input.Scans)
	}
	data, hasValues := append(e.scratch.Data[:0], byte(VerdictEvaluated)), readBytes <= MaxReadBytes
	if neededBytes := AddRepeatedBytes(readBytes, repeatedBytes); program.ExceedsAllowance(neededBytes) {
		if !program.sumsReads {
			return NewAllowanceReport(neededBytes)
		}
		data, hasValues = append(data[:0], NewAllowanceReport(neededBytes)...), false
	}
	if hasValues && input.OmittedBytes != 0 {
		panic(fmt.Sprintf("report for request %v lacks %d of %d bytes of values", program.ID, input.OmittedBytes, readBytes))
	}
	data = appendCount(codec.AppendLongUvarint(data, input.WriteVersion), readBytes)
	if hasValues && readBytes > maxScratchBytes {
		data = slices.Grow(data, program.getMaxReportedBytes(input.Keys))
	}
	states = input.Keys
	for i := range program.Keys {
		if !program.IsLocal(i) {
			continue
		}
		if program.Keys[i].IsInstalled { // A mirror reports before it knows the state.
			data, states = append(data, 0), states[1:]
			continue
		}
		data = codec.AppendLongUvarint(data, states[0].Version)
		if need := program.Keys[i].Need; hasValues && program.isReported(i) && states[0].Version != 0 {
			data = codec.AppendBytes(data, getNeededPart(states[0].Value, need))
		}
		states = states[1:]
	}
	e.scratch.Data = data
	for i := 0; hasValues && i < len(input.Scans); i++ {
		input.Scans[i].code(&e.scratch)
	}
	return e.takeScratch(program)
}

// getMaxReportedBytes bounds the encoded size of states, the local keys, in a report.
func (p *Program) getMaxReportedBytes(states []KeyState) (byteCount int) {
	for i := range p.Keys {
		if !p.IsLocal(i) {
			continue
		}
		if byteCount += 2 * binary.MaxVarintLen64; p.isReported(i) {
			byteCount += len(getNeededPart(states[0].Value, p.Keys[i].Need))
		}
		states = states[1:]
	}
	return byteCount
}

// isReported reports whether another participant needs a part of the value of key index.
func (p *Program) isReported(index int) bool {
	return (len(p.Groups) > 1 || p.isLocalRead) && p.Keys[index].Need.isShared()
}

// getNeededPart drops the payload of an integer value, unless the value is so
// long that an Add could exceed MaxValueBytes.
func getNeededPart(value []byte, need Need) []byte {
	if need == NeedInteger && len(value) <= MaxValueBytes-maxDigitBytes {
		return value[:findIntegerEnd(value)]
	}
	return value
}
