package host

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStreamTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, reader := net.Pipe()
		data := make([]byte, 1<<20)
		go func() {
			for range 16 {
				time.Sleep(StreamIdleTimeout / 2)
				_, _ = io.CopyN(io.Discard, reader, int64(len(data)/16))
			}
		}()
		byteCount, err := idleTimeoutStream{writer}.Write(data)
		require.NoError(t, err)
		require.Equal(t, len(data), byteCount)
		_, err = idleTimeoutStream{writer}.Write(data)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
