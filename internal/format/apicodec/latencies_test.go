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
	message, err := proto.Marshal(&pb.CommitStreamRequest{Ping: true, LatenciesUs: []uint32{0, 150_000, math.MaxUint32}})
	require.NoError(t, err)
	require.Equal(t, message, AppendLatencies(AppendPing(nil), []time.Duration{-1, 150 * time.Millisecond, 2 * time.Hour}))

	var latencies []time.Duration
	require.NoError(t, VisitLatencies(appendVarint(message, 15, 7), func(latency time.Duration) { latencies = append(latencies, latency) }))
	require.Equal(t, []time.Duration{0, 150 * time.Millisecond, NoResultLatency, 7 * time.Microsecond}, latencies)
	message[len(message)-1] |= 0x80
	require.ErrorIs(t, VisitLatencies(message, func(time.Duration) {}), ErrMalformed)
}
