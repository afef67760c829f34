package apicodec

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// SkimCalls reads a CommitStreamRequest from source without holding it in memory, and returns one with only
// its ping and the tags of its calls. That suffices to refuse them. It fails if the result would exceed maxBytes.
func SkimCalls(source io.Reader, maxBytes int) (message []byte, err error) {
	r := &skimReader{source: bufio.NewReader(source)}
	err = r.visitFields(math.MaxInt64, func(tag, value uint64) error {
		switch tag {
		case uint64(1<<3 | bytesField):
			var callTag uint64
			err := r.visitFields(r.offset+int64(value), func(tag, value uint64) error {
				if tag == uint64(1<<3|varintField) {
					callTag = value
				}
				return nil
			})
			if err != nil {
				return err
			}
			data, offset := beginMessage(message, 1)
			message = endMessage(appendNonzero(data, 1, callTag), offset)
		case uint64(2<<3 | varintField):
			message = appendVarint(message, 2, value)
		}
		if len(message) > maxBytes {
			return fmt.Errorf("the tags of the message's calls exceed %d bytes", maxBytes)
		}
		return nil
	})
	return message, err
}

// skimReader counts the bytes that it has consumed.
type skimReader struct {
	source *bufio.Reader
	offset int64
}

func (r *skimReader) ReadByte() (byte, error) {
	r.offset++
	return r.source.ReadByte()
}

// visitFields passes the tag, and the value or length, of each field before endOffset to visit, and discards
// the content that visit has not read. With math.MaxInt64, the message ends with the source.
func (r *skimReader) visitFields(endOffset int64, visit func(tag, value uint64) error) error {
	for r.offset < endOffset {
		tag, err := binary.ReadUvarint(r)
		if errors.Is(err, io.EOF) && endOffset == math.MaxInt64 {
			return nil
		}
		var value, length uint64
		if err == nil {
			value, length, err = r.readValue(protowire.Type(tag & 7))
		}
		if err != nil || length > math.MaxInt32 || int64(length) > endOffset-r.offset {
			return ErrMalformed
		}
		fieldEndOffset := r.offset + int64(length)
		if err := visit(tag, value); err != nil {
			return err
		}
		if _, err := r.source.Discard(int(fieldEndOffset - r.offset)); err != nil {
			return ErrMalformed
		}
		r.offset = fieldEndOffset
	}
	return nil
}

// readValue returns the varint that follows a tag, if any, and the length of the field's content after it.
func (r *skimReader) readValue(wireType protowire.Type) (value, length uint64, err error) {
	switch wireType {
	case protowire.VarintType:
		value, err = binary.ReadUvarint(r)
		return value, 0, err
	case protowire.BytesType:
		value, err = binary.ReadUvarint(r)
		return value, value, err
	case protowire.Fixed32Type:
		return 0, 4, nil
	case protowire.Fixed64Type:
		return 0, 8, nil
	}
	return 0, 0, ErrMalformed
}
