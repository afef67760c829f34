package api

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// WatchFunc passes the responses of a Watch to send until it fails or ctx ends, and returns the cause.
type WatchFunc func(ctx context.Context, request *pb.WatchRequest, send func(*pb.WatchResponse) error) *pb.Error

// Watch implements the RPC. It needs the role that reads.
func (s *Service) Watch(request *pb.WatchRequest, stream pb.Forestamp_WatchServer) error {
	if _, err := authorizeCaller(getTLSState(stream.Context())); err != nil {
		return err
	}
	// The headers tell a client when the request has arrived, which is the reference of the default start, and in which cluster.
	if err := stream.SendHeader(metadata.Pairs(apicodec.ClusterIDHeader, s.backend.GetIdentity().ClusterID)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	failure := s.watch(ctx, request, stream.Send)
	if failure.OldestToken != "" { // Python's gRPC needs a further package to read the details of a status.
		stream.SetTrailer(metadata.Pairs("forestamp-oldest-token", failure.OldestToken))
	}
	return newStatusError(failure)
}
