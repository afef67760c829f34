// Package codec is a binary encoding in which one function per type describes
// both directions, so an encoder and its decoder cannot disagree.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrTruncated is the error of a Coder that ran out of input.
var ErrTruncated = errors.New("input is truncated")

var errVarint = errors.New("varint is truncated or out of range")

// Coder appends to or consumes a buffer. After the first decoding error, every
// further value is zero. Decoded strings and byte slices alias the input.
type Coder struct {
	Data     []byte // The output so far, or the remaining input.
	decoding bool
	// inSection makes a value at the end of the input zero instead of truncated.
	inSection bool
	err       error
}

// NewEncoder returns a Coder that appends to buffer.
func NewEncoder(buffer []byte) Coder { return Coder{Data: buffer} }

// NewDecoder returns a Coder that consumes data, which must never be modified.
func NewDecoder(data []byte) Coder { return Coder{Data: data, decoding: true} }

// StartDecoding makes c like NewDecoder(data), in place.
func (c *Coder) StartDecoding(data []byte) {
	c.Data, c.decoding, c.inSection, c.err = data, true, false, nil
}

// IsDecoding reports whether values are read rather than written.
func (c *Coder) IsDecoding() bool { return c.decoding }

// Fail records a decoding error and discards the remaining input.
func (c *Coder) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.Data = nil
}

// Require fails a decoder with the description unless condition holds.
func (c *Coder) Require(condition bool, description string) {
	if !condition && c.decoding {
		c.Fail(errors.New(description))
	}
}

// Finish returns the first decoding error, or an error if input remains.
func (c *Coder) Finish() error {
	if c.err == nil && len(c.Data) > 0 {
		return fmt.Errorf("%d trailing bytes", len(c.Data))
	}
	return c.err
}

// Uvarint codes a non-negative integer in 1 to 10 bytes.
func Uvarint[T ~int | ~int64 | ~uint8 | ~uint64](c *Coder, value *T) {
	if !c.decoding {
		c.Data = binary.AppendUvarint(c.Data, uint64(*value))
		return
	}
	decoded := c.ReadUvarint()
	if *value = T(decoded); *value < 0 || uint64(*value) != decoded {
		c.Fail(errVarint)
		*value = 0
	}
}

// Varint codes a signed integer in 1 to 10 bytes.
func Varint[T ~int64](c *Coder, value *T) {
	zigzag := uint64(*value)<<1 ^ uint64(*value>>63)
	Uvarint(c, &zigzag)
	if c.decoding {
		*value = T(zigzag>>1) ^ -T(zigzag&1)
	}
}

// Fixed64 codes an integer in 8 bytes.
func Fixed64[T ~int64 | ~uint64](c *Coder, value *T) {
	if !c.decoding {
		c.Data = binary.LittleEndian.AppendUint64(c.Data, uint64(*value))
	} else {
		*value = T(c.ReadFixed64())
	}
}

// Bool codes a flag in 1 byte.
func Bool(c *Coder, value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Uvarint(c, &number)
	if c.decoding {
		*value = number != 0
	}
}

// Array codes exactly len(value) bytes.
func Array(c *Coder, value []byte) {
	switch {
	case !c.decoding:
		c.Data = append(c.Data, value...)
	case c.isAbsent():
		clear(value)
	default:
		copy(value, c.TakeBytes(len(value)))
	}
}

// Bytes codes a length-prefixed byte slice.
func Bytes(c *Coder, value *[]byte) {
	if c.decoding {
		*value = c.ReadBytes()
	} else {
		c.Data = AppendBytes(c.Data, *value)
	}
}

// String codes a length-prefixed string.
func String(c *Coder, value *string) {
	if c.decoding {
		*value = c.ReadString()
	} else {
		c.Data = AppendBytes(c.Data, *value)
	}
}

// Length codes the length of a slice whose elements take at least one byte
// each, and when decoding makes it that many zero elements, reusing its memory
// if possible. The caller codes the elements.
func Length[T any](c *Coder, slice *[]T) {
	length := len(*slice)
	Uvarint(c, &length)
	if !c.decoding {
		return
	}
	switch {
	case length > len(c.Data):
		c.Fail(ErrTruncated)
		*slice = nil
	case length > cap(*slice):
		*slice = make([]T, length)
	default:
		*slice = (*slice)[:length]
		clear(*slice)
	}
}

// SortedSet codes strictly increasing positive integers as their differences.
func SortedSet[T ~uint64](c *Coder, set *[]T) {
	Length(c, set)
	var previous T
	for i := range *set {
		delta := (*set)[i] - previous
		Uvarint(c, &delta)
		c.Require(previous+delta > previous, "set is not strictly increasing")
		previous += delta
		if c.decoding {
			(*set)[i] = previous
		}
	}
}

// TakeBytes consumes length bytes, which have no prefix.
func (c *Coder) TakeBytes(length int) []byte {
	if length > len(c.Data) {
		c.Fail(ErrTruncated)
		return nil
	}
	if length == 0 {
		return nil
	}
	data := c.Data[:length:length]
	c.Data = c.Data[length:]
	return data
}
