package disk

import (
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestQuotaLimitsTheDiskUsage(t *testing.T) {
	require.EqualValues(t, 72, unsafe.Sizeof(quota{}), "the kernel writes a whole if_dqblk")
	usage := vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: 50 << 20}
	for q, expected := range map[quota]vfs.DiskUsage{
		{usedBytes: 10 << 20}:                                                     usage,
		{hardBlockCount: 30 << 10, usedBytes: 10 << 20}:                           {TotalBytes: 30 << 20, AvailBytes: 20 << 20},
		{hardBlockCount: 30 << 10, softBlockCount: 20 << 10, usedBytes: 25 << 20}: {TotalBytes: 20 << 20},
		{hardBlockCount: 80 << 10, usedBytes: 10 << 20}:                           {TotalBytes: 80 << 20, AvailBytes: 50 << 20},
		{hardBlockCount: 200 << 10, usedBytes: 10 << 20}:                          usage,
	} {
		require.Equal(t, expected, q.limitUsage(usage), "%+v", q)
	}
}

// mostlyReservedFS has 200 of its 250 GiB reserved.
type mostlyReservedFS struct{ vfs.FS }

func (mostlyReservedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 250 << 30, UsedBytes: 30 << 30, AvailBytes: 20 << 30}, nil
}

func TestReservedBlocksDoNotCountAsUsed(t *testing.T) {
	usage, err := systemFS{mostlyReservedFS{}}.GetDiskUsage(filepath.Join(t.TempDir(), "without_quota"))
	require.NoError(t, err)
	require.Equal(t, vfs.DiskUsage{TotalBytes: 50 << 30, UsedBytes: 30 << 30, AvailBytes: 20 << 30}, usage)
}
