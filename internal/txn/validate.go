package txn

import (
	"fmt"
	"strings"

	"github.com/forestamp/forestamp/internal/topology"
)

// Validate returns an error with CodeInvalid if the request is malformed or
// exceeds a limit. A request with an ID may be the retry of one that committed in a
// release without a bound on the response, so its coordinator calls ValidateResponseSize.
func (r *Request) Validate() *Error { return r.ValidateFor(UserAccess) }

// ValidateFor is Validate for a caller with access.
func (r *Request) ValidateFor(access Access) *Error {
	if err := r.validateSnapshot(); err != nil {
		return err
	}
	if err := r.validateFields(access); err != nil || r.ID != (RequestID{}) {
		return err
	}
	return r.ValidateResponseSize()
}

// ValidateResponseSize returns an error with CodeInvalid if the keys alone exceed the bound on the response.
func (r *Request) ValidateResponseSize() *Error {
	if budget := r.GetOutputBudget(); budget < 0 {
		return newInvalidError("the keys of the request make its response %d bytes larger than the limit of %d for a request that writes",
			-budget, MaxWriteResponseBytes)
	}
	return nil
}

// validateFields omits the bound on the response, which a request in a vote log
// of format 1 may exceed.
func (r *Request) validateFields(access Access) *Error {
	switch {
	case len(r.Conditions)+len(r.Operations) == 0:
		return newInvalidError("request has no conditions and no operations")
	case len(r.Conditions) > MaxConditionCount:
		return newInvalidError("request has %d conditions, the limit is %d", len(r.Conditions), MaxConditionCount)
	case len(r.Operations) > MaxOperationCount:
		return newInvalidError("request has %d operations, the limit is %d", len(r.Operations), MaxOperationCount)
	}
	byteCount, timeBoundCount, countedKeys := 0, 0, int64(0)
	for i := range r.Conditions {
		condition := &r.Conditions[i]
		if err := condition.validateFields(access); err != nil {
			return newInvalidError("condition %d: %v", i, err)
		}
		byteCount += len(condition.Key) + len(condition.Value)
		switch condition.Kind {
		case CommitBefore, CommitNotBefore:
			timeBoundCount++
		case CountAtMost:
			countedKeys += condition.Integer
		}
	}
	if timeBoundCount == len(r.Conditions)+len(r.Operations) {
		return newInvalidError("request has only conditions on its commit time, expected at least one key or prefix")
	}
	if countedKeys > MaxCountedKeys {
		return newInvalidError("the count_at_most bounds of the request total %d, the limit is %d", countedKeys, MaxCountedKeys)
	}
	for i := range r.Operations {
		operation := &r.Operations[i]
		if err := operation.validateFields(r.Operations[:i], r.Operations[i+1:], access); err != nil {
			return newInvalidError("operation %d: %v", i, err)
		}
		if operation.AppendPosition {
			if err := r.validateAppendedKey(operation.Key); err != nil {
				return newInvalidError("operation %d: %v", i, err)
			}
		}
		byteCount += len(operation.Key) + len(operation.Target) + len(operation.Value) + len(operation.EndBefore)
	}
	if byteCount > MaxRequestBytes {
		return newInvalidError("request has %d bytes of keys and values, the limit is %d", byteCount, MaxRequestBytes)
	}
	return nil
}

func newInvalidError(format string, arguments ...any) *Error {
	return &Error{Code: CodeInvalid, Message: fmt.Sprintf(format, arguments...)}
}

func (c *Condition) validateFields(access Access) error {
	if c.Kind < Exists || c.Kind > CountAtMost {
		return fmt.Errorf("kind %d is not a condition kind", c.Kind)
	}
	if !c.Kind.HasKey() {
		return c.validateBound()
	}
	if c.Kind == VersionEquals && access.isImportFence(c.Key) {
		return validateImportFenceValue(c.Value)
	}
	return validateKeyValue(c.Key, c.Value)
}

// validateBound validates a condition on the commit time or on a key count.
func (c *Condition) validateBound() error {
	if c.Kind != CountAtMost {
		if c.Key != "" {
			return fmt.Errorf("a bound on the commit time has key %.40q, expected none; commit_before_value compares with a key", c.Key)
		}
		return nil
	}
	if err := validateKeyValue(c.Key, c.Value); err != nil {
		return err
	}
	if _, ok := topology.GetHashTag(c.Key); !ok {
		return fmt.Errorf("prefix %q has no complete {hash tag}; count_at_most reads one partition", c.Key)
	}
	if c.Integer < 0 || c.Integer > MaxCountedKeys {
		return fmt.Errorf("count_at_most is %d, expected 0 to %d", c.Integer, MaxCountedKeys)
	}
	return nil
}

