package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// maxBatchCount is the size at which a batch is sent before the next tick.
	maxBatchCount = 256
	// maxIDSkew is the distance from the cluster time at which an ID is replaced.
	maxIDSkew = 10 * time.Second
)

// attempt is one send of a call. Its call is nil once it has ended.
type attempt struct {
	call     *call
	deadline time.Duration
}

// outgoingCall is an attempt that awaits the sending goroutine.
type outgoingCall struct {
	apicodec.Call
	id RequestID
}

// endpoint is one node. Client.mutex guards all but its first three fields.
type endpoint struct {
	address      string
	senderSignal chan struct{}
	// isReceiving is set while a message is handled, during which none is read.
	isReceiving atomic.Bool

	// isDiscovered marks a standby that Options.Endpoints does not list.
	isDiscovered  bool
	connectionErr error
	connectionState
}

// connectionState is the part of an endpoint that lasts for one stream.
type connectionState struct {
	isConnected bool
	disconnect  context.CancelCauseFunc
	node        apicodec.Node
	// clockOffset is the node's cluster time minus Client.getTime.
	clockOffset    time.Duration
	penalizedUntil time.Duration

	// attempts[i] has tag firstTag+i. All have the same timeout, so they are also
	// in order of deadline.
	attempts         []attempt
	firstTag         uint64
	outstandingCount int
	unsent           []outgoingCall

	liveness
}

func newEndpoint(address string) *endpoint {
	return &endpoint{address: address, senderSignal: make(chan struct{}, 1)}
}

// selectEndpoint returns the connected endpoint that should get call next and
// does not have it, or nil. Among equals it prefers the one that collects the
// current batch, so that batches are few and large.
func (c *Client) selectEndpoint(call *call, now time.Duration) *endpoint {
	bestIndex, bestCost := -1, 0
	for offset := range c.endpoints {
		index := (c.currentIndex + offset) % len(c.endpoints)
		e := c.endpoints[index]
		if !e.isConnected || slices.Contains(call.outstanding[:], e) {
			continue
		}
		cost := 0
		for _, isAvoided := range [...]bool{e.isSilent, e == call.lastEndpoint, now < e.penalizedUntil, e.isDiscovered} {
			if cost *= 2; isAvoided {
				cost++
			}
		}
		if bestIndex < 0 || cost < bestCost {
			bestIndex, bestCost = index, cost
		}
		if cost == 0 {
			break
		}
	}
	if bestIndex < 0 {
		return nil
	}
	if call.lastEndpoint == nil && !call.isOutstanding() {
		c.currentIndex = bestIndex
	}
	return c.endpoints[bestIndex]
}

// enqueueCall makes call outstanding on e. It is sent at the next flush.
func (c *Client) enqueueCall(e *endpoint, call *call, isHedge bool, now time.Duration) {
	// A node that has just started may report a wrong cluster time and refuse the
	// call. Replacing the ID is safe as long as no send of it can have an effect.
	clusterTime := now + e.clockOffset
	if !call.hasUnknownAttempt && !call.isOutstanding() &&
		(call.RequestID == RequestID{} || (clusterTime-call.RequestID.GetCreationTime()).Abs() > maxIDSkew) {
		call.RequestID = txn.NewRequestID(time.Unix(0, int64(clusterTime)), rand.Uint64(), rand.Uint64())
	}
	if call.FirstEndpoint == "" {
		call.FirstEndpoint = e.address
	}
	call.outstanding[slices.Index(call.outstanding[:], nil)] = e
	tag := e.firstTag + uint64(len(e.attempts))
	e.attempts = append(e.attempts, attempt{call: call, deadline: now + c.options.AttemptTimeout})
	e.unsent = append(e.unsent, outgoingCall{apicodec.Call{Tag: tag, Hedge: isHedge, Request: call.body}, call.RequestID})
	e.outstandingCount++
	e.unacknowledgedBytes += len(call.body)
}

// flushEndpoint sends the batch of e and moves on to the next endpoint.
func (c *Client) flushEndpoint(e *endpoint, now time.Duration) {
	sendSignal(e.senderSignal)
	if !e.isAwaited {
		e.isAwaited, e.awaitedAt = true, now
	}
	c.lastFlushAt = now
	if c.endpoints[c.currentIndex] == e {
		c.currentIndex = (c.currentIndex + 1) % len(c.endpoints)
	}
}

// takeAttempt ends the attempt with tag and returns its call, or nil if it has
// already ended.
func (e *endpoint) takeAttempt(tag uint64) *call {
	index := tag - e.firstTag
	if index >= uint64(len(e.attempts)) || e.attempts[index].call == nil {
		return nil
	}
	call := e.attempts[index].call
	e.attempts[index].call = nil
	e.outstandingCount--
	for len(e.attempts) > 0 && e.attempts[0].call == nil {
		e.attempts = e.attempts[1:]
		e.firstTag++
	}
	return call
}

// endAttempts ends the attempts on e whose deadline is at most maxDeadline, with
// an unknown outcome.
func (c *Client) endAttempts(e *endpoint, maxDeadline time.Duration, message string, now time.Duration) {
	failure := &txn.Error{Code: CodeUnknown, Message: message}
	for len(e.attempts) > 0 && e.attempts[0].deadline <= maxDeadline {
		c.endAttempt(e, e.takeAttempt(e.firstTag), failure, now)
	}
}
