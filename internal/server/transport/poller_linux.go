package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hasPoller = true
	// maxTurnBytes is how much is read from one connection before the next.
	maxTurnBytes = 256 << 10
	// maxPollRounds bounds the turns of a connection in one pollSockets call.
	maxPollRounds = 8
)

// errWouldBlock is a temporary net.Error, so a tls.Conn stays usable after it.
var errWouldBlock = os.ErrDeadlineExceeded

// poller reads all frame connections, on its own goroutine or on the caller of
// Transport.Poll, because waking a thread costs several times more than sending
// and receiving a frame. journal/wakeups.md has the figures.
type poller struct {
	transport *Transport
	set       *epollSet
	isManual  atomic.Bool
	resumed   chan struct{} // Signals a change of isManual.

	mutex   sync.Mutex            // Held while sockets are read.
	sockets map[int]*polledSocket // By descriptor; nil after the goroutine exits.
	// buffer serves all sockets, and so stays in the processor's cache. A turn ends only when it is empty, or closes the socket.
	buffer *bufio.Reader
}

func startPoller(t *Transport) (*poller, error) {
	set, err := newEpollSet()
	if err != nil {
		return nil, err
	}
	growDescriptorTable(set.inner, 256+2*len(t.listPeers())*(t.config.Redundancy.MaxConnectionCount+1))
	p := &poller{transport: t, set: set, resumed: make(chan struct{}, 1), sockets: map[int]*polledSocket{}, buffer: bufio.NewReaderSize(nil, readBufferBytes)}
	context.AfterFunc(t.ctx, set.interruptWait)
	t.goroutines.Go(p.pollInBackground)
	return p, nil
}

// growDescriptorTable makes the kernel enlarge the process's descriptor table
// now. Each enlargement waits for an RCU grace period, and under load it would
// stall the threads that open descriptors for tens of milliseconds.
func growDescriptorTable(fd, descriptorCount int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, int(min(uint64(descriptorCount), limit.Cur-1))); err == nil {
		_ = unix.Close(duplicate)
	}
}

// addReceiver takes r.socket over, before any frame is sent on it, and returns a channel that closes with
// it. The result is nil if the socket stays as it is.
func (p *poller) addReceiver(r *receiver) (closed <-chan struct{}) {
	s := r.socket
	if s.descriptor == nil {
		return nil
	}
	fd, err := duplicateDescriptor(s.descriptor)
	if err != nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil || p.set.addDescriptor(fd) != nil {
		_ = unix.Close(fd)
		return nil
	}
	descriptor := &polledDescriptor{fd: fd, closed: make(chan struct{})}
	p.sockets[fd] = &polledSocket{polledDescriptor: descriptor, receiver: r}
	p.transport.counters.connectionCount.Add(1)
	s.close() // The original descriptor is in Go's poller.
	s.source, s.descriptor, s.writeBlocking, s.close = p.buffer, descriptor, descriptor.writeBlocking, descriptor.shutDown
	if r.schedule == nil {
		r.confirmLoss = p.sockets[fd].confirmLoss
	}
	p.readSocket(p.sockets[fd]) // TLS may have read frames together with the hello.
	return descriptor.closed
}

func (p *poller) setManual(isManual bool) {
	p.isManual.Store(isManual)
	select {
	case p.resumed <- struct{}{}:
	default:
	}
}

func (p *poller) pollInBackground() {
	defer p.close()
	for p.set.waitUntilReady() == nil {
		if !p.isManual.Load() {
			p.pollSockets()
			continue
		}
		select {
		case <-p.resumed:
		case <-p.transport.ctx.Done():
			return
		}
	}
}

// pollSockets reads the sockets until they are drained, and never waits for data.
func (p *poller) pollSockets() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for round, isDrained := 0, p.sockets == nil; !isDrained && round < maxPollRounds; round++ {
		events := p.set.listReady()
		isDrained = len(events) < len(p.set.events)
		for _, event := range events {
			isDrained = p.readSocket(p.sockets[int(event.Fd)]) && isDrained
		}
	}
}

// readSocket gives socket one turn.
func (p *poller) readSocket(socket *polledSocket) (isDrained bool) {
	socket.remainingBytes, socket.isDrained = maxTurnBytes, false
	p.buffer.Reset(socket)
	if err := socket.receiver.receiveFrames(); !errors.Is(err, errWouldBlock) {
		p.closeSocket(socket.fd)
	}
	return socket.isDrained
}

func (p *poller) closeSocket(fd int) {
	p.set.removeDescriptor(fd)
	p.sockets[fd].close()
	delete(p.sockets, fd)
	p.transport.counters.connectionCount.Add(-1)
}

func (p *poller) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for fd := range p.sockets {
		p.closeSocket(fd)
	}
	p.sockets = nil
	p.set.close()
}

// polledSocket reads a non-blocking descriptor, in turns.
type polledSocket struct {
	*polledDescriptor
	receiver       *receiver
	remainingBytes int
	isDrained      bool // A read of this turn was short, so another would fail.
	// outOfOrderCount is the kernel's count of such packets at the last confirmLoss.
	outOfOrderCount uint32
}

// confirmLoss reports whether packets arrived out of order since the last call, as
// those behind a lost one do. A stalled host or hypervisor delays them in order,
// and copies would only add to its load. Linux has the count from version 5.4.
func (s *polledSocket) confirmLoss() bool {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return true
	}
	previousCount := s.outOfOrderCount
	s.outOfOrderCount = info.Rcv_ooopack
	return s.outOfOrderCount != previousCount
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	if s.isDrained || s.remainingBytes <= 0 {
		return 0, errWouldBlock
	}
	buffer = buffer[:min(len(buffer), s.remainingBytes)]
	result, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	switch {
	case errno == unix.EAGAIN:
		s.isDrained = true
		return 0, errWouldBlock
	case errno != 0:
		return 0, errno
	case result == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	s.remainingBytes -= int(result)
	s.isDrained = int(result) < len(buffer)
	return int(result), nil
}
