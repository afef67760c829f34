package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

// A restarted node may have thousands of clients, whose TLS handshakes take seconds of CPU time. A client therefore backs
// off, unless its calls have a use for the node. The rate of redials then follows the load, and not the number of clients.

const (
	// minRedialDelay is also the mean interval of the redials that requestRedial causes.
	minRedialDelay = 100 * time.Millisecond
	maxRedialDelay = 8 * time.Second
	// requestsPerRedial is the number of requests that ends a backoff while another node takes them.
	requestsPerRedial = 8
	// maxHandshakeTimeoutShift keeps the handshake's timeout within the 20 s that gRPC allows.
	maxHandshakeTimeoutShift = 2
)

// dialEndpoint returns a connection to e. Options.Dialer may include a slow lookup or a proxy's handshake, so its timeout grows too.
func (c *Client) dialEndpoint(ctx context.Context, e *endpoint) (net.Conn, error) {
	if c.options.Dialer == nil {
		return c.dialer.DialAddress(ctx, e.address, connectionTimeout)
	}
	timeout := e.getHandshakeTimeout()
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conn, err := c.options.Dialer(ctx, e.address)
	if err != nil && !time.Now().Before(deadline) { // A socket's deadline may expire before ctx.Err is set.
		err = fmt.Errorf("%w within %v: %w", errNoMessage, timeout, err)
	}
	return conn, err
}

// getHandshakeTimeout doubles with each handshake that has timed out. A node with a
// backlog of handshakes would otherwise finish only those whose client has left.
func (e *endpoint) getHandshakeTimeout() time.Duration {
	return connectionTimeout << min(e.handshakeTimeoutCount.Load(), maxHandshakeTimeoutShift)
}

// recordSessionEnd follows a session or a failed attempt to open one, while e.isConnected still tells which.
func (e *endpoint) recordSessionEnd(err error, requestCount int) {
	if e.requestCountAtFailure = requestCount; !e.isConnected && errors.Is(err, errNoMessage) {
		e.handshakeTimeoutCount.Add(1)
	} else {
		e.handshakeTimeoutCount.Store(0)
	}
	select {
	case <-e.redialSignal: // It was meant for the attempt that has ended.
	default:
	}
}

// requestRedial ends the backoff of e, which is disconnected, if the client is busy or its calls have no other local node.
// A discovered fallback keeps its backoff, because the client may have no route to it, or reject its certificate.
func (c *Client) requestRedial(e *endpoint, now time.Duration) {
	if e.isDiscovered && e.isFallback {
		return
	}
	if c.requestCount-e.requestCountAtFailure >= requestsPerRedial || c.inFlightCount > 0 && !slices.ContainsFunc(c.endpoints, func(other *endpoint) bool {
		return !other.isFallback && other.isUsable(now) && !other.isOverdue() && now >= other.penalizedUntil
	}) {
		sendSignal(e.redialSignal)
	}
}

// waitForRedial reports whether the Client is still open. Its delays count from startedAt, the
// start of the previous session or dial, so a session that has lasted is reopened at once.
func (c *Client) waitForRedial(e *endpoint, startedAt time.Time, delay time.Duration) bool {
	select {
	case <-time.After(delay - time.Since(startedAt)):
	case <-e.redialSignal:
	case <-c.ctx.Done():
	}
	select {
	case <-time.After(minRedialDelay/2 + rand.N(minRedialDelay) - time.Since(startedAt)):
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}
