package history

import (
	"errors"
	"fmt"
	"math"

	"github.com/forestamp/forestamp/internal/txn"
)

// constantOrigin is the origin of an expression that depends on no prior value.
const constantOrigin = -1

// expression is the value of a key during a request: a constant, or the prior
// value of the key at index origin, plus offset if added is set. The offset
// wraps; the sum does not, because each Add narrows the range of its origin.
type expression struct {
	origin   int
	constant digest
	offset   int64
	added    bool
}

// keyState is one key of the request under evaluation.
type keyState struct {
	key           string
	before, after uint64
	// If isInteger is set, the prior value is an integer from low to high.
	isInteger bool
	low, high int64
	// variable names the prior value if the request moves it.
	variable uint32
	// mustExist is set if the first write is a Move from this key.
	mustExist bool

	exists, written bool
	current         expression
}

type keyConstraint struct {
	keyIndex int
	constraint
}

// evaluator is the checker's own model of a request, independent of the
// product's. It runs a request on symbolic prior values and reduces it, with its
// result, to constraints on those values and an expression for each written one.
// A request with an unknown outcome is evaluated as if it committed.
type evaluator struct {
	record       *record
	nextVariable uint32
	states       []keyState
	indexes      map[string]int // Used above maxLinearKeyCount states.
	constraints  []keyConstraint
	isPartial    bool // Some part of the result is not checked completely.
}

const maxLinearKeyCount = 16

// evaluateCall returns an error if no state can lead to the result of r. Its moves
// use variables from firstVariable.
func (e *evaluator) evaluateCall(r *record, firstVariable uint32) error {
	e.record, e.nextVariable, e.isPartial = r, firstVariable, false
	e.states, e.constraints = e.states[:0], e.constraints[:0]
	if len(e.indexes) > 0 {
		clear(e.indexes)
	}
	if r.failure == txn.FailureReadTooLarge && r.outputCount == 0 {
		e.isPartial = true
		return nil
	}
	if err := e.addKeys(); err != nil {
		return err
	}
	if r.outcome == outcomeResult {
		if err := e.checkShape(); err != nil {
			return err
		}
		for i := range r.conditions {
			failed := r.failure == txn.FailureCondition && int64(i) == r.failedIndex
			if !e.requireCondition(&r.conditions[i], !failed) {
				return fmt.Errorf("condition %d on key %q cannot be %t, given the versions and the earlier conditions", i, r.conditions[i].key, !failed)
			}
			if failed {
				return e.checkVersions()
			}
		}
	}
	for i := range r.operations {
		o := &r.operations[i]
		if r.failure != txn.FailureNone && int64(i) == r.failedIndex {
			if !e.requireFailure(o) {
				return fmt.Errorf("operation %d on key %q cannot fail with %s", i, o.key, failureNames[r.failure])
			}
			break
		}
		if err := e.applyOperation(o); err != nil {
			return fmt.Errorf("operation %d on key %q: %w", i, o.key, err)
		}
	}
	return e.checkVersions()
}

func (e *evaluator) findKey(key string) int {
	if len(e.states) > maxLinearKeyCount {
		if index, ok := e.indexes[key]; ok {
			return index
		}
		return -1
	}
	for i := range e.states {
		if e.states[i].key == key {
			return i
		}
	}
	return -1
}

func (e *evaluator) getState(key string) *keyState { return &e.states[e.findKey(key)] }

func (e *evaluator) addKey(version txn.KeyVersion, exists bool) {
	index := len(e.states)
	e.states = append(e.states, keyState{
		key: version.Key, before: version.Before, after: version.After, low: math.MinInt64, high: math.MaxInt64,
		exists: exists, current: expression{origin: index},
	})
	if !exists {
		e.states[index].current = expression{origin: constantOrigin, constant: zeroDigest}
	}
	if index >= maxLinearKeyCount {
		if e.indexes == nil {
			e.indexes = make(map[string]int)
		}
		for i := len(e.indexes); i <= index; i++ {
			e.indexes[e.states[i].key] = i
		}
	}
}

// addKeys adds the keys that the request names. With an unknown outcome, each is
// assumed to exist until an operation requires otherwise.
func (e *evaluator) addKeys() (err error) {
	r := e.record
	r.visitKeys(func(key string) {
		switch index := len(e.states); {
		case err != nil || e.findKey(key) >= 0:
		case r.outcome != outcomeResult:
			e.addKey(txn.KeyVersion{Key: key}, true)
		case index < len(r.versions) && r.versions[index].Key == key:
			e.addKey(r.versions[index], r.versions[index].Before != 0)
		default:
			err = fmt.Errorf("element %d of the versions is not for key %q", index, key)
		}
	})
	if err == nil && len(r.versions) > len(e.states) {
		err = fmt.Errorf("the result has %d versions, expected %d", len(r.versions), len(e.states))
	}
	return err
}

