package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func newIncompressibleData(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func TestFramesAreCompressedOnlyBetweenRegions(t *testing.T) {
	cluster := newTestCluster(t, 3, 2)
	sender, layout, text := cluster.startNodes()[0], cluster.configs[0].Layout, bytes.Repeat([]byte("{account}/"), 1000)
	for _, test := range []struct {
		region       int
		data         []byte
		isCompressed bool
	}{{1, text, true}, {0, text, false}, {1, newIncompressibleData(len(text)), false}, {1, make([]byte, maxCompressedPayloadBytes), true}} {
		peer, initialBytes := layout.GetNode(test.region, 1), sender.GetStats().SentBytes
		sender.Send(peer, test.data, false)
		require.Equal(t, test.data, cluster.receiveFrame(int(peer)).data)
		require.Equal(t, test.isCompressed, int(sender.GetStats().SentBytes-initialBytes) < len(test.data))
	}
}

func TestFramesAreNotCompressedWithTLS(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.addCredentials()
	sender, data := cluster.startNodes()[0], make([]byte, 10_000)
	sender.Send(1, data, false)
	require.Equal(t, data, cluster.receiveFrame(1).data)
	require.GreaterOrEqual(t, int(sender.GetStats().SentBytes), len(data))
}

func TestCompressedFramePassesAnEmulatedLink(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.addEmulators(newUniformSettings(time.Millisecond, 0))
	data := make([]byte, 10_000)
	cluster.startNodes()[0].Send(1, data, false)
	require.Equal(t, data, cluster.receiveFrame(1).data)
}

func TestMalformedOrOversizedCompressedPayloadIsRejected(t *testing.T) {
	block := s2.Encode(nil, make([]byte, 10_000))
	for _, payload := range [][]byte{nil, block[:len(block)-1], s2.Encode(nil, make([]byte, maxCompressedPayloadBytes+1))} {
		_, err := (&frame{flags: flagCompressed, payload: payload}).decodePayload()
		require.Error(t, err)
	}
}
