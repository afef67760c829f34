package lsm

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/txn"
)

const BottomLevel = 6

const filterPolicy = bloom.FilterPolicy(10)

// indexBlockBytes holds eight of the longest keys. Each read loads the top-level index of a table, which has one key per index block.
const indexBlockBytes = 8 * txn.MaxKeyBytes

// dataBlockBytes exceeds the longest key, so that long keys share a block, their common prefix and one entry of the index.
const dataBlockBytes = txn.MaxKeyBytes + 512

func NewOptions(fileSystem *disk.FS, blockCacheBytes int) *pebble.Options {
	options := &pebble.Options{
		FS:                 fileSystem,
		Logger:             databaseLogger{fileSystem},
		FormatMajorVersion: disk.DatabaseFormat,
		CacheSize:          int64(blockCacheBytes),
		// All writes arrive as ingested tables.
		DisableWAL:            true,
		MemTableSize:          256 << 10,
		BytesPerSync:          disk.WritebackBytes,
		L0CompactionThreshold: 2 * minCompactedDepth,
		// Bounds the tables of level 0 if few of them overlap.
		L0CompactionFileThreshold: 500,
		L0StopWritesThreshold:     1000,
		// Each compaction of level 0, which holds tens of MiB, rewrites this much.
		LBaseMaxBytes:       128 << 20,
		MaxManifestFileSize: 4 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, disk.ErrNoCompactionSpace) && !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, pebble.ErrClosed) {
					_ = fileSystem.RecordFailure(fmt.Errorf("compaction: %w", err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = fileSystem.RecordFailure(fmt.Errorf("file %s is corrupt: %w", info.Path, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = 16 << 20
	for level := 1; level < len(options.TargetFileSizes); level++ {
		options.TargetFileSizes[level] = 32 << 20
	}
	options.Levels[0].FilterPolicy = filterPolicy
	options.Levels[0].IndexBlockSize = indexBlockBytes
	// Above the threshold, Pebble ends a block before a key that would not fit without prefix compression.
	options.Levels[0].BlockSize, options.Levels[0].BlockSizeThreshold = dataBlockBytes, 100
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.ReadSamplingMultiplier = -1
	// The kernel's own readahead may be many MiB for each level of a scan.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	// Tables end with their key space, so results are never rewritten along with data.
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		if len(startKey) == 0 || startKey[0] >= schema.ResultPrefix {
			return pebble.SpanPolicy{}, nil, nil
		}
		return pebble.SpanPolicy{}, []byte{startKey[0] + 1}, nil
	}
	options.EnsureDefaults()
	return options
}

type databaseLogger struct{ disk *disk.FS }

func (l databaseLogger) Infof(string, ...any) {}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.disk.Logger.Error("state database error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. The process exits through Storage.Failed.
func (l databaseLogger) Fatalf(format string, arguments ...any) {
	_ = l.disk.RecordFailure(fmt.Errorf("state database: %s", fmt.Sprintf(format, arguments...)))
	select {}
}

func CheckKeysExist(database *pebble.DB, start, end []byte) (bool, error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return false, err
	}
	exist := iterator.First()
	return exist, iterator.Close()
}

// DescribeDatabase returns an error if a Pebble database lacks its manifest or one of its markers.
func DescribeDatabase(fileSystem *disk.FS, databasePath string) (*pebble.DBDesc, error) {
	description, err := pebble.Peek(databasePath, fileSystem)
	switch {
	case err != nil:
		return nil, fmt.Errorf("state database %s: %w", databasePath, err)
	case !description.Exists:
		return nil, disk.NewMissingFileError(fileSystem.PathJoin(databasePath, "marker.manifest.*"))
	case description.FormatMajorVersion == pebble.FormatDefault:
		return nil, disk.NewMissingFileError(fileSystem.PathJoin(databasePath, "marker.format-version.*"))
	}
	_, err = fileSystem.CheckFileSize(description.ManifestFilename, 1)
	return description, err
}

// scaleTableSizes lets compactions and shrinking fit the space that a small disk has left when it is low on space.
func scaleTableSizes(options *pebble.Options, sample space.Sample) {
	headroomBytes := cmp.Or(sample.GetHeadroomBytes(), space.MaxHeadroomBytes)
	options.LBaseMaxBytes = min(options.LBaseMaxBytes, headroomBytes/4)
	for level, byteCount := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(byteCount, headroomBytes/16)
	}
}
