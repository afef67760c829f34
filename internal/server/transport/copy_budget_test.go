package transport

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// computeLateShare returns the expected share of frames of one packet whose copies are all lost or behind a lost packet.
// A loss of 0.1% blocks a connection for a round trip. The rotation has all its connections.
func computeLateShare(framesPerSecond int) float64 {
	const roundTrip, lossRate, frameCount = 100 * time.Millisecond, 0.001, 10_000
	p := &peer{transport: &Transport{config: Config{Redundancy: Redundancy{defaultCopyCount, DefaultMaxConnectionCount}}}}
	p.roundTrip.Store(int64(roundTrip))
	r := rotation{peer: p}
	for range DefaultMaxConnectionCount {
		r.connections = append(r.connections, &connection{peer: p, socket: new(socket), isWriting: true})
	}
	sent, lateCount := newFrame(make([]byte, packetBytes-100)), 0.0
	for index := range frameCount {
		now := time.Hour + time.Duration(index)*time.Second/time.Duration(framesPerSecond)
		r.sendFrame(sent, now)
		probability := 1.0
		for _, c := range r.connections {
			for len(c.queue) > 0 && now-c.queue[0].queuedAt > roundTrip { // The queue stands for the packets in flight.
				c.popFrame()
			}
			if c.lastUsedAt == now {
				probability *= 1 - math.Pow(1-lossRate, float64(len(c.queue)))
			}
		}
		lateCount += probability
	}
	return lateCount / frameCount
}

func TestPacketLossDelaysFewFramesOfABusyLink(t *testing.T) {
	const maxLateShare = 1e-4
	require.Less(t, computeLateShare(1000), maxLateShare)
	var violation error
	if lateShare := computeLateShare(2000); lateShare > maxLateShare {
		violation = fmt.Errorf("at 2.7 MiB/s, %.1f frames in 10,000 are late", lateShare*10_000)
	}
	knownbug.ExpectFailure(t, "busy_link_lacks_copies", violation)
}
