package faultfs

import "github.com/cockroachdb/pebble/v2/vfs"

// Unsynced is a file system whose syncs do nothing. Its writes stay in the
// page cache, which survives the crash of a process.
type Unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func wrapUnsynced(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

// Create implements vfs.FS.
func (u Unsynced) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapUnsynced(u.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (u Unsynced) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapUnsynced(u.FS.OpenReadWrite(path, category, options...))
}

// OpenDir implements vfs.FS.
func (u Unsynced) OpenDir(path string) (vfs.File, error) { return wrapUnsynced(u.FS.OpenDir(path)) }

// Unwrap implements vfs.FS.
func (u Unsynced) Unwrap() vfs.FS { return u.FS }

func (unsyncedFile) Sync() error                             { return nil }
func (unsyncedFile) SyncData() error                         { return nil }
func (unsyncedFile) SyncTo(int64) (isFullSync bool, _ error) { return false, nil }

// Fd hides the descriptor, with which a caller could start a writeback.
func (unsyncedFile) Fd() uintptr { return vfs.InvalidFd }
