package api

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/forestamp/forestamp/internal/format/apicodec"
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
		for range stallCheckCount - 2 { // The first of the stallCheckCount-1 next checks is skipped.
			cutoff := <-cutoffs
			require.Greater(t, time.Since(resumedAt), evictionPollInterval, "the first check after the pause must close nothing")
			require.Less(t, cutoff, pausedAt, "a connection that sent data until the pause must not count as stalled")
		}
		<-cutoffs
		require.GreaterOrEqual(t, time.Since(resumedAt), 500*time.Millisecond, "the loop must cover every check within 500 ms of the pause")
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

func TestProgressOfAnotherRPCProtectsItsConnection(t *testing.T) {
	const firstFrameBytes = 16<<10 - 5 // The frame also holds the prefix of the gRPC message.
	for name, test := range map[string]struct {
		replyBytes int
		queueTime  time.Duration
		isStalled  bool
	}{
		"first frame of a long reply": {replyBytes: 100_000},
		"delayed short reply":         {replyBytes: 2000, queueTime: 140 * time.Millisecond},
		"immediate short reply":       {replyBytes: 2000, isStalled: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := &connection{queued: map[*outputMessage]*rpc{{queuedAt: time.Now()}: {progressedAt: time.Now()}}}
				time.Sleep(time.Second)
				output := &outputMessage{connection: c, queuedAt: time.Now()}
				output.Data = make([]byte, test.replyBytes)
				c.queued[output] = &rpc{progressedAt: time.Now(), queuedMessages: []*outputMessage{output}, sendTimer: time.NewTimer(time.Hour)}
				buffers, err := apicodec.Codec.Marshal(output.newBuffers())
				require.NoError(t, err)
				reader := buffers.Reader()
				buffers.Free()
				time.Sleep(test.queueTime)
				_, err = reader.Read(make([]byte, firstFrameBytes))
				require.NoError(t, err)
				require.Equal(t, test.isStalled, !c.getStalledReplyTime(time.Now().Add(-readerStallTime)).IsZero())
				time.Sleep(readerStallTime + time.Millisecond)
				require.NotZero(t, c.getStalledReplyTime(time.Now().Add(-readerStallTime)))
			})
		})
	}
}
