package txn

import "time"

// Call is one submission of a request to a coordinator.
type Call struct {
	// Token is opaque to the coordinator and returned in the Reply.
	Token any
	// Request has passed Validate and has an ID. It is never modified.
	Request *Request
	// Hedge states that the caller sent the same request to the node whose
	// standby this is and is still waiting, so that call's result answers this
	// one too. A read must have an ID that no finished call has used.
	Hedge bool
	// Timeout bounds the time until the Reply; 0 selects a default.
	Timeout time.Duration
}

// Reply is the single answer to a Call. Exactly one of Result and Err is set.
type Reply struct {
	Token  any
	Result *Result
	Err    *Error
	Trace  Trace
}
