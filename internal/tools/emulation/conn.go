package emulation

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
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
	delayed := &delayedConn{Conn: conn, rtt: rtt, alarm: alarm}
	delayed.drained.L = &delayed.mutex
	go delayed.forwardWrites()
	return delayed, nil
}

type delayedWrite struct {
	dueAt     time.Duration
	byteCount int
}

// delayedConn wakes its goroutine once per write: Write arms the alarm on which it waits.
type delayedConn struct {
	net.Conn
	rtt   time.Duration
	alarm *hrtimer.Alarm

	mutex   sync.Mutex
	drained sync.Cond
	writes  []delayedWrite // The alarm is armed for the first.
	data    bytes.Buffer   // The bytes of writes.
	err     error          // Of all later writes.
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.writes) == maxDelayedWrites {
		c.drained.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	if c.writes = append(c.writes, delayedWrite{hrtimer.Now() + c.rtt, len(data)}); len(c.writes) == 1 {
		c.alarm.Reset(c.rtt)
	}
	return c.data.Write(data)
}

func (c *delayedConn) forwardWrites() {
	var due []byte
	for c.alarm.Wait() {
		due = c.appendDueBytes(due[:0])
		if _, err := c.Conn.Write(due); err != nil {
			c.setError(err)
			return
		}
	}
}

func (c *delayedConn) appendDueBytes(due []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, dueCount := hrtimer.Now(), 0
	for ; dueCount < len(c.writes) && c.writes[dueCount].dueAt <= now; dueCount++ {
		due = append(due, c.data.Next(c.writes[dueCount].byteCount)...)
	}
	if c.writes = slices.Delete(c.writes, 0, dueCount); len(c.writes) > 0 {
		c.alarm.Reset(c.writes[0].dueAt - now)
	}
	c.drained.Broadcast()
	return due
}

func (c *delayedConn) setError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = cmp.Or(c.err, err)
	c.drained.Broadcast()
}

func (c *delayedConn) Close() error {
	c.setError(net.ErrClosed)
	c.alarm.Close()
	return c.Conn.Close()
}
