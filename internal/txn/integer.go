package txn

import (
	"bytes"
	"strconv"

	"github.com/forestamp/forestamp/internal/codec"
)

// parseInteger splits an integer value into its number and the rest, which is
// empty or begins with a space. An absent key is 0.
func (s *KeyState) parseInteger() (integer int64, suffix []byte, ok bool) {
	if s.Version == 0 {
		return 0, nil, true
	}
	const maxSafeDigitCount = 18 // So many digits cannot overflow.
	value, end := s.Value, 0
	for ; end < min(len(value), maxSafeDigitCount) && value[end]-'0' <= 9; end++ {
		integer = 10*integer + int64(value[end]-'0')
	}
	if end > 0 && (end == len(value) || value[end] == ' ') {
		return integer, value[end:], true
	}
	end = findIntegerEnd(value)
	integer, err := strconv.ParseInt(codec.AliasString(value[:end]), 10, 64)
	return integer, value[end:], err == nil
}

func findIntegerEnd(value []byte) int {
	if end := bytes.IndexByte(value, ' '); end >= 0 {
		return end
	}
	return len(value)
}
