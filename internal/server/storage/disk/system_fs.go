package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// SystemFS is the operating system's file system.
var SystemFS vfs.FS = systemFS{vfs.Default}

// systemFS deletes large files in steps, and makes SyncTo a hint on every file system. Outside ext4, Pebble's is an fdatasync,
// with which a bulk writer would commit the journal and flush the device every WritebackBytes.
type systemFS struct{ vfs.FS }

type writebackFile struct{ vfs.File }

func wrapWriteback(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return writebackFile{file}, nil
}

func (s systemFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapWriteback(s.FS.Create(path, category))
}

func (s systemFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapWriteback(s.FS.OpenReadWrite(path, category, options...))
}

func (s systemFS) Unwrap() vfs.FS { return s.FS }

func (f writebackFile) SyncTo(length int64) (fullSync bool, err error) {
	return false, startWriteback(f.File, length)
}
