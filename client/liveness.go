package client

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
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

// getKeepaliveParameters makes gRPC close one silent connection, which the session's pings miss while its other
// streams answer. Time exceeds the interval of those pings, so a session with one stream sends no others.
func (c *Client) getKeepaliveParameters() keepalive.ClientParameters {
	return keepalive.ClientParameters{Time: idlePingInterval + 2*idleTickInterval, Timeout: max(connectionTimeout, c.options.AttemptTimeout)}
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
