package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startServiceWithUnsentReplies starts a Service in which a result waits for memory and two connections have an unsent reply.
func startServiceWithUnsentReplies(t *testing.T, closeStalledConnections func(map[ConnectionID]bool, time.Time)) {
	service := NewService(nil, Options{MemoryBytes: 1 << 20, CloseStalledConnections: closeStalledConnections})
	t.Cleanup(service.Close)
	time.Sleep(time.Second + time.Millisecond)
	service.memory.results.blockedCount.Add(1)
	for _, address := range []string{"first", "second"} {
		service.replySenders.Store(&httpReply{startedAt: time.Now()}, ConnectionID{remoteAddress: address})
	}
}

func TestReadersAreEvictedAfter500To600Milliseconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		evictionTimes := make(chan time.Time, 1)
		startServiceWithUnsentReplies(t, func(map[ConnectionID]bool, time.Time) { evictionTimes <- time.Now() })
		queuedAt := time.Now()
		require.WithinRange(t, <-evictionTimes, queuedAt.Add(500*time.Millisecond), queuedAt.Add(600*time.Millisecond))
	})
}

func TestPauseOfTheNodeCountsAgainstNoReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutoffs := make(chan time.Time)
		startServiceWithUnsentReplies(t, func(_ map[ConnectionID]bool, cutoff time.Time) { cutoffs <- cutoff })
		<-cutoffs
		pausedAt := time.Now().Add(evictionPollInterval)
		time.Sleep(time.Minute) // The next check blocks for this long.
		<-cutoffs
		for range stallCheckCount - 1 {
			require.Less(t, <-cutoffs, pausedAt, "a connection that sent data until the pause must not count as stalled")
		}
	})
}
