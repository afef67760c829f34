package apicodec

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const (
	conditionTag = 2<<3 | bytesField
	operationTag = 3<<3 | bytesField
	timeoutTag   = 4<<3 | varintField
)

var (
	requestFields   = new(pb.CommitRequest).ProtoReflect().Descriptor().Fields()
	conditionFields = new(pb.Condition).ProtoReflect().Descriptor().Fields()
	operationFields = new(pb.Operation).ProtoReflect().Descriptor().Fields()
)

// ParseRequestID parses a version 7 UUID.
func ParseRequestID(text string) (txn.RequestID, error) {
	id, err := uuid.Parse(text)
	if err != nil || id.Version() != 7 {
		return txn.RequestID{}, fmt.Errorf("request_id %.40q is not a version 7 UUID", text)
	}
	return txn.RequestID(id), nil
}

// appendRequestID appends field 1 of a CommitRequest or CommitResponse.
func appendRequestID(data []byte, id txn.RequestID) []byte {
	return appendIDText(append(data, 1<<3|bytesField, 36), id)
}

func appendIDText(data []byte, id txn.RequestID) []byte {
	for _, part := range [...][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		data = append(hex.AppendEncode(data, part), '-')
	}
	return hex.AppendEncode(data, id[10:])
}

// EstimateRequestBytes returns a capacity that normally suffices for AppendRequest.
func EstimateRequestBytes(request *txn.Request) int {
	const elementOverheadBytes = 16
	byteCount := elementOverheadBytes * (len(request.Conditions) + len(request.Operations))
	if request.Snapshot != nil {
		byteCount += elementOverheadBytes + txn.PositionTextBytes
	}
	for i := range request.Conditions {
		byteCount += len(request.Conditions[i].Key) + len(request.Conditions[i].Value)
	}
	for i := range request.Operations {
		operation := &request.Operations[i]
		byteCount += len(operation.Key) + len(operation.Target) + len(operation.Value) + len(operation.EndBefore)
	}
	return byteCount
}

// AppendRequest appends the fields of a CommitRequest other than its ID and
// timeout. The request must have passed Validate.
func AppendRequest(data []byte, request *txn.Request) []byte {
	for i := range request.Conditions {
		data = appendCondition(data, &request.Conditions[i])
	}
	for i := range request.Operations {
		data = appendOperation(data, &request.Operations[i])
	}
	if request.Snapshot != nil {
		data = appendSnapshot(data, request.Snapshot)
	}
	return data
}

func appendCondition(data []byte, condition *txn.Condition) []byte {
	data, offset := beginMessage(data, 2)
	data = appendString(data, 1, condition.Key)
	switch condition.Kind {
	case txn.Exists, txn.Absent:
		data = appendVarint(data, 2, protowire.EncodeBool(condition.Kind == txn.Exists))
	case txn.ValueEquals:
		data = protowire.AppendBytes(append(data, valueBytesTag), condition.Value)
	case txn.VersionEquals:
		data = appendVarint(data, 5, condition.Version)
	case txn.IntegerAtLeast:
		data = appendVarint(data, 6, protowire.EncodeZigZag(condition.Integer))
	case txn.IntegerAtMost:
		data = appendVarint(data, 7, protowire.EncodeZigZag(condition.Integer))
	case txn.CommitBefore:
		data = appendVarint(data, 8, uint64(condition.Integer))
	case txn.CommitNotBefore:
		data = appendVarint(data, 9, uint64(condition.Integer))
	case txn.CommitBeforeValue, txn.CommitNotBeforeValue:
		data = appendVarint(data, 10, protowire.EncodeBool(condition.Kind == txn.CommitBeforeValue))
	case txn.CountAtMost:
		data = appendVarint(data, 11, uint64(condition.Integer))
	}
	return endMessage(data, offset)
}

// The field numbers of Operation.kind equal the values of txn.OperationKind.
func appendOperation(data []byte, operation *txn.Operation) []byte {
	data, outerOffset := beginMessage(data, 3)
	data, innerOffset := beginMessage(data, byte(operation.Kind))
	data = appendString(data, 1, operation.Key)
	switch operation.Kind {
	case txn.Scan:
		data = appendNonzero(appendString(data, 2, operation.Target), 6, uint64(operation.Limit))
		data = appendFlag(appendString(appendFlag(data, 7, operation.Reverse), 8, operation.EndBefore), 9, operation.KeysOnly)
	case txn.DeletePrefix:
		data = appendNonzero(data, 6, uint64(operation.Limit))
	case txn.Put:
		data = appendFlag(protowire.AppendBytes(append(data, valueBytesTag), operation.Value), 10, operation.AppendPosition)
	case txn.Add:
		data = appendNonzero(data, 5, protowire.EncodeZigZag(operation.Delta))
	case txn.Move:
		data = appendString(data, 2, operation.Target)
	}
	return endMessage(endMessage(data, innerOffset), outerOffset)
}

