package client

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

func startCommittingServer(t *testing.T, listener net.Listener) (address string) {
	return apitest.StartServer(t, listener, &apitest.Backend{Handle: apitest.CommitCall}).Address
}

func requireCommit(t *testing.T, options Options) {
	options.AttemptTimeout, options.MaxAttempts = 30*time.Second, 1
	c, err := New(options)
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Commit(t.Context(), NewTxn().Delete("key"))
	require.NoError(t, err)
}

// slowListener reads each connection only after connectionTimeout, as a node with a backlog of handshakes does.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	time.Sleep(connectionTimeout + 100*time.Millisecond)
	return conn, err
}

func TestOpeningAStreamMayTakeLongerThanConnectionTimeout(t *testing.T) {
	t.Parallel()
	slowAnswer := mocknetwork.Answer{IPs: []string{"127.0.0.1"}, Delay: connectionTimeout + 100*time.Millisecond}
	t.Run("lookup", func(t *testing.T) {
		t.Parallel()
		c, err := New(Options{Endpoints: []string{mocknetwork.AddHost(slowAnswer).ReplaceHost(startCommittingServer(t, apitest.Listen(t)))}})
		require.NoError(t, err)
		defer c.Close()
		require.NoError(t, c.WaitUntilConnected(t.Context()))
	})
	t.Run("lookup in Options.Dialer", func(t *testing.T) {
		t.Parallel()
		requireCommit(t, Options{
			Endpoints: []string{mocknetwork.AddHost(slowAnswer).ReplaceHost(startCommittingServer(t, apitest.Listen(t)))},
			Dialer: func(ctx context.Context, address string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			},
		})
	})
	t.Run("handshake", func(t *testing.T) {
		t.Parallel()
		requireCommit(t, Options{Endpoints: []string{startCommittingServer(t, slowListener{apitest.Listen(t)})}})
	})
}

func TestRedialsBackOffUntilACallWaits(t *testing.T) {
	defer requireCommit(t, Options{Endpoints: []string{startCommittingServer(t, apitest.Listen(t))}}) // It must share no channel with the bubble.
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		c, err := New(Options{Endpoints: []string{"stopped:1"}, MaxAttempts: 1, Dialer: func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, syscall.ECONNREFUSED
		}})
		require.NoError(t, err)
		defer c.Close()
		time.Sleep(time.Minute)
		require.InDelta(t, 18, dialCount.Swap(0), 7)

		_, err = c.Commit(t.Context(), NewTxn().Delete("key"))
		require.Error(t, err)
		require.InDelta(t, int(DefaultAttemptTimeout/minRedialDelay), dialCount.Load(), 8)
	})
}

func TestBackoffEndsOnlyIfCallsHaveAUseForTheNode(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount                                  int
		isOtherFallback, isOtherUnavailable, expected bool
	}{
		"few requests":           {requestCount: requestsPerRedial - 1},
		"many requests":          {requestCount: requestsPerRedial, expected: true},
		"only a fallback":        {requestCount: 1, isOtherFallback: true, expected: true},
		"other node unavailable": {requestCount: 1, isOtherUnavailable: true, expected: true},
	} {
		stopped, other := newEndpoint("stopped:1", false), newEndpoint("other:1", test.isOtherFallback)
		other.isConnected, other.isUnavailable = true, test.isOtherUnavailable
		c := &Client{endpoints: []*endpoint{stopped, other}, requestCount: test.requestCount, inFlightCount: 1}
		c.requestRedial(stopped, 0)
		require.Equal(t, test.expected, len(stopped.redialSignal) > 0, name)
	}
}

// The other regions may be unreachable by design, or have certificates for other names.
func TestBusyClientBacksOffFromADiscoveredFallback(t *testing.T) {
	for _, isDiscovered := range []bool{false, true} {
		local, remote := newEndpoint("local:1", false), newEndpoint("remote:1", true)
		local.isConnected, remote.isDiscovered = true, isDiscovered
		c := &Client{endpoints: []*endpoint{local, remote}, requestCount: requestsPerRedial, inFlightCount: 1}
		c.requestRedial(remote, 0)
		require.Equal(t, isDiscovered, len(remote.redialSignal) == 0, "isDiscovered: %v", isDiscovered)
	}
}
