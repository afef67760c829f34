package transport

import (
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// polledDescriptor is a non-blocking socket that the poller reads and closes, and that any goroutine may write.
// It is outside Go's poller, which would wake a thread for every packet.
type polledDescriptor struct {
	fd     int
	closed chan struct{} // By shutDown or close.

	mutex                sync.Mutex
	isShutDown, isClosed bool
}

// Control implements descriptor.
func (d *polledDescriptor) Control(function func(fd uintptr)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return net.ErrClosed
	}
	function(uintptr(d.fd))
	return nil
}

// shutDown interrupts writeBlocking, and makes the poller read the end of the stream.
func (d *polledDescriptor) shutDown() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isShutDown {
		d.isShutDown = true
		_ = unix.Shutdown(d.fd, unix.SHUT_RDWR) // It fails only if the connection has ended.
		close(d.closed)
	}
}

func (d *polledDescriptor) close() {
	d.shutDown()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	_ = unix.Close(d.fd)
}

// writeBlocking writes to a duplicate that is in Go's poller meanwhile, so that it blocks no thread.
func (d *polledDescriptor) writeBlocking(data []byte, deadline time.Time) (int, error) {
	fd, err := duplicateDescriptor(d)
	if err != nil {
		return 0, err
	}
	file := os.NewFile(uintptr(fd), "peer")
	defer func() { _ = file.Close() }()
	return writeWithDeadline(file, data, deadline)
}

func duplicateDescriptor(original descriptor) (duplicate int, err error) {
	if err := original.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return 0, err
	}
	return duplicate, err
}
