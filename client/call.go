package client

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// Retries add at most a tenth to a sustained load, after a burst of maxRetryTokens.
	retryTokensPerRequest = 0.1
	maxRetryTokens        = 2000
	// maxRefusalCount bounds the redirections of an attempt from nodes that admit other
	// requests, because every node may have the same reason.
	maxRefusalCount = 2
	// unavailablePenalty is how long other nodes are preferred to one that was unavailable.
	unavailablePenalty = 250 * time.Millisecond
	// maxParallelCount bounds the nodes on which one request is outstanding.
	maxParallelCount = 3
)

var (
	errClosed          = &txn.Error{Code: txn.CodeUnavailable, Message: ErrClosed.Error()}
	errNotSent         = &txn.Error{Code: txn.CodeOverloaded, Message: "the node did not accept the request within half of AttemptTimeout"}
	errTooManyInFlight = &txn.Error{Code: txn.CodeOverloaded, Message: "client has MaxInFlight unfinished transactions"}
	errTooManyBytes    = &txn.Error{Code: txn.CodeOverloaded, Message: "client has MaxInFlightBytes of unfinished transactions"}
)

// call is one transaction, from its submission to its callback. At any time it
// is outstanding on endpoints, in Client.unrouted, in Client.retries or finished.
type call struct {
	body        []byte // The encoded conditions and operations.
	callback    func(*Result, error)
	submittedAt time.Duration
	isReadOnly  bool
	// isResultCopied is set once a node has stamped an attempt whose result its standby gets. The ID of a read is never the caller's.
	isResultCopied bool
	// reportsLatency is false for a client's first request, after which it may send nothing more.
	// The node of its original attempt then measures it, unless that fails after a hedge.
	reportsLatency bool

	Delivery
	// outstanding holds the endpoints that have the request and have not replied.
	outstanding  [maxParallelCount]*endpoint
	lastEndpoint *endpoint // Where the latest attempt failed.
	// hasUnknownAttempt is set for good once any send of this ID has ended without
	// a statement that it had no effect.
	hasUnknownAttempt bool
	isIDRefused       bool // A node has refused the time in the ID that the client created.
	redirectCount     int
	refusers          [maxRefusalCount]*endpoint
	retryAt           time.Duration

	isFinished   bool
	result       *Result
	err          error
	nextFinished *call
}

// callSlab is memory for the next calls and their bodies. It is never reused, so
// an attempt may refer to its call for any time after that has finished.
type callSlab struct {
	calls  []call
	bodies []byte
}

var callSlabs = sync.Pool{New: func() any { return new(callSlab) }}

// newCall returns the call of transaction, and an error if that is invalid.
func newCall(transaction *Txn) (*call, *txn.Error) {
	const slabCallCount, slabBodyBytes = 32, 8 << 10
	slab := callSlabs.Get().(*callSlab)
	defer callSlabs.Put(slab)
	if len(slab.calls) == 0 {
		slab.calls = make([]call, slabCallCount)
	}
	created, request := &slab.calls[0], codec.AliasPrefix[txn.Request](transaction)
	slab.calls, created.isReadOnly = slab.calls[1:], request.IsReadOnly()
	if !created.isReadOnly && transaction.ID != (RequestID{}) {
		// The sends of an earlier commit with this ID may have had an effect.
		created.RequestID, created.hasUnknownAttempt = transaction.ID, true
	}
	if err := request.ValidateFor(txn.BulkAccess); err != nil { // Only the server knows whether the call has that access.
		return created, err
	}
	if byteCount := apicodec.EstimateRequestBytes(request); byteCount > slabBodyBytes/4 {
		created.body = make([]byte, 0, byteCount)
	} else {
		if len(slab.bodies) < byteCount {
			slab.bodies = make([]byte, slabBodyBytes)
		}
		created.body = apicodec.TakeElements(&slab.bodies, byteCount)
	}
	created.body = apicodec.AppendRequest(created.body, request)
	return created, nil
}

// notifyCaller passes on the outcome. The call drops it, because its slab may
// stay in memory much longer.
func (c *call) notifyCaller() {
	callback, result, err := c.callback, c.result, c.err
	c.callback, c.result, c.err, c.nextFinished = nil, nil, nil, nil
	callback(result, err)
}

func (c *call) isOutstanding() bool { return c.outstanding != [maxParallelCount]*endpoint{} }

func (c *call) newError(failure *txn.Error, cause error) *Error {
	return &Error{
		Code:           ErrorCode(failure.Code),
		Message:        failure.Message,
		OutcomeUnknown: !c.isReadOnly && (c.hasUnknownAttempt || c.isOutstanding()),
		RetryAfter:     failure.RetryAfter,
		Staleness:      failure.Staleness,
		Delivery:       c.Delivery,
		cause:          cause,
	}
}

