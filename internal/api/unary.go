package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/api/apicodec"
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

func (c unaryCall) complete(reply txn.Reply) { c <- reply }

// Commit implements the RPC.
func (s *Service) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	canWrite, err := authorizeCaller(ctx)
	if err != nil {
		return nil, err
	}
	response, failure := s.commitRequest(ctx, request, canWrite)
	if failure == nil {
		return response, nil
	}
	failureStatus, err := status.New(statusCodes[failure.Code], failure.Message).WithDetails(failure)
	if err != nil {
		return nil, err
	}
	return nil, failureStatus.Err()
}

// commitRequest runs one call for the unary RPC or for HTTP. It converts through
// the wire encoding, so that all interfaces share one decoder.
func (s *Service) commitRequest(ctx context.Context, request *pb.CommitRequest, canWrite bool) (*pb.CommitResponse, *pb.Error) {
	message, err := proto.Marshal(request)
	if err != nil {
		return nil, apicodec.NewErrorMessage(&txn.Error{Code: txn.CodeInvalid, Message: err.Error()}, txn.RequestID{})
	}
	replies := make(unaryCall, 1)
	call := txn.Call{Token: replies, Request: new(txn.Request)}
	if err := s.prepareCall(message, canWrite, &call); err != nil {
		return nil, apicodec.NewErrorMessage(err, call.Request.ID)
	}
	if request.RequestId != "" && call.Request.IsReadOnly() {
		// With a reused ID a read could receive the result of an earlier one.
		call.Request.ID = s.newRequestID()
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
	response, err := apicodec.NewResponseMessage(id, reply.Result, &reply.Trace)
	if err != nil {
		return nil, apicodec.NewErrorMessage(&txn.Error{Code: txn.CodeUnknown, Message: "encode response: " + err.Error()}, id)
	}
	return response, nil
}
