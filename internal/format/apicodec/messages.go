package apicodec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// ConvertJSONRequest returns the protobuf encoding of a CommitRequest in JSON, and the txn.Call.MissingOperand
// that this encoding cannot express.
func ConvertJSONRequest(text []byte) (data []byte, missingOperand string, err error) {
	// The parser allocates some 100 bytes for an object of two, before any limit applies.
	const maxObjectCount = 2 + txn.MaxConditionCount + 2*txn.MaxOperationCount
	if bytes.Count(text, []byte("{")) > maxObjectCount && countJSONObjects(text) > maxObjectCount {
		return nil, "", fmt.Errorf("request has more than %d conditions or %d operations", txn.MaxConditionCount, txn.MaxOperationCount)
	}
	message := new(pb.CommitRequest)
	if err := protojson.Unmarshal(text, message); err != nil {
		return nil, "", fmt.Errorf("parse JSON: %w", err)
	}
	if missingOperand, err = findNullOperand(text, message); err != nil {
		return nil, "", err
	}
	data, err = proto.Marshal(message)
	return data, missingOperand, err
}

// findNullOperand describes a delta that is null or absent in text, or a limit of a delete_prefix that is null, which protojson
// has read into message as its default. JSON encoders write null for NaN, and null or nothing for a missing number.
func findNullOperand(text []byte, message *pb.CommitRequest) (string, error) {
	if !slices.ContainsFunc(message.Operations, func(o *pb.Operation) bool {
		return o.GetAdd() != nil && o.GetAdd().Delta == 0 || o.GetDeletePrefix() != nil && o.GetDeletePrefix().Limit == nil
	}) {
		return "", nil
	}
	var request struct {
		Operations []struct {
			Add          struct{ Delta json.RawMessage }
			DeletePrefix struct{ Limit json.RawMessage }
			// protojson also accepts the field's name in the schema.
			SchemaDeletePrefix struct{ Limit json.RawMessage } `json:"delete_prefix"`
		}
	}
	if err := json.Unmarshal(text, &request); err != nil {
		return "", fmt.Errorf("parse JSON: %w", err)
	}
	for index, operation := range request.Operations {
		if string(operation.Add.Delta) == "null" {
			return fmt.Sprintf("operation %d: delta is null, expected an integer", index), nil
		}
		if message.Operations[index].GetAdd() != nil && operation.Add.Delta == nil {
			return fmt.Sprintf("operation %d: delta is absent, expected an integer", index), nil
		}
		if string(operation.DeletePrefix.Limit) == "null" || string(operation.SchemaDeletePrefix.Limit) == "null" {
			return fmt.Sprintf("operation %d: limit is null, expected an integer, or no such field to delete all keys", index), nil
		}
	}
	return "", nil
}

// countJSONObjects counts the opening braces outside strings.
func countJSONObjects(text []byte) (count int) {
	for index, isInString := 0, false; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case character == '{' && !isInString:
			count++
		}
	}
	return count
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
