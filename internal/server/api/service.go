package api

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/server/clientload"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const (
	// maxMessageBytes holds the largest valid request, also in base64.
	maxMessageBytes = 2 * txn.MaxRequestBytes
	// maxUnpooledMessageBytes bounds the requests of the methods that commit nothing, which gRPC receives
	// outside the memory budget. The largest is the admin service's set of request IDs, with 18 KiB.
	maxUnpooledMessageBytes = 64 << 10
	// maxMetadataBytes bounds the headers of an RPC, which gRPC parses outside the memory budget.
	maxMetadataBytes = 16 << 10
	// maxRPCCount bounds the concurrent RPCs of one connection.
	maxRPCCount = 4096
	// rpcWorkerCount goroutines keep their grown stacks from one RPC to the next.
	// Further concurrent RPCs get new goroutines.
	rpcWorkerCount = 256
	// streamWindowBytes is the HTTP/2 window of one RPC: what gRPC buffers while the
	// RPC waits for memory. The window of a connection buffers nothing.
	streamWindowBytes = 128 << 10
	// A client that takes longer than baseTransferTimeout, plus that much for each
	// transferUnitBytes, to send or receive a message loses its connection.
	baseTransferTimeout = 5 * time.Second
	transferUnitBytes   = 1 << 20
	// minPingInterval is below any keepalive setting in use. With gRPC's default of
	// five minutes, a client that pings more often gets GOAWAY.
	minPingInterval = 100 * time.Millisecond
)

// Service implements the public API. Decoding, validation and encoding run on
// the goroutines of the RPCs, so the Backend handles only txn types.
type Service struct {
	pb.UnimplementedForestampServer
	backend          Backend
	memory           memoryBudget
	bulkMemory       memoryBudget
	freeHandlerCount atomic.Int64
	closeConnection  func(remote net.Addr)
	replySenders     sync.Map // From each replySender to its ConnectionID.
	observeLatency   func(latency time.Duration, isReadOnly bool)
	loads            *clientload.Table
	watch            WatchFunc
	isHeapShort      func() bool
	transferTimeout  time.Duration
	startedAt        time.Time
	ctx              context.Context // Ends in Close.
	cancel           context.CancelFunc
}

// Options holds the parameters of a Service.
type Options struct {
	// MemoryBytes bounds the requests and responses that the Service holds.
	MemoryBytes int
	// MaxHandlerCount bounds the streams, unary calls and HTTP requests in progress,
	// each of which has goroutines that MemoryBytes does not cover.
	MaxHandlerCount int
	// CloseConnection closes the gRPC connection whose RemoteAddr returned remote.
	// gRPC releases unread responses only with their connection, and gives a handler
	// no way to close that.
	CloseConnection func(remote net.Addr)
	// CloseStalledConnections closes those of the connections in ids that have sent no data since cutoff, or
	// whose peers have acknowledged all data of the stalled reply. On the others, a reply may be waiting for the link and not for its client.
	CloseStalledConnections func(ids map[ConnectionID]bool, cutoff time.Time)
	// ObserveLatency receives the latency of each request: as its client reports it, or else as the Service measures it.
	ObserveLatency func(latency time.Duration, isReadOnly bool)
	// Loads counts the calls of each client.
	Loads *clientload.Table
	// IsHeapShort, unless it is nil, reports whether fewer large calls must be in flight.
	IsHeapShort func() bool
	// Watch runs the RPC of that name.
	Watch WatchFunc
}

// NewService returns the Service of backend. The caller must Close it.
func NewService(backend Backend, options Options) *Service {
	baseBytes := options.MemoryBytes * 32 / TotalShareCount
	s := &Service{
		backend: backend, memory: newMemoryBudget(baseBytes), closeConnection: options.CloseConnection,
		transferTimeout: baseTransferTimeout, startedAt: time.Now(), observeLatency: options.ObserveLatency, loads: options.Loads, watch: options.Watch,
	}
	s.isHeapShort = options.IsHeapShort
	s.freeHandlerCount.Store(int64(options.MaxHandlerCount))
	s.bulkMemory = s.memory.newBulkBudget(baseBytes)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	go s.evictStalledReaders(options.CloseStalledConnections)
	go s.closeStalledUploaders()
	return s
}

// GetServerOptions returns the options that a grpc.Server needs for a Service.
func GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(apicodec.Codec),
		grpc.MaxRecvMsgSize(maxUnpooledMessageBytes),
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.MaxConcurrentStreams(maxRPCCount),
		grpc.NumStreamWorkers(rpcWorkerCount),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(apicodec.WindowBytes),
		grpc.StatsHandler(connectionTracker{}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
	}
}

// Register adds the Service and gRPC reflection to server.
func (s *Service) Register(server *grpc.Server) {
	server.RegisterService(s.getServiceDescription(), s)
	reflection.Register(server)
}

// Close refuses further calls and ends each stream after its outstanding
// replies, so that GracefulStop returns.
func (s *Service) Close() { s.cancel() }

// GetNode implements the RPC.
func (s *Service) GetNode(ctx context.Context, _ *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	if _, err := authorizeCaller(getTLSState(ctx)); err != nil {
		return nil, err
	}
	return s.describeNode(), nil
}

func (s *Service) describeNode() *pb.GetNodeResponse {
	identity, health := s.backend.GetIdentity(), s.backend.GetHealth()
	return &pb.GetNodeResponse{
		Node: &pb.Node{
			Name: identity.Name, StandbyName: identity.StandbyName, StandbyAddress: identity.StandbyAddress, Region: identity.Region, ClusterId: identity.ClusterID,
			Group: uint32(identity.Group), ReplicaAddresses: identity.ReplicaAddresses, AddedAddresses: identity.AddedAddresses, RemovedAddresses: identity.RemovedAddresses,
			Frozen: identity.IsFrozen, SourceClusterId: identity.SourceClusterID,
		},
		ClusterTimeUs:   s.backend.GetClusterTime().Microseconds(),
		RequestId:       s.newRequestID().String(),
		Lagging:         health.IsLagging,
		Unavailable:     health.IsUnavailable,
		CommitLatencyUs: uint64(health.CommitLatency.Microseconds()),
	}
}

// admitHandler reports whether a handler may run. It must then call releaseHandler.
func (s *Service) admitHandler() bool {
	if s.freeHandlerCount.Add(-1) < 0 {
		s.releaseHandler()
		return false
	}
	return true
}

func (s *Service) releaseHandler() { s.freeHandlerCount.Add(1) }

func (s *Service) newRequestID() txn.RequestID {
	return txn.NewRequestID(time.Unix(0, int64(s.backend.GetClusterTime())), rand.Uint64(), rand.Uint64())
}

func (s *Service) getTransferTimeout(byteCount int) time.Duration {
	return s.transferTimeout + s.transferTimeout/transferUnitBytes*time.Duration(byteCount)
}
