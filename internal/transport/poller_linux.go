package transport

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/hrtimer"
)

const (
	// Links with a round trip of at least minBatchedRoundTrip are read at most
	// once per batchInterval. journal/transport.md has the gain and the cost.
	minBatchedRoundTrip = 20 * time.Millisecond
	batchInterval       = time.Millisecond
	// maxTurnBytes is how much is read from one connection before the next.
	maxTurnBytes = 256 << 10
)

// errWouldBlock is a temporary net.Error, so a tls.Conn stays usable after it.
var errWouldBlock = os.ErrDeadlineExceeded

// pollers reads all frame connections on two goroutines, because waking a thread
// costs several times more than sending and receiving a frame.
type pollers struct{ immediate, batched *poller }

func (p *pollers) start(t *Transport) (err error) {
	if p.immediate, err = startPoller(t, false); err != nil {
		return err
	}
	growDescriptorTable(p.immediate.set.inner, 256+2*len(t.peers)*(t.config.Redundancy.MaxConnectionCount+1))
	p.batched, err = startPoller(t, true)
	return err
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

// addReceiver reports whether a poller has duplicated the descriptor of r and
// reads it from now on. The caller must still close r.socket.
func (p *pollers) addReceiver(r *receiver) (isAdded bool) {
	if r.socket.descriptor == nil {
		return false
	}
	_ = r.socket.descriptor.Control(func(fd uintptr) {
		selected := p.immediate
		if r.from.isRemote && getKernelRoundTrip(fd)+2*r.from.transport.getEmulatedDelay() >= minBatchedRoundTrip {
			selected = p.batched
		}
		isAdded = selected.addReceiver(r, fd) == nil
	})
	return isAdded
}

func getKernelRoundTrip(fd uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(min(info.Rtt, info.Min_rtt)) * time.Microsecond
}

func (t *Transport) getEmulatedDelay() time.Duration {
	if t.config.Emulator == nil {
		return 0
	}
	return t.config.Emulator.GetMinRemoteDelay()
}

type poller struct {
	transport *Transport
	isBatched bool
	set       *epollSet
	alarm     *hrtimer.Alarm

	mutex   sync.Mutex
	sockets map[int]*polledSocket // By descriptor; nil after the goroutine exits.
}

func startPoller(t *Transport, isBatched bool) (*poller, error) {
	set, err := newEpollSet()
	if err != nil {
		return nil, err
	}
	alarm, err := hrtimer.NewAlarm()
	if err != nil {
		set.close()
		return nil, err
	}
	p := &poller{transport: t, isBatched: isBatched, set: set, alarm: alarm, sockets: map[int]*polledSocket{}}
	context.AfterFunc(t.ctx, set.interrupt)
	t.goroutines.Go(p.pollSockets)
	return p, nil
}

func (p *poller) addReceiver(r *receiver, original uintptr) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		return os.ErrClosed
	}
	fd, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := p.set.addDescriptor(fd); err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	p.sockets[fd] = &polledSocket{fd: fd, receiver: r}
	r.socket.source = p.sockets[fd]
	p.transport.counters.connectionCount.Add(1)
	return nil
}

func (p *poller) pollSockets() {
	defer p.close()
	for p.transport.ctx.Err() == nil {
		startedAt, events := hrtimer.Now(), p.set.listReady()
		if len(events) == 0 && p.set.waitUntilReady() != nil {
			return
		}
		isDrained := len(events) > 0 && len(events) < len(p.set.events)
		for _, event := range events {
			isDrained = p.readSocket(int(event.Fd)) && isDrained
		}
		if p.isBatched && isDrained {
			// An emulated frame is in the socket long before it is due.
			interval := max(batchInterval, min(p.transport.getEmulatedDelay()/8, 5*batchInterval))
			p.alarm.Reset(startedAt + interval - hrtimer.Now())
			p.alarm.Wait()
		}
	}
}

// readSocket gives a readable socket one turn and reports whether that drained it.
func (p *poller) readSocket(fd int) bool {
	p.mutex.Lock()
	socket := p.sockets[fd]
	p.mutex.Unlock()
	socket.remainingBytes, socket.isDrained = maxTurnBytes, false
	if err := socket.receiver.receiveFrames(); !errors.Is(err, errWouldBlock) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.closeSocket(fd)
	}
	return socket.isDrained
}

func (p *poller) closeSocket(fd int) {
	delete(p.sockets, fd)
	p.set.removeDescriptor(fd)
	_ = unix.Close(fd)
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
	p.alarm.Close()
}

// polledSocket reads a non-blocking descriptor, in turns.
type polledSocket struct {
	fd             int
	receiver       *receiver
	remainingBytes int
	isDrained      bool // A read of this turn was short, so another would fail.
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
