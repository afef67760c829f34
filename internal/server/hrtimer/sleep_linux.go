package hrtimer

import (
	"time"

	"golang.org/x/sys/unix"
)

// SleepInSystemCall blocks the calling thread for at most duration. Unlike time.Sleep, it
// keeps the goroutine's processor from becoming idle.
func SleepInSystemCall(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&timeout, nil) // A signal ends it early.
}
