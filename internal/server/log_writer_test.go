package server

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogWriterDropsRecordsWhileItsOutputBlocks(t *testing.T) {
	reader, output := io.Pipe()
	writer, record := NewLogWriter(output), strings.Repeat("x", 1023)
	const recordCount = 4 * maxQueuedLogBytes / 1024
	for range recordCount {
		_, err := io.WriteString(writer, record+"\n")
		require.NoError(t, err)
	}
	lines, writtenCount := bufio.NewScanner(reader), 0
	for lines.Scan() && lines.Text() == record {
		writtenCount++
	}
	require.GreaterOrEqual(t, writtenCount, recordCount/4)
	require.LessOrEqual(t, writtenCount, recordCount/2)
	require.Contains(t, lines.Text(), "log records dropped")
	require.NoError(t, reader.Close())
}
