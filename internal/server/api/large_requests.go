package api

import (
	"encoding/binary"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// RaiseRequestLimit returns service with a limit of maxBytes, instead of maxUnpooledMessageBytes, for the requests of the named unary methods.
// gRPC has only one limit for a server. The methods become streams, whose interceptors refuse a caller before its request takes memory.
func RaiseRequestLimit(service grpc.ServiceDesc, maxBytes int, methodNames ...string) *grpc.ServiceDesc {
	service.Methods = slices.DeleteFunc(slices.Clone(service.Methods), func(method grpc.MethodDesc) bool {
		if !slices.Contains(methodNames, method.MethodName) {
			return false
		}
		service.Streams = append(slices.Clip(service.Streams), grpc.StreamDesc{StreamName: method.MethodName, Handler: func(server any, stream grpc.ServerStream) error {
			response, err := method.Handler(server, stream.Context(), func(request any) error { return receiveLargeRequest(stream, request.(proto.Message), maxBytes) }, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}})
		return true
	})
	return &service
}

func receiveLargeRequest(stream grpc.ServerStream, request proto.Message, maxBytes int) error {
	reader, ok := grpc.ServerTransportStreamFromContext(stream.Context()).(messageReader)
	if !ok {
		return status.Error(codes.Internal, "gRPC's transport stream does not implement messageReader")
	}
	var header [5]byte
	if err := reader.ReadMessageHeader(header[:]); err != nil {
		return status.Errorf(codes.Internal, "the RPC has no request message: %v", err)
	}
	byteCount := int(binary.BigEndian.Uint32(header[1:]))
	if header[0] != 0 {
		return status.Error(codes.Unimplemented, "the request is compressed, expected an uncompressed one")
	} else if byteCount > maxBytes {
		return status.Errorf(codes.ResourceExhausted, "message has %d bytes, the limit is %d", byteCount, maxBytes)
	}
	buffers, err := reader.Read(byteCount)
	if err == nil {
		defer buffers.Free()
		err = proto.Unmarshal(buffers.Materialize(), request)
	}
	if err != nil {
		return status.Errorf(codes.Internal, "cannot read the request: %v", err)
	}
	return nil
}
