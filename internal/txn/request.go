// Package txn defines requests, results and their deterministic evaluation.
package txn

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/google/uuid"
)

// Limits on a request. Validate enforces all but MaxReadBytes, which depends
// on stored data and is reported as FailureReadTooLarge.
const (
	MaxKeyBytes       = 4 << 10
	MaxValueBytes     = 1 << 20
	MaxOperationCount = 1024
	MaxConditionCount = 1024
	MaxRequestBytes   = 4 << 20 // Sum of all keys and values.
	MaxReadBytes      = 8 << 20 // Sum of all values that a request reads.
	MaxScanRows       = 10000
	DefaultScanRows   = 1000
	MaxScanBytes      = 1 << 20 // A scan stops after the row that reaches this size.
)

// RequestID is a version 7 UUID. Its timestamp is the request's creation time,
// so a retry that keeps the ID also keeps the time from which it expires.
type RequestID [16]byte

// NewRequestID returns the ID with the given creation time and random bits.
func NewRequestID(created time.Time, randomHigh, randomLow uint64) RequestID {
	var id RequestID
	binary.BigEndian.PutUint64(id[:8], uint64(created.UnixMilli())<<16|0x7000|randomHigh&0x0fff)
	binary.BigEndian.PutUint64(id[8:], randomLow>>2|1<<63)
	return id
}

// GetCreationTime returns the creation time as the duration since the Unix
// epoch. It saturates in the year 2260, which is after the last slot and leaves
// room to add a request window without overflow.
func (id RequestID) GetCreationTime() time.Duration {
	const maxMilliseconds = 9151488000000
	return time.Duration(min(binary.BigEndian.Uint64(id[:8])>>16, maxMilliseconds)) * time.Millisecond
}

func (id RequestID) String() string { return uuid.UUID(id).String() }

// ConditionKind selects the test of a Condition.
type ConditionKind uint8

// The condition kinds. An absent key has version 0 and integer value 0.
const (
	Exists ConditionKind = iota + 1
	Absent
	ValueEquals
	VersionEquals
	IntegerAtLeast
	IntegerAtMost
)

// Condition is a test on the state of Key before the request.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Value   []byte // ValueEquals.
	Version uint64 // VersionEquals.
	Integer int64  // IntegerAtLeast, IntegerAtMost.
}

// OperationKind selects the effect of an Operation.
type OperationKind uint8

// The operation kinds.
const (
	// Get reads Key, including the effects of earlier operations of the request.
	Get OperationKind = iota + 1
	// Scan reads the keys with prefix Key, which must contain a whole hash tag.
	Scan
	// Put sets Key to Value.
	Put
	// Delete removes Key if it exists.
	Delete
	// Add adds Delta to the integer value of Key. An integer value is a decimal
	// int64, optionally followed by a space and a payload that Add preserves.
	Add
	// Move sets Target, which must be absent, to the value of Key, which must
	// exist, and removes Key.
	Move
)

// Operation is one step of a request.
type Operation struct {
	Kind   OperationKind
	Key    string
	Target string // Move: the destination key. Scan: start after this key, if not empty.
	Value  []byte // Put.
	Delta  int64  // Add.
	Limit  int    // Scan: maximum row count; 0 selects DefaultScanRows.
}

// Request is a one-shot transaction: if all conditions hold, all operations
// apply in order; otherwise nothing does.
type Request struct {
	ID         RequestID
	Conditions []Condition
	Operations []Operation
}

// AddsData reports whether the request has an operation that sets a key.
func (r *Request) AddsData() bool {
	return slices.ContainsFunc(r.Operations, func(o Operation) bool { return o.Kind == Put || o.Kind == Add || o.Kind == Move })
}

// IsReadOnly reports whether the request has no operation that writes.
func (r *Request) IsReadOnly() bool {
	for i := range r.Operations {
		if kind := r.Operations[i].Kind; kind != Get && kind != Scan {
			return false
		}
	}
	return true
}
