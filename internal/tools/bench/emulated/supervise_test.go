package emulated

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestHostCPUTimeCoversOnlyTheAffinityMask(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"stat":     {Data: []byte("cpu 700 0 0 0 0 0 0 0 0 0\ncpu0 100 0 0 0 0 0 0 0 0 0\ncpu1 200 0 0 0 0 0 0 0 0 0\ncpu2 400 0 0 0 0 0 0 0 0 0\n")},
		"7/status": {Data: []byte("Cpus_allowed_list:\t0,2\n")},
		"self":     {Data: []byte("7"), Mode: fs.ModeSymlink},
	}))
	files, err := procfs.NewFS(directory)
	require.NoError(t, err)
	require.Equal(t, 5*time.Second, sumAllowedCPUTimes(files))
}
