package client

import (
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// ConditionKind selects the test of a Condition.
type ConditionKind uint8

// The values of Condition.Kind. The methods of Txn describe them.
const (
	ConditionExists ConditionKind = iota + 1
	ConditionAbsent
	ConditionValue
	ConditionVersion
	ConditionAtLeast
	ConditionAtMost
	ConditionBefore
	ConditionNotBefore
	ConditionBeforeValue
	ConditionNotBeforeValue
	ConditionCountAtMost
)

// Condition is a test on the state of Key before the transaction.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Value   []byte // ConditionValue.
	Version uint64 // ConditionVersion.
	Integer int64  // The bound on an integer, on a count, or on the time in Unix microseconds.
}

// OperationKind selects the effect of an Operation.
type OperationKind uint8

// The values of Operation.Kind. The methods of Txn describe them.
const (
	OperationGet OperationKind = iota + 1
	OperationScan
	OperationPut
	OperationDelete
	OperationAdd
	OperationMove
	OperationDeletePrefix
)

// Operation is one step of a transaction.
type Operation struct {
	Kind           OperationKind
	Reverse        bool   // OperationScan: see Range.
	KeysOnly       bool   // OperationScan: see Range.
	AppendPosition bool   // OperationPut: see Txn.Append.
	Key            string // For OperationScan and OperationDeletePrefix, the prefix.
	Target         string // OperationMove: the new key. OperationScan: start after this key.
	Value          []byte // OperationPut.
	Delta          int64  // OperationAdd.
	Limit          int    // OperationScan: the maximum row count; 0 selects 1,000. OperationDeletePrefix: the maximum key count; 0 selects all.
	EndBefore      string // OperationScan: see Range.
}

// Range selects the rows of a scan.
type Range struct {
	// Prefix must contain a complete {hash tag}.
	Prefix string
	// StartAfter and EndBefore, if not empty, are exclusive bounds: the lower and the upper one, in either direction.
	StartAfter, EndBefore string
	// Limit is the maximum row count of one transaction; 0 selects 1,000.
	Limit int
	// Reverse returns the rows in descending order, from the end of the range.
	Reverse bool
	// KeysOnly returns rows without Value and Version, which the cluster then does not read.
	KeysOnly bool
}

// Txn is a one-shot transaction: if all conditions hold, all operations apply
// in order; otherwise nothing does. The zero value is empty, and each method
// appends to the receiver and returns it. Keys are UTF-8.
type Txn struct {
	// ID is normally zero, and the client generates one for each commit. To
	// resolve an unknown outcome, set it to Error.RequestID and commit the same
	// transaction again. To survive a crash of the caller, set it to the result of
	// Client.NewRequestID. It is ignored if the transaction is read-only.
	ID         RequestID
	Conditions []Condition
	Operations []Operation
	// Snapshot is nil for a strictly serializable transaction.
	Snapshot *Snapshot     `json:",omitempty"`
	transfer *txn.Transfer //nolint:unused // It is always nil, and gives a Txn the layout of a txn.Request.
}

// NewTxn returns an empty transaction.
func NewTxn() *Txn { return &Txn{} }

// Reset empties the transaction and keeps its memory for reuse.
func (t *Txn) Reset() *Txn {
	*t = Txn{Conditions: t.Conditions[:0], Operations: t.Operations[:0]}
	return t
}

// IfExists requires that key exists.
func (t *Txn) IfExists(key string) *Txn {
	return t.addCondition(Condition{Kind: ConditionExists, Key: key})
}

// IfAbsent requires that key does not exist.
func (t *Txn) IfAbsent(key string) *Txn {
	return t.addCondition(Condition{Kind: ConditionAbsent, Key: key})
}

// IfValue requires that key exists and has value.
func (t *Txn) IfValue(key string, value []byte) *Txn {
	return t.addCondition(Condition{Kind: ConditionValue, Key: key, Value: value})
}

// IfVersion requires that key has version; version 0 means absent.
func (t *Txn) IfVersion(key string, version uint64) *Txn {
	return t.addCondition(Condition{Kind: ConditionVersion, Key: key, Version: version})
}

// IfAtLeast requires that the integer value of key, 0 if absent, is at least minimum.
func (t *Txn) IfAtLeast(key string, minimum int64) *Txn {
	return t.addCondition(Condition{Kind: ConditionAtLeast, Key: key, Integer: minimum})
}

// IfAtMost requires that the integer value of key, 0 if absent, is at most maximum.
func (t *Txn) IfAtMost(key string, maximum int64) *Txn {
	return t.addCondition(Condition{Kind: ConditionAtMost, Key: key, Integer: maximum})
}

