package listener

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

type testGate struct {
	retry                   atomic.Pointer[chan struct{}]
	readCount, refusedCount atomic.Int64
	isExhausted             atomic.Bool
	exemptCheckCount        atomic.Int64
}

func (g *testGate) StartRead() <-chan struct{} {
	if retry := g.retry.Load(); retry != nil {
		g.refusedCount.Add(1)
		return *retry
	}
	g.readCount.Add(1)
	return nil
}

func (g *testGate) FinishRead() { g.readCount.Add(-1) }

func (g *testGate) StartExemptRead() bool {
	defer g.exemptCheckCount.Add(1)
	if g.isExhausted.Load() {
		return false
	}
	g.readCount.Add(1)
	return true
}

func (g *testGate) setClosed(isClosed bool) {
	var next *chan struct{}
	if isClosed {
		next = new(make(chan struct{}))
	}
	if retry := g.retry.Swap(next); retry != nil {
		close(*retry)
	}
}

// startGatedServer returns a function that makes one request on a persistent connection.
func startGatedServer(t *testing.T, protocol string, gate MemoryGate, limiter *Limiter) (sendRequest func(context.Context) error) {
	socket, err := limiter.OpenListener("127.0.0.1:0")
	require.NoError(t, err)
	if protocol == "http" {
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		GateRequests(server)
		go server.Serve(GateListener(socket, gate)) //nolint:errcheck // It ends with Close.
		t.Cleanup(func() { require.NoError(t, server.Close()) })
		transport := new(http.Transport)
		return func(ctx context.Context) error {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+socket.Addr().String(), nil)
			response, err := transport.RoundTrip(request)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
	}
	server := grpc.NewServer(grpc.Creds(GateCredentials(insecure.NewCredentials(), gate)))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(socket) //nolint:errcheck // It ends with Stop.
	t.Cleanup(server.Stop)
	channel, err := grpc.NewClient(socket.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, channel.Close()) })
	return func(ctx context.Context) error {
		_, err := grpc_health_v1.NewHealthClient(channel).Check(ctx, new(grpc_health_v1.HealthCheckRequest))
		return err
	}
}

func TestOpenConnectionIsNotServedWhileTheGateIsClosed(t *testing.T) {
	for _, protocol := range []string{"grpc", "http"} {
		t.Run(protocol, func(t *testing.T) {
			gate, limiter := new(testGate), NewLimiter(100)
			sendRequest := startGatedServer(t, protocol, gate, limiter)
			require.NoError(t, sendRequest(t.Context()))
			isIdle := func() bool { return gate.readCount.Load() == 0 }
			require.Eventually(t, isIdle, time.Minute, time.Millisecond)

			gate.setClosed(true)
			result := make(chan error, 1)
			go func() { result <- sendRequest(t.Context()) }()
			require.Eventually(t, func() bool { return gate.refusedCount.Load() > 0 }, time.Minute, time.Millisecond)
			time.Sleep(50 * time.Millisecond)
			require.Empty(t, result)
			gate.setClosed(false)
			require.NoError(t, <-result)

			limiter.CloseConnections(false)
			require.Eventually(t, isIdle, time.Minute, time.Millisecond)
		})
	}
}

// Otherwise a health check would wait for one opening of the gate per connection ahead of it.
func TestConnectionsAreAcceptedWhileTheGateIsClosed(t *testing.T) {
	const connectionCount = 5
	gate, limiter := new(testGate), NewLimiter(100)
	gate.setClosed(true)
	defer gate.setClosed(false)
	sendRequest, results := startGatedServer(t, "http", gate, limiter), make(chan error, connectionCount)
	for range connectionCount {
		go func() { results <- sendRequest(t.Context()) }()
	}
	require.Eventually(t, func() bool { return gate.refusedCount.Load() >= connectionCount }, 30*time.Second, time.Millisecond)
	require.Empty(t, results)
	gate.setClosed(false)
	for range connectionCount {
		require.NoError(t, <-results)
	}
}

func TestHealthCheckIsAnsweredWhileTheGateIsClosed(t *testing.T) {
	for _, protocol := range []string{"http", "https", "h2"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			gate, server := new(testGate), httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			server.Listener, server.EnableHTTP2 = GateListener(server.Listener, gate), protocol == "h2"
			GateRequests(server.Config)
			LimitRequestMemory(server.Config)
			if protocol == "http" {
				server.Start()
			} else {
				server.StartTLS()
			}
			defer server.Close()
			defer gate.setClosed(false)
			gate.setClosed(true)
			// startRequest uses a new connection.
			startRequest := func(method string, queryBytes int) chan error {
				transport, result := server.Client().Transport.(*http.Transport).Clone(), make(chan error, 1)
				go func() {
					defer transport.CloseIdleConnections()
					request, _ := http.NewRequestWithContext(ctx, method, server.URL+"/healthz?"+strings.Repeat("~", queryBytes), nil)
					response, err := transport.RoundTrip(request)
					if err == nil {
						err = response.Body.Close()
					}
					result <- err
				}()
				return result
			}
			gate.isExhausted.Store(true)
			check := startRequest(http.MethodGet, 0)
			require.Eventually(t, func() bool { return gate.exemptCheckCount.Load() > 1 || len(check) > 0 }, time.Minute, time.Millisecond)
			require.Empty(t, check, "a health check while memory is exhausted")
			smallPost, largeGet := startRequest(http.MethodPost, 0), startRequest(http.MethodGet, exemptHTTPBytes)
			gate.isExhausted.Store(false)
			require.NoError(t, <-check)
			time.Sleep(exemptPollInterval)
			require.Eventually(t, func() bool { return gate.readCount.Load() == 0 }, 30*time.Second, time.Millisecond, "a waiting request counts as a read")
			require.Empty(t, smallPost)
			require.Empty(t, largeGet)
			gate.setClosed(false)
			require.NoError(t, <-smallPost)
			require.NoError(t, <-largeGet)
		})
	}
}

