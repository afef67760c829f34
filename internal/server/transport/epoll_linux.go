package transport

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollSet is a level-triggered set of descriptors whose events wake no thread
// except during waitUntilReady. Go's own poller wakes a thread for every packet,
// even if no goroutine is reading. So the set is nested in a second one that
// Go's poller watches, and EPOLLONESHOT disconnects the two between waits.
type epollSet struct {
	inner  int
	outer  *os.File
	events [128]unix.EpollEvent
}

func newEpollSet() (*epollSet, error) {
	inner, innerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	outer, outerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(innerErr, outerErr, unix.SetNonblock(outer, true),
		unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, inner, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if err != nil {
		_, _ = unix.Close(inner), unix.Close(outer)
		return nil, fmt.Errorf("create epoll set: %w", err)
	}
	return &epollSet{inner: inner, outer: os.NewFile(uintptr(outer), "epoll")}, nil
}

func (s *epollSet) addDescriptor(fd int) error {
	return unix.EpollCtl(s.inner, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// removeDescriptor must precede the closing of fd, which a child process may
// share between fork and exec.
func (s *epollSet) removeDescriptor(fd int) { _ = unix.EpollCtl(s.inner, unix.EPOLL_CTL_DEL, fd, nil) }

// listReady returns the readable descriptors, valid until the next call.
func (s *epollSet) listReady() []unix.EpollEvent { return pollEvents(uintptr(s.inner), s.events[:]) }

func pollEvents(fd uintptr, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
}

// waitUntilReady blocks until a descriptor is readable. It fails after interruptWait.
func (s *epollSet) waitUntilReady() error {
	outer, err := s.outer.SyscallConn()
	if err != nil {
		return err
	}
	return outer.Read(func(fd uintptr) bool {
		_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, s.inner, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		return len(pollEvents(fd, make([]unix.EpollEvent, 1))) > 0
	})
}

// interruptWait may be called from any goroutine, and repeatedly.
func (s *epollSet) interruptWait() { _ = s.outer.Close() }

func (s *epollSet) close() {
	s.interruptWait()
	_ = unix.Close(s.inner)
}
