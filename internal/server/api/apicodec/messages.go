package apicodec

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// ConvertJSONRequest returns the protobuf encoding of a CommitRequest in JSON.
func ConvertJSONRequest(text []byte) ([]byte, error) {
	message := new(pb.CommitRequest)
	if err := protojson.Unmarshal(text, message); err != nil {
		return nil, fmt.Errorf("parse JSON: %w", err)
	}
	return proto.Marshal(message)
}

// NewResponseMessage returns the generated message for a result. It converts
// through the wire encoding, so that all interfaces share one encoder.
func NewResponseMessage(id txn.RequestID, result *txn.Result, trace *txn.Trace) (*pb.CommitResponse, error) {
	message := new(pb.CommitResponse)
	return message, proto.Unmarshal(AppendResponse(nil, id, result, trace), message)
}

// NewErrorMessage returns the generated message for an error. id may be zero.
func NewErrorMessage(failure *txn.Error, id txn.RequestID) *pb.Error {
	message := new(pb.Error)
	if err := proto.Unmarshal(AppendError(nil, failure), message); err != nil {
		panic("AppendError returned an invalid message: " + err.Error())
	}
	if id != (txn.RequestID{}) {
		message.RequestId = id.String()
	}
	return message
}
