//go:build !linux

package hugepage

// Enable has no effect on this system.
func Enable([]byte) {}

// Disable has no effect on this system.
func Disable([]byte) {}

// Populate has no effect on this system.
func Populate([]byte) {}
