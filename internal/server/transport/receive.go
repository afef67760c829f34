package transport

import (
	"bufio"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

const (
	// The read buffer is below TLS, which would otherwise read about one record per system call.
	readBufferBytes = 64 << 10
	// acceptRetryDelay follows a failed accept, as when descriptors are exhausted.
	acceptRetryDelay = 50 * time.Millisecond
)

func (t *Transport) acceptConnections() {
	handshakes := make(chan struct{}, t.config.MaxHandshakeCount)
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
				t.serveConnection(socket, t.listPeers()[request.from], request.kind)
			}
		})
	}
}

func (t *Transport) serveConnection(socket *socket, from *peer, kind connectionKind) {
	from.resetBackoff()
	socket.configureOptions(kind, false, from.isRemote)
	switch {
	case kind == kindFrames || kind == kindBulk:
		r := t.newReceiver(socket, from, kind)
		var closed <-chan struct{}
		if kind == kindFrames { // The poller would delay other connections while it reads a large bulk frame.
			closed = t.poller.addReceiver(r)
		}
		if closed == nil {
			socket.source = bufio.NewReaderSize(socket.Conn, readBufferBytes)
			_ = r.receiveFrames()
		} else if socket.isDuplex {
			from.serveDuplexSocket(socket, closed)
		}
	case kind == kindStream && t.config.HandleStream != nil:
		t.config.HandleStream(from.id, t.newStream(socket, from.id))
	}
}

// receiver is the receiving end of a connection that carries frames.
type receiver struct {
	socket   *socket
	from     *peer
	kind     connectionKind
	reader   frameReader
	schedule EmulatedFrameHandler // Nil without an Emulator.
	// confirmLoss reports whether the kernel saw a gap in the stream since the last
	// call. It is nil where that is unknown, or where losses are emulated.
	confirmLoss func() bool

	nextProcessCheckAt atomic.Int64
}

func (t *Transport) newReceiver(socket *socket, from *peer, kind connectionKind) *receiver {
	r := &receiver{socket: socket, from: from, kind: kind, reader: frameReader{source: socket.stream, maxPayloadBytes: wire.MaxFrameBytes}}
	r.reader.isAuthenticated = t.config.Credentials != nil && kind == kindFrames
	if t.config.Emulator == nil { // An emulated link needs the size of each payload.
		r.reader.duplicates = &from.duplicates
	} else {
		r.schedule = t.config.Emulator.OpenLink(from.id, headerBytes, func(sentAt time.Duration, tag uint64, payload []byte) {
			r.deliverFrame(frame{flags: uint8(tag >> 32), sequence: uint32(tag), sentAt: sentAt, payload: payload})
		})
	}
	return r
}

// receiveFrames delivers frames until a read fails, and returns that error.
func (r *receiver) receiveFrames() error {
	t := r.from.transport
	for {
		f, err := r.reader.readFrame()
		switch {
		case errors.Is(err, errCorruptFrame):
			t.counters.corruptFrames.Add(1)
			t.logWarning("peer connection closed", r.socket, err)
			return err
		case err != nil:
			return err
		case r.schedule == nil:
			r.deliverFrame(f)
		default:
			r.schedule(f.sentAt, uint64(f.flags)<<32|uint64(f.sequence), f.payload)
		}
	}
}

func (r *receiver) deliverFrame(f frame) {
	t, from := r.from.transport, r.from
	t.deliveryMutex.RLock()
	defer t.deliveryMutex.RUnlock()
	if t.ctx.Err() != nil {
		return
	}
	now := hrtimer.Now()
	t.counters.receivedFrames.Add(1)
	t.counters.receivedBytes.Add(uint64(f.getWireBytes()))
	if r.kind == kindFrames {
		t.lossDetector.observeFrame(from, f.sentAt, now, r.confirmLoss)
		r.checkProcess(now)
	}
	if f.flags&flagRequestsRedundancy != 0 {
		from.redundantUntil.Store(int64(now + redundancyLease))
	}
	if f.discardedBytes > 0 || f.flags&flagHasCopies != 0 && !from.duplicates.markReceived(f.sequence) {
		t.counters.duplicateFrames.Add(1)
		return
	}
	payload, err := f.decodePayload()
	if err != nil {
		t.counters.corruptFrames.Add(1)
		t.logWarning("peer frame dropped", r.socket, err)
		return
	}
	t.config.HandleFrame(from.id, payload)
}
