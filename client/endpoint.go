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
	// Pings measure a node's delay, also while it gets no calls. A client sends at
	// most one per requestsPerProbe requests, so that many idle clients cost nothing.
	minProbeInterval = 25 * time.Millisecond
	requestsPerProbe = 4
)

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

	attemptQueue
	unsent []outgoingCall
	delays

	lastHeardAt                 time.Duration
	isPingUnsent, isPongAwaited bool
	lastPingAt                  time.Duration
	requestCountAtPing          int // Client.requestCount at lastPingAt.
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
		for _, isAvoided := range [...]bool{
			e.isOverdue(), e == call.lastEndpoint, now < e.penalizedUntil, e.isLagging, e.isStalled(), e.isSlow, e.isDiscovered,
		} {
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
	tag := e.addAttempt(call, isHedge, now)
	e.unsent = append(e.unsent, outgoingCall{apicodec.Call{Tag: tag, Hedge: isHedge, Request: call.body}, call.RequestID})
}

// flushEndpoint sends the batch of e and moves on to the next endpoint.
func (c *Client) flushEndpoint(e *endpoint, now time.Duration) {
	c.probeEndpoint(e, now)
	sendSignal(e.senderSignal)
	c.lastFlushAt = now
	if c.endpoints[c.currentIndex] == e {
		c.currentIndex = (c.currentIndex + 1) % len(c.endpoints)
	}
}

// probeEndpoint pings e if its delay is due to be measured again.
func (c *Client) probeEndpoint(e *endpoint, now time.Duration) {
	if now-e.lastPingAt >= minProbeInterval && c.requestCount-e.requestCountAtPing >= requestsPerProbe*len(c.endpoints) {
		e.sendPing(c.requestCount, now)
	}
}

func (e *endpoint) sendPing(requestCount int, now time.Duration) {
	if e.isConnected && !e.isPongAwaited {
		e.isPingUnsent, e.isPongAwaited, e.lastPingAt, e.requestCountAtPing = true, true, now, requestCount
		sendSignal(e.senderSignal)
	}
}

// endAttempts ends the attempts on e that were sent by maxSentAt, with an unknown outcome.
func (c *Client) endAttempts(e *endpoint, maxSentAt time.Duration, message string, now time.Duration) {
	failure := &txn.Error{Code: CodeUnknown, Message: message}
	for len(e.attempts) > 0 && e.attempts[0].sentAt <= maxSentAt {
		c.endAttempt(e, e.takeAttempt(e.firstTag), failure, now)
	}
}
