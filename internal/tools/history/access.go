package history

import "github.com/forestamp/forestamp/internal/txn"

// effectKind is how a call changes a key.
type effectKind uint8

const (
	effectNone     effectKind = iota
	effectConstant            // The new value is access.operand.
	effectKeep                // The value is rewritten unchanged.
	effectAdd                 // The number becomes operand.number; with an unknown outcome, it grows by that.
	effectMove                // The new value is that of the variable in operand.tag.
	effectMoveAdd             // As effectMove, but the number becomes operand.number.
	effectDelete              // With an unknown outcome, the key may have been absent already.
	effectMoveAway            // The key existed and is removed.
)

func (k effectKind) isRemoval() bool { return k == effectDelete || k == effectMoveAway }

// access is what one call requires of one key and does to it. A call with
// several constraints on a key has a further, read-only access for each.
type access struct {
	keyHash           uint64
	before, after     uint64
	constraintOperand digest
	operand           digest
	keyReference
	variable       uint32 // If not 0, names the prior value, which the call moves.
	segment        uint32 // See scanIndex.
	constraintKind constraintKind
	effect         effectKind
	isUnknown      bool // The outcome is unknown, so there are no versions.
	isRow          bool // A scan returned the key. If it has keysOnly, there are no versions.
	isAppended     bool // The key may be that of a put with a position and an unknown outcome.
}

// keyReference identifies a key by its index among the named keys of a call,
// followed by its rows.
type keyReference struct{ call, keyIndex uint32 }

func (e *evaluator) getKey(keyIndex uint32) string {
	if int(keyIndex) < len(e.states) {
		return e.states[keyIndex].key
	}
	return e.record.rows[int(keyIndex)-len(e.states)].key
}

func (a *access) isKeyOnly() bool { return a.isRow && a.before == 0 }

func (a *access) getConstraint() constraint {
	return constraint{a.constraintKind, a.constraintOperand}
}

func (a *access) setConstraint(c constraint) {
	a.constraintKind, a.constraintOperand = c.kind, c.operand
}

// computeValue returns the value that a call with a result writes over previous.
func (a *access) computeValue(previous symbolicValue) symbolicValue {
	switch a.effect {
	case effectKeep:
		return previous
	case effectAdd:
		return previous.replaceNumber(a.operand.number)
	case effectMove:
		return symbolicValue{variable: uint32(a.operand.tag)}
	case effectMoveAdd:
		return symbolicValue{variable: uint32(a.operand.tag)}.replaceNumber(a.operand.number)
	}
	return newKnownValue(a.operand)
}

// appendAccesses appends the accesses of the evaluated call, without their key
// hashes and segments.
func (e *evaluator) appendAccesses(accesses []access, call uint32) []access {
	first := len(accesses)
	isUnknown := e.record.outcome != outcomeResult
	for i := range e.states {
		s := &e.states[i]
		a := access{keyReference: keyReference{call, uint32(i)}, before: s.before, after: s.after, isUnknown: isUnknown}
		if s.isInteger {
			a.setConstraint(newRangeConstraint(constraintInRange, s.low, s.high))
		}
		if s.written && e.record.failure == txn.FailureNone {
			a.variable = s.variable
			a.effect, a.operand = e.getEffect(i)
		}
		accesses = append(accesses, a)
	}
	for _, c := range e.constraints {
		a := &accesses[first+c.keyIndex]
		if a.constraintKind != constraintNone {
			accesses = append(accesses, access{keyReference: a.keyReference, before: a.before, after: a.before})
			a = &accesses[len(accesses)-1]
		}
		a.setConstraint(c.constraint)
	}
	for i, r := range e.record.rows {
		accesses = append(accesses, access{
			keyReference: keyReference{call, uint32(len(e.states) + i)}, before: r.version, after: r.version,
			constraintKind: constraintEqual, constraintOperand: r.value, isRow: true,
		})
	}
	return accesses
}

func (e *evaluator) getEffect(keyIndex int) (effectKind, digest) {
	s := &e.states[keyIndex]
	x := s.current
	switch {
	case !s.exists && s.mustExist:
		return effectMoveAway, digest{}
	case !s.exists:
		return effectDelete, digest{}
	case x.origin == constantOrigin:
		return effectConstant, x.constant
	}
	origin := &e.states[x.origin]
	operand := digest{number: x.offset, tag: uint64(origin.variable)}
	if e.record.hasOutputs() {
		operand.number += origin.low // The sum of an Add has narrowed the range to one integer.
	}
	switch {
	case x.origin == keyIndex && x.added:
		return effectAdd, operand
	case x.origin == keyIndex:
		return effectKeep, operand
	case x.added:
		return effectMoveAdd, operand
	}
	return effectMove, operand
}
