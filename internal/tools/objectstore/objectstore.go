// Package objectstore gives backups and archives one set of file operations for a local
// directory and for S3-compatible storage. A path is local, or of the form s3://bucket/key.
// A write is atomic, and durable when it returns. Errors are of type *fs.PathError.
//
// A request to S3 fails after stallTimeout without progress, and is repeated after a transient failure. A download then
// continues at its offset, an upload with its part, and a listing with its page. The end of ctx cancels them, but no local operation.
package objectstore

import (
	"context"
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
func OpenFile(ctx context.Context, path string) (io.ReadCloser, error) {
	if IsLocal(path) {
		return os.Open(path)
	}
	return &objectReader{ctx: ctx, path: path}, nil
}

// ReadFile returns the contents of path.
func ReadFile(ctx context.Context, path string) ([]byte, error) {
	if IsLocal(path) {
		return os.ReadFile(path)
	}
	return readObject(ctx, path)
}

// StreamFile sets the contents of path to the output of write, and returns any error of that unchanged.
// It creates missing directories. Concurrent calls for one local path need a lock.
func StreamFile(ctx context.Context, path string, write func(io.Writer) error) error {
	if !IsLocal(path) {
		return streamObject(ctx, path, write)
	}
	if err := fileutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return fileutil.ReplaceFileThrough(path, path+".tmp", write)
}

// WriteFile is StreamFile for data in memory.
func WriteFile(ctx context.Context, path string, data []byte) error {
	if !IsLocal(path) {
		return writeObject(ctx, path, data)
	}
	return StreamFile(ctx, path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// ListNames returns the files and directories in directory, in ascending order. An absent directory is empty.
func ListNames(ctx context.Context, directory string) (names []string, _ error) {
	if !IsLocal(directory) {
		return listObjects(ctx, directory)
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, ignoreAbsence(err)
}

// RemoveFile deletes a file or an empty directory, if it exists.
func RemoveFile(ctx context.Context, path string) error {
	if !IsLocal(path) {
		return removeObject(ctx, path)
	}
	return ignoreAbsence(os.Remove(path))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
