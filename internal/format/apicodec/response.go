package apicodec

import (
	"bytes"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// CodePermissionDenied extends the txn error codes, whose values equal those of
// Error.Code, with the one that only the API layer produces.
const CodePermissionDenied = txn.ErrorCode(pb.Error_PERMISSION_DENIED)

const (
	versionTag  = 4<<3 | bytesField
	resultTag   = 5<<3 | bytesField
	rowTag      = 5<<3 | bytesField
	positionTag = 7<<3 | bytesField
)

// AppendResponse appends the fields of a CommitResponse.
func AppendResponse(data []byte, id txn.RequestID, result *txn.Result, trace *txn.Trace) []byte {
	data = appendRequestID(data, id)
	data = appendVarint(data, 2, protowire.EncodeBool(result.IsCommitted()))
	var offset int
	if !result.IsCommitted() {
		// The values of Failure.Reason equal those of txn.Failure.
		data, offset = beginMessage(data, 3)
		data = appendVarint(data, 1, uint64(result.Failure))
		if data = appendVarint(data, 2, uint64(result.FailedIndex)); result.FailedValue != nil {
			data = appendValue(data, result.FailedValue)
		}
		data = endMessage(data, offset)
	}
	for _, version := range result.Versions {
		data, offset = beginMessage(data, 4)
		data = appendString(data, 1, version.Key)
		data = appendNonzero(data, 2, version.Before)
		data = endMessage(appendNonzero(data, 3, version.After), offset)
	}
	for i := range result.Operations {
		data = appendOperationResult(data, &result.Operations[i])
	}
	data = appendTrace(data, trace)
	if !result.Position.IsZero() {
		data = result.Position.AppendTo(append(data, positionTag, byte(txn.PositionTextBytes)))
		data = appendNonzero(data, 8, uint64(result.Position.GetCommitTime().Microseconds()))
	}
	return appendNonzero(data, 9, uint64(result.Staleness.Microseconds()))
}

func appendOperationResult(data []byte, result *txn.OperationResult) []byte {
	data, offset := beginMessage(data, 5)
	if result.Found {
		data = appendValue(appendFlag(data, 1, true), result.Value)
	}
	data = appendNonzero(data, 2, protowire.EncodeZigZag(result.Integer))
	for _, row := range result.Rows {
		var rowOffset int
		data, rowOffset = beginMessage(data, 5)
		if data = appendString(data, 1, row.Key); row.Version != 0 { // Otherwise the scan has KeysOnly.
			data = appendValue(appendVarint(data, 2, row.Version), row.Value)
		}
		data = endMessage(data, rowOffset)
	}
	return endMessage(appendString(appendNonzero(appendFlag(data, 6, result.More), 7, uint64(result.DeletedCount)), 8, result.Key), offset)
}

// getDurations returns the durations of trace, indexed by field number minus 1.
func getDurations(trace *txn.Trace) [5]*time.Duration {
	return [...]*time.Duration{&trace.Headroom, &trace.Fsync, &trace.VoteWait, &trace.ExecutionQueue, &trace.ReportWait}
}

// convertToMicroseconds limits duration to a value of an int32 field.
func convertToMicroseconds(duration time.Duration) int64 {
	return max(math.MinInt32, min(duration.Microseconds(), math.MaxInt32))
}

func appendTrace(data []byte, trace *txn.Trace) []byte {
	data, offset := beginMessage(data, 6)
	for i, duration := range getDurations(trace) {
		data = appendNonzero(data, byte(i+1), uint64(convertToMicroseconds(*duration)))
	}
	data = appendFlag(appendFlag(data, 6, trace.FastPath), 7, trace.Remote)
	return endMessage(appendNonzero(data, 8, uint64(trace.AttemptCount)), offset)
}

// maxCopiedValueBytes is the size up to which the value of a get is copied, so
// that keeping it does not keep a whole batch of responses in memory.
const maxCopiedValueBytes = 4 << 10

// CountResults returns the capacities with which DecodeResponse allocates only
// rows and values.
func CountResults(message []byte) (versionCount, operationCount int) {
	return countFields(message, versionTag, resultTag)
}

// DecodeResponse appends an encoded CommitResponse to result, which then aliases
// it, and fills trace.
func DecodeResponse(message []byte, result *txn.Result, trace *txn.Trace) error {
	isCommitted := false
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 2<<3 | varintField:
			isCommitted = r.varint != 0
		case 3<<3 | bytesField:
			r.err = decodeFailure(r.bytes, result)
		case versionTag:
			result.Versions = append(result.Versions, txn.KeyVersion{})
			r.err = decodeKeyVersion(r.bytes, &result.Versions[len(result.Versions)-1])
		case resultTag:
			result.Operations = append(result.Operations, txn.OperationResult{})
			r.err = decodeOperationResult(r.bytes, &result.Operations[len(result.Operations)-1])
		case 6<<3 | bytesField:
			r.err = decodeTrace(r.bytes, trace)
		case positionTag:
			result.Position, r.err = txn.ParsePosition(r.getString())
		case 9<<3 | varintField:
			result.Staleness = r.getMicroseconds()
		}
	}
	if isCommitted != result.IsCommitted() {
		return ErrMalformed
	}
	return r.err
}