func TestGRPCHealthCheckIsAnsweredWhileTheGateIsClosed(t *testing.T) {
	gate, result := new(testGate), make(chan error, 1)
	gate.setClosed(true)
	sendRequest := startGatedServer(t, "grpc", gate, NewLimiter(100))
	go func() { result <- sendRequest(t.Context()) }()
	require.Eventually(t, func() bool { return gate.refusedCount.Load() > 0 || len(result) > 0 }, time.Minute, time.Millisecond)
	var violation error
	if len(result) == 0 {
		violation = errors.New("the call of grpc.health.v1 waits for the gate")
	}
	gate.setClosed(false)
	require.NoError(t, <-result)
	knownbug.ExpectFailure(t, "overload_fails_liveness", violation)
}

// evictingGate closes the connections of limiter whenever it admits a read.
type evictingGate struct {
	testGate
	limiter    *Limiter
	hasEvicted atomic.Bool
}

func (g *evictingGate) StartRead() <-chan struct{} {
	defer g.hasEvicted.Store(true)
	g.limiter.CloseConnections(false)
	return g.testGate.StartRead()
}

func TestConnectionThatIsEvictedAtTheGateLeavesNoReadUnfinished(t *testing.T) {
	gate := &evictingGate{limiter: NewLimiter(100)}
	socket, err := gate.limiter.OpenListener("127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(GateCredentials(insecure.NewCredentials(), gate)))
	go server.Serve(socket) //nolint:errcheck // It ends with Stop.
	defer server.Stop()
	sender, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	defer sender.Close() //nolint:errcheck // It has sent nothing.
	require.Eventually(t, func() bool {
		runtime.GC()
		return gate.hasEvicted.Load() && gate.readCount.Load() == 0
	}, 30*time.Second, 10*time.Millisecond)
}

func TestReadOfAClosedSocketEndsWhileTheGateIsClosed(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close() //nolint:errcheck // It has no pending data.
	for name, read := range map[string]func(*gatedConnection) error{
		"Read":        func(c *gatedConnection) error { _, err := c.Read(make([]byte, 1)); return err },
		"ReadOnReady": func(c *gatedConnection) error { _, _, err := c.ReadOnReady(1, mem.NopBufferPool{}); return err },
	} {
		sender, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		accepted, err := socket.Accept()
		require.NoError(t, err)
		gate := new(testGate)
		gated := newGatedConnection(accepted, gate)
		gate.setClosed(true)
		_, err = sender.Write([]byte{0})
		require.NoError(t, err)
		var reader sync.WaitGroup
		var readErr error
		reader.Go(func() { readErr = read(gated) })
		require.Eventually(t, func() bool { return gate.refusedCount.Load() > 0 }, time.Minute, time.Millisecond, name)
		require.NoError(t, accepted.Close())
		gate.setClosed(true)
		reader.Wait()
		require.ErrorIs(t, readErr, net.ErrClosed, name)
		require.Zero(t, gate.readCount.Load(), name)
		require.NoError(t, sender.Close())
	}
}

// gRPC allocates the state of a connection as soon as its handshake has ended.
func TestHandshakeWaitsWhileTheGateIsClosed(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close() //nolint:errcheck // It has no pending data.
	sender, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	defer sender.Close() //nolint:errcheck // It has sent nothing.
	gate, accepted := new(testGate), make(chan net.Conn, 1)
	gate.setClosed(true)
	go func() {
		connection, err := socket.Accept() // A failure yields nil.
		if err == nil {
			connection, _, _ = GateCredentials(insecure.NewCredentials(), gate).ServerHandshake(connection)
		}
		accepted <- connection
	}()
	require.Eventually(t, func() bool { return gate.refusedCount.Load() > 0 || len(accepted) > 0 }, time.Minute, time.Millisecond)
	require.Empty(t, accepted)
	gate.setClosed(false)
	connection := (<-accepted).(*gatedConnection)
	require.NoError(t, connection.Close())
	require.Nil(t, connection.startRead())
	require.Zero(t, gate.readCount.Load(), "a read that was admitted during Close is never finished")
}

func TestMemoryBoundClosesOnlyTheConnectionsBeyondIt(t *testing.T) {
	const openCount = 20
	limiter := NewLimiter(100)
	socket, err := limiter.OpenListener("127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close() //nolint:errcheck // It has no pending data.
	for range openCount {
		sender, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		defer sender.Close() //nolint:errcheck // It has sent nothing.
		_, err = socket.Accept()
		require.NoError(t, err)
	}
	for count := openCount; count > 0; count-- {
		limiter.SetMemoryBound(count)
		require.Equal(t, count, limiter.GetOpenCount())
	}
	limiter.SetMemoryBound(1000)
	require.Equal(t, 100, limiter.GetMaxCount())
}
