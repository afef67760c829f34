package client

import "github.com/forestamp/forestamp/internal/txn"

// The request model.
type (
	// RequestID is a version 7 UUID that identifies a request across retries.
	RequestID = txn.RequestID
	// Condition is a test on the state of a key before the transaction.
	Condition = txn.Condition
	// Operation is one step of a transaction.
	Operation = txn.Operation
)

// Txn is a one-shot transaction: if all conditions hold, all operations apply
// in order; otherwise nothing does. The zero value is empty, and each method
// appends to the receiver and returns it. Keys are UTF-8.
type Txn struct {
	// ID is normally zero, and the client generates one for each commit. To
	// resolve an unknown outcome, set it to Error.RequestID and commit the same
	// transaction again. It is ignored if the transaction is read-only.
	ID         RequestID
	Conditions []Condition
	Operations []Operation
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
	return t.addCondition(Condition{Kind: txn.Exists, Key: key})
}

// IfAbsent requires that key does not exist.
func (t *Txn) IfAbsent(key string) *Txn {
	return t.addCondition(Condition{Kind: txn.Absent, Key: key})
}

// IfValue requires that key exists and has value.
func (t *Txn) IfValue(key string, value []byte) *Txn {
	return t.addCondition(Condition{Kind: txn.ValueEquals, Key: key, Value: value})
}

// IfVersion requires that key has version; version 0 means absent.
func (t *Txn) IfVersion(key string, version uint64) *Txn {
	return t.addCondition(Condition{Kind: txn.VersionEquals, Key: key, Version: version})
}

// IfAtLeast requires that the integer value of key, 0 if absent, is at least minimum.
func (t *Txn) IfAtLeast(key string, minimum int64) *Txn {
	return t.addCondition(Condition{Kind: txn.IntegerAtLeast, Key: key, Integer: minimum})
}

// IfAtMost requires that the integer value of key, 0 if absent, is at most maximum.
func (t *Txn) IfAtMost(key string, maximum int64) *Txn {
	return t.addCondition(Condition{Kind: txn.IntegerAtMost, Key: key, Integer: maximum})
}

// Get reads key, including the effects of earlier operations.
func (t *Txn) Get(key string) *Txn {
	return t.addOperation(Operation{Kind: txn.Get, Key: key})
}

// Scan reads up to limit keys (0 selects 1,000) that have prefix and sort after
// startAfter. The prefix must contain a complete {hash tag}.
func (t *Txn) Scan(prefix, startAfter string, limit int) *Txn {
	return t.addOperation(Operation{Kind: txn.Scan, Key: prefix, Target: startAfter, Limit: limit})
}

// Put sets key to value.
func (t *Txn) Put(key string, value []byte) *Txn {
	return t.addOperation(Operation{Kind: txn.Put, Key: key, Value: value})
}

// Delete removes key if it exists.
func (t *Txn) Delete(key string) *Txn {
	return t.addOperation(Operation{Kind: txn.Delete, Key: key})
}

// Add adds delta to the decimal integer value of key, 0 if absent.
func (t *Txn) Add(key string, delta int64) *Txn {
	return t.addOperation(Operation{Kind: txn.Add, Key: key, Delta: delta})
}

// Move renames source, which must exist, to target, which must be absent.
func (t *Txn) Move(source, target string) *Txn {
	return t.addOperation(Operation{Kind: txn.Move, Key: source, Target: target})
}

func (t *Txn) addCondition(condition Condition) *Txn {
	t.Conditions = append(t.Conditions, condition)
	return t
}

func (t *Txn) addOperation(operation Operation) *Txn {
	t.Operations = append(t.Operations, operation)
	return t
}
