package client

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
)

// Condition is a test on the state of Key before the transaction.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Value   []byte // ConditionValue.
	Version uint64 // ConditionVersion.
	Integer int64  // ConditionAtLeast, ConditionAtMost.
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
)

// Operation is one step of a transaction.
type Operation struct {
	Kind   OperationKind
	Key    string // For OperationScan, the prefix.
	Target string // OperationMove: the new key. OperationScan: start after this key.
	Value  []byte // OperationPut.
	Delta  int64  // OperationAdd.
	Limit  int    // OperationScan: the maximum row count; 0 selects 1,000.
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

// Get reads key, including the effects of earlier operations.
func (t *Txn) Get(key string) *Txn {
	return t.addOperation(Operation{Kind: OperationGet, Key: key})
}

// Scan reads up to limit keys (0 selects 1,000) that have prefix and sort after
// startAfter. The prefix must contain a complete {hash tag}.
func (t *Txn) Scan(prefix, startAfter string, limit int) *Txn {
	return t.addOperation(Operation{Kind: OperationScan, Key: prefix, Target: startAfter, Limit: limit})
}

// Put sets key to value.
func (t *Txn) Put(key string, value []byte) *Txn {
	return t.addOperation(Operation{Kind: OperationPut, Key: key, Value: value})
}

// Delete removes key if it exists.
func (t *Txn) Delete(key string) *Txn {
	return t.addOperation(Operation{Kind: OperationDelete, Key: key})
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