func (e *evaluator) checkShape() error {
	r := e.record
	indexLimit, expectedOutputCount := len(r.operations), 0
	switch r.failure {
	case txn.FailureNone:
		expectedOutputCount = len(r.operations)
	case txn.FailureCondition:
		indexLimit = len(r.conditions)
	}
	switch {
	case int(r.failure) >= len(failureNames):
		return fmt.Errorf("failure %d is not a failure reason", r.failure)
	case r.failure != txn.FailureNone && (r.failedIndex < 0 || r.failedIndex >= int64(indexLimit)):
		return fmt.Errorf("the failed index is %d, expected 0 to %d", r.failedIndex, indexLimit-1)
	case r.outputCount != uint64(expectedOutputCount):
		return fmt.Errorf("the result has %d operation results, expected %d", r.outputCount, expectedOutputCount)
	}
	return nil
}

func (e *evaluator) checkVersions() error {
	if e.record.outcome != outcomeResult {
		return nil
	}
	for i := range e.states {
		switch s := &e.states[i]; {
		case !s.written || e.record.failure != txn.FailureNone:
			if s.after != s.before {
				return fmt.Errorf("key %q is not written, but its version changes from %d to %d", s.key, s.before, s.after)
			}
		case s.exists && s.after <= s.before:
			return fmt.Errorf("key %q is written, but its version goes from %d to %d", s.key, s.before, s.after)
		case !s.exists && s.after != 0:
			return fmt.Errorf("key %q is removed, but has version %d afterwards", s.key, s.after)
		}
	}
	return nil
}

// requireCondition reports whether c can have the expected truth value.
func (e *evaluator) requireCondition(c *condition, expected bool) bool {
	if c.kind >= txn.CommitBefore && c.kind <= txn.CountAtMost && (c.kind == txn.CountAtMost || e.record.position.IsZero()) {
		e.isPartial = true // See countCheck.
		return true
	}
	commitTimeUs := e.record.position.GetCommitTime().Microseconds()
	if !c.kind.HasKey() {
		return commitTimeUs < c.integer == (c.kind == txn.CommitBefore == expected)
	}
	s := e.getState(c.key)
	low, high := int64(math.MinInt64), int64(math.MaxInt64)
	switch c.kind {
	case txn.CommitBeforeValue:
		low = commitTimeUs + 1
	case txn.CommitNotBeforeValue:
		high = commitTimeUs
	case txn.Exists, txn.Absent:
		return s.exists == (c.kind == txn.Exists == expected)
	case txn.VersionEquals:
		return s.before == c.version == expected
	case txn.ValueEquals:
		if !s.exists {
			return !expected
		}
		if expected {
			return e.requireValue(s.current, c.value)
		}
		e.isPartial = e.isPartial || c.value.tag&nonCanonicalFlag != 0
		return e.addConstraint(s.current, constraint{constraintNotEqual, c.value})
	case txn.IntegerAtLeast:
		low = c.integer
	case txn.IntegerAtMost:
		high = c.integer
	default:
		return false
	}
	if expected {
		return e.requireRange(s.current, low, high)
	}
	return e.excludeRange(s.current, constraintNotInRange, low, high)
}

// addConstraint tests a constant, or constrains the prior value of the origin.
func (e *evaluator) addConstraint(x expression, c constraint) bool {
	if x.origin == constantOrigin {
		value := newKnownValue(x.constant)
		return value.applyConstraint(c)
	}
	e.constraints = append(e.constraints, keyConstraint{x.origin, c})
	return true
}

func (e *evaluator) requireValue(x expression, value digest) bool {
	e.isPartial = e.isPartial || value.tag&nonCanonicalFlag != 0
	if !x.added {
		return e.addConstraint(x, constraint{constraintEqual, value})
	}
	return value.tag&flagMask == integerFlag && e.requireRange(x, value.number, value.number) &&
		e.addConstraint(x, constraint{constraintPayloadEqual, value})
}

// translateRange returns the prior values of the origin for which x is in range.
func (e *evaluator) translateRange(x expression, low, high int64) (originLow, originHigh int64, ok bool) {
	origin := &e.states[x.origin]
	low, high = max(low, origin.low+x.offset), min(high, origin.high+x.offset)
	return low - x.offset, high - x.offset, low <= high
}

