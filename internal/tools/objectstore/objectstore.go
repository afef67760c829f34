// Package objectstore gives backups and archives one set of file operations for a local
// directory and for S3-compatible storage. A path is local, or of the form s3://bucket/key.
// A write is atomic, and durable when it returns. Errors are of type *fs.PathError.
package objectstore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/forestamp/forestamp/internal/fileutil"
)

const s3Scheme = "s3://"

// IsLocal reports whether path is in the file system.
func IsLocal(path string) bool { return !strings.HasPrefix(path, s3Scheme) }

// IsLink reports whether path is a symbolic link.
func IsLink(path string) bool {
	info, err := os.Lstat(path)
	return IsLocal(path) && err == nil && info.Mode()&fs.ModeSymlink != 0
}

// JoinPath is filepath.Join for either kind of directory.
func JoinPath(directory string, names ...string) string {
	if rest, isRemote := strings.CutPrefix(directory, s3Scheme); isRemote {
		return s3Scheme + JoinPath(rest, names...)
	}
	return filepath.Join(append([]string{directory}, names...)...)
}

// OpenFile returns the contents of path. Its absence may be reported only by the first Read.
func OpenFile(path string) (io.ReadCloser, error) {
	if IsLocal(path) {
		return os.Open(path)
	}
	return openObject(path)
}

// ReadFile returns the contents of path.
func ReadFile(path string) ([]byte, error) {
	file, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // Read-only.
	return io.ReadAll(file)
}

// StreamFile sets the contents of path to the output of write, and returns any error of that unchanged.
// It creates missing directories. Concurrent calls for one local path need a lock.
func StreamFile(path string, write func(io.Writer) error) error {
	if !IsLocal(path) {
		return streamObject(path, write)
	}
	if err := fileutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return fileutil.ReplaceFile(path, write)
}

// WriteFile is StreamFile for data in memory, which takes fewer requests.
func WriteFile(path string, data []byte) error {
	if !IsLocal(path) {
		return putObject(path, bytes.NewReader(data), int64(len(data)))
	}
	return StreamFile(path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// ListNames returns the files and directories in directory, in ascending order. An absent directory is empty.
func ListNames(directory string) (names []string, _ error) {
	if !IsLocal(directory) {
		return listObjects(directory)
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, ignoreAbsence(err)
}

// RemoveFile deletes a file or an empty directory, if it exists.
func RemoveFile(path string) error {
	if !IsLocal(path) {
		return removeObject(path)
	}
	return ignoreAbsence(os.Remove(path))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
