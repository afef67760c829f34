package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes keeps the terminal's Ctrl-C from a child, and kills the
// child with its parent even while it is paused.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// reservePort binds a loopback port, or a free one if port is 0, without
// listening. With SO_REUSEADDR on both sockets a server can still listen there,
// connections are refused while it does not, and the kernel gives the port to no
// other socket while the server restarts.
func reservePort(port int) (reserved int, release func() error, err error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, nil, err
	}
	release = func() error { return unix.Close(socket) }
	err = errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}))
	address, nameErr := unix.Getsockname(socket)
	if err = errors.Join(err, nameErr); err != nil {
		return 0, nil, errors.Join(fmt.Errorf("reserve port %d on 127.0.0.1: %w", port, err), release())
	}
	return address.(*unix.SockaddrInet4).Port, release, nil
}

// waitUntilSuspended returns when every thread of a child has stopped or exited.
func waitUntilSuspended(pid int) error {
	for {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// evictDirectory writes back and drops the cached pages of all files under directory.
func evictDirectory(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return ignoreMissing(err)
		}
		file, err := os.Open(path)
		if err != nil {
			return ignoreMissing(err)
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}

// setRealTimePriority lets every thread of this process preempt all ordinary
// threads of the host. New threads inherit that. It needs CAP_SYS_NICE.
func setRealTimePriority() error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, parseErr := strconv.Atoi(thread.Name()); parseErr == nil && err == nil {
			err = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
		}
	}
	return err
}

// sleepPrecisely sleeps for at most duration. time.Sleep can be 1 ms late.
func sleepPrecisely(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&timeout, nil) // A signal may end it early.
}
