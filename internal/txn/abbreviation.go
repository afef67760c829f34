package txn

import (
	"bytes"
	"crypto/sha256"

	"github.com/forestamp/forestamp/internal/codec"
)

// Every participant has all steps, so a value in them would be sent and logged once per group. The programs of a
// large request therefore hold only what their group uses of each value. From version 6 that may be an abbreviation: the
// SHA-256 of a compared value, and the length and the integer of a value that is put.

// minLargePlanBytes is the size of a request from which its programs are worth that work.
const minLargePlanBytes = 4 << 10

func (p *Plan) isLarge() bool {
	return p.Size >= minLargePlanBytes && len(p.Groups) > 1 && p.Transfer == nil
}

func (p *Plan) isAbbreviated() bool { return p.UsesVersion6 && p.isLarge() }

// appendValueOperand appends operand, which stands for a value of valueBytes.
func (p *Plan) appendValueOperand(buffer []byte, valueBytes int, operand []byte) []byte {
	if buffer = codec.AppendBytes(buffer, operand); p.isAbbreviated() {
		return appendCount(buffer, valueBytes)
	}
	return buffer
}

// getComparedOperand returns the value of element index of Conditions, or its digest if that is shorter and allowed.
func (p *Plan) getComparedOperand(index int) []byte {
	value := p.Conditions[index].Value
	if !p.isAbbreviated() || len(value) <= sha256.Size {
		return value
	}
	if p.valueDigests == nil {
		p.valueDigests = make([][]byte, len(p.Conditions))
	}
	if p.valueDigests[index] == nil {
		digest := sha256.Sum256(value)
		p.valueDigests[index] = digest[:]
	}
	return p.valueDigests[index]
}

// matchesValue evaluates a ValueEquals step. It tests the length first, so a request hashes at most its own size.
func (s *step) matchesValue(value []byte) bool {
	if len(value) != int(s.number) {
		return false
	}
	if len(value) == len(s.value) {
		return bytes.Equal(value, s.value)
	}
	digest := sha256.Sum256(value)
	return bytes.Equal(digest[:], s.value)
}

// valueUse is what one participant uses of a value. Each includes those before it.
type valueUse uint8

const (
	useNone    valueUse = iota
	useLength           // A get counts it toward the limits.
	useInteger          // An add changes it.
	useWhole            // The group stores it, or returns it in the result.
)

// storesKey reports whether participant owns or mirrors element index of Keys.
func (p *Plan) storesKey(participant, index int) bool {
	return int(p.Keys[index].Participant) == participant || p.isMirror(participant, index)
}

// listPutUses returns, by operation, what participant uses of the value of each put, or nil unless the plan is large.
// It visits the operations last to first.
func (p *Plan) listPutUses(participant int) []valueUse {
	if !p.isLarge() || p.ReadOnly {
		return nil
	}
	putUses, keyUses, getUse := make([]valueUse, len(p.Operations)), make([]valueUse, len(p.Keys)), useLength
	if participant == 0 || p.isMirror(participant, resultSource) {
		getUse = useWhole
	}
	for index := range keyUses {
		if p.storesKey(participant, index) {
			keyUses[index] = useWhole
		}
	}
	end := len(p.keyIndexes)
	for i := len(p.Operations) - 1; i >= 0; i-- {
		end--
		switch index := p.keyIndexes[end]; p.Operations[i].Kind {
		case Get:
			keyUses[index] = max(keyUses[index], getUse)
		case Add:
			keyUses[index] = max(keyUses[index], useInteger)
		case Put:
			putUses[i], keyUses[index] = keyUses[index], useNone
		case Delete:
			keyUses[index] = useNone
		case Move: // index is its target.
			end--
			keyUses[p.keyIndexes[end]], keyUses[index] = keyUses[index], useNone
		case Scan, DeletePrefix: // No put in its range precedes it.
		}
	}
	return putUses
}

// appendPutOperand appends the part of value that use requires.
func (p *Plan) appendPutOperand(buffer, value []byte, use valueUse) []byte {
	if use == useNone {
		value = nil
	}
	if use == useWhole || !p.isAbbreviated() {
		return p.appendValueOperand(buffer, len(value), value)
	}
	var start []byte // A value of only zero bytes is no integer either.
	if use == useInteger {
		if _, suffix, isInteger := (&KeyState{Value: value, Version: 1}).parseInteger(); isInteger {
			start = value[:min(len(value)-len(suffix)+1, len(value))]
		}
	}
	return p.appendValueOperand(buffer, len(value), start)
}

// getPutValue returns the value of a put step, with zero bytes for the part that its program lacks.
func (s *step) getPutValue() []byte {
	if len(s.value) >= int(s.number) {
		return s.value
	}
	value := make([]byte, s.number)
	copy(value, s.value)
	return value
}
