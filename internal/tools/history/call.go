package history

import (
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// Call is one submission of a request, as its client observed it. The outcome
// is unknown if neither Result nor NotCommitted is set.
//
// A history must contain every call that may have written, including those that
// were still in flight when recording stopped.
type Call struct {
	// Request has passed Validate. Calls with equal requests and the same nonzero
	// ID are retries or hedges of one transaction.
	Request *txn.Request
	// Start is read before the request is sent, and End after the outcome is
	// received. All sources of a history use the same origin. A call precedes
	// another only if its End is strictly less than the other's Start.
	Start, End time.Duration
	// Result is set if the request committed or was rejected.
	Result *txn.Result
	// NotCommitted states that this call had no effect and never will.
	NotCommitted bool
}

// Source describes the process that observed a set of calls.
type Source struct {
	// Name identifies the source in reports.
	Name string
	// ClockUncertainty bounds the error of the source's times relative to the
	// common origin. It is 0 if all calls of the history were timed by one clock.
	ClockUncertainty time.Duration
}

// Options holds the parameters of a check. The zero value is the strictest.
type Options struct {
	// AllowInitialData accepts keys that existed before the history. By default
	// the store must start empty.
	AllowInitialData bool
	// AllowMissingCalls accepts writes by clients whose calls are not in the
	// history, and therefore initial data too. A version or an absence then needs
	// no explanation, so a lost or partial write may go undetected.
	AllowMissingCalls bool
	// BufferBytes bounds the key accesses held in memory at once; a larger history
	// is read in several passes. 0 selects DefaultBufferBytes.
	BufferBytes int64
}

// DefaultBufferBytes is the default of Options.BufferBytes.
const DefaultBufferBytes = 4 << 30

// Report is the result of a check.
type Report struct {
	// Violation is nil if no violation of strict serializability was found.
	Violation *Violation `json:"violation"`

	CallCount         int `json:"call_count"`
	CommittedCount    int `json:"committed_count"`     // Distinct write requests that committed.
	RejectedCount     int `json:"rejected_count"`      // Distinct write requests with a failure result.
	ReadCount         int `json:"read_count"`          // Read-only calls with a result.
	UnknownCount      int `json:"unknown_count"`       // Distinct write requests for which no call has a result, and that may have applied.
	NotCommittedCount int `json:"not_committed_count"` // Calls that had no effect.
	KeyCount          int `json:"key_count"`

	// PartialCheckCount is the number of observations for which only necessary
	// conditions were checked. If it is 0 and Violation is nil, the history is
	// proven strictly serializable.
	PartialCheckCount int `json:"partial_check_count"`
}

// ViolationKind classifies a Violation.
type ViolationKind string

// The violation kinds.
const (
	// KindResult is a result that contradicts its own request.
	KindResult ViolationKind = "invalid_result"
	// KindDuplicate is a pair of different results for one write request.
	KindDuplicate ViolationKind = "duplicate_application"
	// KindVersion is a fork or an inversion in the versions of a key.
	KindVersion ViolationKind = "version_conflict"
	// KindValue is a value or a condition outcome that contradicts the version read.
	KindValue ViolationKind = "wrong_value"
	// KindUnexplained is a version or an absence that no call can have caused, or
	// only a call with an unknown outcome that is not visible on its other keys.
	KindUnexplained ViolationKind = "unexplained_state"
	// KindCycle is a cycle of data dependencies and real-time order.
	KindCycle ViolationKind = "cycle"
	// KindPosition is a position that two transactions share, or a pair of positions against a dependency.
	KindPosition ViolationKind = "wrong_position"
)

// Violation is a proof that a history is not strictly serializable.
type Violation struct {
	Kind ViolationKind `json:"kind"`
	// Message names the key, versions and values, then one call per line.
	Message string `json:"message"`
}

func (v *Violation) Error() string { return string(v.Kind) + ": " + v.Message }
