package server

import (
	"encoding/binary"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A crash stops all goroutines and timers before it writes its trace, so only a thread outside the scheduler can end
// a write that blocks. It counts its own wake-ups, and so a pause of the whole process counts as one.

const (
	watchdogInterval        = 500 * time.Millisecond
	maxMissedHeartbeatCount = 10
	crashExitStatus         = 2 // As the runtime's.
)

// entersyscall releases the caller's processor, so that the runtime no longer waits for its thread or stops it.
//
//go:linkname entersyscall runtime.entersyscall
func entersyscall()

// startCrashWatchdog ends the process once its goroutines have not run for maxMissedHeartbeatCount intervals while standard error is full.
func startCrashWatchdog() {
	heartbeats, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return
	}
	go runCrashWatchdog(uintptr(heartbeats), unix.NsecToTimespec(int64(watchdogInterval)))
	go func() {
		increment := binary.NativeEndian.AppendUint64(nil, 1)
		for range time.Tick(watchdogInterval) {
			_, _ = unix.Write(heartbeats, increment) // Fails only if the counter overflows.
		}
	}()
}

// runCrashWatchdog never returns. After entersyscall it must neither allocate nor grow its stack.
//
//go:nosplit
//go:norace
//go:nocheckptr
func runCrashWatchdog(heartbeats uintptr, interval unix.Timespec) {
	var (
		heartbeatCount uint64
		noWait         unix.Timespec
	)
	standardError := unix.PollFd{Fd: 2, Events: unix.POLLOUT}
	allSignals := ^uint64(0)
	entersyscall()
	// The handler of a fatal signal would write the trace on this thread.
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_BLOCK, uintptr(unsafe.Pointer(&allSignals)), 0, unsafe.Sizeof(allSignals), 0, 0)
	for missedCount := 0; ; {
		if _, _, errno := syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0); errno != 0 {
			continue
		}
		if _, _, errno := syscall.RawSyscall(unix.SYS_READ, heartbeats, uintptr(unsafe.Pointer(&heartbeatCount)), unsafe.Sizeof(heartbeatCount)); errno == 0 {
			missedCount = 0
		} else if missedCount++; missedCount >= maxMissedHeartbeatCount {
			readyCount, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&standardError)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
			if errno == 0 && readyCount == 0 {
				_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, crashExitStatus, 0, 0)
			}
		}
	}
}