// startAttempt sends call to the best endpoint, or makes it wait for one.
func (c *Client) startAttempt(call *call, now time.Duration) {
	call.refusers = [maxRefusalCount]*endpoint{}
	e := c.selectEndpoint(call, nil, now)
	if e == nil {
		c.unrouted = append(c.unrouted, attempt{call: call, startedAt: now})
		return
	}
	c.enqueueCall(e, call, false, now)
	// A lone request leaves at once. In a steady flow the monitor flushes one batch per tick.
	if c.inFlightCount == 1 || now-c.lastFlushAt >= 2*tickInterval || e.countUnsent() >= maxBatchCount {
		c.flushEndpoint(e, now)
	}
}

// endAttempt handles the end of call on e without a result. When no other
// endpoint has it, the call is retried or fails.
func (c *Client) endAttempt(e *endpoint, call *call, failure *txn.Error, now time.Duration) {
	call.outstanding[slices.Index(call.outstanding[:], e)] = nil
	call.hasUnknownAttempt = call.hasUnknownAttempt || failure.IsOutcomeUnknown()
	call.lastEndpoint = e
	c.wakeMonitor()
	if failure.Code == txn.CodeUnavailable {
		e.penalizedUntil = now + unavailablePenalty
	}
	if call.isFinished || slices.ContainsFunc(call.outstanding[:], func(other *endpoint) bool { return other != nil && !other.isOverdue() }) {
		return
	}
	if failure.Code == txn.CodeUnavailable {
		c.redirectCall(call, e, now)
	}
	if !call.isOutstanding() {
		c.scheduleRetry(call, failure, now)
	}
}

// redirectCall sends a call that e has refused to another usable endpoint, if there is
// one. That takes no backoff, attempt or retry token.
func (c *Client) redirectCall(call *call, e *endpoint, now time.Duration) {
	if call.redirectCount >= max(len(c.endpoints), maxRefusalCount) {
		return
	}
	if !e.isUnavailable {
		index := slices.Index(call.refusers[:], nil)
		if index < 0 {
			return
		}
		call.refusers[index] = e
	}
	isCandidate := func(other *endpoint) bool { return other.isUsable(now) && !slices.Contains(call.refusers[:], other) }
	if target := c.selectEndpoint(call, isCandidate, now); target != nil {
		call.redirectCount++
		call.RetryCount++
		c.enqueueCall(target, call, false, now)
		sendSignal(target.senderSignal)
	}
}

func (c *Client) scheduleRetry(call *call, failure *txn.Error, now time.Duration) {
	attemptCount := 1 + call.RetryCount - call.redirectCount
	if !isRetryableCode(ErrorCode(failure.Code)) || attemptCount >= c.options.MaxAttempts || !c.retryBudget.takeToken() {
		c.failCall(call, failure, nil)
		return
	}
	jitter := rand.N(c.options.MaxBackoff - c.options.MinBackoff + 1)
	call.retryAt = now + max(c.options.MinBackoff, failure.RetryAfter) + jitter
	heap.Push(&c.retries, call)
}

// completeCall ends call with result, unless it has already ended.
func (c *Client) completeCall(call *call, result *Result) {
	if !call.isFinished {
		result.Delivery = call.Delivery
		call.result = result
		c.finishCall(call)
	}
}

// failCall ends call with an error, unless it has already ended.
func (c *Client) failCall(call *call, failure *txn.Error, cause error) {
	if !call.isFinished {
		call.err = call.newError(failure, cause)
		c.recordFailure(call, ErrorCode(failure.Code), cause)
		c.finishCall(call)
	}
}

func (c *Client) finishCall(call *call) {
	c.inFlightCount--
	c.totals.addCalls(-1, -int64(len(call.body)))
	call.isFinished, call.body = true, nil
	c.queueCallback(call)
}

// queueCallback makes the callback of call run when the mutex is released.
func (c *Client) queueCallback(call *call) {
	if c.firstFinished == nil {
		c.firstFinished = call
	} else {
		c.lastFinished.nextFinished = call
	}
	c.lastFinished = call
}

// retryHeap orders calls by retryAt.
type retryHeap []*call

func (h retryHeap) Len() int           { return len(h) }
func (h retryHeap) Less(i, j int) bool { return h[i].retryAt < h[j].retryAt }
func (h retryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *retryHeap) Push(element any)  { *h = append(*h, element.(*call)) }

func (h *retryHeap) Pop() any {
	lastIndex := len(*h) - 1
	call := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return call
}

// budget is a token bucket that requests fill, so that the extra sends that it
// pays for stay a fraction of the load.
type budget struct{ tokens, tokensPerRequest, maxTokens float64 }

func newBudget(tokensPerRequest, maxTokens float64) budget {
	return budget{tokens: maxTokens, tokensPerRequest: tokensPerRequest, maxTokens: maxTokens}
}

func (b *budget) addRequest() { b.tokens = min(b.tokens+b.tokensPerRequest, b.maxTokens) }

func (b *budget) hasToken() bool { return b.tokens >= 1 }

func (b *budget) takeToken() bool {
	if !b.hasToken() {
		return false
	}
	b.tokens--
	return true
}
