package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// The parts of a Result.
type (
	// Failure is the reason why a transaction did not apply.
	Failure = txn.Failure
	// KeyVersion is the version of a key before and after a transaction.
	KeyVersion = txn.KeyVersion
	// OperationResult is the output of one operation.
	OperationResult = txn.OperationResult
	// Row is a key with its value and version.
	Row = txn.Row
	// Trace is the server's breakdown of the latency of a transaction.
	Trace = txn.Trace
)

// The values of Result.Failure. Result.FailedIndex is an index of
// Txn.Conditions for FailureCondition, and of Txn.Operations otherwise.
const (
	FailureNone         = txn.FailureNone
	FailureCondition    = txn.FailureCondition
	FailureNotInteger   = txn.FailureNotInteger
	FailureOverflow     = txn.FailureOverflow
	FailureSourceAbsent = txn.FailureSourceAbsent
	FailureTargetExists = txn.FailureTargetExists
	FailureReadTooLarge = txn.FailureReadTooLarge
)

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
	txn.Result
	Delivery
	Trace Trace
}

// ErrorCode is the cause of an Error. It does not tell the outcome.
type ErrorCode = txn.ErrorCode

// The values of Error.Code.
const (
	CodeInvalid     = txn.CodeInvalid     // Malformed or over a limit.
	CodeOverloaded  = txn.CodeOverloaded  // Refused by admission control.
	CodeUnavailable = txn.CodeUnavailable // No node accepted the request.
	CodeIDReused    = txn.CodeIDReused    // A different transaction has used Txn.ID.
	CodeUnknown     = txn.CodeUnknown     // Timeout, cancellation or broken connection.
	CodeExpired     = txn.CodeExpired     // The ID is older than the cluster's request window.

	CodePermissionDenied = apicodec.CodePermissionDenied // The certificate's role is read-only.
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
func (e *Error) IsRetryable() bool { return isRetryableCode(e.Code) && e.cause != ErrClosed }

func isRetryableCode(code ErrorCode) bool {
	return code == CodeOverloaded || code == CodeUnavailable || code == CodeUnknown
}

// Unwrap returns the context's error or ErrClosed, if that ended the request.
func (e *Error) Unwrap() error { return e.cause }
