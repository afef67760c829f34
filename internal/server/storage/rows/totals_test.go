package rows

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
)

func TestTotalsEqualTheSumsOverAllFiles(t *testing.T) {
	fileSystem, random := disk.New(vfs.NewMem(), nil), storagetest.NewRandom(1)
	options := Options{MaxOpenCount: 4, MinFileBytes: 4 * PageBytes, MaxFileBytes: 4 * PageBytes}
	for range 2 {
		files, err := Open(fileSystem, "/rows", options)
		require.NoError(t, err)
		writer, written := NewWriter(files), []PageRange{}
		for range 2000 {
			switch step := random.IntN(20); {
			case step == 0:
				usages := map[uint64]*Usage{}
				for _, usage := range files.ListUsage() {
					usage.IsVictim, usage.LiveRowCount, usage.LiveRowBytes = random.IntN(8) == 0, 2, random.Int64N(usage.TotalBytes/2+1)
					usages[usage.File.Number] = usage
				}
				files.ApplyCounts(usages)
				require.NoError(t, files.DeleteRetiredFiles())
			case step < 4:
				require.NoError(t, writer.SyncRows())
				writer.FinishFiles()
			case step < 10 && len(written) > 0:
				files.AddGarbage(written[random.IntN(len(written)):][:1])
			default:
				address, err := writer.AppendRow(schema.GetShardStart(0), storagetest.GenerateBytes(random, 1+random.IntN(1+random.IntN(9000))))
				require.NoError(t, err)
				written = append(written, address.GetPages())
			}
			var expected Totals
			for _, usage := range files.ListUsage() {
				talliedBytes := max(usage.TotalBytes-usage.Tally.estimateLiveBytes(), usage.GarbageBytes)
				expected.FileCount++
				if expected.TalliedLiveBytes += usage.TotalBytes - talliedBytes; usage.IsFinished {
					expected.FinishedGarbageBytes += SumReclaimableBytes([]*Usage{usage})
					expected.TalliedFinishedGarbageBytes += getReclaimableBytes(talliedBytes)
				}
			}
			expected.LiveBytes, expected.GarbageBytes = SumUsage(files.ListUsage())
			require.Equal(t, expected, files.GetTotals())
		}
		require.NoError(t, writer.CloseFiles())
	}
}
