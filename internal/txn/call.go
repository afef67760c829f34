package txn

import "time"

// The gRPC metadata that applies to all calls of an RPC.
const (
	RestoreIDHeader = "forestamp-restore-id" // Sets Call.RestoreID.
	PriorityHeader  = "forestamp-priority"   // With the value BulkPriority, sets Call.IsBulk.
	BulkPriority    = "bulk"
)

// Call is one submission of a request to a coordinator.
type Call struct {
	// Token is opaque to the coordinator and returned in the Reply.
	Token any
	// Request has passed Validate and has an ID. It is never modified.
	Request *Request
	// Hedge states that the caller sent the same request to the node whose
	// standby this is and is still waiting, so that call's result answers this
	// one too. A read also needs AcceptsCopy: a copy of its result may come from
	// an earlier call with the same ID.
	Hedge bool
	// AcceptsCopy states that the Hedge of a read had a Stamp with IsResultCopied, and that its ID was created after the read began.
	AcceptsCopy bool
	// IsOriginalStamped states that the other node of a Hedge has broadcast an attempt, so this one rarely needs its own.
	IsOriginalStamped bool
	// Timeout bounds the time until the Reply; 0 selects a default.
	Timeout time.Duration
	// IsBulk trades latency for throughput: a write to one group then waits for capacity that
	// other calls leave, and travels apart from them.
	IsBulk bool
	// HasResultMemory states that the caller holds scarce memory for the result, which it has had to
	// drop once. The call then precedes the others that wait to read large values.
	HasResultMemory bool
	// RestoreID names the restore that the call belongs to, and is empty for a client's call.
	RestoreID string
	// RestoreEpoch identifies the phase of a restore in which the node admitted the call, or is 0. See cluster.Gate.
	RestoreEpoch uint64
	// MissingOperand describes a value or delta that the caller has left out. Earlier releases committed
	// such a request with the default, so it is valid only as a retry.
	MissingOperand string
}

// Stamp states that an attempt of a Call has left its coordinator. A Call has one
// Stamp per attempt, and all precede its Reply.
type Stamp struct {
	Token any
	// ResultDueIn is the expected time until the Reply if nothing is late.
	ResultDueIn time.Duration
	// IsResultCopied states that the standby gets the result of the attempt, as it does for every write.
	IsResultCopied bool
}

// Reply is the single answer to a Call. Exactly one of Result and Err is set.
type Reply struct {
	Token  any
	Result *Result
	Err    *Error
	Trace  Trace
}
