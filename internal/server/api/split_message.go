package api

import (
	"bufio"
	"bytes"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// splitMessage is a CommitStreamRequest that got no memory. Any run of its fields is such a request too,
// so it is received in parts that need none. Thus no upload of another client causes the refusal of its small calls.
type splitMessage struct {
	source         *bufio.Reader
	remainingBytes int
}

func (r *rpc) newSplitMessage(byteCount int) splitMessage {
	return splitMessage{bufio.NewReaderSize(r.newBodyReader(byteCount), maxSmallCallBytes), byteCount}
}

// receivePart returns the next fields of r.split as a message.
func (r *rpc) receivePart() (part message, err error) {
	r.connection.uploads.bodyCount.Add(1)
	defer r.connection.uploads.bodyCount.Add(-1)
	prefix, err := r.split.source.Peek(min(r.split.remainingBytes, maxSmallCallBytes))
	if err != nil {
		return message{}, err
	}
	byteCount := measureCompleteFields(prefix)
	if byteCount > 0 {
		part.data = bytes.Clone(prefix[:byteCount])
		_, err = r.split.source.Discard(byteCount)
	} else if byteCount = measureFirstField(prefix); byteCount > 0 && byteCount <= r.split.remainingBytes {
		part, err = r.receiveLongField(byteCount)
	} else {
		return message{}, apicodec.ErrMalformed
	}
	if r.split.remainingBytes -= byteCount; r.split.remainingBytes == 0 {
		r.split.source = nil
	}
	return part, err
}

// receiveLongField also skims the field, so that its call can be refused if it gets no buffer or loses it.
func (r *rpc) receiveLongField(byteCount int) (message, error) {
	pool, owner := r.service.memory.smallUploads, &r.connection.uploads.owner
	buffer := pool.allocateBuffer(owner, byteCount)
	defer pool.releaseBuffer(owner, buffer)
	skimmed, err := apicodec.SkimCalls(io.TeeReader(io.LimitReader(r.split.source, int64(byteCount)), buffer), streamWindowBytes)
	if data := buffer.data.Load(); data != nil {
		return message{data: *data}, err
	}
	return message{data: skimmed, isRefused: true}, err
}

// measureCompleteFields returns the length of the complete fields with which data begins.
func measureCompleteFields(data []byte) (byteCount int) {
	for {
		_, _, fieldBytes := protowire.ConsumeField(data[byteCount:])
		if fieldBytes < 0 {
			return byteCount
		}
		byteCount += fieldBytes
	}
}

// measureFirstField returns the length of the length-delimited field with which data begins, or 0 if that is malformed.
func measureFirstField(data []byte) int {
	_, wireType, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 || wireType != protowire.BytesType {
		return 0
	}
	contentBytes, lengthBytes := protowire.ConsumeVarint(data[tagBytes:])
	if lengthBytes < 0 || contentBytes > streamWindowBytes {
		return 0
	}
	return tagBytes + lengthBytes + int(contentBytes)
}
