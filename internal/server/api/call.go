package api

import (
	"cmp"
	"context"
	"time"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/server/clientload"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// defaultTimeout and maxTimeout bound how long one call can hold the node's resources.
	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
	// The roles and the store make about ten copies of a large call. While the heap lacks room for those, it is charged this many times.
	shortageChargeFactor = 4
)

var (
	errReadOnlyRole = &txn.Error{Code: apicodec.CodePermissionDenied, Message: "the request writes, and the caller's role is read-only"}
	errRestoreRole  = &txn.Error{Code: apicodec.CodePermissionDenied, Message: "the metadata " + txn.RestoreIDHeader + " needs the role admin"}
	errClosed       = &txn.Error{Code: txn.CodeUnavailable, Message: "node is shutting down"}
	errNoMemory     = &txn.Error{Code: txn.CodeOverloaded, RetryAfter: 50 * time.Millisecond,
		Message: "the node's memory for clients is exhausted; the call had no effect"}
	errResultDropped = &txn.Error{Code: txn.CodeUnknown,
		Message: "the result was dropped because the node's memory for clients is exhausted; retry with the same request ID"}
)

// caller is the RPC or HTTP request that calls belong to.
type caller struct {
	service   *Service
	ctx       context.Context
	role      security.Role
	counters  *clientload.Counters
	isBulk    bool
	restoreID string
	callPools *callPools
	// The finished calls go to stream, or to finished if stream is nil.
	stream   *stream
	finished chan struct{}
}

func (c *caller) maySubmit(isReadOnly bool) bool {
	return isReadOnly || c.role.Allows(security.RoleReadWrite)
}

func (c *caller) getMemoryBudget() *memoryBudget {
	if c.isBulk {
		return &c.service.bulkMemory
	}
	return &c.service.memory
}

// message is an encoded request or batch of them, which their calls alias.
type message struct {
	data []byte
	// missingOperand is that of apicodec.ConvertJSONRequest.
	missingOperand string
	// memory is nil for a small message, which is charged with its calls.
	memory *sharedReservation
	// waitTime is how long the message waited for memory, which counts toward the timeouts of its calls.
	waitTime time.Duration
	// isRefused is set for a message that got no memory. data has only the tags of its calls.
	isRefused bool
}

// batch holds calls that share their allocations, and thus their reservation.
type batch struct {
	caller        *caller
	receivedAt    time.Time
	memory        sharedReservation // One reference per call.
	messageMemory *sharedReservation
	calls         []call
}

// call is the Token of a txn.Call. From its submission to its reply, only the
// Backend's calls of Complete write to it.
type call struct {
	batch   *batch
	tag     uint64
	timeout time.Duration
	request txn.Request
	reply   txn.Reply

	missingOperand string

	resultBytes  int
	resultMemory reservation
	// wasDropped is set once a result has been discarded for lack of memory.
	wasDropped     bool
	reportsLatency bool
}

// PrefetchCall speeds up a later Complete for token.
func PrefetchCall(token any) {
	if c, ok := token.(*call); ok {
		cpucache.PrefetchObject(c)
	}
}

// encodedCall is a call that has not been decoded.
type encodedCall struct {
	apicodec.Call
	conditionCount, operationCount int
	mayWrite                       bool
}

func newEncodedCall(call apicodec.Call) encodedCall {
	conditionCount, operationCount := apicodec.CountElements(call.Request)
	return encodedCall{call, conditionCount, operationCount, apicodec.MayWrite(call.Request)}
}

