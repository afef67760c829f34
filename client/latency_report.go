package client

import (
	"context"
	"errors"
	"time"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// No node sees all of a request that was hedged or retried, or that waited in its socket. The client therefore
// adds its own measurements to the messages that it sends anyway, and the nodes' metrics and alerts use those.

// maxUnreportedCount bounds the latencies of an endpoint, and the failures, that wait for a message.
const maxUnreportedCount = 4096

// recordLatency must precede the completion of call by a result from e.
func (e *endpoint) recordLatency(call *call, now time.Duration) {
	if call.reportsLatency && !call.isFinished && len(e.unreportedLatencies) < maxUnreportedCount {
		e.unreportedLatencies = append(e.unreportedLatencies, apicodec.Latency{Duration: now - call.submittedAt, IsReadOnly: call.isReadOnly})
	}
}

// recordFailure counts call, which has just failed, unless its caller is the cause.
func (c *Client) recordFailure(call *call, code ErrorCode, cause error) {
	isClusterFailure := isRetryableCode(code) && (cause == nil || errors.Is(cause, context.DeadlineExceeded))
	if call.reportsLatency && isClusterFailure && len(c.unreportedFailures) < maxUnreportedCount {
		c.unreportedFailures = append(c.unreportedFailures, apicodec.Latency{Duration: apicodec.NoResultLatency, IsReadOnly: call.isReadOnly})
	}
}

// appendLatencies adds the measurements that wait for e, and the failures, to a message.
func (c *Client) appendLatencies(message []byte, e *endpoint) []byte {
	message = apicodec.AppendLatencies(apicodec.AppendLatencies(message, e.unreportedLatencies), c.unreportedFailures)
	e.unreportedLatencies, c.unreportedFailures = e.unreportedLatencies[:0], nil
	return message
}
