package client

import (
	"context"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// timeRefreshTimeout bounds the wait for a fresh cluster time, after which the last estimate is used.
const timeRefreshTimeout = time.Second

// timeEstimate is what the client knows of the cluster time of one node.
type timeEstimate struct {
	// clockOffset is the node's cluster time minus Client.getTime.
	clockOffset time.Duration
	// isOffsetConfirmed is set if the node was available when it reported clockOffset.
	isOffsetConfirmed bool
}

// recordClusterTime updates the estimate of e. A message may have waited for any time, as in a pause of
// this process, so it gives only a lower bound. A pong, which follows its ping, also gives an upper one.
func (c *Client) recordClusterTime(e *endpoint, header apicodec.Header, now time.Duration) {
	switch {
	case !e.isOffsetConfirmed:
		e.clockOffset, e.isOffsetConfirmed = header.ClusterTime-now, !header.IsUnavailable
	case header.IsUnavailable: // Its time may include a step of its monotonic clock.
	case header.Pong && e.isPongAwaited:
		e.clockOffset = max(min(e.clockOffset, header.ClusterTime-e.lastPingAt), header.ClusterTime-now)
	default:
		e.clockOffset = max(e.clockOffset, header.ClusterTime-now)
	}
	if !header.IsUnavailable && now+e.clockOffset-header.ClusterTime > maxIDSkew {
		e.sendPing(c.requestCount, now)
	}
	if c.messageReceived != nil {
		close(c.messageReceived)
		c.messageReceived = nil
	}
}

// waitForClusterTime returns the time for an ID that the client cannot replace later.
func (c *Client) waitForClusterTime(ctx context.Context) (time.Duration, error) {
	minHeardAt, timeout := c.getTime()-busyPingInterval, time.After(timeRefreshTimeout)
	for {
		if err := c.WaitUntilConnected(ctx); err != nil {
			return 0, err
		}
		clusterTime, refreshed, ok := c.findClusterTime(minHeardAt)
		if !ok { // Every connected node is starting, and reports its own wall clock.
			select {
			case <-time.After(busyPingInterval):
			case <-ctx.Done():
				return 0, fmt.Errorf("no node knows the cluster time yet: %w", ctx.Err())
			}
			minHeardAt, timeout = c.getTime()-busyPingInterval, time.After(timeRefreshTimeout)
			continue
		}
		if refreshed == nil || timeout == nil {
			return clusterTime, nil
		}
		select {
		case <-refreshed:
		case <-timeout:
			timeout = nil
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// findClusterTime returns the best estimate, if a connected endpoint has been available. Unless an available node
// has been heard since minHeardAt, it pings those that have not, and refreshed signals the next message.
func (c *Client) findClusterTime(minHeardAt time.Duration) (clusterTime time.Duration, refreshed <-chan struct{}, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	for _, e := range c.endpoints {
		if e.isConnected && !e.isUnavailable && e.lastHeardAt >= minHeardAt {
			return now + e.clockOffset, nil, true
		}
	}
	for _, e := range c.endpoints {
		if e.isConnected && e.isOffsetConfirmed {
			clusterTime, ok = now+e.clockOffset, true
		}
		if e.isConnected && e.lastHeardAt < minHeardAt {
			if e.sendPing(c.requestCount, now); c.messageReceived == nil {
				c.messageReceived = make(chan struct{})
			}
			refreshed = c.messageReceived
		}
	}
	return clusterTime, refreshed, ok
}

// convertIDRefusal returns failure, the reply of a node at clusterTime. If that refuses the time in
// an ID that the client may still replace, it returns a retryable error instead.
func (c *call) convertIDRefusal(failure *txn.Error, clusterTime time.Duration) *txn.Error {
	isAhead := failure.Code == txn.CodeInvalid && c.RequestID.GetCreationTime()-clusterTime > maxIDSkew
	if c.hasUnknownAttempt || !isAhead && !failure.IsNotAttempted {
		return failure
	}
	c.isIDRefused = true
	return &txn.Error{Code: txn.CodeUnavailable, Message: "the client's estimate of the cluster time was wrong; the call had no effect"}
}
