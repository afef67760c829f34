// Package apicodec converts between the txn types and the protobuf encoding of
// proto/forestamp/v1 without building the generated messages, which would cost
// several allocations per operation. The tests check it against those messages.
package apicodec

import (
	"errors"
	"slices"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// A field's tag is its number shifted left by 3, plus its wire type. All field
// numbers are below 16, so a tag is one byte.
const (
	varintField = byte(protowire.VarintType)
	bytesField  = byte(protowire.BytesType)

	// Every message that holds a value uses these two tags.
	valueTextTag  = 3<<3 | bytesField
	valueBytesTag = 4<<3 | bytesField
)

// ErrMalformed is the error for data that is not a protobuf message.
var ErrMalformed = errors.New("malformed protobuf message")

// fieldReader iterates over the fields of one message.
type fieldReader struct {
	data []byte
	err  error

	// The current field. Its tag is 0 if its number is 16 or more.
	number protowire.Number
	tag    byte
	varint uint64
	bytes  []byte
}

// readField advances to the next field. It returns false at the end and after an error.
func (r *fieldReader) readField() bool {
	if len(r.data) == 0 || r.err != nil {
		return false
	}
	// Nearly every field has a tag of one byte, and a length or value of one byte.
	if data := r.data; len(data) >= 2 && data[0] >= 1<<3 && data[0]|data[1] < 0x80 {
		r.tag, r.number = data[0], protowire.Number(data[0]>>3)
		if end := 2 + int(data[1]); r.tag&7 == bytesField && end <= len(data) {
			r.bytes, r.data = data[2:end:end], data[end:]
			return true
		} else if r.tag&7 == varintField {
			r.varint, r.data = uint64(data[1]), data[2:]
			return true
		}
	}
	number, wireType, tagLength := protowire.ConsumeTag(r.data)
	length := tagLength
	if tagLength > 0 {
		r.data = r.data[tagLength:]
		switch wireType {
		case protowire.VarintType:
			r.varint, length = protowire.ConsumeVarint(r.data)
		case protowire.BytesType:
			r.bytes, length = protowire.ConsumeBytes(r.data)
			r.bytes = slices.Clip(r.bytes)
		default:
			length = protowire.ConsumeFieldValue(number, wireType, r.data)
		}
	}
	if length < 0 || number > protowire.MaxValidNumber {
		r.err = ErrMalformed
		return false
	}
	r.data, r.number, r.tag = r.data[length:], number, 0
	if number < 16 {
		r.tag = byte(protowire.EncodeTag(number, wireType))
	}
	return true
}

// getString returns the current field without copying it, so the message's
// bytes must never change afterwards.
func (r *fieldReader) getString() string {
	return unsafe.String(unsafe.SliceData(r.bytes), len(r.bytes))
}

func (r *fieldReader) getSigned() int64 { return protowire.DecodeZigZag(r.varint) }

// mergeMessage returns the encoding of an embedded message after the current
// field, a further piece of it, is merged into previous. A singular message field
// may occur several times, and then equals the concatenation of its pieces. They
// are copied, into memory that further calls extend in place.
func (r *fieldReader) mergeMessage(previous []byte) []byte {
	if len(previous) == 0 {
		return r.bytes
	}
	if len(r.bytes) == 0 {
		return previous
	}
	// A field must not span two pieces. The first piece has no spare capacity; a
	// copy has none only before it doubles, which keeps the checks linear in total.
	if cap(previous) == len(previous) && !isWellFormed(previous) || !isWellFormed(r.bytes) {
		r.err = ErrMalformed
	}
	return append(previous, r.bytes...)
}

func isWellFormed(message []byte) bool {
	r := fieldReader{data: message}
	for r.readField() {
	}
	return r.err == nil
}

// countFields returns the number of fields of message with each of two tags.
func countFields(message []byte, firstTag, secondTag byte) (firstCount, secondCount int) {
	for r := (fieldReader{data: message}); r.readField(); {
		switch r.tag {
		case firstTag:
			firstCount++
		case secondTag:
			secondCount++
		}
	}
	return firstCount, secondCount
}

// TakeElements removes count elements from slab, and returns an empty slice with
// that capacity. Many small slices thus share one allocation.
func TakeElements[T any](slab *[]T, count int) []T {
	taken := (*slab)[:0:count]
	*slab = (*slab)[count:]
	return taken
}

func appendVarint(data []byte, number byte, value uint64) []byte {
	return protowire.AppendVarint(append(data, number<<3|varintField), value)
}

// appendNonzero omits a field that has the default value.
func appendNonzero(data []byte, number byte, value uint64) []byte {
	if value == 0 {
		return data
	}
	return appendVarint(data, number, value)
}

func appendFlag(data []byte, number byte, value bool) []byte {
	return appendNonzero(data, number, protowire.EncodeBool(value))
}

func appendString(data []byte, number byte, value string) []byte {
	if value == "" {
		return data
	}
	return protowire.AppendString(append(data, number<<3|bytesField), value)
}

// appendValue appends value as text if it is UTF-8, which JSON shows unencoded.
func appendValue(data, value []byte) []byte {
	tag := valueBytesTag
	if utf8.Valid(value) {
		tag = valueTextTag
	}
	return protowire.AppendBytes(append(data, tag), value)
}

// beginMessage starts an embedded message and returns the offset for endMessage.
func beginMessage(data []byte, number byte) ([]byte, int) {
	return append(data, number<<3|bytesField, 0), len(data) + 2
}

// endMessage writes the length of the embedded message that starts at offset.
func endMessage(data []byte, offset int) []byte {
	length := uint64(len(data) - offset)
	if extraCount := protowire.SizeVarint(length) - 1; extraCount > 0 {
		data = append(data, make([]byte, extraCount)...)
		copy(data[offset+extraCount:], data[offset:])
	}
	protowire.AppendVarint(data[:offset-1], length)
	return data
}