// startCalls decodes and submits calls of source, after waiting for their memory. All of encoded agree in mayWrite.
// Each call finishes once and must then be released. buffer is scratch space.
func (c *caller) startCalls(source message, encoded []encodedCall, buffer []txn.Call) []call {
	conditionCount, operationCount := 0, 0
	for i := range encoded {
		conditionCount += encoded[i].conditionCount
		operationCount += encoded[i].operationCount
	}
	byteCount, bufferedBytes := apicodec.EstimateCallBytes(len(encoded), conditionCount+operationCount), 0
	if source.memory == nil {
		byteCount += len(source.data)
		bufferedBytes = len(source.data)
	} else {
		source.memory.referenceCount.Add(1)
	}
	if c.stream != nil {
		bufferedBytes += streamWindowBytes
	} else {
		byteCount += minOutputCapacity
	}
	budget, receivedAt := c.getMemoryBudget(), time.Now().Add(-source.waitTime)
	pool := c.callPools.getCallPool(len(encoded), byteCount, encoded[0].mayWrite)
	if (pool == c.callPools.largeCalls || pool == c.callPools.largeWrites) && c.service.isHeapShort != nil && c.service.isHeapShort() {
		byteCount *= shortageChargeFactor
	}
	reserved, ok := pool.tryReserve(byteCount)
	if !ok && !source.isRefused && (encoded[0].mayWrite || c.isBulk || !c.stream.hasRecentWrite()) {
		stopKeepalives := c.stream.startKeepalives()
		reserved, ok = budget.reserveInput(c.ctx, pool, byteCount, bufferedBytes, receivedAt.Add(getMinTimeout(encoded)))
		stopKeepalives()
	}
	waitTime := time.Since(receivedAt).Truncate(time.Millisecond)

	b := &batch{caller: c, receivedAt: receivedAt, messageMemory: source.memory, calls: make([]call, len(encoded))}
	b.memory.reservation = reserved
	b.memory.referenceCount.Store(int32(len(encoded)))
	for i := range b.calls {
		b.calls[i].batch, b.calls[i].tag, b.calls[i].reportsLatency = b, encoded[i].Tag, encoded[i].ReportsLatency
	}
	if !ok || source.isRefused {
		for i := range b.calls {
			b.calls[i].deliverReply(txn.Reply{Err: errNoMemory})
		}
		return b.calls
	}
	conditions, operations := make([]txn.Condition, conditionCount), make([]txn.Operation, operationCount)
	for i := range encoded {
		call := &b.calls[i]
		call.request.Conditions = apicodec.TakeElements(&conditions, encoded[i].conditionCount)
		call.request.Operations = apicodec.TakeElements(&operations, encoded[i].operationCount)
		call.missingOperand = source.missingOperand
		if err := call.decodeRequest(encoded[i].Request); err != nil {
			call.deliverReply(txn.Reply{Err: err})
		} else if waitTime >= call.timeout { // Its timeout expired during the wait for memory.
			call.deliverReply(txn.Reply{Err: errNoMemory})
		} else {
			buffer = append(buffer, txn.Call{Token: call, Request: &call.request, Hedge: encoded[i].Hedge, IsOriginalStamped: encoded[i].IsOriginalStamped, AcceptsCopy: encoded[i].AcceptsCopy,
				Timeout: call.timeout - waitTime, IsBulk: c.isBulk, RestoreID: c.restoreID,
				MissingOperand: call.missingOperand})
		}
	}
	c.service.submitCalls(buffer)
	clear(buffer)
	return b.calls
}

func getMinTimeout(encoded []encodedCall) time.Duration {
	timeout := maxTimeout
	for i := range encoded {
		timeout = min(timeout, cmp.Or(apicodec.FindTimeout(encoded[i].Request), defaultTimeout))
	}
	return timeout
}

// decodeRequest returns an error unless the call may be submitted.
func (c *call) decodeRequest(message []byte) *txn.Error {
	timeout, err := apicodec.DecodeRequest(message, &c.request)
	if err != nil {
		return newInvalidError(err)
	}
	access := txn.UserAccess
	if c.batch.caller.isBulk {
		access = txn.BulkAccess
	}
	if err := c.request.ValidateFor(access); err != nil {
		return err
	}
	switch caller := c.batch.caller; {
	case !caller.maySubmit(c.request.IsReadOnly()):
		return errReadOnlyRole
	case caller.restoreID != "" && !caller.role.Allows(security.RoleAdmin):
		return errRestoreRole
	}
	c.missingOperand = cmp.Or(c.missingOperand, apicodec.FindMissingValue(&c.request))
	if c.request.ID == (txn.RequestID{}) {
		if c.missingOperand != "" { // It is no retry.
			return &txn.Error{Code: txn.CodeInvalid, Message: c.missingOperand}
		}
		c.request.ID = c.batch.caller.service.newRequestID()
	}
	c.timeout = min(cmp.Or(timeout, defaultTimeout), maxTimeout)
	return nil
}

func (s *Service) submitCalls(calls []txn.Call) {
	if len(calls) == 0 {
		return
	}
	err := errClosed
	if s.ctx.Err() == nil {
		err = s.backend.Submit(calls)
	}
	for i := 0; err != nil && i < len(calls); i++ {
		Complete(txn.Reply{Token: calls[i].Token, Err: err})
	}
}

