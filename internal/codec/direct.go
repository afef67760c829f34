package codec

import (
	"encoding/binary"
	"unsafe"
)

// The functions in this file produce and consume the same encodings as their
// symmetric counterparts, for data that is interpreted in place.

// ReadUvarint consumes what Uvarint or binary.AppendUvarint wrote.
func (c *Coder) ReadUvarint() uint64 {
	if len(c.Data) > 0 && c.Data[0] < 0x80 {
		value := c.Data[0]
		c.Data = c.Data[1:]
		return uint64(value)
	}
	return c.readLongUvarint()
}

func (c *Coder) readLongUvarint() uint64 {
	value, size := DecodeUvarint(c.Data)
	if size <= 0 {
		if !c.isAbsent() {
			c.Fail(errVarint)
		}
		return 0
	}
	c.Data = c.Data[size:]
	return value
}

// ReadVarint consumes what Varint or binary.AppendVarint wrote.
func (c *Coder) ReadVarint() int64 {
	zigzag := c.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadIndex consumes a Uvarint that must be less than limit, which is positive.
func (c *Coder) ReadIndex(limit int) int {
	if len(c.Data) > 0 && int(c.Data[0]) < min(limit, 0x80) {
		value := c.Data[0]
		c.Data = c.Data[1:]
		return int(value)
	}
	value := c.readLongUvarint()
	if value >= uint64(limit) {
		c.Fail(errVarint)
		return 0
	}
	return int(value)
}

// ReadFixed64 consumes what Fixed64 wrote.
func (c *Coder) ReadFixed64() uint64 {
	if len(c.Data) < 8 {
		if !c.isAbsent() {
			c.Fail(ErrTruncated)
		}
		return 0
	}
	value := binary.LittleEndian.Uint64(c.Data)
	c.Data = c.Data[8:]
	return value
}

// ReadBytes consumes what Bytes or AppendBytes wrote.
func (c *Coder) ReadBytes() []byte {
	length := c.ReadUvarint()
	if length > uint64(len(c.Data)) {
		c.Fail(ErrTruncated)
		return nil
	}
	return c.TakeBytes(int(length))
}

// ReadString consumes what String or AppendBytes wrote.
func (c *Coder) ReadString() string { return AliasString(c.ReadBytes()) }

// AppendBytes appends data with its length.
func AppendBytes[T ~[]byte | ~string](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// AliasString returns data, which must never be modified, as a string.
func AliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// AliasPrefix returns the leading fields of whole as a Prefix, which must have their layout.
func AliasPrefix[Prefix, Whole any](whole *Whole) *Prefix { return (*Prefix)(unsafe.Pointer(whole)) }

// HasFailed reports whether a decoding error has occurred.
func (c *Coder) HasFailed() bool { return c.err != nil }
