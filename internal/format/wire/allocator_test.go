package wire

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestLiveMessageRetainsNoLaterLargeFrames(t *testing.T) {
	var decoder Decoder
	decodeReports := func(size int) *Reports {
		var encoder Encoder
		encoder.Append(&Reports{Data: make([]byte, size)})
		frame, err := decoder.DecodeFrame(encoder.Finish(0))
		require.NoError(t, err)
		return frame.Messages[0].(*Reports)
	}
	for range 2 * maxAllocationCount {
		live := decodeReports(1)
		decodeReports(maxSharedBytes)
		later := weak.Make(&decodeReports(maxSharedBytes).Data[0])
		decodeReports(1)
		runtime.GC()
		require.Nil(t, later.Value())
		require.Len(t, live.Data, 1)
	}
}
