package txn

import "time"

// Failure is the reason why a request did not apply.
type Failure uint8

// The failure reasons. For FailureCondition, Result.FailedIndex is an index of
// Request.Conditions; for the others, of Request.Operations.
const (
	FailureNone         Failure = iota
	FailureCondition            // A condition is false, or tests a non-integer as an integer.
	FailureNotInteger           // Add on a value that is not an integer.
	FailureOverflow             // Add overflows int64 or MaxValueBytes.
	FailureSourceAbsent         // Move from an absent key.
	FailureTargetExists         // Move to an existing key.
	FailureReadTooLarge         // The request reads more than MaxReadBytes or its output budget; FailedIndex is 0.
	FailureTooManyKeys          // DeletePrefix would exceed MaxDeletedKeys or, without a limit, keys of MaxScanBytes.
)

// Row is a key with its value and version.
type Row struct {
	Key     string
	Value   []byte
	Version uint64
}

// KeyVersion is the version of a key before and after a request. Version 0
// means absent. The versions of one key increase with every write.
type KeyVersion struct {
	Key           string
	Before, After uint64
}

// OperationResult is the output of one operation.
type OperationResult struct {
	Found        bool   // Get: the key exists.
	More         bool   // Scan, DeletePrefix: further keys in the range exist.
	Value        []byte // Get.
	Integer      int64  // Add: the sum.
	Rows         []Row  // Scan, in its order.
	Key          string // Put with AppendPosition: the key that was set. DeletePrefix with More: the last key that was removed.
	DeletedCount int    // DeletePrefix.
}

// MaxFailedValueBytes bounds Result.FailedValue, which is stored with the result.
const MaxFailedValueBytes = 64

// Result is the final outcome of a request. It must keep the layout of client.Result.
type Result struct {
	Failure     Failure
	FailedIndex int
	// FailedValue is the start of the value that made a condition on it false; for an
	// integer bound, without the payload. It is nil if the key is absent.
	FailedValue []byte
	// Versions has one element for each distinct key that a condition or a
	// non-scan operation names, in order of first use, also after a failure.
	Versions []KeyVersion
	// Operations has one element per operation, or none after a failure.
	Operations []OperationResult
	// Position is zero only in the stored result of a write that a release before format 5 stamped.
	Position Position
	// Staleness is, for a SnapshotRead, how long before the call arrived the slot of Position ended, or 0.
	Staleness time.Duration
}

// IsCommitted reports whether the operations were applied.
func (r *Result) IsCommitted() bool { return r.Failure == FailureNone }

// ErrorCode classifies a call that ended without a Result.
type ErrorCode uint8

// The error codes.
const (
	CodeInvalid     ErrorCode = iota + 1 // No effect: the request is malformed or exceeds a limit.
	CodeOverloaded                       // No effect: retry after Error.RetryAfter.
	CodeUnavailable                      // No effect: retry, preferably on another node.
	CodeIDReused                         // No effect: a different request has used this ID.
	CodeUnknown                          // The request may commit: retry with the same ID.
	CodeExpired                          // An earlier call may have committed, and the ID is too old to find out.
	_                                    // apicodec.CodePermissionDenied.
	CodeFrozen                           // No effect: the cluster refuses writes until an operator unfreezes it.
	CodeTooStale                         // The region cannot meet the bounds of a SnapshotRead.
)

// Error is the outcome of a call that has no Result.
type Error struct {
	Code       ErrorCode
	Message    string
	RetryAfter time.Duration
	// IsNotAttempted states, with CodeExpired, that this call had no effect.
	IsNotAttempted bool
	// Staleness is, with CodeTooStale, the age of the state that the region could have read.
	Staleness time.Duration
}

func (e *Error) Error() string { return e.Message }

// IsOutcomeUnknown reports whether the request may have been or may yet be applied.
func (e *Error) IsOutcomeUnknown() bool { return e.Code == CodeUnknown || e.Code == CodeExpired }

// Trace breaks down the latency of the attempt that produced a Result, as
// measured by its coordinator and by the replica that sent the result.
type Trace struct {
	Headroom       time.Duration // From stamping to the end of the attempt's slot.
	Fsync          time.Duration // The replica's latest log sync, part of VoteWait.
	VoteWait       time.Duration // From the end of the slot until it and all earlier slots were decided.
	ExecutionQueue time.Duration // From then until the replica's own report.
	ReportWait     time.Duration // From then until the last report of another group.
	FastPath       bool          // The slot was decided by a fast quorum of first-phase votes.
	Remote         bool          // The result came from another region.
	AttemptCount   int           // Attempts that this coordinator stamped for the call.
	SlotEndTime    time.Duration // The cluster time at which the attempt's slot ends.
}