// validateAppendedKey requires that a put of prefix and a position cannot set another key of the request, whatever the position.
func (r *Request) validateAppendedKey(prefix string) error {
	if _, ok := topology.GetHashTag(prefix); !ok || topology.IsSystemKey(prefix) {
		return fmt.Errorf("key %q has no complete {hash tag}, which append_position needs", prefix)
	}
	if len(prefix)+PositionTextBytes > MaxKeyBytes {
		return fmt.Errorf("key has %d bytes with its position, the limit is %d", len(prefix)+PositionTextBytes, MaxKeyBytes)
	}
	useCount := 0
	countUse := func(key string) {
		if (len(key) == len(prefix) || len(key) == len(prefix)+PositionTextBytes) && strings.HasPrefix(key, prefix) {
			useCount++
		}
	}
	for i := range r.Conditions {
		if r.Conditions[i].Kind.HasKey() {
			countUse(r.Conditions[i].Key)
		}
	}
	for i := range r.Operations {
		operation := &r.Operations[i]
		if operation.Kind.IsRange() {
			continue
		}
		if !operation.AppendPosition || len(operation.Key) == len(prefix) {
			countUse(operation.Key)
		}
		if operation.Kind == Move {
			countUse(operation.Target)
		}
	}
	if useCount > 1 {
		return fmt.Errorf("append_position extends key %q, which the request names again, alone or followed by %d bytes", prefix, PositionTextBytes)
	}
	return nil
}

func (o *Operation) validateFields(earlier, later []Operation, access Access) error {
	if o.Kind < Get || o.Kind > DeletePrefix {
		return fmt.Errorf("kind %d is not an operation kind", o.Kind)
	}
	if o.AppendPosition && o.Kind != Put || (o.Reverse || o.KeysOnly || o.EndBefore != "") && o.Kind != Scan {
		return fmt.Errorf("kind %d has an option of another kind: append_position belongs to put, and reverse, keys_only and end_before to scan", o.Kind)
	}
	if (o.Kind == Get || o.Kind == Put && !o.AppendPosition) && access.isImportFence(o.Key) {
		return validateImportFenceValue(o.Value)
	}
	if (o.Kind == Get || o.Kind == Put && !o.AppendPosition || o.Kind == Delete) && access == BulkAccess && IsImportReceiptKey(o.Key) {
		return validateImportReceiptValue(o.Value)
	}
	if err := validateKeyValue(o.Key, o.Value); err != nil {
		return err
	}
	switch o.Kind {
	case Move:
		if o.Target == o.Key {
			return fmt.Errorf("move has the same source and target %q", o.Key)
		}
		if err := validateKeyValue(o.Target, nil); err != nil {
			return fmt.Errorf("move target: %w", err)
		}
	case Scan:
		return o.validateScan(earlier)
	case DeletePrefix:
		return o.validateDeletion(earlier, later)
	}
	return nil
}

func (o *Operation) validateScan(earlier []Operation) error {
	if _, ok := topology.GetHashTag(o.Key); !ok {
		return fmt.Errorf("scan prefix %q has no complete {hash tag}; a scan reads one partition", o.Key)
	}
	if o.Limit < 0 || o.Limit > MaxScanRows {
		return fmt.Errorf("scan limit is %d, expected 0 to %d", o.Limit, MaxScanRows)
	}
	if len(o.Target) > MaxKeyBytes {
		return fmt.Errorf("scan start key has %d bytes, the limit is %d", len(o.Target), MaxKeyBytes)
	}
	if len(o.EndBefore) > MaxKeyBytes {
		return fmt.Errorf("scan end key has %d bytes, the limit is %d", len(o.EndBefore), MaxKeyBytes)
	}
	if index := findWriteInRange(earlier, o.Key); index >= 0 {
		return fmt.Errorf("scan of %q follows operation %d, which writes in its range; place the scan first", o.Key, index)
	}
	return nil
}

// findWriteInRange returns the index of the first of operations that may write a key with prefix, or -1.
func findWriteInRange(operations []Operation, prefix string) int {
	for i := range operations {
		if operation := &operations[i]; operation.Kind != Get && operation.Kind != Scan && operation.mayUseRange(prefix) {
			return i
		}
	}
	return -1
}

// mayUseRange reports whether the operation may read or write a key with prefix.
func (o *Operation) mayUseRange(prefix string) bool {
	return strings.HasPrefix(o.Key, prefix) || o.Kind == Move && strings.HasPrefix(o.Target, prefix) ||
		(o.AppendPosition || o.Kind.IsRange()) && strings.HasPrefix(prefix, o.Key)
}

func validateKeyValue(key string, value []byte) error {
	switch {
	case key == "":
		return fmt.Errorf("key is empty")
	case topology.IsSystemKey(key):
		return fmt.Errorf("key is not valid UTF-8")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("key has %d bytes, the limit is %d", len(key), MaxKeyBytes)
	case len(value) > MaxValueBytes:
		return fmt.Errorf("value has %d bytes, the limit is %d", len(value), MaxValueBytes)
	}
	return nil
}
