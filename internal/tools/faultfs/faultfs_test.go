package faultfs

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func readContents(t *testing.T, fileSystem vfs.FS, path string) string {
	t.Helper()
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	info, err := fileSystem.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, len(data), info.Size())
	return string(data)
}

func createFile(t *testing.T, fileSystem vfs.FS, path, contents string) vfs.File {
	t.Helper()
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte(contents))
	require.NoError(t, err)
	return file
}

func TestOnlySyncedWritesReachTheDisk(t *testing.T) {
	fileSystem, path, random := New(vfs.Default), filepath.Join(t.TempDir(), "file"), rand.New(rand.NewPCG(1, 1))
	file := createFile(t, fileSystem, path, "")
	var written []byte
	synced := ""
	for step := range 300 {
		offset, data := random.IntN(len(written)+20), make([]byte, 1+random.IntN(100))
		for i := range data {
			data[i] = byte(step + i)
		}
		_, err := file.WriteAt(data, int64(offset))
		require.NoError(t, err)
		written = append(written, make([]byte, max(offset+len(data)-len(written), 0))...)
		copy(written[offset:], data)
		if random.IntN(10) == 0 {
			require.NoError(t, file.SyncData())
			synced = string(written)
		}
		require.Equal(t, string(written), readContents(t, fileSystem, path))
		require.Equal(t, synced, readContents(t, vfs.Default, path))
	}
	require.NoError(t, file.Close())
}

func TestUnsyncedWritesFollowCloseAndRename(t *testing.T) {
	fileSystem, directory := New(vfs.Default), t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/old", 0o700))
	require.NoError(t, createFile(t, fileSystem, directory+"/old/file", "unsynced").Close())
	require.NoError(t, fileSystem.Rename(directory+"/old", directory+"/new"))
	require.Equal(t, "unsynced", readContents(t, fileSystem, directory+"/new/file"))
	require.Empty(t, readContents(t, vfs.Default, directory+"/new/file"))
	require.NoError(t, createFile(t, fileSystem, directory+"/new/file", "").Close())
	require.Empty(t, readContents(t, fileSystem, directory+"/new/file"))
	require.Empty(t, fileSystem.inodes)
}

func TestInjectedErrors(t *testing.T) {
	fileSystem := New(vfs.NewMem())
	file := createFile(t, fileSystem, "file", "lost")
	fileSystem.SetFull(true)
	_, err := file.Write([]byte("x"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	fileSystem.SetSyncFailing(true)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	fileSystem.SetSyncFailing(false)
	require.NoError(t, file.Sync())
	require.Empty(t, readContents(t, fileSystem, "file"))
}

func TestStallBlocksSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := New(vfs.NewMem())
		file := createFile(t, fileSystem, "file", "data")
		fileSystem.SetStalled(true)
		result := make(chan error, 1)
		go func() { result <- file.Sync() }()
		synctest.Wait()
		require.Empty(t, result)
		fileSystem.SetStalled(false)
		require.NoError(t, <-result)
	})
}
