package txn

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseIntegerAgreesWithStrconv(t *testing.T) {
	for digitCount := range 22 {
		for _, digit := range []string{"0", "1", "9"} {
			for _, prefix := range []string{"", "-", "+", "/", ":"} {
				for _, ending := range []string{"", "/", ":", "_1"} {
					for _, expectedSuffix := range []string{"", " ", " 12"} {
						text := prefix + strings.Repeat(digit, digitCount) + ending
						expected, err := strconv.ParseInt(text, 10, 64)
						state := KeyState{Value: []byte(text + expectedSuffix), Version: 1}
						integer, suffix, ok := state.parseInteger()
						require.Equal(t, []any{expected, expectedSuffix, err == nil}, []any{integer, string(suffix), ok}, "value %q", state.Value)
					}
				}
			}
		}
	}
}
