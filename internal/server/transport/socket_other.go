//go:build !linux

package transport

import "time"

// setSocketOptions does nothing: the write deadline detects a dead connection.
func setSocketOptions(uintptr, time.Duration, bool) {}

// writeWithoutBlocking leaves every write to the writer goroutine.
func writeWithoutBlocking(uintptr, *[2][]byte) int { return 0 }

func enablePacing(uintptr) {}

// getUnacknowledgedBytes treats all data that the kernel has accepted as acknowledged.
func getUnacknowledgedBytes(uintptr) int64 { return 0 }

func getAcknowledgmentAge(uintptr) time.Duration { return 0 }
