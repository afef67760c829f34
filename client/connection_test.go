package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

func connectClient(t testing.TB, options client.Options) *client.Client {
	c, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	require.NoError(t, c.WaitUntilConnected(t.Context()))
	return c
}

// pausableConn delivers no received data while its gate is locked.
type pausableConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return byteCount, err
}

func TestConcurrentTransactionsGetTheirOwnResults(t *testing.T) {
	var endpoints []string
	for range 3 {
		endpoints = append(endpoints, apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: apitest.CommitCall}).Address)
	}
	c := connectClient(t, client.Options{Endpoints: endpoints})
	var group errgroup.Group
	for worker := range 50 {
		group.Go(func() error {
			for i := range 100 {
				key := fmt.Sprint(worker, "/", i)
				if row, err := c.Get(t.Context(), key); err != nil || string(row.Value) != key {
					return fmt.Errorf("get %q returned %q and error %v", key, row.Value, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestBurstGetsNoRefusal(t *testing.T) {
	const callCount = 10000
	calls, errs := make(chan txn.Call, callCount), make(chan error, callCount)
	server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) { calls <- call }})
	c := connectClient(t, client.Options{Endpoints: []string{server.Address}, MaxAttempts: 1, AttemptTimeout: time.Minute})
	for range callCount {
		c.CommitAsync(newTrade(client.NewTxn()), func(_ *client.Result, err error) { errs <- err })
	}
	var outstanding []txn.Call
	for len(outstanding) < callCount {
		select {
		case call := <-calls:
			outstanding = append(outstanding, call)
		case err := <-errs:
			require.FailNow(t, "a call ended before the backend answered", "%v", err)
		}
	}
	for _, call := range outstanding {
		apitest.CommitCall(call)
	}
	for range callCount {
		require.NoError(t, <-errs)
	}
}

var receipt = make([]byte, 64)

func newTrade(transaction *client.Txn) *client.Txn {
	return transaction.IfAtLeast("{a123456}/balance", 30).IfExists("{a654321}/item/1234567").
		Add("{a123456}/balance", -30).Add("{a654321}/balance", 30).
		Move("{a654321}/item/1234567", "{a123456}/item/1234567").Put("{a123456}/receipt/123456789", receipt)
}

func TestHedgeReachesAStandbyThatIsNotListed(t *testing.T) {
	var hedgeCount atomic.Int32
	standby := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: api.Identity{Name: "b"}, Handle: func(call txn.Call) {
		if call.Hedge {
			hedgeCount.Add(1)
		}
		apitest.CommitCall(call)
	}})
	primary := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{
		Identity: api.Identity{Name: "a", StandbyName: "b", StandbyAddress: standby.Address},
		Handle:   apitest.CommitCall,
	})
	commitWhilePaused := func() *client.Result {
		var gate sync.RWMutex
		c := connectClient(t, client.Options{
			Endpoints: []string{primary.Address},
			Dialer: func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err == nil && address == primary.Address {
					conn = pausableConn{conn, &gate}
				}
				return conn, err
			},
		})
		gate.Lock()
		defer gate.Unlock()
		result, err := c.Commit(t.Context(), client.NewTxn().Delete("a"))
		require.NoError(t, err)
		return result
	}
	result := commitWhilePaused()
	for retryCount := 0; result.FirstEndpoint != primary.Address; retryCount++ { // A late first pong makes a client avoid the primary.
		require.Less(t, retryCount, 20)
		result = commitWhilePaused()
	}
	require.Positive(t, result.HedgeDelay)
	require.EqualValues(t, 1, hedgeCount.Load())
}

func TestRetryAfterARestartKeepsTheID(t *testing.T) {
	calls := make(chan txn.Call, 1)
	backend := &apitest.Backend{Handle: func(call txn.Call) { calls <- call }}
	var address atomic.Value // A new port for each start avoids a race for the old one.
	server := apitest.StartServer(t, apitest.Listen(t), backend)
	address.Store(server.Address)
	c := connectClient(t, client.Options{
		Endpoints: []string{"node:1"},
		Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address.Load().(string))
		},
	})
	results := make(chan *client.Result, 1)
	c.CommitAsync(client.NewTxn().Delete("a"), func(result *client.Result, _ error) { results <- result })
	first := <-calls
	address.Store(apitest.StartServer(t, apitest.Listen(t), backend).Address)
	server.Stop()

	second := <-calls
	require.Equal(t, first.Request, second.Request)
	apitest.CommitCall(second)
	require.Equal(t, client.Delivery{RequestID: client.RequestID(first.Request.ID), RetryCount: 1, FirstEndpoint: "node:1"}, (<-results).Delivery)
}

