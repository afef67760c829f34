package frame

import (
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
)

func TestCompressorSkipsIncompressibleDataAndResumes(t *testing.T) {
	var c Compressor
	encodeBlock := func(data []byte) int {
		block := c.AppendBlock([]byte{7}, data)[1:]
		decoded, err := s2.Decode(nil, block)
		require.NoError(t, err)
		require.Equal(t, string(data), string(decoded))
		return len(block)
	}
	zeros := make([]byte, 64<<10)
	require.Less(t, encodeBlock(zeros), 100)
	encodeBlock(storagetest.GenerateBytes(storagetest.NewRandom(1), 64<<10))
	for _, size := range []int{0, 1, 60, 61, 257} {
		encodeBlock(zeros[:size])
	}
	require.Greater(t, encodeBlock(zeros), len(zeros))
	for range uncompressedRunBytes / len(zeros) {
		encodeBlock(zeros)
	}
	require.Less(t, encodeBlock(zeros), 100)
}

func TestJoinedBlockCompressesItsTailAfterAShortHead(t *testing.T) {
	var c Compressor
	for range 3 {
		require.Less(t, len(c.AppendJoinedBlock(nil, []byte("header"), make([]byte, 1<<20))), 1<<10)
	}
}
