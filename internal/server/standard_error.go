package server

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// ReopenStandardError keeps a full descriptor 2 from blocking the stack trace of a crash, and so the exit. If output is
// a pipe on it, it returns a descriptor that still blocks, for a LogWriter. What it cannot reopen gets a watchdog, on Linux.
func ReopenStandardError(output io.Writer) io.Writer {
	info, err := os.Stderr.Stat()
	if output != os.Stderr || err != nil || info.Mode().IsRegular() {
		return output
	}
	if info.Mode()&os.ModeNamedPipe != 0 {
		if original, err := reopenPipe(); err == nil {
			return original
		}
	}
	startCrashWatchdog()
	return output
}

// reopenPipe makes descriptor 2 nonblocking, and returns a duplicate that still blocks.
func reopenPipe() (*os.File, error) {
	// Unlike a duplicate, this shares no flags with the other writers of the pipe.
	reopened, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(reopened) //nolint:errcheck // Nothing was written.
	original, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	_ = unix.Dup2(reopened, unix.Stderr) // If it fails, descriptor 2 stays as it was.
	return os.NewFile(uintptr(original), os.Stderr.Name()), nil
}
