//go:build !linux

package hrtimer

import "time"

// SleepInSystemCall is time.Sleep on this system.
func SleepInSystemCall(duration time.Duration) { time.Sleep(duration) }
