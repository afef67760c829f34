package hrtimer

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a one-shot timer on which one goroutine blocks. Reset and Close may
// be called from any goroutine.
type Alarm struct {
	file       *os.File
	descriptor syscall.RawConn
}

// NewAlarm returns an Alarm that is not armed. The caller must Close it.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	alarm := &Alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	alarm.descriptor, err = alarm.file.SyscallConn()
	return alarm, err
}

// Reset replaces the pending expiry with one after delay.
func (a *Alarm) Reset(delay time.Duration) {
	// A zero value would disarm the timerfd. The calls fail only after Close.
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_ = a.descriptor.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &expiry, nil) })
}

// Wait blocks until the next expiry. It returns false after Close.
func (a *Alarm) Wait() bool { return a.descriptor.Read(consumeExpiry) == nil }

// consumeExpiry uses a raw system call: an ordinary one would wake the runtime's
// monitor thread, which costs more than the rest of an expiry.
func consumeExpiry(fd uintptr) bool {
	var expiryCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	return errno == 0
}

// Close releases the Alarm and interrupts Wait.
func (a *Alarm) Close() { _ = a.file.Close() }
