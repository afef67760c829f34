package api

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// statusCodes maps the code of an Error to the status that carries it.
var statusCodes = map[pb.Error_Code]codes.Code{
	pb.Error_INVALID:           codes.InvalidArgument,
	pb.Error_OVERLOADED:        codes.ResourceExhausted,
	pb.Error_UNAVAILABLE:       codes.Unavailable,
	pb.Error_ID_REUSED:         codes.AlreadyExists,
	pb.Error_NO_RESULT:         codes.DeadlineExceeded,
	pb.Error_EXPIRED:           codes.FailedPrecondition,
	pb.Error_PERMISSION_DENIED: codes.PermissionDenied,
}

// unaryCall receives the reply to one call. Its capacity is 1.
type unaryCall chan txn.Reply

func (c unaryCall) deliverReply(reply txn.Reply) { c <- reply }

// getServiceDescription returns the generated description with a handler of
// Commit that, like the stream, bypasses the generated messages.
func (s *Service) getServiceDescription() *grpc.ServiceDesc {
	description := pb.Forestamp_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	index := slices.IndexFunc(description.Methods, func(method grpc.MethodDesc) bool { return method.MethodName == "Commit" })
	info := &grpc.UnaryServerInfo{Server: s, FullMethod: pb.Forestamp_Commit_FullMethodName}
	description.Methods[index].Handler = func(_ any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		request := new(apicodec.Message)
		if err := decode(request); err != nil {
			return nil, err
		}
		if interceptor != nil {
			return interceptor(ctx, request, info, s.handleCommit)
		}
		return s.handleCommit(ctx, request)
	}
	return &description
}

func (s *Service) handleCommit(ctx context.Context, request any) (any, error) {
	canWrite, err := authorizeCaller(ctx)
	if err != nil {
		return nil, err
	}
	response, failure := s.commitRequest(ctx, request.(*apicodec.Message).Data, canWrite)
	if failure == nil {
		return &apicodec.Message{Data: response}, nil
	}
	failureStatus, err := status.New(statusCodes[failure.Code], failure.Message).WithDetails(failure)
	if err != nil {
		return nil, err
	}
	return nil, failureStatus.Err()
}

// commitRequest runs an encoded CommitRequest for the unary RPC or for HTTP, and
// returns an encoded CommitResponse or an error.
func (s *Service) commitRequest(ctx context.Context, request []byte, canWrite bool) ([]byte, *pb.Error) {
	replies := make(unaryCall, 1)
	call := txn.Call{Token: replies, Request: new(txn.Request)}
	if err := s.prepareCall(request, canWrite, &call); err != nil {
		return nil, apicodec.NewErrorMessage(err, call.Request.ID)
	}
	id := call.Request.ID
	if err := s.submitCalls([]txn.Call{call}); err != nil {
		return nil, apicodec.NewErrorMessage(err, id)
	}
	var reply txn.Reply
	select {
	case reply = <-replies:
	case <-ctx.Done():
		reply.Err = &txn.Error{Code: txn.CodeUnknown, Message: ctx.Err().Error()}
	}
	if reply.Err != nil {
		return nil, apicodec.NewErrorMessage(reply.Err, id)
	}
	const fixedResponseBytes = 256
	buffer := make([]byte, 0, fixedResponseBytes+getResultBytes(reply.Result))
	return apicodec.AppendResponse(buffer, id, reply.Result, &reply.Trace), nil
}
