package client

import (
	"container/heap"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// tickInterval is the resolution of batching, timeouts and silence detection.
	// Each message costs several thread wake-ups at both ends; see journal/interfaces.md.
	tickInterval     = 2 * time.Millisecond
	idleTickInterval = time.Second

	// Pings measure the round trip, find dead connections and, on an idle stream,
	// refresh the cluster time.
	busyPingInterval = 250 * time.Millisecond
	idlePingInterval = 10 * time.Second
	// connectionTimeout bounds the opening of a stream and the wait for a pong.
	connectionTimeout = 3 * time.Second
)

// runMonitor does all time-driven work.
func (c *Client) runMonitor() {
	timer := time.NewTimer(idleTickInterval)
	defer timer.Stop()
	var lastTickAt time.Duration
	for {
		c.mutex.Lock()
		now := c.getTime()
		c.runTick(now-lastTickAt, now)
		lastTickAt = now
		c.isMonitorIdle = c.inFlightCount == 0
		if c.isMonitorIdle {
			timer.Reset(idleTickInterval)
		} else {
			timer.Reset(tickInterval)
		}
		c.unlockAndNotify()

		select {
		case <-timer.C:
		case <-c.monitorSignal:
			lastTickAt = c.getTime()
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *Client) wakeMonitor() {
	if c.isMonitorIdle {
		c.isMonitorIdle = false
		sendSignal(c.monitorSignal)
	}
}

// runTick advances to now; elapsed is the time since the last tick.
func (c *Client) runTick(elapsed, now time.Duration) {
	// A late tick means that this process was not running, which says nothing about the nodes.
	elapsed = min(elapsed, 2*tickInterval)
	for _, e := range c.endpoints {
		if e.isConnected {
			c.checkEndpoint(e, elapsed, now)
		}
	}
	for len(c.retries) > 0 && c.retries[0].retryAt <= now {
		if call := heap.Pop(&c.retries).(*call); !call.isFinished {
			call.RetryCount++
			c.startAttempt(call, now)
		}
	}
	c.routeWaitingCalls(now)
	c.flushEndpoints(now)
}

func (c *Client) flushEndpoints(now time.Duration) {
	for _, e := range c.endpoints {
		// A ping can take a batch along before it is flushed.
		if len(e.unsent) > 0 || e.outstandingCount > 0 && !e.isAwaited {
			c.flushEndpoint(e, now)
		}
	}
}

func (c *Client) checkEndpoint(e *endpoint, elapsed, now time.Duration) {
	if len(e.attempts) > 0 && e.attempts[0].deadline <= now {
		c.endAttempts(e, now, fmt.Sprintf("no reply from %s within %v", e.address, c.options.AttemptTimeout), now)
	}
	c.detectSilence(e, elapsed, now)
	if e.isSilent && !c.options.DisableHedging {
		c.hedgeAttempts(e, now)
	}
	switch sincePing := now - e.lastPingAt; {
	case e.isPongAwaited && min(sincePing, now-e.lastHeardAt) >= connectionTimeout && !e.isReceiving.Load():
		e.disconnect(errConnectionTimeout)
	case sincePing >= idlePingInterval, sincePing >= busyPingInterval && e.outstandingCount > 0:
		e.sendPing(now)
	}
}

// routeWaitingCalls sends the calls that wait for a connection, or ends their
// attempts at the deadline.
func (c *Client) routeWaitingCalls(now time.Duration) {
	var failure *txn.Error
	for len(c.unrouted) > 0 {
		oldest := c.unrouted[0]
		e := c.selectEndpoint(oldest.call, now)
		switch {
		case oldest.call.isFinished:
		case e != nil:
			c.enqueueCall(e, oldest.call, false, now)
			if len(e.unsent) >= maxBatchCount {
				c.flushEndpoint(e, now)
			}
		case oldest.deadline > now:
			return
		default:
			if failure == nil {
				failure = &txn.Error{Code: CodeUnavailable, Message: fmt.Sprintf("no connection within %v", c.options.AttemptTimeout)}
				if _, err := c.getConnectionState(); err != nil {
					failure.Message += ": " + err.Error()
				}
			}
			c.scheduleRetry(oldest.call, failure, now)
		}
		c.unrouted[0], c.unrouted = attempt{}, c.unrouted[1:]
	}
}
