package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// systemFS is the operating system's file system.
var systemFS vfs.FS = writebackFS{vfs.Default}

// writebackFS makes SyncTo a hint on every file system. Outside ext4, Pebble's is an fdatasync,
// with which a bulk writer would commit the journal and flush the device every writebackBytes.
type writebackFS struct{ vfs.FS }

type writebackFile struct{ vfs.File }

func wrapWriteback(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return writebackFile{file}, nil
}

func (w writebackFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapWriteback(w.FS.Create(path, category))
}

func (w writebackFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapWriteback(w.FS.OpenReadWrite(path, category, options...))
}

func (w writebackFS) Unwrap() vfs.FS { return w.FS }

func (f writebackFile) SyncTo(length int64) (fullSync bool, err error) {
	return false, startWriteback(f.File, length)
}