// deliverReply finishes the call, unless its result does not fit in memory.
func (c *call) deliverReply(reply txn.Reply) {
	caller := c.batch.caller
	if delay, ok := c.getRepeatDelay(reply.Err); ok {
		c.resultMemory.releaseMemory()
		time.AfterFunc(delay, c.repeatCall)
		return
	}
	if c.resultBytes = getResultBytes(reply.Result); c.resultBytes > apicodec.InlineResultBytes && !c.resultMemory.coversBytes(c.resultBytes) {
		c.resultMemory.releaseMemory()
		var ok bool
		if c.resultMemory, ok = caller.callPools.tryReserveResult(c.resultBytes); !ok {
			c.wasDropped = true
			go c.repeatCall()
			return
		}
	}
	if c.wasDropped && reply.Err != nil && !c.request.IsReadOnly() {
		reply.Err = errResultDropped // The first submission has had its effect.
	}
	if reply.Err == nil && !c.reportsLatency {
		caller.recordLatency(apicodec.Latency{Duration: time.Since(c.batch.receivedAt), IsReadOnly: c.request.IsReadOnly()})
	} else if !c.reportsLatency && isClusterFailure(reply.Err.Code) {
		caller.recordLatency(apicodec.Latency{Duration: apicodec.NoResultLatency, IsReadOnly: c.request.IsReadOnly()})
	}
	c.countReply(reply.Err)
	if c.reply = reply; caller.stream != nil {
		caller.stream.addReply(c)
	} else {
		close(caller.finished)
	}
}

func (c *call) countReply(err *txn.Error) {
	switch counters := c.batch.caller.counters; {
	case err == nil && c.request.IsReadOnly():
		counters.Reads.Add(1)
	case err == nil:
		counters.Writes.Add(1)
	case isClusterFailure(err.Code) || err.Code == txn.CodeFrozen:
		counters.Refusals.Add(1)
	}
}

// recordLatency leaves out the requests to which the latency contract does not apply, and those
// that the caller cannot have submitted.
func (c *caller) recordLatency(latency apicodec.Latency) {
	if !c.isBulk && c.maySubmit(latency.IsReadOnly) {
		c.service.observeLatency(latency.Duration, latency.IsReadOnly)
	}
}

// getRepeatDelay reports whether err is a temporary refusal to fetch the dropped result
// of a write, and if so the delay after which the call still has time to try again.
func (c *call) getRepeatDelay(err *txn.Error) (time.Duration, bool) {
	if !c.wasDropped || err == nil || c.request.IsReadOnly() {
		return 0, false
	}
	isTemporary := err.Code == txn.CodeOverloaded || err.Code == txn.CodeUnavailable && err.RetryAfter > 0
	delay := max(err.RetryAfter, errNoMemory.RetryAfter)
	return delay, isTemporary && c.batch.caller.ctx.Err() == nil && time.Since(c.batch.receivedAt)+delay < c.timeout
}

func isClusterFailure(code txn.ErrorCode) bool {
	return code == txn.CodeOverloaded || code == txn.CodeUnavailable || code == txn.CodeUnknown
}

// repeatCall submits the call again once there is memory for its result, whose
// size was unknown before. A read runs anew, and a write gets its stored result.
func (c *call) repeatCall() {
	caller, deadline := c.batch.caller, c.batch.receivedAt.Add(c.timeout)
	ctx, cancel := context.WithDeadline(caller.ctx, deadline)
	defer cancel()
	var ok bool
	if c.resultMemory, ok = caller.callPools.getResultPool(c.resultBytes).waitToReserve(ctx, c.resultBytes); !ok {
		c.deliverReply(txn.Reply{Err: errNoMemory})
		return
	}
	caller.service.submitCalls([]txn.Call{{Token: c, Request: &c.request, MissingOperand: c.missingOperand, Timeout: max(time.Until(deadline), time.Millisecond),
		IsBulk: caller.isBulk, HasResultMemory: true, RestoreID: caller.restoreID}})
}

// releaseCall returns the memory of a finished call whose reply is sent or discarded.
func (c *call) releaseCall() {
	c.reply = txn.Reply{}
	c.resultMemory.releaseMemory()
	if c.batch.memory.dropReference() {
		c.batch.messageMemory.dropReference()
	}
}

// getResultBytes estimates the memory of the data that a request has read.
func getResultBytes(result *txn.Result) int {
	const rowBytes = 48
	if result == nil {
		return 0
	}
	byteCount := 0
	for i := range result.Operations {
		operation := &result.Operations[i]
		byteCount += len(operation.Value) + len(operation.Key)
		for _, row := range operation.Rows {
			byteCount += len(row.Key) + len(row.Value) + rowBytes
		}
	}
	return byteCount
}

// estimateReplyBytes returns about the size of the encoded reply of a finished call.
func (c *call) estimateReplyBytes() int {
	const replyOverheadBytes, elementOverheadBytes = 128, 32
	byteCount := replyOverheadBytes + c.resultBytes
	if c.reply.Result == nil {
		return byteCount + len(c.reply.Err.Message)
	}
	for i := range c.reply.Result.Versions {
		byteCount += len(c.reply.Result.Versions[i].Key) + elementOverheadBytes
	}
	return byteCount + len(c.reply.Result.Operations)*elementOverheadBytes
}
