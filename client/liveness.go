package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// maxTransferTimePerByte, with connectionTimeout, gives a value of 1 MiB the 10 s that a node allows for its transfer.
const maxTransferTimePerByte = 7 * time.Second / (1 << 20)

// getPongTimeout adds the transfer time of the calls ahead of the ping to connectionTimeout,
// up to Options.AttemptTimeout. Socket buffers and proxies hide the progress of that transfer.
func (c *Client) getPongTimeout(e *endpoint) time.Duration {
	byteCount := e.bytesBeforePing
	if e.isPingUnsent { // The sender is blocked, and both counts still refer to the previous ping.
		byteCount += e.bytesAfterPing
	}
	transferTime := time.Duration(byteCount) * maxTransferTimePerByte
	return max(connectionTimeout, min(connectionTimeout+transferTime, c.options.AttemptTimeout))
}

// getKeepaliveParameters makes gRPC close a dropped connection that carries no calls, which
// detectDroppedConnection misses. Time exceeds the interval of those pings, so a session with one stream sends no others.
func (c *Client) getKeepaliveParameters() keepalive.ClientParameters {
	return keepalive.ClientParameters{Time: idlePingInterval + 2*idleTickInterval, Timeout: max(connectionTimeout, c.options.AttemptTimeout)}
}

// connectionActivity describes one of the connections of an endpoint.
type connectionActivity struct {
	lastReadAt     atomic.Int64 // A time.Duration.
	isReplyAwaited atomic.Bool  // No byte has arrived since the last send.
	// maxMessageBytes is the size of the largest message since the last tick of detectDroppedConnection.
	maxMessageBytes atomic.Int64
}

func (a *connectionActivity) recordSend(byteCount int) {
	if int64(byteCount) > a.maxMessageBytes.Load() {
		a.maxMessageBytes.Store(int64(byteCount))
	}
	a.isReplyAwaited.Store(true)
}

// recordRead returns the new lastReadAt.
func (a *connectionActivity) recordRead(now time.Duration) int64 {
	a.lastReadAt.Store(int64(now))
	a.isReplyAwaited.Store(false)
	return int64(now)
}

// detectDroppedConnection returns an error when channel has fallen silent while other connections of e receive, which hides
// that from the session's pings. It counts its own ticks, so that a pause of this process counts against no connection.
func (c *Client) detectDroppedConnection(ctx context.Context, e *endpoint, channel *grpc.ClientConn, activity *connectionActivity) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticks := time.Tick(idleTickInterval)
	var timeout, transferTime time.Duration // A probe may queue behind a message for transferTime.
	for previousReadAt, silentTime := int64(0), time.Duration(0); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		transferTime = max(transferTime-idleTickInterval, time.Duration(activity.maxMessageBytes.Swap(0))*maxTransferTimePerByte)
		switch readAt := activity.lastReadAt.Load(); {
		case readAt != previousReadAt:
			previousReadAt, silentTime = readAt, 0
		case silentTime > 0 && silentTime >= timeout:
			return fmt.Errorf("%w within %v on one of several connections", errNoMessage, timeout)
		case silentTime > 0:
			silentTime += idleTickInterval
		case activity.isReplyAwaited.Load() && e.lastReadAt.Load() > readAt:
			silentTime, timeout = idleTickInterval, c.getKeepaliveParameters().Timeout+transferTime.Truncate(idleTickInterval)
			// A call may rightly wait longer, but this has a response at once. Even an error proves that the connection works.
			probes.Go(func() { _, _ = pb.NewForestampClient(channel).GetNode(ctx, &pb.GetNodeRequest{}) })
		}
	}
}

// isReceiving reports whether a pong may be queued behind a message that is arriving or being handled.
func (e *endpoint) isReceiving(now time.Duration) bool {
	return e.receivingCount.Load() > 0 || now-time.Duration(e.lastReadAt.Load()) < connectionTimeout
}

// observedCredentials calls onRead whenever one of its connections receives bytes.
type observedCredentials struct {
	credentials.TransportCredentials
	onRead func()
}

func (c observedCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.TransportCredentials.ClientHandshake(ctx, authority, &observedConn{conn, c.onRead})
}

func (c observedCredentials) Clone() credentials.TransportCredentials {
	return observedCredentials{c.TransportCredentials.Clone(), c.onRead}
}

type observedConn struct {
	net.Conn
	onRead func()
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.onRead()
	}
	return byteCount, err
}
