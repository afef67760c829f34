package disk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRemovalTruncatesOnlyFilesThatNothingElseRefersTo(t *testing.T) {
	data := bytes.Repeat([]byte{1}, 2*truncationStepBytes+1)
	for name, remove := range map[string]func(path string) error{
		"Remove":    SystemFS.Remove,
		"RemoveAll": func(path string) error { return SystemFS.RemoveAll(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			createFile := func() string {
				path := filepath.Join(t.TempDir(), "file")
				require.NoError(t, os.WriteFile(path, data, 0o600))
				return path
			}
			removeFile := func(path string) {
				require.NoError(t, remove(path))
				require.NoFileExists(t, path)
			}

			path := createFile()
			observer, err := os.OpenFile(path, unix.O_PATH, 0) // It keeps the inode, but cannot read it.
			require.NoError(t, err)
			defer func() { require.NoError(t, observer.Close()) }()
			removeFile(path)
			info, err := observer.Stat()
			require.NoError(t, err)
			require.EqualValues(t, truncationStepBytes, info.Size())

			path = createFile()
			reader, err := os.Open(path)
			require.NoError(t, err)
			defer func() { require.NoError(t, reader.Close()) }()
			removeFile(path)
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, actual), "the contents of an open file")

			for _, link := range []func(oldPath, newPath string) error{os.Link, os.Symlink} {
				target, path := createFile(), filepath.Join(t.TempDir(), "link")
				require.NoError(t, link(target, path))
				removeFile(path)
				actual, err = os.ReadFile(target)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, actual), "the contents of a linked file")
			}
		})
	}
}

func TestRemovalTruncatesNoFileThatACrashCanRestore(t *testing.T) {
	const fileBytes = 2 * truncationStepBytes
	for failedKind, expectedErr := range map[errorfs.OpKind]error{errorfs.OpOpenDir: nil, errorfs.OpFileSync: unix.EIO} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, make([]byte, fileBytes), 0o600))
		observer, err := os.OpenFile(path, unix.O_PATH, 0)
		require.NoError(t, err)
		fileSystem := systemFS{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == failedKind {
				return unix.EIO
			}
			return nil
		}))}

		require.ErrorIs(t, fileSystem.Remove(path), expectedErr)
		require.NoFileExists(t, path)
		info, err := observer.Stat()
		require.NoError(t, errors.Join(err, observer.Close()))
		require.EqualValues(t, fileBytes, info.Size())
	}
}

func TestTruncationFreesOneStepAtATime(t *testing.T) {
	var stepCounts []float64
	truncateInSteps(func(size int64) error {
		stepCounts = append(stepCounts, float64(size)/truncationStepBytes)
		return nil
	}, 4*truncationStepBytes)
	require.Equal(t, []float64{3, 2, 1}, stepCounts)
}
