package client

import (
	"container/heap"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// tickInterval is the resolution of batching, timeouts and hedging.
	// Each message costs several thread wake-ups at both ends; see journal/interfaces.md.
	tickInterval     = 2 * time.Millisecond
	idleTickInterval = time.Second

	// A stream that has been quiet for this long gets a ping, which finds a paused
	// node or a dead connection and refreshes the cluster time.
	busyPingInterval = 250 * time.Millisecond
	idlePingInterval = 10 * time.Second
	// connectionTimeout bounds a TCP connect, the first handshake, and the wait for a pong while no message is in transit.
	connectionTimeout = 3 * time.Second
)

// runMonitor does all time-driven work.
func (c *Client) runMonitor() {
	timer := time.NewTimer(idleTickInterval)
	defer timer.Stop()
	for {
		c.mutex.Lock()
		timer.Reset(c.runTick(c.getTime()))
		c.unlockAndNotify()

		select {
		case <-timer.C:
		case <-c.monitorSignal:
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

// runTick advances to now and returns the time until the next tick.
func (c *Client) runTick(now time.Duration) time.Duration {
	c.isMonitorIdle = false
	c.updateRegions()
	c.addStreams(now)
	c.discoverReplicas()
	c.briefStalls.expireLags(now)
	// After a late tick, lag is measured as of the previous one: if this process
	// was not running, the receivers have had no time to read what has arrived.
	measuredAt := now
	if now-c.lastTickAt >= 2*tickInterval {
		measuredAt = c.lastTickAt
	}
	for _, e := range c.endpoints {
		if !e.isConnected {
			continue
		}
		if e.receivingCount.Load() == 0 {
			c.measureLag(e, measuredAt)
		}
		e.updateSlowness()
	}
	c.lastTickAt = now
	for _, e := range c.endpoints {
		if e.isConnected {
			c.checkEndpoint(e, now)
		} else {
			c.requestRedial(e, now)
		}
	}
	for len(c.retries) > 0 && c.retries[0].retryAt <= now {
		if call := heap.Pop(&c.retries).(*call); !call.isFinished {
			call.RetryCount++
			c.startAttempt(call, now)
		}
	}
	c.routeWaitingCalls(now)
	for _, e := range c.endpoints {
		if e.countUnsent() > 0 {
			c.flushEndpoint(e, now)
		}
	}
	interval := max(c.getNextEventTime(now)-now, tickInterval)
	c.isMonitorIdle = interval > tickInterval
	c.queueRefusals()
	return interval
}

// getNextEventTime returns when the monitor may next have work, unless a new call
// or an error wakes it. Calls that only wait for their results need no ticks.
func (c *Client) getNextEventTime(now time.Duration) time.Duration {
	switch {
	case len(c.refused) > 0: // Their callbacks may submit again, which must not wake the monitor at once.
		return now
	case c.inFlightCount == 0:
		return now + idleTickInterval
	case len(c.unrouted) > 0:
		return now
	}
	next := now + busyPingInterval/2
	if len(c.retries) > 0 {
		next = min(next, c.retries[0].retryAt)
	}
	for _, e := range c.endpoints {
		if e.outstandingCount == 0 {
			continue
		}
		if e.isPongAwaited || e.findUnstampedAttempt() != nil {
			return now
		}
		next = min(next, e.attempts[0].startedAt+c.options.AttemptTimeout)
		if attempt := e.findNextResult(); attempt != nil {
			next = min(next, attempt.dueAt+avoidLag)
		}
	}
	return next
}

func (c *Client) checkEndpoint(e *endpoint, now time.Duration) {
	if maxStartedAt := now - c.options.AttemptTimeout; len(e.attempts) > 0 && e.attempts[0].startedAt <= maxStartedAt {
		c.endAttempts(e, maxStartedAt, fmt.Sprintf("no reply from %s within %v", e.address, c.options.AttemptTimeout), now)
	}
	if (e.isOverdue() || e.isSuspect) && !c.options.DisableHedging {
		c.hedgeAttempts(e, now)
	}
	switch quietTime := now - max(e.lastPingAt, e.lastHeardAt); {
	case e.isPongAwaited && quietTime >= c.getPongTimeout(e) && !e.isReceiving(now):
		e.session.disconnect(errConnectionTimeout)
	case quietTime >= idlePingInterval, e.outstandingCount > 0 && min(quietTime, now-e.attempts[0].startedAt) >= busyPingInterval,
		e.isUnavailable && c.inFlightCount > 0 && quietTime >= busyPingInterval:
		e.sendPing(c.requestCount, now)
	case e.isAvoided() || e.isSecondary() && !e.isFallback:
		c.probeEndpoint(e, minProbeInterval, now)
	case e.region.isRemote():
		c.probeEndpoint(e, busyPingInterval, now)
	}
}

// routeWaitingCalls sends the calls that wait for a connection, or ends their
// attempts at the deadline.
func (c *Client) routeWaitingCalls(now time.Duration) {
	var failure *txn.Error
	for len(c.unrouted) > 0 {
		oldest := c.unrouted[0]
		e := c.selectEndpoint(oldest.call, nil, now)
		switch {
		case oldest.call.isFinished:
		case e != nil:
			c.enqueueCall(e, oldest.call, false, now)
			if e.countUnsent() >= maxBatchCount {
				c.flushEndpoint(e, now)
			}
		case now-oldest.startedAt < c.options.AttemptTimeout:
			return
		default:
			if failure == nil {
				failure = &txn.Error{Code: txn.CodeUnavailable, Message: fmt.Sprintf("no connection within %v", c.options.AttemptTimeout)}
				if _, err := c.getConnectionState(); err != nil {
					failure.Message += ": " + err.Error()
				}
			}
			c.scheduleRetry(oldest.call, failure, now)
		}
		c.unrouted[0], c.unrouted = attempt{}, c.unrouted[1:]
	}
}
