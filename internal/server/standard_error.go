package server

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// ReopenStandardError keeps a full pipe on descriptor 2 from blocking the stack trace of a crash, and so the exit. If output
// is that pipe, it returns a descriptor that still blocks, for a LogWriter. Otherwise, and without /proc, it returns output.
func ReopenStandardError(output io.Writer) io.Writer {
	if info, err := os.Stderr.Stat(); output != os.Stderr || err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return output
	}
	// Unlike a duplicate, this shares no flags with the other writers of the pipe.
	reopened, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return output
	}
	defer unix.Close(reopened) //nolint:errcheck // Nothing was written.
	original, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return output
	}
	_ = unix.Dup2(reopened, unix.Stderr) // If it fails, descriptor 2 stays as it was.
	return os.NewFile(uintptr(original), os.Stderr.Name())
}
