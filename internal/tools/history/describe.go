package history

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/forestamp/forestamp/internal/txn"
)

// Limits on the size of a message.
const (
	maxPrintedKeyCount  = 8
	maxPrintedCallCount = 40
)

// failureNames holds the names of the failure reasons in messages and JSON Lines.
var failureNames = []string{
	txn.FailureNone:         "",
	txn.FailureCondition:    "condition",
	txn.FailureNotInteger:   "not_integer",
	txn.FailureOverflow:     "overflow",
	txn.FailureSourceAbsent: "source_absent",
	txn.FailureTargetExists: "target_exists",
	txn.FailureReadTooLarge: "read_too_large",
	txn.FailureTooManyKeys:  "too_many_keys",
}

var errCallFound = errors.New("call found")

func (c *checker) findBlock(call uint32) int {
	return sort.Search(len(c.blocks), func(i int) bool { return c.firstCalls[i+1] > call })
}

// getCallName numbers the calls of each source from 1.
func (c *checker) getCallName(call uint32) string {
	index := c.findBlock(call)
	source := c.blocks[index].source
	first := slices.IndexFunc(c.blocks, func(b block) bool { return b.source == source })
	return fmt.Sprintf("call %d of %q", call-c.firstCalls[first]+1, source.Name)
}

// reloadCall decodes and evaluates a call again, because the steps keep no text.
func (c *checker) reloadCall(call uint32) (*evaluator, error) {
	w := new(worker)
	err := c.visitCalls(w, c.findBlock(call), func(r *record, number, firstVariable uint32) error {
		if number != call {
			return nil
		}
		// A call that is invalid is described by its record alone.
		_ = w.evaluator.evaluateCall(r, firstVariable)
		return errCallFound
	})
	if !errors.Is(err, errCallFound) {
		return nil, err
	}
	return &w.evaluator, nil
}

func (c *checker) describeCall(call uint32, r *record) string {
	result := fmt.Sprintf("to %d ns, committed", r.end)
	if r.outcome != outcomeResult {
		result = "ns, outcome unknown"
	} else if r.failure != txn.FailureNone && int(r.failure) < len(failureNames) {
		result = fmt.Sprintf("to %d ns, rejected: %s at index %d", r.end, failureNames[r.failure], r.failedIndex)
	}
	if !r.position.IsZero() {
		result += ", position " + r.position.String()
	}
	return fmt.Sprintf("%s (request %v, from %d %s)", c.getCallName(call), r.id, r.start, result)
}

func describeVersions(before, after uint64) string {
	switch {
	case before == 0 && after == 0:
		return "finds it absent"
	case before == after:
		return fmt.Sprintf("reads version %d", before)
	case before == 0:
		return fmt.Sprintf("creates version %d", after)
	case after == 0:
		return fmt.Sprintf("removes version %d", before)
	}
	return fmt.Sprintf("replaces version %d with %d", before, after)
}

// describeAccess returns what the call does to key, or "" if nothing.
func (e *evaluator) describeAccess(key string) (description string, isWrite bool) {
	if index := e.findKey(key); index >= 0 {
		s := &e.states[index]
		switch {
		case e.record.outcome == outcomeResult:
			return describeVersions(s.before, s.after), s.before != s.after
		case s.written:
			return "would write it", true
		}
		return "", false
	}
	for i := range e.record.operations {
		if o := &e.record.operations[i]; o.kind == txn.DeletePrefix && e.record.failure == txn.FailureNone {
			if low, high := o.getDeletedRange(); key >= low && key < high {
				return "removes it by prefix", true
			}
		}
	}
	for i := range e.record.operations {
		if o := &e.record.operations[i]; o.kind == txn.Scan && e.record.hasOutputs() {
			switch found, isCovered := o.findRow(key); {
			case !isCovered:
			case found == nil:
				return "finds it absent in a scan", false
			case o.keysOnly:
				return "finds it in a scan", false
			default:
				return describeVersions(found.version, found.version) + " in a scan", false
			}
		}
	}
	return "", false
}

// newViolation lists the calls with the versions in their results.
func (c *checker) newViolation(kind ViolationKind, message string, calls ...uint32) error {
	for _, call := range calls {
		e, err := c.reloadCall(call)
		if err != nil {
			return err
		}
		message += "\n  " + c.describeCall(call, e.record)
		for _, version := range e.record.versions[:min(len(e.record.versions), maxPrintedKeyCount)] {
			message += fmt.Sprintf("\n      key %q: %s", version.Key, describeVersions(version.Before, version.After))
		}
	}
	return &Violation{kind, message}
}

// newKeyViolation lists the calls, except noNode, with their access of one key.
func (c *checker) newKeyViolation(kind ViolationKind, reference keyReference, message string, calls ...uint32) error {
	e, err := c.reloadCall(reference.call)
	if err != nil {
		return err
	}
	key := e.getKey(reference.keyIndex)
	message = fmt.Sprintf("key %q: %s", key, message)
	for _, call := range calls {
		if call == noNode {
			continue
		}
		if e, err = c.reloadCall(call); err != nil {
			return err
		}
		message += "\n  " + c.describeCall(call, e.record)
		if description, _ := e.describeAccess(key); description != "" {
			message += " " + description
		}
	}
	return &Violation{kind, message}
}

// newCycleViolation describes a path of dependencies whose last node is its
// first, or a call that ended before the first started.
func (c *checker) newCycleViolation(path []uint32) error {
	isClosed := path[0] == path[len(path)-1]
	if isClosed {
		path = path[1:]
	}
	calls := slices.DeleteFunc(path, func(node uint32) bool { return int(node) >= len(c.roles) })
	var message strings.Builder
	fmt.Fprintf(&message, "each of these %d transactions must precede the next, and the last the first", len(calls))
	for i, call := range calls {
		isLast := i == len(calls)-1
		if i >= maxPrintedCallCount && !isLast {
			if i == maxPrintedCallCount {
				fmt.Fprintf(&message, "\n  ... %d transactions omitted", len(calls)-1-i)
			}
			continue
		}
		current, err := c.reloadCall(call)
		if err != nil {
			return err
		}
		message.WriteString("\n  " + c.describeCall(call, current.record))
		if isLast && !isClosed {
			fmt.Fprintf(&message, "\n      real time: it ended at least %d ns before the first started", c.starts[calls[0]]-c.ends[call])
			break
		}
		next, err := c.reloadCall(calls[(i+1)%len(calls)])
		if err != nil {
			return err
		}
		describeConflicts(&message, current, next)
	}
	return &Violation{KindCycle, message.String()}
}

// describeConflicts lists the keys on which the calls conflict or disagree.
func describeConflicts(message *strings.Builder, current, next *evaluator) {
	described := make(map[string]bool)
	for _, e := range []*evaluator{current, next} {
		for i := 0; i < len(e.states)+len(e.record.rows) && len(described) < maxPrintedKeyCount; i++ {
			key := e.getKey(uint32(i))
			first, firstWrites := current.describeAccess(key)
			second, secondWrites := next.describeAccess(key)
			if !described[key] && first != "" && second != "" && (firstWrites || secondWrites || first != second) {
				described[key] = true
				fmt.Fprintf(message, "\n      key %q: it %s, the next %s", key, first, second)
			}
		}
	}
}
