package schema

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/codec"
)

// AppendValue appends the inline Pebble value of an entry, which is empty for a deletion.
func AppendValue(buffer []byte, version uint64, value []byte) []byte {
	if version == 0 {
		return buffer
	}
	return append(codec.AppendLongUvarint(buffer, version), value...)
}

// DecodeValue splits an inline Pebble value into the entry's version and value.
func DecodeValue(stored []byte) (version uint64, value []byte, err error) {
	version, length := codec.DecodeUvarint(stored)
	if length <= 0 || version == 0 {
		return 0, nil, fmt.Errorf("stored value of %d bytes has no version", len(stored))
	}
	return version, stored[length:], nil
}

// ReadIteratorValue returns the version and the inline value, not a copy, at the iterator's position.
func ReadIteratorValue(iterator *pebble.Iterator) (uint64, []byte, error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return 0, nil, err
	}
	return DecodeValue(stored)
}
