package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// maxBatchCount is the size at which a batch is sent before the next tick.
	maxBatchCount = 256
	// callOverheadBytes is the tag, ID and timeout of an encoded call.
	callOverheadBytes = 56
	// maxIDSkew is the distance from the cluster time at which an ID is replaced.
	maxIDSkew = 10 * time.Second
	// Pings measure a node's delay, also while it gets no calls. A client sends at
	// most one per requestsPerProbe requests, so that many idle clients cost nothing.
	minProbeInterval = 25 * time.Millisecond
	requestsPerProbe = 4
)

// outgoingCall is an attempt that the sending goroutine has taken.
type outgoingCall struct {
	apicodec.Call
	id      RequestID
	timeout time.Duration // What remains of Options.AttemptTimeout.
}

// endpoint is one node. Client.mutex guards the fields from isDiscovered on.
type endpoint struct {
	address      string
	isFallback   bool
	senderSignal chan struct{}
	redialSignal chan struct{} // Ends the backoff; see requestRedial.
	// handshakeTimeoutCount counts the consecutive sessions that got no first message in time.
	handshakeTimeoutCount atomic.Int32
	// receivingCount counts the streams that handle a message, during which they read none.
	receivingCount atomic.Int32
	// lastReadAt is the time.Duration at which bytes last arrived, even of an incomplete message.
	lastReadAt atomic.Int64

	// isDiscovered marks a node that Options does not list: a standby, a replica in another region, or, with
	// isAdded, the node of a group that was added after init.
	isDiscovered, isAdded bool
	// mayHaveMoved is set from the reset of a listed endpoint's session until the next one opens or fails to.
	mayHaveMoved  bool
	connectionErr error
	// requestCountAtFailure is Client.requestCount at the end of the last session or dial.
	requestCountAtFailure int
	region                *region  // Nil until the first connection.
	replicaAddresses      []string // The last node.ReplicaAddresses, which outlast the session.
	connectionState

	unreportedLatencies []apicodec.Latency
}

// connectionState is the part of an endpoint that lasts for one session.
type connectionState struct {
	isConnected      bool
	session          session
	extraStreamCount int
	node             apicodec.Node
	timeEstimate
	penalizedUntil time.Duration
	// These are what the node last said.
	isUnavailable bool
	commitLatency time.Duration

	attemptQueue
	delays

	lastHeardAt                 time.Duration
	isPingUnsent, isPongAwaited bool
	lastPingAt                  time.Duration
	requestCountAtPing          int // Client.requestCount at lastPingAt.
	// The bytes of the calls that were sent between the last two pings, and after the last.
	bytesBeforePing, bytesAfterPing int
}

func newEndpoint(address string, isFallback bool) *endpoint {
	return &endpoint{address: address, isFallback: isFallback, senderSignal: make(chan struct{}, 1), redialSignal: make(chan struct{}, 1)}
}

