package txn

import (
	"encoding/binary"
	"fmt"

	"github.com/forestamp/forestamp/internal/codec"
)

// Verdict is the disposition of an attempt. Among the reports of one attempt
// the highest takes precedence.
type Verdict uint8

// The verdicts, in increasing precedence.
const (
	VerdictEvaluated Verdict = iota // The attempt commits or fails by its conditions.
	VerdictExcluded                 // A group's slot lacks the attempt; it has no effect.
	VerdictDuplicate                // An earlier attempt of the request was evaluated.
	VerdictIDReused                 // A different request with this ID was evaluated.
	VerdictExpired                  // The attempt's slot is past the request's window.
)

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
	Participant  int
	WriteVersion uint64     // The version that this group gives to the attempt's writes.
	Keys         []KeyState // The participant's elements of Plan.Keys, in order.
	// OmittedBytes is the size of the needed values that Keys lacks. It must be 0
	// unless the needed values exceed MaxReadBytes.
	OmittedBytes int
	// Scans holds the participant's elements of Plan.Scans, in order. It may end
	// early once its size exceeds MaxReadBytes.
	Scans []ScanResult
	// StoredResult is the record of an earlier attempt, in the home group only.
	StoredResult []byte
}

// digestBytes is the size of the request digest that begins a stored result.
const digestBytes = 8

// BuildReport returns the report of an attempt that has not expired.
func BuildReport(plan *Plan, input *ReportInput) Report {
	if len(input.StoredResult) > 0 {
		if binary.LittleEndian.Uint64(input.StoredResult) != plan.GetDigest() {
			return Report{byte(VerdictIDReused)}
		}
		return append(Report{byte(VerdictDuplicate)}, input.StoredResult[digestBytes:]...)
	}
	readBytes, local := input.OmittedBytes, 0
	for i := range plan.Keys {
		if use := &plan.Keys[i]; int(use.Participant) == input.Participant {
			if use.NeedsValue {
				readBytes += len(input.Keys[local].Value)
			}
			local++
		}
	}
	for i := range input.Scans {
		readBytes += input.Scans[i].GetSize()
	}
	hasValues := readBytes <= MaxReadBytes
	if hasValues && input.OmittedBytes > 0 {
		panic(fmt.Sprintf("report for request %v lacks %d of %d bytes of values", plan.ID, input.OmittedBytes, readBytes))
	}
	capacity := 16 + 12*len(input.Keys)
	if hasValues {
		capacity += readBytes
	}
	encoder := codec.NewEncoder(append(make([]byte, 0, capacity), byte(VerdictEvaluated)))
	codec.Uvarint(&encoder, &input.WriteVersion)
	codec.Uvarint(&encoder, &readBytes)
	local = 0
	for i := range plan.Keys {
		if use := &plan.Keys[i]; int(use.Participant) == input.Participant {
			input.Keys[local].code(&encoder, hasValues && use.NeedsValue)
			local++
		}
	}
	for i := 0; hasValues && i < len(input.Scans); i++ {
		input.Scans[i].code(&encoder)
	}
	return encoder.Data
}

func (s *KeyState) code(c *codec.Coder, hasValue bool) {
	codec.Uvarint(c, &s.Version)
	if hasValue && s.Version != 0 {
		codec.Bytes(c, &s.Value)
	}
}