func (e *evaluator) requireRange(x expression, low, high int64) bool {
	if x.origin == constantOrigin {
		return e.addConstraint(x, newRangeConstraint(constraintInRange, low, high))
	}
	low, high, ok := e.translateRange(x, low, high)
	origin := &e.states[x.origin]
	origin.isInteger, origin.low, origin.high = true, low, high
	return ok
}

func (e *evaluator) excludeRange(x expression, kind constraintKind, low, high int64) bool {
	if x.origin != constantOrigin {
		var intersects bool
		if low, high, intersects = e.translateRange(x, low, high); !intersects {
			return true
		}
	}
	return e.addConstraint(x, newRangeConstraint(kind, low, high))
}

// getAddendRange returns the integers to which delta can be added.
func getAddendRange(delta int64) (low, high int64) {
	return math.MinInt64 - min(delta, 0), math.MaxInt64 - max(delta, 0)
}

// requireFailure reports whether o can fail for the reason that the result gives.
func (e *evaluator) requireFailure(o *operation) bool {
	switch failure := e.record.failure; {
	case o.kind == txn.Add && failure == txn.FailureNotInteger:
		return e.excludeRange(e.getState(o.key).current, constraintNotInRange, math.MinInt64, math.MaxInt64)
	case o.kind == txn.Add && failure == txn.FailureOverflow:
		x := e.getState(o.key).current
		low, high := getAddendRange(o.delta)
		return e.requireRange(x, math.MinInt64, math.MaxInt64) && e.excludeRange(x, constraintOverflow, low, high)
	case o.kind == txn.Move && failure == txn.FailureSourceAbsent:
		return !e.getState(o.key).exists
	case o.kind == txn.Move && failure == txn.FailureTargetExists:
		return e.getState(o.key).exists && e.getState(o.target).exists
	case o.kind == txn.DeletePrefix && failure == txn.FailureTooManyKeys:
		e.isPartial = true
		return true
	}
	return false
}

func (e *evaluator) applyOperation(o *operation) error {
	if o.kind == txn.Scan {
		return e.applyScan(o)
	}
	if o.kind == txn.DeletePrefix {
		return e.applyDeletion(o)
	}
	if e.record.lacksKey(o) {
		return nil
	}
	if o.appendsPosition && e.record.hasOutputs() && (o.outputKey != o.key || e.record.position.IsZero()) {
		return fmt.Errorf("the put returns the key %q, expected its own key followed by the position", o.outputKey)
	}
	s := e.getState(o.key)
	switch o.kind {
	case txn.Get:
		if e.record.hasOutputs() && o.found != s.exists {
			return fmt.Errorf("found is %t, which contradicts the versions and the earlier operations", o.found)
		}
		if o.found && !e.requireValue(s.current, o.value) {
			return fmt.Errorf("the value %v contradicts the conditions and the earlier operations", o.value)
		}
	case txn.Put:
		s.writeValue(expression{origin: constantOrigin, constant: o.value})
	case txn.Delete:
		s.deleteValue()
	case txn.Add:
		return e.applyAdd(o, s)
	case txn.Move:
		return e.applyMove(s, e.getState(o.target))
	default:
		return fmt.Errorf("kind %d is not an operation kind", o.kind)
	}
	return nil
}

func (e *evaluator) applyAdd(o *operation, s *keyState) error {
	x := s.current
	if low, high := getAddendRange(o.delta); !e.requireRange(x, low, high) {
		return fmt.Errorf("adding %d cannot succeed", o.delta)
	}
	if x.origin == constantOrigin {
		x.constant = x.constant.replaceNumber(x.constant.number + o.delta)
	} else {
		x.offset, x.added = x.offset+o.delta, true
	}
	s.writeValue(x)
	if e.record.hasOutputs() && !e.requireRange(x, o.sum, o.sum) {
		return fmt.Errorf("the sum %d after adding %d contradicts the versions, the conditions or the earlier operations", o.sum, o.delta)
	}
	return nil
}

func (e *evaluator) applyMove(source, target *keyState) error {
	isTargetDetermined := e.record.outcome == outcomeResult || target.written
	if !source.exists || target.exists && isTargetDetermined {
		return errors.New("the move succeeds although its source is absent or its target exists")
	}
	source.mustExist = source.mustExist || !source.written
	x := source.current
	if x.origin != constantOrigin && e.states[x.origin].variable == 0 {
		e.states[x.origin].variable = e.nextVariable
		e.nextVariable++
	}
	target.writeValue(x)
	source.deleteValue()
	return nil
}

func (s *keyState) writeValue(x expression) { s.exists, s.written, s.current = true, true, x }

func (s *keyState) deleteValue() {
	s.exists, s.written, s.current = false, true, expression{origin: constantOrigin, constant: zeroDigest}
}
