package txn

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A request of a few bytes can read, rewrite and return megabytes. Each attempt therefore has a read
// allowance, which its coordinator accounts for. A group in which it would read more reports it as
// excluded, together with the bytes that it needs.
//
// MaxReadBytes applies to the sum of all groups, which no group knows before it reports. So the allowances of a
// request that may exceed it total at most that, until an attempt has measured the sum. A group over its allowance
// then reports a measurement, which has all but the values. Those suffice to fail with FailureReadTooLarge.

// SumsReads reports whether the plan's groups report measurements if they exceed the allowance.
func (p *Plan) SumsReads() bool {
	return p.UsesVersion6 && len(p.Groups) > 1 && p.Transfer == nil && (len(p.Scans) > 0 || len(p.Keys) > MaxReadBytes/MaxValueBytes)
}

// SumsReads returns the Plan.SumsReads of the program. Its scans then run even if its keys exceed the allowance.
func (p *Program) SumsReads() bool { return p.sumsReads }

// ExceedsAllowance reports whether the attempt is excluded if it needs readBytes in the program's
// group. One above MaxReadBytes is not, because it fails without its values.
func (p *Program) ExceedsAllowance(readBytes int) bool {
	return p.readAllowance > 0 && p.readAllowance < readBytes && readBytes <= MaxReadBytes
}

// AddRepeatedBytes returns what counts toward the allowance if gets return repeatedBytes of readBytes again.
func AddRepeatedBytes(readBytes, repeatedBytes int) int {
	return max(readBytes, min(readBytes+repeatedBytes, MaxReadBytes))
}

// NewAllowanceReport returns the report of an attempt for which readBytes exceed the allowance.
func NewAllowanceReport(readBytes int) Report {
	return appendCount([]byte{byte(VerdictExcluded)}, readBytes)
}

// IsOverAllowance reports whether the group has the attempt, but excludes it for its read allowance.
func (r Report) IsOverAllowance() bool { return r.GetVerdict() == VerdictExcluded && len(r) > 1 }

// IsMeasurement reports whether the report is over its allowance, and has the versions of its keys.
func (r Report) IsMeasurement() bool { return r.IsOverAllowance() && len(r.getStates()) > 0 }

// getStates returns the write version, the read bytes and the prior state in an evaluated report or a measurement, and else nothing.
func (r Report) getStates() []byte {
	if r.GetVerdict() == VerdictEvaluated {
		return r[1:]
	}
	if !r.IsOverAllowance() {
		return nil
	}
	_, length := binary.Uvarint(r[1:])
	return r[1+length:]
}

// GetReadBytes returns what an evaluated report or a measurement counts toward MaxReadBytes, and else 0.
func (r Report) GetReadBytes() int {
	states := r.getStates()
	_, versionBytes := binary.Uvarint(states)
	readBytes, _ := binary.Uvarint(states[versionBytes:])
	return int(readBytes)
}

func sumReadBytes(reports []Report) (byteCount int) {
	for _, report := range reports {
		byteCount += report.GetReadBytes()
	}
	return byteCount
}

// GetNeededAllowance returns the bytes that an attempt with VerdictExcluded would have read in all its groups.
// It returns 0 if the attempt exceeded its allowance in none, or if a group that lacks it leaves its measurements incomplete.
func GetNeededAllowance(reports []Report) int {
	totalBytes, isOverAllowance := 0, false
	for _, report := range reports {
		if report.IsOverAllowance() {
			neededBytes, _ := binary.Uvarint(report[1:])
			totalBytes, isOverAllowance = totalBytes+int(neededBytes), true
		} else {
			totalBytes += report.GetReadBytes()
		}
	}
	isMissing := func(report Report) bool { return bytes.Equal(report, ExcludedReport) }
	if !isOverAllowance || slices.ContainsFunc(reports, Report.IsMeasurement) && slices.ContainsFunc(reports, isMissing) {
		return 0
	}
	return totalBytes
}

// measureGets sets EchoedBytes and each RepeatCount. A value is read once, but each get copies it.
func (p *Plan) measureGets() {
	// A valueSource is the key that held a value before the request, or else the size of its put.
	type valueSource struct {
		keyIndex, putBytes int
		isWritten          bool
	}
	if len(p.Operations) < 2 || !slices.ContainsFunc(p.Operations, func(operation Operation) bool { return operation.Kind == Get }) {
		return
	}
	sources, getCounts := make([]valueSource, len(p.Keys)), make([]uint16, len(p.Keys))
	for i := range sources {
		sources[i].keyIndex = i
	}
	indexes := p.keyIndexes[len(p.Conditions):]
	for i := range p.Operations {
		operation, index := &p.Operations[i], indexes[0]
		switch indexes = indexes[1:]; operation.Kind {
		case Get:
			if source := sources[index]; source.isWritten {
				p.EchoedBytes = min(p.EchoedBytes+source.putBytes, MaxWriteResponseBytes)
			} else {
				p.Keys[source.keyIndex].RepeatCount = getCounts[source.keyIndex]
				getCounts[source.keyIndex]++
			}
		case Put:
			sources[index] = valueSource{putBytes: len(operation.Value), isWritten: true}
		case Move:
			sources[indexes[0]], indexes = sources[index], indexes[1:]
		case Delete, DeletePrefix, Add, Scan: // None makes a value much longer.
		}
	}
}