func decodeFailure(message []byte, result *txn.Result) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintField:
			result.Failure = txn.Failure(r.varint)
		case 2<<3 | varintField:
			result.FailedIndex = int(r.varint)
		case valueTextTag, valueBytesTag:
			result.FailedValue = append([]byte{}, r.bytes...)
		}
	}
	return r.err
}

func decodeKeyVersion(message []byte, version *txn.KeyVersion) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | bytesField:
			version.Key = r.getString()
		case 2<<3 | varintField:
			version.Before = r.varint
		case 3<<3 | varintField:
			version.After = r.varint
		}
	}
	return r.err
}

func decodeOperationResult(message []byte, result *txn.OperationResult) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintField:
			result.Found = r.varint != 0
		case 2<<3 | varintField:
			result.Integer = r.getSigned()
		case valueTextTag, valueBytesTag:
			if result.Value = r.bytes; len(r.bytes) <= maxCopiedValueBytes {
				result.Value = bytes.Clone(r.bytes)
			}
		case rowTag:
			if result.Rows == nil {
				rowCount, _ := countFields(message, rowTag, 0)
				result.Rows = make([]txn.Row, 0, rowCount)
			}
			result.Rows = append(result.Rows, txn.Row{})
			r.err = decodeRow(r.bytes, &result.Rows[len(result.Rows)-1])
		case 6<<3 | varintField:
			result.More = r.varint != 0
		case 7<<3 | varintField:
			result.DeletedCount = int(uint32(r.varint))
		case 8<<3 | bytesField:
			result.Key = r.getString()
		}
	}
	return r.err
}

func decodeRow(message []byte, row *txn.Row) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | bytesField:
			row.Key = r.getString()
		case 2<<3 | varintField:
			row.Version = r.varint
		case valueTextTag, valueBytesTag:
			row.Value = r.bytes
		}
	}
	return r.err
}

func decodeTrace(message []byte, trace *txn.Trace) error {
	r := fieldReader{data: message}
	for durations := getDurations(trace); r.readField(); {
		switch {
		case r.tag&7 != varintField || r.tag == 0:
		case int(r.number) <= len(durations):
			*durations[r.number-1] = time.Duration(int32(r.varint)) * time.Microsecond
		case r.number == 6:
			trace.FastPath = r.varint != 0
		case r.number == 7:
			trace.Remote = r.varint != 0
		case r.number == 8:
			trace.AttemptCount = int(r.varint)
		}
	}
	return r.err
}

// AppendError appends the fields of an Error other than its request ID.
func AppendError(data []byte, err *txn.Error) []byte {
	outcome := pb.Error_NOT_COMMITTED
	if err.IsOutcomeUnknown() {
		outcome = pb.Error_UNKNOWN
	}
	data = appendVarint(appendVarint(data, 1, uint64(err.Code)), 2, uint64(outcome))
	data = appendString(data, 3, strings.ToValidUTF8(err.Message, "?"))
	data = appendFlag(appendNonzero(data, 4, convertToMilliseconds(err.RetryAfter)), 6, err.IsNotAttempted)
	return appendNonzero(data, 7, uint64(err.Staleness.Microseconds()))
}

// convertToMilliseconds rounds duration up to a value of a uint32 field.
func convertToMilliseconds(duration time.Duration) uint64 {
	return uint64((min(max(duration, 0), math.MaxUint32*time.Millisecond) + time.Millisecond - 1) / time.Millisecond)
}

// DecodeError returns an encoded Error. Unless the message states that the call
// had no effect, the result's IsOutcomeUnknown is true whatever its code was.
func DecodeError(message []byte) (*txn.Error, error) {
	decoded, hasNoEffect := new(txn.Error), false
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintField:
			decoded.Code = txn.ErrorCode(r.varint)
		case 2<<3 | varintField:
			hasNoEffect = r.varint == uint64(pb.Error_NOT_COMMITTED)
		case 3<<3 | bytesField:
			decoded.Message = string(r.bytes)
		case 4<<3 | varintField:
			decoded.RetryAfter = time.Duration(uint32(r.varint)) * time.Millisecond
		case 6<<3 | varintField:
			decoded.IsNotAttempted = r.varint != 0
		case 7<<3 | varintField:
			decoded.Staleness = r.getMicroseconds()
		}
	}
	if !hasNoEffect && !decoded.IsOutcomeUnknown() {
		decoded.Code = txn.CodeUnknown
	}
	return decoded, r.err
}