// selectEndpoint returns the connected endpoint that should get call next, does not
// have it and passes the optional filter, or nil. Among equals it prefers the one
// that collects the current batch, so that batches are few and large.
func (c *Client) selectEndpoint(call *call, filter func(*endpoint) bool, now time.Duration) *endpoint {
	c.disconnectOtherClusters()
	bestIndex, bestCost, isStarting := -1, 0, c.isStarting(now)
	if isStarting && !c.cluster.hasRoutedCall.Load() { // Another endpoint may be about to name a different cluster.
		return nil
	}
	for offset := range c.endpoints {
		index := (c.currentIndex + offset) % len(c.endpoints)
		e := c.endpoints[index]
		if !e.isConnected || e.isFallback && isStarting || slices.Contains(call.outstanding[:], e) || filter != nil && !filter(e) ||
			e.isDiscovered && c.isClusterInDoubt() {
			continue
		}
		cost := convertToBit(!e.isUsable(now))*len(c.regions) + e.region.rank
		for _, isAvoided := range [...]bool{
			e.isSilent, e.repliesLate(), e.isOverdue(), e == call.lastEndpoint, now < e.penalizedUntil, e.isLagging, e.isStalled(), e.isSlow, e.isSecondary(),
		} {
			cost = 2*cost + convertToBit(isAvoided)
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
	c.cluster.hasRoutedCall.Store(true)
	return c.endpoints[bestIndex]
}

// enqueueCall makes call outstanding on e. It is sent at the next flush.
func (c *Client) enqueueCall(e *endpoint, call *call, isHedge bool, now time.Duration) {
	// A node that has just started may report a wrong cluster time and refuse the
	// call. Replacing the ID is safe as long as no send of it can have an effect.
	clusterTime := now + e.clockOffset
	if !call.hasUnknownAttempt && !call.isOutstanding() &&
		(call.RequestID == RequestID{} || call.isIDRefused || (clusterTime-call.RequestID.GetCreationTime()).Abs() > maxIDSkew) {
		call.RequestID, call.isIDRefused = newRequestID(clusterTime), false
	}
	if call.FirstEndpoint == "" {
		call.FirstEndpoint = e.address
	}
	call.outstanding[slices.Index(call.outstanding[:], nil)] = e
	e.addAttempt(call, isHedge, now)
}

// takeUnsent appends the calls of the next message for e to batch.
func (c *Client) takeUnsent(e *endpoint, batch []outgoingCall, now time.Duration) []outgoingCall {
	for byteCount := 0; byteCount < apicodec.BatchBytes; e.unsentTag++ {
		next := c.dropStaleAttempts(e, now)
		if next == nil {
			break
		}
		encoded := apicodec.Call{
			Tag: e.unsentTag, Hedge: next.isHedge, IsOriginalStamped: next.isOriginalStamped, Request: next.call.body,
			AcceptsCopy: next.isHedge && next.call.isReadOnly && next.call.isResultCopied, ReportsLatency: next.call.reportsLatency || next.isHedge,
		}
		batch = append(batch, outgoingCall{encoded, next.call.RequestID, next.startedAt + c.options.AttemptTimeout - now})
		byteCount += len(encoded.Request) + callOverheadBytes
		e.bytesAfterPing += len(encoded.Request)
	}
	return batch
}

// dropStaleAttempts returns the next attempt that is worth sending to e, or nil. It
// ends those whose call has finished, and those that have waited for half of their
// timeout. Under overload, a queue that sent each attempt just before its timeout
// would keep the node busy and complete none.
func (c *Client) dropStaleAttempts(e *endpoint, now time.Duration) *attempt {
	for {
		next := e.findUnsentAttempt()
		if next == nil || !next.call.isFinished && now-next.startedAt < c.options.AttemptTimeout/2 {
			return next
		}
		c.endAttempt(e, e.takeAttempt(e.unsentTag), errNotSent, now)
	}
}

// flushEndpoint sends the batch of e and moves on to the next endpoint.
func (c *Client) flushEndpoint(e *endpoint, now time.Duration) {
	c.probeEndpoint(e, minProbeInterval, now)
	sendSignal(e.senderSignal)
	c.lastFlushAt = now
	if c.endpoints[c.currentIndex] == e {
		c.currentIndex = (c.currentIndex + 1) % len(c.endpoints)
	}
}

// probeEndpoint pings e if its delay is due to be measured again.
func (c *Client) probeEndpoint(e *endpoint, interval, now time.Duration) {
	probedCount := e.region.connectedCount
	if e.region.isRemote() {
		probedCount = len(c.endpoints)
	}
	if now-e.lastPingAt >= interval && c.requestCount-e.requestCountAtPing >= requestsPerProbe*probedCount {
		e.sendPing(c.requestCount, now)
	}
}

func (e *endpoint) sendPing(requestCount int, now time.Duration) {
	if e.isConnected && !e.isPongAwaited {
		e.isPingUnsent, e.isPongAwaited, e.lastPingAt, e.requestCountAtPing = true, true, now, requestCount
		sendSignal(e.senderSignal)
	}
}

// endAttempts ends the attempts on e that started by maxStartedAt, with an unknown outcome.
func (c *Client) endAttempts(e *endpoint, maxStartedAt time.Duration, message string, now time.Duration) {
	failure := &txn.Error{Code: txn.CodeUnknown, Message: message}
	for len(e.attempts) > 0 && e.attempts[0].startedAt <= maxStartedAt {
		c.endAttempt(e, e.takeAttempt(e.firstTag), failure, now)
	}
}
