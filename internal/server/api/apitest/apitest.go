// Package apitest serves the public API on loopback over a scripted backend.
package apitest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/clientload"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// ClusterTime is the constant cluster time of a Backend, years from the wall clock.
const ClusterTime = 1_500_000_000 * time.Second

// MemoryBytes gives the pools of a node with the default memory budget.
const MemoryBytes = 88 << 20

// maxHandlerCount is that of a node with the default memory budget.
const maxHandlerCount = 16 << 10

// Backend passes each call to a function.
type Backend struct {
	Identity api.Identity
	// Handle receives each call. It must not block, and replies with api.Complete.
	Handle func(call txn.Call)
	// Refusal, while not nil, is returned for every batch.
	Refusal atomic.Pointer[txn.Error]
	// Lagging and Unavailable are part of the result of GetHealth.
	Lagging, Unavailable atomic.Bool
}

// Submit implements api.Backend.
func (b *Backend) Submit(calls []txn.Call) *txn.Error {
	if refusal := b.Refusal.Load(); refusal != nil {
		return refusal
	}
	for _, call := range calls {
		b.Handle(call)
	}
	return nil
}

// GetClusterTime implements api.Backend.
func (b *Backend) GetClusterTime() time.Duration { return ClusterTime }

// GetIdentity implements api.Backend.
func (b *Backend) GetIdentity() api.Identity { return b.Identity }

// GetHealth implements api.Backend.
func (b *Backend) GetHealth() api.Health {
	return api.Health{IsLagging: b.Lagging.Load(), IsUnavailable: b.Unavailable.Load()}
}

// AcknowledgeCall reports that call is stamped and that its result is due in dueIn.
func AcknowledgeCall(call txn.Call, dueIn time.Duration) {
	api.Acknowledge([]txn.Stamp{{Token: call.Token, ResultDueIn: dueIn}})
}

// CommitCall replies that call has committed. Each operation's key goes from
// version 1 to 2, and a Get finds its key as the value.
func CommitCall(call txn.Call) {
	result := &txn.Result{
		Versions:   make([]txn.KeyVersion, len(call.Request.Operations)),
		Operations: make([]txn.OperationResult, len(call.Request.Operations)),
	}
	for i, operation := range call.Request.Operations {
		result.Versions[i] = txn.KeyVersion{Key: operation.Key, Before: 1, After: 2}
		if operation.Kind == txn.Get {
			result.Operations[i] = txn.OperationResult{Found: true, Value: []byte(operation.Key)}
		}
	}
	api.Complete(txn.Reply{Token: call.Token, Result: result, Trace: txn.Trace{AttemptCount: 1}})
}

// Watcher is a backend that also serves the change feed, as an api.WatchFunc does.
type Watcher interface {
	Watch(ctx context.Context, request *pb.WatchRequest, send func(*pb.WatchResponse) error) *pb.Error
}

// Server is a running gRPC server.
type Server struct {
	*grpc.Server
	Service *api.Service
	Address string
	// WriteLatencyCount counts the observed latencies of writes.
	WriteLatencyCount *atomic.Int64
	// IsEvictionDisabled keeps stalled connections open, as a node does while their links are busy.
	IsEvictionDisabled *atomic.Bool

	connections *sync.Map
}

// Listen opens a free loopback port.
func Listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// trackingListener remembers its connections by their remote addresses.
type trackingListener struct {
	net.Listener
	connections *sync.Map
}

func (l *trackingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.connections.Store(conn.RemoteAddr(), conn)
	}
	return conn, err
}

func (l *trackingListener) closeConnection(remote net.Addr) {
	conn, _ := l.connections.Load(remote)
	_ = conn.(net.Conn).Close() // It may be closed already.
}

// closeConnections takes each of ids to be stalled.
func (l *trackingListener) closeConnections(ids map[api.ConnectionID]bool) {
	for _, value := range l.connections.Range {
		if conn := value.(net.Conn); ids[api.GetConnectionID(conn)] {
			l.closeConnection(conn.RemoteAddr())
		}
	}
}

// TrackListener returns listener, with connections that the Service can close.
func (s *Server) TrackListener(listener net.Listener) net.Listener {
	return &trackingListener{listener, s.connections}
}

// StartServer serves backend on listener until the end of the test.
func StartServer(t testing.TB, listener net.Listener, backend api.Backend, options ...grpc.ServerOption) *Server {
	return StartServerWithMemory(t, listener, backend, MemoryBytes, options...)
}

// StartServerWithMemory is StartServer with pools that are shares of memoryBytes; see api.TotalShareCount.
func StartServerWithMemory(t testing.TB, listener net.Listener, backend api.Backend, memoryBytes int, options ...grpc.ServerOption) *Server {
	tracker := &trackingListener{listener, new(sync.Map)}
	writeLatencyCount := new(atomic.Int64)
	observeLatency := func(_ time.Duration, isReadOnly bool) {
		if !isReadOnly {
			writeLatencyCount.Add(1)
		}
	}
	isEvictionDisabled := new(atomic.Bool)
	closeStalledConnections := func(ids map[api.ConnectionID]bool, _ time.Time) {
		if !isEvictionDisabled.Load() {
			tracker.closeConnections(ids)
		}
	}
	var watch api.WatchFunc
	if watcher, ok := backend.(Watcher); ok {
		watch = watcher.Watch
	}
	server := &Server{
		Server: grpc.NewServer(append(api.GetServerOptions(), options...)...),
		Service: api.NewService(backend, api.Options{
			MemoryBytes: memoryBytes / 32 * api.TotalShareCount, MaxHandlerCount: maxHandlerCount, CloseConnection: tracker.closeConnection, ObserveLatency: observeLatency,
			CloseStalledConnections: closeStalledConnections, Loads: new(clientload.Table), Watch: watch,
		}),
		Address: listener.Addr().String(), WriteLatencyCount: writeLatencyCount, IsEvictionDisabled: isEvictionDisabled, connections: tracker.connections,
	}
	server.Service.Register(server.Server)
	go func() { _ = server.Serve(tracker) }() // Returns when the server stops.
	t.Cleanup(server.Service.Close)
	t.Cleanup(server.Stop)
	return server
}
