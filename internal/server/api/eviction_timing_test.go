package api

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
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
		resumedAt := time.Now()
		for cutoff := <-cutoffs; time.Since(resumedAt) < 500*time.Millisecond; cutoff = <-cutoffs {
			require.Greater(t, time.Since(resumedAt), evictionPollInterval, "the first check after the pause must close nothing")
			require.Less(t, cutoff, pausedAt, "a connection that sent data until the pause must not count as stalled")
		}
	})
}

func TestReplyThatMakesProgressIsNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queuedAt := time.Now()
		output, reply := &outputMessage{queuedAt: queuedAt}, &httpReply{destination: io.Discard, startedAt: queuedAt}
		output.Data, output.connection = make([]byte, 1<<20), &connection{queued: map[*outputMessage]*rpc{output: {progressedAt: queuedAt}}}
		time.Sleep(time.Second)
		for sender, writePiece := range map[replySender]func(){
			output.connection: output.newBuffers().(mem.BufferSlice)[0].Free,
			reply:             func() { _, _ = reply.Write([]byte{0}) },
		} {
			require.Equal(t, queuedAt, sender.getStalledReplyTime(time.Now()))
			writePiece()
			require.Zero(t, sender.getStalledReplyTime(time.Now()))
		}
	})
}
