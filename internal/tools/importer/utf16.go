package importer

import (
	"encoding/binary"
	"errors"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

var errInvalidUTF16 = errors.New("invalid UTF-16: a surrogate is unpaired, or the input ends within a character")

// utf16Decoder converts UTF-16 to UTF-8. The decoder of golang.org/x/text would replace invalid input with U+FFFD.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(output, input []byte, isAtEOF bool) (outputBytes, inputBytes int, err error) {
	for len(input)-inputBytes >= 2 {
		character, size := rune(d.order.Uint16(input[inputBytes:])), 2
		if utf16.IsSurrogate(character) {
			if size = 4; len(input)-inputBytes < size {
				break
			}
			if character = utf16.DecodeRune(character, rune(d.order.Uint16(input[inputBytes+2:]))); character == utf8.RuneError {
				return outputBytes, inputBytes, errInvalidUTF16
			}
		}
		if len(output)-outputBytes < utf8.RuneLen(character) {
			return outputBytes, inputBytes, transform.ErrShortDst
		}
		outputBytes += utf8.EncodeRune(output[outputBytes:], character)
		inputBytes += size
	}
	switch {
	case inputBytes == len(input):
		return outputBytes, inputBytes, nil
	case isAtEOF:
		return outputBytes, inputBytes, errInvalidUTF16
	}
	return outputBytes, inputBytes, transform.ErrShortSrc
}
