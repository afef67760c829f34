package txn

import (
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
)

// A request of a few bytes can read, rewrite and return megabytes. Each attempt therefore has a read
// allowance, which its coordinator accounts for. A group in which it would read more reports it as
// excluded, together with the bytes that it needs.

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

// GetNeededAllowance returns the bytes that an attempt with VerdictExcluded would have read in all
// its groups, or 0 if it exceeded its allowance in none.
func GetNeededAllowance(reports []Report) int {
	totalBytes, isOverAllowance := 0, false
	for _, report := range reports {
		switch decoder := codec.NewDecoder(report[1:]); {
		case report.IsOverAllowance():
			totalBytes, isOverAllowance = totalBytes+int(decoder.ReadUvarint()), true
		case report.GetVerdict() == VerdictEvaluated:
			decoder.ReadUvarint() // The write version.
			totalBytes += int(decoder.ReadUvarint())
		}
	}
	if !isOverAllowance {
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
