package history

import (
	"fmt"
	"math"

	"github.com/forestamp/forestamp/internal/txn"
)

type constraintKind uint8

const (
	constraintNone constraintKind = iota
	constraintEqual
	constraintNotEqual
	constraintPayloadEqual
	constraintInRange
	constraintNotInRange // Includes every value that is not an integer.
	constraintOverflow   // As constraintNotInRange, or the value is so long that a sum may not fit.
)

// constraint is what a result implies about a value that its request read.
type constraint struct {
	kind constraintKind
	// operand is a value, or for a range the bounds, in number and tag.
	operand digest
}

func newRangeConstraint(kind constraintKind, low, high int64) constraint {
	return constraint{kind, digest{number: low, tag: uint64(high)}}
}

func (c constraint) getRange() (low, high int64) { return c.operand.number, int64(c.operand.tag) }

func (c constraint) String() string {
	low, high := c.getRange()
	integer := fmt.Sprintf("an integer from %d to %d", low, high)
	switch {
	case low == high:
		integer = fmt.Sprintf("the integer %d", low)
	case low == math.MinInt64 && high == math.MaxInt64:
		integer = "an integer"
	case low == math.MinInt64:
		integer = fmt.Sprintf("an integer of at most %d", high)
	case high == math.MaxInt64:
		integer = fmt.Sprintf("an integer of at least %d", low)
	}
	switch c.kind {
	case constraintEqual:
		return "is " + c.operand.String()
	case constraintNotEqual:
		return "is not " + c.operand.String()
	case constraintPayloadEqual:
		return "has the payload of " + c.operand.String()
	case constraintInRange:
		return "is " + integer
	}
	return "is not " + integer
}

// knowledge is a set of the parts of a digest.
type knowledge uint8

const (
	knownNumber   knowledge = 1 << iota // The number and integerFlag.
	knownSpelling                       // nonCanonicalFlag.
	knownPayload
	knownAll = knownNumber | knownSpelling | knownPayload
)

func (k knowledge) getTagMask() (mask uint64) {
	if k&knownNumber != 0 {
		mask |= integerFlag
	}
	if k&knownSpelling != 0 {
		mask |= nonCanonicalFlag
	}
	if k&knownPayload != 0 {
		mask |= ^uint64(flagMask)
	}
	return mask
}

// symbolicValue is the value of a version, as far as the accesses of its key
// determine it. The parts that are not known equal those of the value that a
// Move assigned to variable; if variable is 0, they were written by a call with
// an unknown outcome and are learned from the first observation.
type symbolicValue struct {
	value    digest
	variable uint32
	known    knowledge
}

func newKnownValue(value digest) symbolicValue { return symbolicValue{value: value, known: knownAll} }

// unifyParts reports whether the given parts of value equal those that s knows, and
// learns the others.
func (s *symbolicValue) unifyParts(value digest, parts knowledge) bool {
	common := s.known & parts
	if (s.value.tag^value.tag)&common.getTagMask() != 0 || common&knownNumber != 0 && s.value.number != value.number {
		return false
	}
	s.copyUnknownParts(value, parts)
	return true
}

// copyUnknownParts copies those of the given parts of value that s does not know.
func (s *symbolicValue) copyUnknownParts(value digest, parts knowledge) {
	parts &^= s.known
	if parts&knownNumber != 0 {
		s.value.number = value.number
	}
	s.value.tag = s.value.tag&^parts.getTagMask() | value.tag&parts.getTagMask()
	s.known |= parts
}

// replaceNumber returns the result of an Add whose sum is number.
func (s symbolicValue) replaceNumber(number int64) symbolicValue {
	s.value = s.value.replaceNumber(number)
	s.known |= knownNumber | knownSpelling
	return s
}

// applyConstraint reports whether s can satisfy c, and learns what c determines.
func (s *symbolicValue) applyConstraint(c constraint) bool {
	low, high := c.getRange()
	inRange := s.value.isInteger() && low <= s.value.number && s.value.number <= high
	hasNumber := s.known&knownNumber != 0
	switch c.kind {
	case constraintEqual:
		return s.unifyParts(c.operand, knownAll)
	case constraintPayloadEqual:
		return s.unifyParts(c.operand, knownPayload)
	case constraintNotEqual:
		// Digests do not distinguish the non-canonical spellings of a number.
		return s.known != knownAll || s.value != c.operand || s.value.tag&nonCanonicalFlag != 0
	case constraintInRange:
		if low == high {
			return s.unifyParts(zeroDigest.replaceNumber(low), knownNumber)
		}
		return !hasNumber || inRange
	case constraintNotInRange:
		return !hasNumber || !inRange
	case constraintOverflow:
		return !hasNumber || !inRange || s.known&knownPayload == 0 || s.value.getPayloadLength()+maxDigitCount > txn.MaxValueBytes
	}
	return true
}

func (s symbolicValue) String() string {
	switch {
	case s.known&knownNumber == 0:
		return fmt.Sprintf("an integer with the payload of %v", s.value.replaceNumber(0))
	case s.known&knownPayload == 0:
		return fmt.Sprintf("the integer %d", s.value.number)
	}
	return s.value.String()
}