// CountElements returns the capacities with which DecodeRequest allocates nothing.
func CountElements(message []byte) (conditionCount, operationCount int) {
	conditionCount, operationCount = countFields(message, conditionTag, operationTag)
	return min(conditionCount, txn.MaxConditionCount), min(operationCount, txn.MaxOperationCount)
}

// MayWrite reports whether an encoded CommitRequest has an operation that is neither a get nor a scan. It does not validate message.
func MayWrite(message []byte) bool {
	for r := (fieldReader{data: message}); r.readField(); {
		if r.tag == operationTag && len(r.bytes) > 0 && txn.OperationKind(r.bytes[0]>>3) > txn.Scan {
			return true
		}
	}
	return false
}

// DecodeRequest appends an encoded CommitRequest to request, which then aliases
// it, and returns its timeout. The ID stays zero if the message has none. An
// unknown field is an error, because ignoring it could change what the request means.
func DecodeRequest(message []byte, request *txn.Request) (timeout time.Duration, err error) {
	r, id, minPosition := fieldReader{data: message}, "", ""
	for r.readField() {
		switch r.tag {
		case 1<<3 | bytesField:
			id = r.getText("request_id")
		case conditionTag:
			index := len(request.Conditions)
			if index == txn.MaxConditionCount {
				return 0, newCountError(message)
			}
			request.Conditions = append(request.Conditions, txn.Condition{})
			if err := decodeCondition(r.bytes, &request.Conditions[index]); err != nil {
				return 0, fmt.Errorf("condition %d: %w", index, err)
			}
		case operationTag:
			index := len(request.Operations)
			if index == txn.MaxOperationCount {
				return 0, newCountError(message)
			}
			request.Operations = append(request.Operations, txn.Operation{})
			if err := decodeOperation(r.bytes, &request.Operations[index]); err != nil {
				return 0, fmt.Errorf("operation %d: %w", index, err)
			}
		case timeoutTag:
			timeout = r.getTimeout()
		case snapshotTag:
			r.err = decodeSnapshot(r.bytes, request, &minPosition)
		default:
			r.rejectField(requestFields)
		}
	}
	if r.err == nil && id != "" {
		request.ID, r.err = ParseRequestID(id)
	}
	if r.err == nil && minPosition != "" {
		request.Snapshot.MinPosition, r.err = txn.ParsePosition(minPosition)
	}
	return timeout, r.err
}

// FindMissingValue returns the txn.Call.MissingOperand of a result of DecodeRequest.
func FindMissingValue(request *txn.Request) string {
	for index := range request.Operations {
		if operation := &request.Operations[index]; operation.Kind == txn.Put && operation.Value == nil { // An empty value aliases the message.
			return fmt.Sprintf("operation %d: put has neither value nor value_bytes", index)
		}
	}
	return ""
}

// FindTimeout returns the timeout that DecodeRequest would, without allocating.
func FindTimeout(message []byte) (timeout time.Duration) {
	for r := (fieldReader{data: message}); r.readField(); {
		if r.tag == timeoutTag {
			timeout = r.getTimeout()
		}
	}
	return timeout
}

func (r *fieldReader) getTimeout() time.Duration {
	return time.Duration(uint32(r.varint)) * time.Millisecond
}

func newCountError(message []byte) error {
	conditionCount, operationCount := countFields(message, conditionTag, operationTag)
	return fmt.Errorf("request has %d conditions and %d operations, the limits are %d and %d",
		conditionCount, operationCount, txn.MaxConditionCount, txn.MaxOperationCount)
}

// rejectField refuses the current field of a message that has the given fields in the schema.
func (r *fieldReader) rejectField(fields protoreflect.FieldDescriptors) {
	if field := fields.ByNumber(r.number); field != nil {
		r.err = fmt.Errorf("%s (field number %d) is not supported by this release, or has the wrong wire type", field.Name(), r.number)
	} else {
		r.err = fmt.Errorf("field number %d is unknown", r.number)
	}
}