// IfBefore requires that the commit time, Position.GetCommitTime of the result, is before deadline.
func (t *Txn) IfBefore(deadline time.Time) *Txn {
	return t.addCondition(Condition{Kind: ConditionBefore, Integer: roundUpToMicroseconds(deadline)})
}

// IfNotBefore requires that the commit time is start or later.
func (t *Txn) IfNotBefore(start time.Time) *Txn {
	return t.addCondition(Condition{Kind: ConditionNotBefore, Integer: roundUpToMicroseconds(start)})
}

// roundUpToMicroseconds preserves the comparison of instant with any whole number of microseconds.
func roundUpToMicroseconds(instant time.Time) int64 {
	return instant.Add(time.Microsecond - 1).UnixMicro()
}

// IfBeforeValue requires that the commit time is before the integer value of key, in Unix microseconds and 0 if absent.
func (t *Txn) IfBeforeValue(key string) *Txn {
	return t.addCondition(Condition{Kind: ConditionBeforeValue, Key: key})
}

// IfNotBeforeValue requires that the commit time is at least the integer value of key, in Unix microseconds and 0 if absent.
func (t *Txn) IfNotBeforeValue(key string) *Txn {
	return t.addCondition(Condition{Kind: ConditionNotBeforeValue, Key: key})
}

// IfCountAtMost requires that at most maximum keys have prefix, which must contain a complete {hash tag}.
// The maximums of one transaction may total 10,000.
func (t *Txn) IfCountAtMost(prefix string, maximum int) *Txn {
	return t.addCondition(Condition{Kind: ConditionCountAtMost, Key: prefix, Integer: int64(maximum)})
}

// Get reads key, including the effects of earlier operations.
func (t *Txn) Get(key string) *Txn {
	return t.addOperation(Operation{Kind: OperationGet, Key: key})
}

// Scan reads up to limit keys (0 selects 1,000) that have prefix and sort after
// startAfter. The prefix must contain a complete {hash tag}.
func (t *Txn) Scan(prefix, startAfter string, limit int) *Txn {
	return t.ScanRange(Range{Prefix: prefix, StartAfter: startAfter, Limit: limit})
}

// ScanRange reads the first rows of r.
func (t *Txn) ScanRange(r Range) *Txn {
	return t.addOperation(Operation{
		Kind: OperationScan, Key: r.Prefix, Target: r.StartAfter, EndBefore: r.EndBefore, Limit: r.Limit, Reverse: r.Reverse, KeysOnly: r.KeysOnly,
	})
}

// Append sets the key that consists of prefix and the transaction's Position, which OperationResult.Key returns.
// It sorts after all keys appended to prefix earlier. The prefix must contain a complete {hash tag}.
func (t *Txn) Append(prefix string, value []byte) *Txn {
	return t.addOperation(Operation{Kind: OperationPut, Key: prefix, Value: value, AppendPosition: true})
}

// Put sets key to value.
func (t *Txn) Put(key string, value []byte) *Txn {
	return t.addOperation(Operation{Kind: OperationPut, Key: key, Value: value})
}

// Delete removes key if it exists.
func (t *Txn) Delete(key string) *Txn {
	return t.addOperation(Operation{Kind: OperationDelete, Key: key})
}

// DeletePrefix removes all keys that have prefix, which must contain a complete {hash tag}. The transaction fails with
// FailureTooManyKeys if it would remove over 10,000 keys that way, or if the text of these keys exceeds 1 MiB.
// No earlier operation may write in that range, and of the later ones only a Put or Append may use it.
func (t *Txn) DeletePrefix(prefix string) *Txn {
	return t.addOperation(Operation{Kind: OperationDeletePrefix, Key: prefix})
}

// DeleteFirst is DeletePrefix for at most the first limit keys, from 1 to 10,000; 0 is invalid.
// OperationResult.More tells whether keys remain.
func (t *Txn) DeleteFirst(prefix string, limit int) *Txn {
	return t.addOperation(Operation{Kind: OperationDeletePrefix, Key: prefix, Limit: txn.ConvertDeletionLimit(limit)})
}

// Add adds delta to the decimal integer value of key, 0 if absent.
func (t *Txn) Add(key string, delta int64) *Txn {
	return t.addOperation(Operation{Kind: OperationAdd, Key: key, Delta: delta})
}

// Move renames source, which must exist, to target, which must be absent.
func (t *Txn) Move(source, target string) *Txn {
	return t.addOperation(Operation{Kind: OperationMove, Key: source, Target: target})
}

func (t *Txn) addCondition(condition Condition) *Txn {
	t.Conditions = append(t.Conditions, condition)
	return t
}

func (t *Txn) addOperation(operation Operation) *Txn {
	t.Operations = append(t.Operations, operation)
	return t
}
