package server

import (
	"runtime"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/transport"
)

const (
	// From minOffloadNodeCount nodes, socket calls take half of a busy event loop.
	// With minOffloadProcessorCount processors they run beside it, at the cost of
	// more thread wake-ups; see journal/real-machines.md.
	minOffloadNodeCount      = 40
	minOffloadProcessorCount = 5
	// After a gap of maxPollGap the loop reads the sockets itself: the process may
	// have been paused, and the background poller with it.
	maxPollGap = 10 * time.Millisecond
	// maxQueuedSendCount is the number of flushes whose frames may await the sender.
	maxQueuedSendCount = 64
)

// loopNetwork performs the event loop's socket calls, on the loop or beside it.
type loopNetwork struct {
	transport *transport.Transport
	batches   chan []protocol.Frame // Nil if the calls run on the loop.
	stopped   chan struct{}
	polledAt  time.Duration
}

func newLoopNetwork(transport *transport.Transport, nodeCount int) *loopNetwork {
	n := &loopNetwork{transport: transport}
	if nodeCount >= minOffloadNodeCount && runtime.GOMAXPROCS(0) >= minOffloadProcessorCount {
		n.batches, n.stopped = make(chan []protocol.Frame, maxQueuedSendCount), make(chan struct{})
		go func() {
			defer close(n.stopped)
			for frames := range n.batches {
				n.writeFrames(frames)
			}
		}()
	}
	return n
}

func (n *loopNetwork) setManualPolling(isManual bool) {
	n.transport.SetManualPolling(isManual && n.batches == nil)
}

// pollSockets makes sure that the frames that have arrived are in the inbox.
func (n *loopNetwork) pollSockets(now time.Duration) {
	if n.batches == nil || now-n.polledAt >= maxPollGap {
		n.transport.Poll()
	}
	n.polledAt = now
}

// sendFrames waits at most for the sender, which never waits for a peer.
func (n *loopNetwork) sendFrames(frames []protocol.Frame) {
	if n.batches == nil {
		n.writeFrames(frames)
	} else if len(frames) > 0 {
		n.batches <- slices.Clone(frames)
	}
}

func (n *loopNetwork) writeFrames(frames []protocol.Frame) {
	for _, frame := range frames {
		n.transport.Send(frame.To, frame.Data, frame.Bulk)
	}
}

func (n *loopNetwork) close() {
	if n.batches != nil {
		close(n.batches)
		<-n.stopped
	}
}
