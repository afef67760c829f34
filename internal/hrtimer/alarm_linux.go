package hrtimer

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm is a one-shot timer on which one goroutine blocks. Reset and Close may
// be called from any goroutine.
type Alarm struct {
	file       *os.File
	descriptor syscall.RawConn
	expiries   [8]byte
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
func (a *Alarm) Wait() bool {
	_, err := a.file.Read(a.expiries[:])
	return err == nil
}

// Close releases the Alarm and interrupts Wait.
func (a *Alarm) Close() { _ = a.file.Close() }
