// Package storagetest has the helpers that the tests of the storage packages share.
package storagetest

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// FindFiles returns the files below directory that contain the first or the second 32 bytes of secret.
// The secret is random, so compression keeps it as it is.
func FindFiles(fileSystem vfs.FS, directory string, secret []byte) (paths []string) {
	names, _ := fileSystem.List(directory) // Files come and go during the search.
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if info, err := fileSystem.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, FindFiles(fileSystem, path, secret)...)
		} else if data := readFile(fileSystem, path); bytes.Contains(data, secret[:32]) || bytes.Contains(data, secret[32:64]) {
			paths = append(paths, path)
		}
	}
	return paths
}

// readFile returns nil if the file does not exist.
func readFile(fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	data, _ := io.ReadAll(file)
	return data
}

func NewRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

func GenerateBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length+8)
	for i := 0; i < length; i += 8 {
		binary.LittleEndian.PutUint64(data[i:], random.Uint64())
	}
	return data[:length]
}

func ListPaths(t testing.TB, fileSystem vfs.FS, directory, suffix string) (paths []string) {
	t.Helper()
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fileSystem.PathJoin(directory, name))
		}
	}
	return paths
}

func FlipBit(t testing.TB, fileSystem *vfs.MemFS, path string, offset int64) {
	t.Helper()
	data, err := fileSystem.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	data[offset] ^= 0x10
}
