// Package txn defines requests, results and their deterministic evaluation.
package txn

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/forestamp/forestamp/internal/topology"
)

// Limits on a request. Validate enforces all but MaxReadBytes and MaxDeletedKeys, which depend
// on stored data and are reported as FailureReadTooLarge and FailureTooManyKeys.
const (
	MaxKeyBytes       = 4 << 10
	MaxValueBytes     = 1 << 20
	MaxOperationCount = 1024
	MaxConditionCount = 1024
	MaxRequestBytes   = 4 << 20 // Sum of all keys and values.
	MaxReadBytes      = 8 << 20 // Sum of all values that a request reads.
	MaxScanRows       = 10000
	MaxCountedKeys    = 10000 // Sum of the bounds of all CountAtMost conditions.
	MaxDeletedKeys    = 10000 // Sum of the keys that the DeletePrefix operations remove.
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
	// CommitBefore and CommitNotBefore compare the commit time with Integer, in microseconds since the Unix epoch.
	// They have no Key.
	CommitBefore
	CommitNotBefore
	// CommitBeforeValue and CommitNotBeforeValue compare it with the integer value of Key.
	CommitBeforeValue
	CommitNotBeforeValue
	// CountAtMost bounds the number of keys with prefix Key, which must contain a whole hash tag.
	CountAtMost
)

// HasInteger reports whether a condition of kind k uses Condition.Integer.
func (k ConditionKind) HasInteger() bool {
	return k >= IntegerAtLeast && k <= CommitNotBefore || k == CountAtMost
}

// HasKey reports whether Condition.Key is a key, and neither empty nor a prefix.
func (k ConditionKind) HasKey() bool {
	return k != CommitBefore && k != CommitNotBefore && k != CountAtMost
}

// Condition is a test on the state of Key before the request.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Value   []byte // ValueEquals.
	Version uint64 // VersionEquals.
	Integer int64  // See ConditionKind.HasInteger.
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
	// DeletePrefix removes the keys with prefix Key, which must contain a whole hash tag: all of them or, with a Limit, the first.
	DeletePrefix
)

// IsRange reports whether the Key of an operation of kind k is a prefix.
func (k OperationKind) IsRange() bool { return k == Scan || k == DeletePrefix }

// Operation is one step of a request.
type Operation struct {
	Kind           OperationKind
	Reverse        bool // Scan: the rows descend from the end of the range.
	KeysOnly       bool // Scan: the rows have neither values nor versions.
	AppendPosition bool // Put: the key is Key followed by the text of the request's Position.
	Key            string
	Target         string // Move: the destination key. Scan: start after this key, if not empty.
	Value          []byte // Put.
	Delta          int64  // Add.
	Limit          int    // Scan: maximum row count; 0 selects DefaultScanRows. DeletePrefix: maximum key count, if not 0.
	EndBefore      string // Scan: end before this key, if not empty.
}

// HasOptions reports whether the operation sets a field that version 5 has added.
func (o *Operation) HasOptions() bool {
	return o.Reverse || o.KeysOnly || o.AppendPosition || o.EndBefore != ""
}

// Request is a one-shot transaction: if all conditions hold, all operations
// apply in order; otherwise nothing does.
type Request struct {
	ID         RequestID
	Conditions []Condition
	Operations []Operation
	// Snapshot is nil for a strictly serializable request. It is no part of the canonical encoding.
	Snapshot *SnapshotRead
	// Transfer is set only in a request of the server itself, which then has no conditions and no operations.
	Transfer *Transfer
}

// AddsData reports whether the request has an operation that sets a user's key.
func (r *Request) AddsData() bool {
	return slices.ContainsFunc(r.Operations, func(o Operation) bool {
		return o.Kind == Move || (o.Kind == Put || o.Kind == Add) && (!topology.IsSystemKey(o.Key) || IsImportReceiptKey(o.Key))
	})
}

// IsReadOnly reports whether the request has no operation that writes.
func (r *Request) IsReadOnly() bool {
	for i := range r.Operations {
		if kind := r.Operations[i].Kind; kind != Get && kind != Scan {
			return false
		}
	}
	return r.Transfer == nil
}
