package apicodec

import (
	"encoding/base64"
	"io"
	"strconv"
	"sync"
	"unicode/utf8"
	"unsafe"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// jsonChunkBytes is the size at which JSON is passed to its writer.
const jsonChunkBytes = 32 << 10

var jsonWriters = sync.Pool{New: func() any { return new(jsonWriter) }}

// jsonWriter emits JSON in chunks. It writes a comma after every value, and
// replaces the last one when it closes an object or array.
type jsonWriter struct {
	destination io.Writer
	data        []byte
	err         error
}

// WriteJSONResponse writes a CommitResponse as protojson does, and a line feed.
// protojson needs three copies of the values in memory, one of them up to six
// times as long, whereas this needs none.
func WriteJSONResponse(destination io.Writer, id txn.RequestID, result *txn.Result, trace *txn.Trace) error {
	w := jsonWriters.Get().(*jsonWriter)
	w.destination = destination
	w.data = append(appendIDText(append(w.data, `{"requestId":"`...), id), `","committed":`...)
	w.data = append(strconv.AppendBool(w.data, result.IsCommitted()), ',')
	if !result.IsCommitted() {
		w.data = append(append(w.data, `"failure":{"reason":"`...), pb.Failure_Reason(result.Failure).String()...)
		w.data = append(strconv.AppendInt(append(w.data, `","index":`...), int64(result.FailedIndex), 10), ',')
		if result.FailedValue != nil {
			w.writeValue(result.FailedValue)
		}
		w.closeValue('}')
	}
	writeArray(w, "versions", result.Versions, func(version *txn.KeyVersion) {
		w.writeKey(version.Key)
		w.writeVersion("before", version.Before)
		w.writeVersion("after", version.After)
	})
	writeArray(w, "results", result.Operations, w.writeOperationResult)
	w.writeTrace(trace)
	if !result.Position.IsZero() {
		w.data = append(result.Position.AppendTo(append(w.data, `"position":"`...)), `",`...)
		w.writeVersion("commitTimeUs", uint64(result.Position.GetCommitTime().Microseconds()))
	}
	w.writeVersion("stalenessUs", uint64(result.Staleness.Microseconds()))
	w.closeValue('}')
	w.data[len(w.data)-1] = '\n'
	w.flushData()
	err := w.err
	*w = jsonWriter{data: w.data}
	jsonWriters.Put(w)
	return err
}

func (w *jsonWriter) writeOperationResult(result *txn.OperationResult) {
	if w.writeFlag("found", result.Found); result.Found {
		w.writeValue(result.Value)
	}
	if result.Integer != 0 {
		w.data = append(strconv.AppendInt(append(w.data, `"integer":"`...), result.Integer, 10), `",`...)
	}
	writeArray(w, "rows", result.Rows, func(row *txn.Row) {
		if w.writeKey(row.Key); row.Version != 0 { // Otherwise the scan has KeysOnly.
			w.writeValue(row.Value)
		}
		w.writeVersion("version", row.Version)
	})
	w.writeFlag("more", result.More)
	w.writeNumber("deletedCount", int64(result.DeletedCount))
	if result.Key != "" {
		w.writeKey(result.Key)
	}
}

func (w *jsonWriter) writeTrace(trace *txn.Trace) {
	names := [...]string{"headroomUs", "fsyncUs", "voteWaitUs", "executionQueueUs", "reportWaitUs"}
	w.data = append(w.data, `"trace":{`...)
	for i, duration := range getDurations(trace) {
		w.writeNumber(names[i], convertToMicroseconds(*duration))
	}
	w.writeFlag("fastPath", trace.FastPath)
	w.writeFlag("remote", trace.Remote)
	w.writeNumber("attemptCount", int64(trace.AttemptCount))
	w.closeValue('}')
}

// writeArray writes one object per element, or nothing if there is none.
func writeArray[T any](w *jsonWriter, name string, elements []T, writeFields func(*T)) {
	if len(elements) == 0 {
		return
	}
	w.data = append(w.appendName(name), '[')
	for i := 0; i < len(elements) && w.err == nil; i++ {
		w.data = append(w.data, '{')
		writeFields(&elements[i])
		w.closeValue('}')
	}
	w.closeValue(']')
}

func (w *jsonWriter) appendName(name string) []byte {
	return append(append(append(w.data, '"'), name...), `":`...)
}

func (w *jsonWriter) closeValue(bracket byte) {
	if last := len(w.data) - 1; w.data[last] == ',' {
		w.data = w.data[:last]
	}
	w.data = append(w.data, bracket, ',')
}

func (w *jsonWriter) writeFlag(name string, value bool) {
	if value {
		w.data = append(w.appendName(name), "true,"...)
	}
}

func (w *jsonWriter) writeNumber(name string, value int64) {
	if value != 0 {
		w.data = append(strconv.AppendInt(w.appendName(name), value, 10), ',')
	}
}

func (w *jsonWriter) writeVersion(name string, version uint64) {
	if version != 0 {
		w.data = append(strconv.AppendUint(append(w.appendName(name), '"'), version, 10), `",`...)
	}
}

func (w *jsonWriter) writeKey(key string) {
	w.writeString("key", unsafe.Slice(unsafe.StringData(key), len(key)), appendEscaped)
}

func (w *jsonWriter) writeValue(value []byte) {
	if utf8.Valid(value) {
		w.writeString("value", value, appendEscaped)
	} else {
		w.writeString("valueBytes", value, base64.StdEncoding.AppendEncode)
	}
}

func (w *jsonWriter) writeString(name string, content []byte, appendEncoded func(data, content []byte) []byte) {
	const pieceBytes = 3 << 12 // Base64 pads a piece unless its size is a multiple of 3.
	w.data = append(w.appendName(name), '"')
	for len(content) > 0 && w.err == nil {
		byteCount := min(len(content), pieceBytes)
		w.data, content = appendEncoded(w.data, content[:byteCount]), content[byteCount:]
		if len(w.data) >= jsonChunkBytes {
			w.flushData()
		}
	}
	w.data = append(w.data, `",`...)
}

func (w *jsonWriter) flushData() {
	if w.err == nil {
		_, w.err = w.destination.Write(w.data)
	}
	w.data = w.data[:0]
}

// appendEscaped appends a piece of UTF-8 text as the content of a JSON string.
func appendEscaped(data, text []byte) []byte {
	const hexDigits = "0123456789abcdef"
	start := 0
	for i, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		data, start = append(data, text[start:i]...), i+1
		switch character {
		case '"', '\\':
			data = append(data, '\\', character)
		case '\n':
			data = append(data, `\n`...)
		default:
			data = append(data, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		}
	}
	return append(data, text[start:]...)
}
