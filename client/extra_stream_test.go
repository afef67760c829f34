package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
)

func TestExtraStreamToAnotherClusterEndsTheSession(t *testing.T) {
	var addresses []string
	for _, clusterID := range []string{"first", "second"} {
		backend := &apitest.Backend{Identity: api.Identity{Name: "a", ClusterID: clusterID}, Handle: apitest.CommitCall}
		addresses = append(addresses, apitest.StartServer(t, apitest.Listen(t), backend).Address)
	}
	var dialCount atomic.Int32
	c, err := newDisconnectedClient(Options{Endpoints: []string{"listed:1"}, Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addresses[dialCount.Add(1)-1])
	}})
	require.NoError(t, err)
	defer c.Close()
	sessionErrors := make(chan error, 1)
	go func() { sessionErrors <- c.runSession(c.endpoints[0]) }()
	require.NoError(t, c.WaitUntilConnected(t.Context()))
	c.mutex.Lock()
	c.endpoints[0].session.addStream()
	c.mutex.Unlock()
	select {
	case err := <-sessionErrors:
		require.ErrorContains(t, err, `"second"`)
	case <-time.After(20 * time.Second):
		require.Fail(t, "the session has streams to two clusters")
	}
}

// blackHoleConn discards its writes while isDropping is set.
type blackHoleConn struct {
	net.Conn
	isDropping atomic.Bool
}

func (c *blackHoleConn) Write(data []byte) (int, error) {
	if c.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestBlackHoledStreamEndsWhileAnotherStreamAnswers(t *testing.T) {
	t.Parallel()
	server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: apitest.CommitCall})
	var lastConn atomic.Pointer[blackHoleConn]
	c, err := New(Options{Endpoints: []string{server.Address}, AttemptTimeout: time.Second, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		wrapped := &blackHoleConn{Conn: conn}
		lastConn.Store(wrapped)
		return wrapped, err
	}})
	require.NoError(t, err)
	defer c.Close()
	require.NoError(t, c.WaitUntilConnected(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			c.CommitAsync(NewTxn().Put("key", []byte("value")), func(*Result, error) {})
		}
	}()
	err = c.runStream(ctx, c.endpoints[0], func(apicodec.Header) { lastConn.Load().isDropping.Store(true) })
	require.NoError(t, ctx.Err(), "the stream is still open")
	require.ErrorIs(t, err, errNoMessage, "only the keepalive of gRPC has ended the stream, after 15 s")
}

// stallingConn delays its first write of over 1 KiB, as a slow link delays a large message.
type stallingConn struct {
	net.Conn
	stall      sync.Once
	hasResumed *atomic.Bool
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if len(data) > 1<<10 {
		c.stall.Do(func() {
			time.Sleep(6 * time.Second)
			c.hasResumed.Store(true)
		})
	}
	return c.Conn.Write(data)
}

func TestSlowUploadStaysOpenWhileAnotherStreamAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over 5 s")
	}
	t.Parallel()
	server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: apitest.CommitCall})
	var hasResumed atomic.Bool
	c, err := newDisconnectedClient(Options{Endpoints: []string{server.Address}, AttemptTimeout: time.Second, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &stallingConn{Conn: conn, hasResumed: &hasResumed}, err
	}})
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, errors.New("no commit follows the upload"))
	defer cancel()
	ctx, endSession := context.WithCancelCause(ctx)
	go func() { endSession(c.runSession(c.endpoints[0])) }()
	require.NoError(t, c.WaitUntilConnected(ctx))
	require.Eventually(t, func() bool { // A pong during the upload would prove that the connection works.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return !c.endpoints[0].isPongAwaited
	}, time.Minute, time.Millisecond)
	c.CommitAsync(NewTxn().Put("key", make([]byte, 1<<20)), func(*Result, error) {})
	for hasCommitted := false; !hasCommitted; time.Sleep(20 * time.Millisecond) {
		require.NoError(t, context.Cause(ctx))
		c.endpoints[0].lastReadAt.Store(int64(c.getTime())) // As a reply on another stream does.
		if hasResumed.Load() {
			_, err := c.Put(ctx, "key", nil)
			hasCommitted = err == nil
		}
	}
}
