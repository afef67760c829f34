package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

const (
	// maxBatchBytes is the amount of buffered data that triggers a system call.
	maxBatchBytes = 256 << 10
	// A connection whose sent data stays unacknowledged for this long is closed.
	frameProgressTimeout = 2 * time.Second
	bulkProgressTimeout  = 30 * time.Second
	// bulkConfirmationTimeout replaces bulkProgressTimeout when the connection for frames breaks. It covers the
	// next retransmission after an outage that is too short for a dial to fail.
	bulkConfirmationTimeout = 5 * time.Second
	// keepAliveIdleTime is below the idle timeout of firewalls and address translators.
	keepAliveIdleTime = 5 * time.Second
)

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// socket is a TCP connection with an optional TLS layer above it. appendFrame
// collects the output of that layer in a buffer, so that a frame can be
// encrypted and then written without blocking. One goroutine writes at a time.
type socket struct {
	net.Conn
	// stream is the socket itself, or a tls.Conn that wraps it.
	stream net.Conn
	// source serves Read: Conn, until a receiver takes over.
	source io.Reader
	// close is idempotent and also runs when the Transport closes.
	close func()
	// peerProcessID is that of the hello of an accepted connection.
	peerProcessID uint64

	descriptor      syscall.RawConn // Nil if Conn is not a TCP connection.
	writeDescriptor func(fd uintptr)
	progressTimeout time.Duration
	pending         *bytes.Buffer // From bufferPool; nil while nothing is buffered.
	header          [headerBytes]byte
	// unwritten holds the parts that writeDescriptor sends, and afterwards their remainders.
	unwritten [2][]byte
	// flushedBytes counts the bytes that flushPending has passed to the kernel.
	flushedBytes atomic.Int64
}

func (t *Transport) newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn, source: conn}
	s.stream, s.writeDescriptor = s, s.writeParts
	if tcp, ok := conn.(*net.TCPConn); ok {
		s.descriptor, _ = tcp.SyscallConn()
	}
	t.counters.connectionCount.Add(1)
	closeOnce := sync.OnceFunc(func() {
		_ = conn.Close()
		t.counters.connectionCount.Add(-1)
	})
	stop := context.AfterFunc(t.ctx, closeOnce)
	s.close = func() {
		stop()
		closeOnce()
	}
	return s
}

// configureOptions sets the socket options for an established connection.
func (s *socket) configureOptions(kind connectionKind, isDialer, isRemote bool) {
	s.progressTimeout = bulkProgressTimeout
	if kind == kindFrames {
		s.progressTimeout = frameProgressTimeout
	}
	// With a user timeout, Linux ignores the count of keepalives. The sender of frames therefore
	// sends none, since one lost keepalive would exceed frameProgressTimeout.
	keepAlive := net.KeepAliveConfig{
		Enable: kind != kindFrames || !isDialer, Idle: keepAliveIdleTime, Interval: time.Second,
		Count: int((bulkProgressTimeout - keepAliveIdleTime) / time.Second),
	}
	userTimeout := s.progressTimeout
	if !isDialer && kind != kindStream {
		userTimeout = 0
	}
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		// The options affect only speed, so the connection proceeds without them.
		_ = tcp.SetKeepAliveConfig(keepAlive)
		_ = s.descriptor.Control(func(fd uintptr) {
			if setSocketOptions(fd, userTimeout, isRemote); isRemote && kind != kindFrames {
				enablePacing(fd)
			}
		})
	}
}

func (s *socket) countUnacknowledgedBytes() (byteCount int64) {
	if s.descriptor != nil {
		_ = s.descriptor.Control(func(fd uintptr) { byteCount = getUnacknowledgedBytes(fd) }) // A closed socket holds none.
	}
	return byteCount
}

// closeUnlessAcknowledged closes s after timeout, unless it receives an acknowledgment by then.
func (s *socket) closeUnlessAcknowledged(timeout time.Duration) {
	if s.descriptor == nil {
		return
	}
	const kernelClockResolution = 10 * time.Millisecond
	time.AfterFunc(timeout+kernelClockResolution, func() {
		var age time.Duration
		if _ = s.descriptor.Control(func(fd uintptr) { age = getAcknowledgmentAge(fd) }); age >= timeout { // It fails only if s is closed.
			s.close()
		}
	})
}

func (s *socket) Read(buffer []byte) (int, error) { return s.source.Read(buffer) }

func (s *socket) Write(data []byte) (int, error) {
	if s.pending != nil {
		return s.pending.Write(data)
	}
	return s.Conn.Write(data)
}

func (s *socket) Close() error {
	s.close()
	return nil
}

// appendFrame stamps f and buffers it. It blocks only if the payload exceeds
// maxBatchBytes.
func (s *socket) appendFrame(f frame) error {
	s.stampHeader(&f)
	if err := s.appendData(s.header[:]); err != nil {
		return err
	}
	for ; len(f.payload) > maxBatchBytes; f.payload = f.payload[maxBatchBytes:] {
		if err := s.appendData(f.payload[:maxBatchBytes]); err != nil {
			return err
		}
		if err := s.flushPending(); err != nil {
			return err
		}
	}
	return s.appendData(f.payload)
}

func (s *socket) appendData(data []byte) error {
	if s.pending == nil {
		s.pending = bufferPool.Get().(*bytes.Buffer)
	}
	_, err := s.stream.Write(data)
	return err
}

// tryWriteFrame writes as much of f as the kernel accepts at once, and reports whether that was
// everything. It buffers the rest for flushPending. Nothing may be buffered before, and the
// payload must not exceed maxBatchBytes.
func (s *socket) tryWriteFrame(f frame) bool {
	if s.stream != net.Conn(s) { // Encrypted.
		if s.appendFrame(f) != nil {
			s.close()
			return false
		}
		s.unwritten[0] = s.pending.Bytes()
	} else {
		s.stampHeader(&f)
		s.unwritten = [2][]byte{s.header[:], f.payload}
	}
	if s.descriptor != nil {
		_ = s.descriptor.Control(s.writeDescriptor) // flushPending meets any error again.
	}
	first, second := s.unwritten[0], s.unwritten[1]
	s.unwritten = [2][]byte{}
	isWritten := len(first)+len(second) == 0
	switch {
	case s.pending != nil && isWritten:
		s.releaseBuffer()
	case s.pending != nil:
		s.pending.Next(s.pending.Len() - len(first))
	case !isWritten:
		_, _ = s.appendData(first), s.appendData(second) // A buffer accepts everything.
	}
	return isWritten
}

func (s *socket) writeParts(fd uintptr) {
	byteCount := writeWithoutBlocking(fd, &s.unwritten)
	for i, part := range s.unwritten {
		writtenCount := min(byteCount, len(part))
		s.unwritten[i], byteCount = part[writtenCount:], byteCount-writtenCount
	}
}

func (s *socket) stampHeader(f *frame) {
	f.sentAt = hrtimer.Now()
	f.encodeHeader(&s.header)
}

// flushPending blocks until the kernel has accepted the buffered data.
func (s *socket) flushPending() error {
	if s.pending == nil {
		return nil
	}
	defer s.releaseBuffer()
	if err := s.SetWriteDeadline(time.Now().Add(2 * s.progressTimeout)); err != nil {
		return err
	}
	byteCount, err := s.Conn.Write(s.pending.Bytes())
	s.flushedBytes.Add(int64(byteCount))
	return err
}

func (s *socket) releaseBuffer() {
	s.pending.Reset()
	bufferPool.Put(s.pending)
	s.pending = nil
}
