package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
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

// descriptor calls a function with a file descriptor that stays open meanwhile, or fails if it is closed.
type descriptor interface{ Control(func(fd uintptr)) error }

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
	// peerProcessID and isDuplex are as in the hellos.
	peerProcessID uint64
	isDuplex      bool

	// The poller replaces close, descriptor and writeBlocking when it takes the socket over.
	descriptor      descriptor // Nil if Conn is not a TCP connection.
	writeBlocking   func(data []byte, deadline time.Time) (int, error)
	writeDescriptor func(fd uintptr)
	progressTimeout time.Duration
	// pending is from bufferPool, and nil while nothing is buffered. pendingMutex guards it, because TLS writes its alerts during a read.
	pending      *bytes.Buffer
	pendingMutex sync.Mutex
	header       [headerBytes]byte
	// unwritten holds the parts that writeDescriptor sends, and afterwards their remainders.
	unwritten [2][]byte
	// flushedBytes counts the bytes that flushPending has passed to the kernel.
	flushedBytes atomic.Int64
}

func (t *Transport) newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn, source: conn}
	s.stream, s.writeDescriptor = s, s.writeParts
	s.writeBlocking = func(data []byte, deadline time.Time) (int, error) { return writeWithDeadline(conn, data, deadline) }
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
	if !isDialer && kind != kindStream && !s.isDuplex {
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
	s.pendingMutex.Lock()
	if s.pending != nil {
		defer s.pendingMutex.Unlock()
		return s.pending.Write(data)
	}
	s.pendingMutex.Unlock()
	return s.Conn.Write(data)
}

// swapPending replaces pending, and returns the previous buffer.
func (s *socket) swapPending(buffer *bytes.Buffer) (previous *bytes.Buffer) {
	s.pendingMutex.Lock()
	defer s.pendingMutex.Unlock()
	previous, s.pending = s.pending, buffer
	return previous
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
		s.swapPending(bufferPool.Get().(*bytes.Buffer))
	}
	_, err := s.stream.Write(data)
	return err
}

// tryWriteFrame writes as much of f as the kernel accepts at once, and reports whether that was
// everything. It buffers the rest for flushPending. Nothing may be buffered before, and the
// payload must not exceed maxBatchBytes.
func (s *socket) tryWriteFrame(f frame) bool {
	var encrypted *bytes.Buffer
	if s.stream != net.Conn(s) {
		if s.appendFrame(f) != nil {
			s.close()
			return false
		}
		encrypted = s.swapPending(nil)
		s.unwritten[0] = encrypted.Bytes()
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
	case encrypted != nil && isWritten:
		releaseBuffer(encrypted)
	case encrypted != nil:
		encrypted.Next(encrypted.Len() - len(first))
		s.swapPending(encrypted)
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
	buffer := s.swapPending(nil)
	if buffer == nil {
		return nil
	}
	defer releaseBuffer(buffer)
	byteCount, err := s.writeBlocking(buffer.Bytes(), time.Now().Add(2*s.progressTimeout))
	s.flushedBytes.Add(int64(byteCount))
	return err
}

type deadlineWriter interface {
	io.Writer
	SetWriteDeadline(time.Time) error
}

func writeWithDeadline(writer deadlineWriter, data []byte, deadline time.Time) (int, error) {
	if err := writer.SetWriteDeadline(deadline); err != nil {
		return 0, err
	}
	return writer.Write(data)
}

func releaseBuffer(buffer *bytes.Buffer) {
	buffer.Reset()
	bufferPool.Put(buffer)
}
