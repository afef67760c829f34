package api

import (
	"errors"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/format/apicodec"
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
	pb.Error_FROZEN:            codes.FailedPrecondition,
	pb.Error_TOO_STALE:         codes.FailedPrecondition,
	pb.Error_TOKEN_EXPIRED:     codes.OutOfRange,
}

// getServiceDescription returns the generated description with a handler of
// Commit that, like the stream, receives and sends its messages itself. The
// protocol is that of a unary method.
func (s *Service) getServiceDescription() *grpc.ServiceDesc {
	description := pb.Forestamp_ServiceDesc
	description.Methods = slices.DeleteFunc(slices.Clone(description.Methods), func(method grpc.MethodDesc) bool { return method.MethodName == "Commit" })
	description.Streams = append(slices.Clip(description.Streams), grpc.StreamDesc{
		StreamName: "Commit",
		Handler:    func(_ any, serverStream grpc.ServerStream) error { return s.handleCommit(serverStream) },
	})
	return &description
}

func (s *Service) handleCommit(serverStream grpc.ServerStream) error {
	if !s.admitHandler() {
		return newStatusError(apicodec.NewErrorMessage(errNoMemory, txn.RequestID{}))
	}
	defer s.releaseHandler()
	rpc, err := s.newRPC(serverStream)
	if err != nil {
		return err
	}
	request, err := rpc.receiveMessage()
	switch {
	case err == errNoMemory:
		return newStatusError(apicodec.NewErrorMessage(errNoMemory, txn.RequestID{}))
	case errors.Is(err, io.EOF):
		return status.Error(codes.Internal, "the RPC has no request message")
	case err != nil:
		return err
	}
	finished, failure := rpc.runCall(request)
	if failure != nil {
		return newStatusError(failure)
	}
	response := newOutputMessage()
	response.Data = slices.Grow(response.Data, finished.estimateReplyBytes())
	response.Data = apicodec.AppendResponse(response.Data, finished.request.ID, finished.reply.Result, &finished.reply.Trace)
	finished.reply, response.calls = txn.Reply{}, append(response.calls, finished)
	return rpc.sendMessage(response)
}

// newStatusError shortens a long message, which the trailers hold twice and at up to
// three bytes per byte. Many clients reject trailers over 8 KiB, and the outcome with them.
func newStatusError(failure *pb.Error) error {
	const keptBytes = 400 // At each end, because a quoted key is in the middle.
	if text := failure.Message; len(text) > 2*keptBytes {
		failure.Message = strings.ToValidUTF8(text[:keptBytes]+"..."+text[len(text)-keptBytes:], "")
	}
	failureStatus, err := status.New(statusCodes[failure.Code], failure.Message).WithDetails(failure)
	if err != nil {
		return err
	}
	return failureStatus.Err()
}

// runCall runs the only call of a unary RPC or an HTTP request, and takes over the
// reference to the memory of request. It returns an error, or a call that has a
// result and must be released.
func (c *caller) runCall(request message) (*call, *pb.Error) {
	c.finished = make(chan struct{})
	only := &c.startCalls(request, []encodedCall{newEncodedCall(apicodec.Call{Request: request.data})}, nil)[0]
	request.memory.dropReference()
	select {
	case <-c.finished:
	case <-c.ctx.Done():
		go func() {
			<-c.finished
			only.releaseCall()
		}()
		return nil, apicodec.NewErrorMessage(&txn.Error{Code: txn.CodeUnknown, Message: c.ctx.Err().Error()}, only.request.ID)
	}
	if only.reply.Err != nil {
		defer only.releaseCall()
		return nil, apicodec.NewErrorMessage(only.reply.Err, only.request.ID)
	}
	return only, nil
}
