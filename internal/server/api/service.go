package api

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const (
	// maxMessageBytes holds the largest valid request, also in base64.
	maxMessageBytes = 2 * txn.MaxRequestBytes
	// maxRPCCount bounds the concurrent RPCs of one connection.
	maxRPCCount = 4096
	// rpcWorkerCount goroutines keep their grown stacks from one RPC to the next.
	// Further concurrent RPCs get new goroutines.
	rpcWorkerCount = 256
	// maxTimeout bounds how long one call can hold the node's resources.
	maxTimeout = time.Minute
)

var (
	errReadOnlyRole = &txn.Error{Code: apicodec.CodePermissionDenied, Message: "the request writes, and the caller's role is read-only"}
	errClosed       = &txn.Error{Code: txn.CodeUnavailable, Message: "node is shutting down"}
)

// Service implements the public API. Decoding, validation and encoding run on
// the goroutines of the RPCs, so the Backend handles only txn types.
type Service struct {
	pb.UnimplementedForestampServer
	backend   Backend
	closed    chan struct{}
	closeOnce sync.Once
}

// NewService returns the Service of backend.
func NewService(backend Backend) *Service {
	return &Service{backend: backend, closed: make(chan struct{})}
}

// GetServerOptions returns the options that a grpc.Server needs for a Service.
func GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(apicodec.Codec),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxConcurrentStreams(maxRPCCount),
		grpc.NumStreamWorkers(rpcWorkerCount),
		grpc.StaticStreamWindowSize(apicodec.WindowBytes),
		grpc.StaticConnWindowSize(apicodec.WindowBytes),
	}
}

// Register adds the Service and gRPC reflection to server.
func (s *Service) Register(server *grpc.Server) {
	server.RegisterService(s.getServiceDescription(), s)
	reflection.Register(server)
}

// Close refuses further calls and ends each stream after its outstanding
// replies, so that GracefulStop returns.
func (s *Service) Close() { s.closeOnce.Do(func() { close(s.closed) }) }

// GetNode implements the RPC.
func (s *Service) GetNode(ctx context.Context, _ *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	if _, err := authorizeCaller(ctx); err != nil {
		return nil, err
	}
	return s.describeNode(), nil
}

func (s *Service) describeNode() *pb.GetNodeResponse {
	identity := s.backend.GetIdentity()
	return &pb.GetNodeResponse{
		Node:          &pb.Node{Name: identity.Name, StandbyName: identity.StandbyName, StandbyAddress: identity.StandbyAddress},
		ClusterTimeUs: s.backend.GetClusterTime().Microseconds(),
		RequestId:     s.newRequestID().String(),
	}
}

func (s *Service) newRequestID() txn.RequestID {
	return txn.NewRequestID(time.Unix(0, int64(s.backend.GetClusterTime())), rand.Uint64(), rand.Uint64())
}

// prepareCall decodes a CommitRequest into call.Request and call.Timeout, and
// returns an error unless the call may be submitted.
func (s *Service) prepareCall(message []byte, canWrite bool, call *txn.Call) *txn.Error {
	timeout, err := apicodec.DecodeRequest(message, call.Request)
	if err != nil {
		return &txn.Error{Code: txn.CodeInvalid, Message: err.Error()}
	}
	if err := call.Request.Validate(); err != nil {
		return err
	}
	if !canWrite && !call.Request.IsReadOnly() {
		return errReadOnlyRole
	}
	if call.Request.ID == (txn.RequestID{}) {
		call.Request.ID = s.newRequestID()
	}
	call.Timeout = min(timeout, maxTimeout)
	return nil
}

func (s *Service) submitCalls(calls []txn.Call) *txn.Error {
	select {
	case <-s.closed:
		return errClosed
	default:
		return s.backend.Submit(calls)
	}
}
