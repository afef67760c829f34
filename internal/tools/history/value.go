package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// digest replaces a value in a history. It retains what evaluation needs: the
// number of an integer value, and the length and hash of the payload. The
// payload is what follows the digits, or all of a value that is not an integer.
type digest struct {
	// number is the integer, or the bytes of another value of up to 8 bytes.
	number int64
	// tag holds, from the lowest bit: 2 flags, 21 bits of payload length and 41
	// bits of payload hash. The hash of an empty payload is 0.
	tag uint64
}

const (
	integerFlag      = 1
	nonCanonicalFlag = 2 // The integer has a plus sign, leading zeros or is "-0".
	flagMask         = integerFlag | nonCanonicalFlag
	lengthShift      = 2
	hashShift        = 23
	maxPayloadLength = 1<<(hashShift-lengthShift) - 1
	maxInlineLength  = 8
	maxDigitCount    = len("-9223372036854775808")
)

// zeroDigest is the integer value of an absent key.
var zeroDigest = digest{tag: integerFlag}

func computeDigest(value []byte) digest {
	var d digest
	payload := value
	if number, digitCount, ok := parseInteger(value); ok {
		d = digest{number: number, tag: integerFlag}
		payload = value[digitCount:]
		if digitCount != countDigits(number) {
			d.tag |= nonCanonicalFlag
		}
	} else if len(value) <= maxInlineLength {
		var inline [maxInlineLength]byte
		copy(inline[:], value)
		d.number = int64(binary.LittleEndian.Uint64(inline[:]))
	}
	if len(payload) > 0 {
		d.tag |= uint64(min(len(payload), maxPayloadLength))<<lengthShift | xxhash.Sum64(payload)<<hashShift
	}
	return d
}

// parseInteger parses the decimal int64 that extends to the first space.
func parseInteger(value []byte) (number int64, digitCount int, ok bool) {
	digits, _, _ := bytes.Cut(value, []byte{' '})
	// ParseInt allocates its errors, so the common non-integers are excluded first.
	for i, character := range digits {
		if (character < '0' || character > '9') && (i > 0 || character != '-' && character != '+') {
			return 0, 0, false
		}
	}
	number, err := strconv.ParseInt(string(digits), 10, 64)
	return number, len(digits), err == nil
}

func countDigits(number int64) int {
	var buffer [maxDigitCount]byte
	return len(strconv.AppendInt(buffer[:0], number, 10))
}

func (d digest) isInteger() bool { return d.tag&integerFlag != 0 }

func (d digest) getPayload() uint64 { return d.tag &^ flagMask }

func (d digest) getPayloadLength() int { return int(d.tag >> lengthShift & maxPayloadLength) }

// getLength returns the length of the value, exactly unless it is non-canonical.
func (d digest) getLength() int {
	if d.isInteger() {
		return countDigits(d.number) + d.getPayloadLength()
	}
	return d.getPayloadLength()
}

// replaceNumber returns the result of an Add whose sum is number.
func (d digest) replaceNumber(number int64) digest {
	return digest{number: number, tag: d.getPayload() | integerFlag}
}

func (d digest) String() string {
	length, hash := d.getPayloadLength(), d.tag>>hashShift
	switch {
	case d.isInteger() && length == 0:
		return strconv.FormatInt(d.number, 10)
	case d.isInteger():
		return fmt.Sprintf("%d <%d more bytes, hash %x>", d.number, length, hash)
	case length <= maxInlineLength:
		return strconv.Quote(string(binary.LittleEndian.AppendUint64(nil, uint64(d.number))[:length]))
	}
	return fmt.Sprintf("<%d bytes, hash %x>", length, hash)
}
