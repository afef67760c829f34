package backup

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockReaderYieldsOnlyTheBlocksBeforeAChange(t *testing.T) {
	for _, tailBytes := range []int{0, 5} {
		original := bytes.Repeat([]byte{1}, 2*blockBytes+tailBytes)
		var sums []uint64
		_, err := io.Copy(io.Discard, &blockReader{source: bytes.NewReader(original), check: func(sum uint64) error {
			sums = append(sums, sum)
			return nil
		}})
		require.NoError(t, err)
		altered := slices.Clone(original)
		altered[blockBytes+7]++
		for _, test := range []struct {
			contents      []byte
			expectedBytes int
			expectedErr   error
		}{
			{original, len(original), nil},
			{altered, blockBytes, errFileChanged},
			{original[:blockBytes], blockBytes, errFileChanged},
			{slices.Concat(original, []byte{1}), 2 * blockBytes, errFileChanged},
		} {
			data, err := io.ReadAll(&blockReader{source: bytes.NewReader(test.contents), check: newBlockCheck(sums)})
			require.Equal(t, test.expectedErr, err)
			require.True(t, bytes.Equal(original[:test.expectedBytes], data))
		}
	}
}
