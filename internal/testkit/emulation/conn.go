package emulation

import (
	"bytes"
	"context"
	"net"
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

// maxDelayedWrites bounds the writes in flight on a connection; Write blocks at it.
const maxDelayedWrites = 256

// NewDialer returns a TCP dialer for grpc.WithContextDialer whose connections
// have the additional round trip rtt.
func NewDialer(rtt time.Duration) func(ctx context.Context, address string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil || rtt <= 0 {
			return conn, err
		}
		return AddRTT(conn, rtt)
	}
}

// AddRTT wraps conn so that every request and response exchange takes rtt
// longer. It delays writes by the whole of rtt and reads not at all, which
// needs half as many wake-ups as a symmetric delay. Close discards the writes
// in flight. On error it closes conn.
func AddRTT(conn net.Conn, rtt time.Duration) (net.Conn, error) {
	alarm, err := hrtimer.NewAlarm()
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	delayed := &delayedConn{Conn: conn, rtt: rtt, alarm: alarm, writes: make(chan delayedWrite, maxDelayedWrites)}
	delayed.ctx, delayed.cancel = context.WithCancelCause(context.Background())
	go delayed.forwardWrites()
	return delayed, nil
}

type delayedWrite struct {
	dueAt time.Duration
	data  []byte
}

type delayedConn struct {
	net.Conn
	rtt    time.Duration
	alarm  *hrtimer.Alarm
	writes chan delayedWrite
	ctx    context.Context // Its cause is the error of all later writes.
	cancel context.CancelCauseFunc
}

func (c *delayedConn) Write(data []byte) (int, error) {
	if c.ctx.Err() == nil {
		select {
		case c.writes <- delayedWrite{hrtimer.Now() + c.rtt, bytes.Clone(data)}:
			return len(data), nil
		case <-c.ctx.Done():
		}
	}
	return 0, context.Cause(c.ctx)
}

func (c *delayedConn) forwardWrites() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case write := <-c.writes:
			if remaining := write.dueAt - hrtimer.Now(); remaining > 0 {
				c.alarm.Reset(remaining)
				if !c.alarm.Wait() {
					return
				}
			}
			if _, err := c.Conn.Write(write.data); err != nil {
				c.cancel(err)
				return
			}
		}
	}
}

func (c *delayedConn) Close() error {
	c.cancel(net.ErrClosed)
	c.alarm.Close()
	return c.Conn.Close()
}
