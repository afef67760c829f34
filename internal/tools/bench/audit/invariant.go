// Package audit compares the final state of a cluster with the trades that the
// load generators saw acknowledged.
package audit

import (
	"cmp"
	"fmt"
	"sync"
)

// The names of the invariants, in the order of a report.
const (
	Serializable   = "history is strictly serializable"
	MoneyConserved = "money is conserved"
	NonNegative    = "no balance is negative"
	SingleOwner    = "each item has one owner"
	AppliedOnce    = "each request applied at most once"
	CommitsPresent = "every acknowledged commit is present"
	EqualReplicas  = "replicas have equal checksums"
	NoProcessExit  = "no process exited unexpectedly"
	// GroupsChanged is reported only if Findings has a result for it.
	GroupsChanged = "each change of the groups ended in time"
)

var invariantNames = []string{Serializable, MoneyConserved, NonNegative, SingleOwner, AppliedOnce, CommitsPresent, EqualReplicas, NoProcessExit, GroupsChanged}

// maxExampleCount bounds the messages kept for one invariant.
const maxExampleCount = 5

// Invariant is the result of checking one invariant.
type Invariant struct {
	Name           string `json:"name"`
	OK             bool   `json:"ok"`
	ViolationCount int    `json:"violation_count"`
	// Examples describes the first violations.
	Examples []string `json:"examples,omitempty"`
	// NotVerified states why a check that the run requires did not finish. The
	// invariant is then not OK, although nothing shows that it was violated.
	NotVerified string `json:"not_verified,omitempty"`
	// Limitation states what could not be checked; it is empty after a full check.
	Limitation string `json:"limitation,omitempty"`
}

// Findings collects violations. It is safe for concurrent use, and its zero value has none.
type Findings struct {
	mutex      sync.Mutex
	invariants map[string]Invariant
}

// AddViolation records a violation of the invariant called name.
func (f *Findings) AddViolation(name, format string, arguments ...any) {
	f.Merge(Invariant{Name: name, ViolationCount: 1, Examples: []string{fmt.Sprintf(format, arguments...)}})
}

// SetLimitation records that the invariant called name was not fully checked.
func (f *Findings) SetLimitation(name, format string, arguments ...any) {
	f.Merge(Invariant{Name: name, Limitation: fmt.Sprintf(format, arguments...)})
}

// SetNotVerified records that the check of the invariant called name did not finish.
func (f *Findings) SetNotVerified(name, format string, arguments ...any) {
	f.Merge(Invariant{Name: name, NotVerified: fmt.Sprintf(format, arguments...)})
}

// Merge adds the results of other checks.
func (f *Findings) Merge(results ...Invariant) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.invariants == nil {
		f.invariants = map[string]Invariant{}
	}
	for _, result := range results {
		invariant := f.invariants[result.Name]
		invariant.ViolationCount += result.ViolationCount
		invariant.Examples = append(invariant.Examples, result.Examples[:min(len(result.Examples), maxExampleCount-len(invariant.Examples))]...)
		invariant.Limitation, invariant.NotVerified = cmp.Or(result.Limitation, invariant.Limitation), cmp.Or(invariant.NotVerified, result.NotVerified)
		f.invariants[result.Name] = invariant
	}
}

// GetInvariants returns the result for every invariant.
func (f *Findings) GetInvariants() []Invariant {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var results []Invariant
	for _, name := range invariantNames {
		invariant, isRecorded := f.invariants[name]
		if !isRecorded && name == GroupsChanged {
			continue
		}
		invariant.Name, invariant.OK = name, invariant.ViolationCount == 0 && invariant.NotVerified == ""
		results = append(results, invariant)
	}
	return results
}
