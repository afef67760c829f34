package client

import (
	"errors"
	"fmt"
	"time"
)

// Failure is the reason why a transaction did not apply.
type Failure uint8

// The values of Result.Failure.
const (
	FailureNone         Failure = iota
	FailureCondition            // A condition is false, or tests a non-integer as an integer.
	FailureNotInteger           // Add on a value that is not an integer.
	FailureOverflow             // Add overflows int64 or the limit on a value.
	FailureSourceAbsent         // Move from an absent key.
	FailureTargetExists         // Move to an existing key.
	FailureReadTooLarge         // The values read, or the response, exceed their limit.
	FailureTooManyKeys          // DeletePrefix would remove more keys than one transaction may.
)

// Row is a key with its value and version.
type Row struct {
	Key     string
	Value   []byte
	Version uint64 // 0 if the key is absent.
}

// KeyVersion is the version of a key before and after a transaction. Version 0
// means absent. The versions of one key increase with every write.
type KeyVersion struct {
	Key           string
	Before, After uint64
}

// OperationResult is the output of one operation.
type OperationResult struct {
	Found        bool   // Get: the key exists.
	More         bool   // Scan, DeleteFirst: further keys in the range exist.
	Value        []byte // Get.
	Integer      int64  // Add: the sum.
	Rows         []Row  // Scan, in key order.
	Key          string // Append: the key that was set. DeleteFirst with More: the last key that was removed.
	DeletedCount int    // DeletePrefix, DeleteFirst.
}

// Trace is the server's breakdown of the latency of the attempt that produced a Result.
type Trace struct {
	Headroom       time.Duration // From stamping to the end of the attempt's slot.
	Fsync          time.Duration // The replica's latest log sync, part of VoteWait.
	VoteWait       time.Duration // From the end of the slot until it was decided.
	ExecutionQueue time.Duration // From then until the replica's own report.
	ReportWait     time.Duration // From then until the last report of another group.
	FastPath       bool          // The slot was decided in one round of votes.
	Remote         bool          // The result came from another region than the node's.
	AttemptCount   int           // Attempts that the node stamped for the call.
}

// Delivery describes how the client sent a request.
type Delivery struct {
	// RequestID is zero if the request was never sent and Txn.ID was zero.
	RequestID RequestID
	// RetryCount is the number of retries and redirections, hedges excluded.
	RetryCount int
	// HedgeDelay is the time from submission to the first hedge, or 0 without one.
	HedgeDelay time.Duration
	// FirstEndpoint is the address to which the request was sent first, or "" if it was never sent.
	FirstEndpoint string
}

// Result is the final outcome of a transaction. A false condition is a Result,
// not an error: test IsCommitted. It shares its allocations with the results that
// arrived with it, so copy the parts that a long-lived structure needs; the value
// of a get is already a copy or is large.
type Result struct {
	Failure Failure
	// FailedIndex is an index of Txn.Conditions for FailureCondition, and of
	// Txn.Operations for other failures.
	FailedIndex int
	// FailedValue holds the first 64 bytes of the value that made IfValue, IfAtLeast or
	// IfAtMost false; for a bound, up to the first space. It is nil if the key is absent.
	FailedValue []byte
	// Versions has one element for each distinct key outside scans, in order of first
	// use, also after a failure.
	Versions []KeyVersion
	// Operations has one element per operation, or none after a failure.
	Operations []OperationResult
	// Position is set for reads and failures too, and every retry of a write returns the same.
	// It is zero only for the retry of a write that a release without positions has stored.
	Position Position
	// Staleness is the age of the state that a read with a Snapshot has seen, when the node received it.
	Staleness time.Duration
	Delivery
	Trace Trace
}

// IsCommitted reports whether the operations were applied.
func (r *Result) IsCommitted() bool { return r.Failure == FailureNone }

// ErrorCode is the cause of an Error. It does not tell the outcome.
type ErrorCode uint8

// The values of Error.Code.
const (
	CodeInvalid          ErrorCode = iota + 1 // Malformed or over a limit.
	CodeOverloaded                            // Refused by admission control.
	CodeUnavailable                           // No node accepted the request.
	CodeIDReused                              // A different transaction has used Txn.ID.
	CodeUnknown                               // Timeout, cancellation or broken connection.
	CodeExpired                               // The ID is older than the cluster's request window.
	CodePermissionDenied                      // The certificate's role is read-only.
	CodeFrozen                                // The cluster refuses writes until an operator unfreezes it.
	CodeTooStale                              // The region cannot meet the bounds of a Snapshot.
)

// Every *Error matches exactly one of these in errors.Is.
var (
	// ErrNotCommitted states that the transaction has no effect and never will.
	ErrNotCommitted = errors.New("not committed")
	// ErrOutcomeUnknown states that the transaction may have committed or may yet
	// commit. Commit it again with Txn.ID set to Error.RequestID to find out.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Error is the outcome of a transaction that has no Result.
type Error struct {
	// Code and Message describe the failure of the last attempt.
	Code    ErrorCode
	Message string
	// OutcomeUnknown covers all attempts; see ErrOutcomeUnknown. It is false for
	// a read-only transaction.
	OutcomeUnknown bool
	// RetryAfter is the delay that the server asked for, if any.
	RetryAfter time.Duration
	// Staleness is, with CodeTooStale, the age of the state that the region could have read.
	Staleness time.Duration
	Delivery
	cause error
}

func (e *Error) Error() string {
	if e.OutcomeUnknown {
		return fmt.Sprintf("%v for request ID %v: %s", ErrOutcomeUnknown, e.RequestID, e.Message)
	}
	return fmt.Sprintf("%v: %s", ErrNotCommitted, e.Message)
}

// Is reports whether target is the sentinel for the outcome of e.
func (e *Error) Is(target error) bool {
	if e.OutcomeUnknown {
		return target == ErrOutcomeUnknown
	}
	return target == ErrNotCommitted
}

// IsRetryable reports whether another commit of the transaction could succeed.
// If the outcome is unknown, that commit must have the same request ID.
// It is false for CodeFrozen, which only an operator ends.
func (e *Error) IsRetryable() bool { return isRetryableCode(e.Code) && e.cause != ErrClosed }

func isRetryableCode(code ErrorCode) bool {
	return code == CodeOverloaded || code == CodeUnavailable || code == CodeUnknown
}

// Unwrap returns the context's error or ErrClosed, if that ended the request.
func (e *Error) Unwrap() error { return e.cause }
