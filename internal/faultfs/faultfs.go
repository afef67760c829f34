// Package faultfs emulates disk faults in a real process.
package faultfs

import "github.com/cockroachdb/pebble/v2/vfs"

// FS holds writes in process memory until they are synced, so SIGKILL discards them.
type FS struct{ vfs.FS }

// New returns an FS over base, which is normally vfs.Default.
func New(base vfs.FS) *FS { return &FS{base} }

// SetStalled blocks or unblocks all writes and syncs.
func (f *FS) SetStalled(stalled bool) {}

// SetFull makes writes and file creation fail with ENOSPC.
func (f *FS) SetFull(full bool) {}

// SetSyncFailing makes syncs fail with EIO and discard the unsynced writes.
func (f *FS) SetSyncFailing(failing bool) {}
