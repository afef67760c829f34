package transport

import (
	"bufio"
	"errors"
	"net"
	"time"

	"github.com/forestamp/forestamp/internal/hrtimer"
	"github.com/forestamp/forestamp/internal/wire"
)

const (
	readBufferBytes = 16 << 10
	// maxConcurrentHandshakes bounds the unauthenticated connections. Further ones
	// wait in the listener's backlog.
	maxConcurrentHandshakes = 1024
	// acceptRetryDelay follows a failed accept, as when descriptors are exhausted.
	acceptRetryDelay = 50 * time.Millisecond
)

func (t *Transport) acceptConnections() {
	handshakes := make(chan struct{}, maxConcurrentHandshakes)
	for {
		conn, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && t.ctx.Err() != nil {
			return
		} else if err != nil {
			t.logWarning("peer accept failed", nil, err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		socket := t.newSocket(conn)
		handshakes <- struct{}{}
		t.goroutines.Go(func() {
			defer socket.close()
			request, err := t.acceptHandshake(socket)
			<-handshakes
			if err == nil {
				t.serveConnection(socket, t.peers[request.from], request.kind)
			}
		})
	}
}

func (t *Transport) serveConnection(socket *socket, from *peer, kind connectionKind) {
	from.resetBackoff()
	socket.configure(kind, false, from.isRemote)
	switch {
	case kind == kindFrames || kind == kindBulk:
		if err := t.receiveFrames(socket, from, kind); errors.Is(err, errCorruptFrame) {
			t.counters.corruptFrames.Add(1)
			t.logWarning("peer connection closed", socket, err)
		}
	case kind == kindStream && t.config.HandleStream != nil:
		t.config.HandleStream(from.id, t.newStream(socket, from.id))
	}
}

// receiveFrames returns the error that ended the connection.
func (t *Transport) receiveFrames(socket *socket, from *peer, kind connectionKind) error {
	reader := frameReader{source: bufio.NewReaderSize(socket.stream, readBufferBytes), maxPayloadBytes: wire.MaxFrameBytes}
	var schedule func(time.Duration, int, func())
	if t.config.Emulator != nil {
		schedule = t.config.Emulator.OpenLink(from.id)
	}
	for {
		f, err := reader.readFrame()
		if err != nil {
			return err
		}
		if schedule == nil {
			t.deliverFrame(from, kind, f)
		} else {
			schedule(f.sentAt, f.getWireBytes(), func() { t.deliverFrame(from, kind, f) })
		}
	}
}

func (t *Transport) deliverFrame(from *peer, kind connectionKind, f frame) {
	t.deliveryMutex.RLock()
	defer t.deliveryMutex.RUnlock()
	if t.ctx.Err() != nil {
		return
	}
	now := hrtimer.Now()
	t.counters.receivedFrames.Add(1)
	t.counters.receivedBytes.Add(uint64(f.getWireBytes()))
	if kind == kindFrames {
		t.lossDetector.observeFrame(from, f.sentAt, now)
	}
	if f.flags&flagRequestsRedundancy != 0 {
		from.redundantUntil.Store(int64(now + redundancyLease))
	}
	if f.flags&flagHasCopies != 0 && !from.duplicates.markReceived(f.sequence) {
		t.counters.duplicateFrames.Add(1)
		return
	}
	t.config.HandleFrame(from.id, f.payload)
}