// getText returns the current field, which has the type string.
func (r *fieldReader) getText(name string) string {
	if !utf8.Valid(r.bytes) {
		r.err = fmt.Errorf("%s is not valid UTF-8", name)
	}
	return r.getString()
}

// getKey returns the current field, which is a key. txn.Request.ValidateFor decides who may name the system rows of an import.
func (r *fieldReader) getKey() string {
	if key := r.getString(); txn.IsImportFenceKey(key) || txn.IsImportReceiptKey(key) {
		return key
	}
	return r.getText("key")
}

// getValue returns the current field, which is value or value_bytes.
func (r *fieldReader) getValue() []byte {
	if r.tag == valueTextTag {
		r.getText("value")
	}
	return r.bytes
}

func decodeCondition(message []byte, condition *txn.Condition) error {
	r := fieldReader{data: message}
	for r.readField() {
		key := condition.Key
		switch r.tag {
		case 1<<3 | bytesField:
			condition.Key = r.getKey()
		case 2<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.Exists}
			if r.varint == 0 {
				condition.Kind = txn.Absent
			}
		case valueTextTag, valueBytesTag:
			*condition = txn.Condition{Key: key, Kind: txn.ValueEquals, Value: r.getValue()}
		case 5<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.VersionEquals, Version: r.varint}
		case 6<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.IntegerAtLeast, Integer: r.getSigned()}
		case 7<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.IntegerAtMost, Integer: r.getSigned()}
		case 8<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.CommitBefore, Integer: int64(r.varint)}
		case 9<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.CommitNotBefore, Integer: int64(r.varint)}
		case 10<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.CommitBeforeValue}
			if r.varint == 0 {
				condition.Kind = txn.CommitNotBeforeValue
			}
		case 11<<3 | varintField:
			*condition = txn.Condition{Key: key, Kind: txn.CountAtMost, Integer: int64(uint32(r.varint))}
		default:
			r.rejectField(conditionFields)
		}
	}
	if r.err == nil && condition.Kind == 0 {
		return errors.New("expected one of exists, value, value_bytes, version, at_least, at_most, commit_before_us, commit_not_before_us, commit_before_value and count_at_most")
	}
	return r.err
}

func decodeOperation(message []byte, operation *txn.Operation) error {
	r := fieldReader{data: message}
	for r.readField() {
		if kind := txn.OperationKind(r.tag >> 3); r.tag&7 == bytesField && kind >= txn.Get && kind <= txn.DeletePrefix {
			// Another member of the oneof replaces the last; the same member is merged.
			if kind != operation.Kind {
				*operation = txn.Operation{Kind: kind}
			}
			r.err = decodeArguments(r.bytes, operation)
		} else {
			r.rejectField(operationFields)
		}
	}
	if r.err == nil && operation.Kind == 0 {
		return errors.New("expected one of get, scan, put, delete, add, move and delete_prefix")
	}
	return r.err
}

func decodeArguments(message []byte, operation *txn.Operation) error {
	r := fieldReader{data: message}
	for kind := operation.Kind; r.readField(); {
		switch {
		case r.tag == 1<<3|bytesField:
			operation.Key = r.getKey()
		case r.tag == 2<<3|bytesField && (kind == txn.Scan || kind == txn.Move):
			operation.Target = r.getText("key")
		case (r.tag == valueTextTag || r.tag == valueBytesTag) && kind == txn.Put:
			operation.Value = r.getValue()
		case r.tag == 5<<3|varintField && kind == txn.Add:
			operation.Delta = r.getSigned()
		case r.tag == 6<<3|varintField && kind.IsRange():
			if operation.Limit = int(min(uint32(r.varint), math.MaxInt32)); kind == txn.DeletePrefix {
				operation.Limit = txn.ConvertDeletionLimit(operation.Limit)
			}
		case r.tag == 7<<3|varintField && kind == txn.Scan:
			operation.Reverse = r.varint != 0
		case r.tag == 8<<3|bytesField && kind == txn.Scan:
			operation.EndBefore = r.getText("end_before")
		case r.tag == 9<<3|varintField && kind == txn.Scan:
			operation.KeysOnly = r.varint != 0
		case r.tag == 10<<3|varintField && kind == txn.Put:
			operation.AppendPosition = r.varint != 0
		default:
			r.rejectField(operationFields.ByNumber(protowire.Number(kind)).Message().Fields())
		}
	}
	return r.err
}
