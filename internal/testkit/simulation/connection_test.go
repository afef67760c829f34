package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
)

func TestConnectionDialsAndDoublesItsWindowAndKeepsOrder(t *testing.T) {
	const frameBytes, oneWayDelay = 1000, 35 * millisecond
	slow := newCalmProfile(3, 1)
	slow.Window = windowLimits{InitialBytes: frameBytes, MaxBytes: 4 * frameBytes}
	c := newCluster(newScheduler(1), slow, Options{})
	c.heap = nil // No node starts, so the frames stay in the receiver's mailbox.
	for _, h := range c.hosts {
		h.process = &process{cluster: c, id: h.id, clock: &hostClock{}, queueBytes: protocol.DefaultQueueBytes}
	}
	sender, receiver := c.hosts[0].process, c.hosts[1].process
	expectedRoundTrips := []int{3, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 7}
	for index := range expectedRoundTrips {
		c.network.sendFrame(sender, receiver.id, append(make([]byte, frameBytes-1), byte(index)), false)
	}
	c.runFor(time.Second)
	var roundTrips []int
	for index, input := range receiver.runners[protocol.RoleNetwork].inputs {
		frame := input.Body.(*protocol.Frame)
		require.Equal(t, byte(index), frame.Data[frameBytes-1])
		roundTrips = append(roundTrips, int(frame.ReceivedAt/(2*oneWayDelay)))
	}
	require.Equal(t, expectedRoundTrips, roundTrips)
}
