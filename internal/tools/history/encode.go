package history

import (
	"encoding/binary"

	"github.com/forestamp/forestamp/internal/txn"
)

// outcome is the first byte of an encoded call.
type outcome uint8

const (
	outcomeUnknown outcome = iota
	outcomeNotCommitted
	outcomeResult
)

// positionFlag is added to outcomeResult if the result ends with a position.
const positionFlag = 4

// snapshotFlag is added to outcomeResult for a snapshot read. The call then ends with its minimum position.
const snapshotFlag = 8

// optionsFlag is added to the kind of an operation that is followed by its options.
const optionsFlag = 0x40

// appendCall appends the encoding of call, which record.decode reads.
func appendCall(data []byte, call *Call) []byte {
	kind := outcomeUnknown
	if call.Result != nil {
		kind = outcomeResult
	} else if call.NotCommitted {
		kind = outcomeNotCommitted
	}
	hasPosition := call.Result != nil && !call.Result.Position.IsZero()
	if hasPosition {
		kind |= positionFlag
	}
	isSnapshot := call.Result != nil && call.Request.Snapshot != nil
	if isSnapshot {
		kind |= snapshotFlag
	}
	data = append(data, byte(kind))
	data = binary.AppendVarint(data, int64(call.Start))
	data = binary.AppendVarint(data, int64(call.End-call.Start))
	data = appendRequest(data, call.Request)
	if call.Result != nil {
		data = appendResult(data, call.Request, call.Result)
	}
	if hasPosition {
		data = append(data, call.Result.Position[:]...)
	}
	if isSnapshot {
		data = append(data, call.Request.Snapshot.MinPosition[:]...)
	}
	return data
}

func appendRequest(data []byte, request *txn.Request) []byte {
	data = append(data, request.ID[:]...)
	data = appendCount(data, len(request.Conditions))
	for i := range request.Conditions {
		condition := &request.Conditions[i]
		data = appendString(append(data, byte(condition.Kind)), condition.Key)
		switch condition.Kind {
		case txn.ValueEquals:
			data = appendValue(data, condition.Value)
		case txn.VersionEquals:
			data = binary.AppendUvarint(data, condition.Version)
		case txn.IntegerAtLeast, txn.IntegerAtMost, txn.CommitBefore, txn.CommitNotBefore, txn.CountAtMost:
			data = binary.AppendVarint(data, condition.Integer)
		}
	}
	data = appendCount(data, len(request.Operations))
	for i := range request.Operations {
		operation := &request.Operations[i]
		if operation.HasOptions() {
			data = appendBool(appendBool(append(data, byte(operation.Kind)|optionsFlag), operation.Reverse), operation.KeysOnly)
			data = appendString(appendBool(data, operation.AppendPosition), operation.EndBefore)
		} else {
			data = append(data, byte(operation.Kind))
		}
		data = appendString(data, operation.Key)
		switch operation.Kind {
		case txn.Scan:
			data = appendCount(appendString(data, operation.Target), operation.Limit)
		case txn.DeletePrefix:
			data = appendCount(data, operation.Limit)
		case txn.Put:
			data = appendValue(data, operation.Value)
		case txn.Add:
			data = binary.AppendVarint(data, operation.Delta)
		case txn.Move:
			data = appendString(data, operation.Target)
		}
	}
	return data
}

// appendResult preserves a malformed result, so that the check can report it.
func appendResult(data []byte, request *txn.Request, result *txn.Result) []byte {
	data = binary.AppendVarint(append(data, byte(result.Failure)), int64(result.FailedIndex))
	data = appendCount(data, len(result.Versions))
	useCount := len(request.Conditions) + 2*len(request.Operations)
	use := 0
	for i := range result.Versions {
		version := &result.Versions[i]
		// A key is encoded as the distance to its next use, or as 0 and a literal.
		previousUse := use
		for use < useCount && getUsedKey(request, use) != version.Key {
			use++
		}
		if use < useCount && version.Key != "" {
			use++
			data = appendCount(data, use-previousUse)
		} else {
			use = previousUse
			data = appendString(append(data, 0), version.Key)
		}
		data = binary.AppendUvarint(data, version.Before)
		if data = appendBool(data, version.After != 0); version.After != 0 {
			data = binary.AppendUvarint(data, version.After-version.Before)
		}
	}
	data = appendCount(data, len(result.Operations))
	for i := range min(len(result.Operations), len(request.Operations)) {
		output := &result.Operations[i]
		switch request.Operations[i].Kind {
		case txn.Get:
			if data = appendBool(data, output.Found); output.Found {
				data = appendValue(data, output.Value)
			}
		case txn.Put:
			if request.Operations[i].AppendPosition {
				data = appendString(data, output.Key)
			}
		case txn.Add:
			data = binary.AppendVarint(data, output.Integer)
		case txn.DeletePrefix:
			data = appendString(appendBool(binary.AppendVarint(data, int64(output.DeletedCount)), output.More), output.Key)
		case txn.Scan:
			data = appendCount(appendBool(data, output.More), len(output.Rows))
			for _, row := range output.Rows {
				data = binary.AppendUvarint(appendValue(appendString(data, row.Key), row.Value), row.Version)
			}
		}
	}
	return data
}

// getUsedKey numbers the key fields of a request: one per condition, then two
// per operation. A field that the operation does not encode is empty.
func getUsedKey(request *txn.Request, use int) string {
	if use < len(request.Conditions) {
		return request.Conditions[use].Key
	}
	use -= len(request.Conditions)
	operation := &request.Operations[use/2]
	if use%2 == 0 {
		return operation.Key
	}
	if operation.Kind == txn.Move {
		return operation.Target
	}
	return ""
}

func appendCount(data []byte, count int) []byte { return binary.AppendUvarint(data, uint64(count)) }

func appendString(data []byte, text string) []byte {
	return append(appendCount(data, len(text)), text...)
}

func appendBool(data []byte, value bool) []byte {
	if value {
		return append(data, 1)
	}
	return append(data, 0)
}

func appendValue(data, value []byte) []byte {
	d := computeDigest(value)
	return binary.AppendVarint(binary.LittleEndian.AppendUint64(data, d.tag), d.number)
}
