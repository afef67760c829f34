package txn

import (
	"fmt"
	"strings"

	"github.com/forestamp/forestamp/internal/topology"
)

// Validate returns an error with CodeInvalid if the request is malformed or
// exceeds a limit. A request with an ID may be the retry of one that committed in a
// release without a bound on the response, so its coordinator calls ValidateResponseSize.
func (r *Request) Validate() *Error {
	if err := r.validateFields(); err != nil || r.ID != (RequestID{}) {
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
func (r *Request) validateFields() *Error {
	switch {
	case len(r.Conditions)+len(r.Operations) == 0:
		return newInvalidError("request has no conditions and no operations")
	case len(r.Conditions) > MaxConditionCount:
		return newInvalidError("request has %d conditions, the limit is %d", len(r.Conditions), MaxConditionCount)
	case len(r.Operations) > MaxOperationCount:
		return newInvalidError("request has %d operations, the limit is %d", len(r.Operations), MaxOperationCount)
	}
	byteCount := 0
	for i := range r.Conditions {
		condition := &r.Conditions[i]
		if err := condition.validateFields(); err != nil {
			return newInvalidError("condition %d: %v", i, err)
		}
		byteCount += len(condition.Key) + len(condition.Value)
	}
	for i := range r.Operations {
		operation := &r.Operations[i]
		if err := operation.validateFields(r.Operations[:i]); err != nil {
			return newInvalidError("operation %d: %v", i, err)
		}
		byteCount += len(operation.Key) + len(operation.Target) + len(operation.Value)
	}
	if byteCount > MaxRequestBytes {
		return newInvalidError("request has %d bytes of keys and values, the limit is %d", byteCount, MaxRequestBytes)
	}
	return nil
}

func newInvalidError(format string, arguments ...any) *Error {
	return &Error{Code: CodeInvalid, Message: fmt.Sprintf(format, arguments...)}
}

func (c *Condition) validateFields() error {
	if c.Kind < Exists || c.Kind > IntegerAtMost {
		return fmt.Errorf("kind %d is not a condition kind", c.Kind)
	}
	return validateKeyValue(c.Key, c.Value)
}

func (o *Operation) validateFields(earlier []Operation) error {
	if o.Kind < Get || o.Kind > Move {
		return fmt.Errorf("kind %d is not an operation kind", o.Kind)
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
	for i := range earlier {
		write := &earlier[i]
		if write.Kind == Get || write.Kind == Scan {
			continue
		}
		if strings.HasPrefix(write.Key, o.Key) || write.Kind == Move && strings.HasPrefix(write.Target, o.Key) {
			return fmt.Errorf("scan of %q follows operation %d, which writes in its range; place the scan first", o.Key, i)
		}
	}
	return nil
}

func validateKeyValue(key string, value []byte) error {
	switch {
	case key == "":
		return fmt.Errorf("key is empty")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("key has %d bytes, the limit is %d", len(key), MaxKeyBytes)
	case len(value) > MaxValueBytes:
		return fmt.Errorf("value has %d bytes, the limit is %d", len(value), MaxValueBytes)
	}
	return nil
}
