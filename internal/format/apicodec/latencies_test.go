package apicodec

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

func TestLatenciesMatchGeneratedCode(t *testing.T) {
	expected, decoded := &pb.CommitStreamRequest{LatenciesUs: []uint32{0, math.MaxUint32}, ReadLatenciesUs: []uint32{1000}}, &pb.CommitStreamRequest{}
	unpacked := AppendLatencies(nil, []Latency{{-1, false}, {time.Millisecond, true}, {2 * time.Hour, false}})
	require.NoError(t, proto.Unmarshal(unpacked, decoded))
	require.True(t, proto.Equal(expected, decoded), decoded)

	packed, err := proto.Marshal(expected)
	require.NoError(t, err)
	for _, message := range [][]byte{unpacked, packed} {
		var latencies []Latency
		require.NoError(t, VisitLatencies(message, func(latency Latency) { latencies = append(latencies, latency) }))
		require.ElementsMatch(t, []Latency{{0, false}, {time.Millisecond, true}, {NoResultLatency, false}}, latencies)
		message[len(message)-1] |= 0x80
		require.ErrorIs(t, VisitLatencies(message, func(Latency) {}), ErrMalformed)
	}
}