func TestCancellationAndCloseLeaveTheOutcomeUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: func(txn.Call) { cancel() }})
	c := connectClient(t, client.Options{Endpoints: []string{server.Address}})
	write := client.NewTxn().Delete("a")

	_, err := c.Commit(ctx, write)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	_, err = c.Commit(ctx, write)
	require.ErrorIs(t, err, client.ErrNotCommitted, "a context that has already ended sends nothing")

	errs := make(chan error, 1)
	c.CommitAsync(write, func(_ *client.Result, err error) { errs <- err })
	c.Close()
	require.ErrorIs(t, <-errs, client.ErrOutcomeUnknown)
	_, err = c.Commit(t.Context(), write)
	require.ErrorIs(t, err, client.ErrClosed)
	require.ErrorIs(t, err, client.ErrNotCommitted)
}

func TestUnreachableRegionIsNotCommitted(t *testing.T) {
	c, err := client.New(client.Options{
		Endpoints: []string{"node:1"}, AttemptTimeout: 10 * time.Millisecond, MaxAttempts: 1,
		Dialer: func(context.Context, string) (net.Conn, error) { return nil, fmt.Errorf("no route") },
	})
	require.NoError(t, err)
	defer c.Close()
	require.ErrorContains(t, c.WaitUntilConnected(t.Context()), "no route")
	_, err = c.Put(t.Context(), "a", nil)
	require.ErrorIs(t, err, client.ErrNotCommitted)
	require.ErrorContains(t, err, "node:1")
}

func TestNewNamesTheInvalidOption(t *testing.T) {
	for expected, options := range map[string]client.Options{
		"Endpoints is empty": {},
		"not host:port":      {Endpoints: []string{"localhost"}},
		"MinBackoff":         {Endpoints: []string{"node:1"}, MinBackoff: 2, MaxBackoff: 1},
	} {
		_, err := client.New(options)
		require.ErrorContains(t, err, expected)
	}
}

// The node reads nothing while the calls time out or are canceled. Afterwards it must get only what
// flow control had already let through.
func TestAttemptsThatHaveEndedAreNotSent(t *testing.T) {
	for name, timeouts := range map[string]struct{ attempt, context time.Duration }{
		"timed out": {500 * time.Millisecond, time.Minute}, "canceled": {time.Minute, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			const callCount = 500
			var (
				gate       sync.RWMutex
				writeCount atomic.Int32
				calls      sync.WaitGroup
			)
			server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) {
				gate.RLock()
				defer gate.RUnlock()
				if !call.Request.IsReadOnly() {
					writeCount.Add(1)
				}
				apitest.CommitCall(call)
			}})
			c := connectClient(t, client.Options{Endpoints: []string{server.Address}, AttemptTimeout: timeouts.attempt, MaxAttempts: 1})
			ctx, cancel := context.WithTimeout(t.Context(), timeouts.context)
			defer cancel()
			gate.Lock()
			for range callCount {
				calls.Go(func() { _, _ = c.Put(ctx, "a", make([]byte, 8000)) })
			}
			calls.Wait()
			gate.Unlock()
			require.Eventually(t, func() bool {
				_, err := c.Get(t.Context(), "a")
				return err == nil
			}, time.Minute, time.Millisecond)
			require.Less(t, int(writeCount.Load()), callCount/5)
		})
	}
}

func TestFirstCallWaitsForALocalConnection(t *testing.T) {
	local := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: apitest.CommitCall})
	fallback := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: apitest.CommitCall})
	submitted, results := make(chan struct{}), make(chan *client.Result, 1)
	c := connectClient(t, client.Options{
		Endpoints: []string{local.Address}, FallbackEndpoints: []string{fallback.Address}, Clock: func() time.Time { return time.Time{} },
		Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			if address == local.Address {
				<-submitted
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	c.CommitAsync(client.NewTxn().Delete("a"), func(result *client.Result, _ error) { results <- result })
	close(submitted)
	require.Equal(t, local.Address, (<-results).FirstEndpoint)
}

func TestContextErrorNamesTheConnectionError(t *testing.T) {
	c, err := client.New(client.Options{Endpoints: []string{"node:1"}, AttemptTimeout: time.Hour, Dialer: func(context.Context, string) (net.Conn, error) {
		return nil, net.ErrClosed
	}})
	require.NoError(t, err)
	defer c.Close()
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := c.Put(ctx, "key", nil)
		return errors.Is(err, context.DeadlineExceeded) && strings.Contains(err.Error(), net.ErrClosed.Error())
	}, 30*time.Second, time.Millisecond)
}
