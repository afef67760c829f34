package fileutil

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockFileHasOneHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	unlock, err := LockFile(path)
	require.NoError(t, err)
	_, err = LockFile(path)
	require.ErrorIs(t, err, ErrLocked)

	// Another command has opened the file, and requests the lock only after the holder has released it.
	delayed, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	unlock()
	require.NoError(t, syscall.Flock(int(delayed.Fd()), syscall.LOCK_EX|syscall.LOCK_NB))
	_, err = LockFile(path)
	require.ErrorIs(t, err, ErrLocked)

	require.NoError(t, delayed.Close())
	unlock, err = LockFile(path)
	require.NoError(t, err)
	unlock()
}

func TestReplaceFileKeepsContentsAfterFailedWrite(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "child")
	require.NoError(t, CreateDirectory(directory))
	path := filepath.Join(directory, "file")
	replaceContents := func(contents string, writeErr error) error {
		return ReplaceFile(path, func(writer io.Writer) error {
			_, err := io.WriteString(writer, contents)
			return errors.Join(err, writeErr)
		})
	}
	require.NoError(t, os.WriteFile(path+".forestamp-tmp", []byte("leftover of a crash"), 0o600))
	require.NoError(t, replaceContents("first", nil))
	require.ErrorIs(t, replaceContents("second", syscall.ENOSPC), syscall.ENOSPC)

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(contents))
	require.NoFileExists(t, path+".forestamp-tmp")
}

func TestCreateFileNeitherReplacesAFileNorDisturbsAnotherWriter(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "export")
	writeNothing := func(io.Writer) error { return nil }
	for _, suffix := range []string{".forestamp-tmp", ".forestamp-lock"} {
		require.NoError(t, os.WriteFile(path+suffix, []byte("of a killed command"), 0o600))
	}
	require.NoError(t, CreateFile(path, func(file io.Writer) error {
		require.ErrorIs(t, CreateFile(path, writeNothing), ErrLocked)
		_, err := io.WriteString(file, "first")
		return err
	}))
	require.ErrorContains(t, CreateFile(path, writeNothing), "exists")
	other := filepath.Join(directory, "other")
	require.ErrorContains(t, CreateFile(other, func(io.Writer) error { return os.WriteFile(other, []byte("first"), 0o600) }), "exists")

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		require.Equal(t, "first", string(data))
	}
}

func TestWriteKeepsTheUsersFilesWithSimilarNames(t *testing.T) {
	for _, writeFile := range []func(string, func(io.Writer) error) error{CreateFile, ReplaceFile} {
		path, writeNothing := filepath.Join(t.TempDir(), "export"), func(io.Writer) error { return nil }
		otherPaths := []string{path + ".tmp", path + ".tmp.lock", path + ".lock"}
		for _, otherPath := range otherPaths {
			require.NoError(t, writeFile(otherPath, writeNothing))
		}
		require.NoError(t, writeFile(path, writeNothing))
		for _, otherPath := range otherPaths {
			require.FileExists(t, otherPath)
		}
		for _, suffix := range []string{".forestamp-tmp", ".forestamp-lock"} {
			require.ErrorContains(t, writeFile(path+suffix, writeNothing), "reserved for temporary files")
		}
	}
}
