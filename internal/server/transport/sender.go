package transport

import (
	"bytes"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// minSubmittedBytes is the size from which sending a frame takes longer than copying it and waking a
	// thread. journal/parallel-socket-io.md has the figures.
	minSubmittedBytes = 16 << 10
	// maxSubmittedFrameCount is the length of the sender's queue, at which Submit blocks. It holds a few ticks.
	maxSubmittedFrameCount = 32
)

// sender is the state of the goroutine that calls Send for Submit.
type sender struct {
	queue       chan submittedFrame
	unsentCount atomic.Int64 // The frames in queue, and the one that is being sent.
}

type submittedFrame struct {
	to     topology.NodeID
	data   []byte
	isBulk bool
	buffer *bytes.Buffer // From bufferPool. It holds data, unless it is nil.
}

// Submit is Send, except that another goroutine encrypts and writes a large frame, and those that follow it
// meanwhile. Frames reach Send in the order of the calls, whatever their peers. Submit drops none, and waits
// if that goroutine lags, which never depends on a peer.
func (t *Transport) Submit(to topology.NodeID, data []byte, isBulk bool) {
	if len(data) < minSubmittedBytes && t.sender.unsentCount.Load() == 0 {
		t.Send(to, data, isBulk)
		return
	}
	f := submittedFrame{to: to, data: data, isBulk: isBulk}
	if len(data) <= wire.MaxReusedFrameBytes {
		f.buffer = bufferPool.Get().(*bytes.Buffer)
		f.buffer.Write(data)
		f.data = f.buffer.Bytes()
	}
	t.sender.unsentCount.Add(1)
	select {
	case t.sender.queue <- f:
	case <-t.ctx.Done():
	}
}

func (t *Transport) sendSubmittedFrames() {
	for {
		select {
		case f := <-t.sender.queue:
			t.Send(f.to, f.data, f.isBulk)
			t.sender.unsentCount.Add(-1)
			if f.buffer != nil {
				f.buffer.Reset()
				bufferPool.Put(f.buffer)
			}
		case <-t.ctx.Done():
			return
		}
	}
}
