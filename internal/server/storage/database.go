package storage

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	databaseDirectoryName = "state"
	// storeFormatVersion covers Pebble's keys and values and the row files. Frames have their own version.
	storeFormatVersion = 4
)

// appendValue appends the inline Pebble value of an entry, which is empty for a deletion.
func appendValue(buffer []byte, version uint64, value []byte) []byte {
	if version == 0 {
		return buffer
	}
	return append(binary.AppendUvarint(buffer, version), value...)
}

// decodeValue splits an inline Pebble value into the entry's version and value.
func decodeValue(stored []byte) (version uint64, value []byte, err error) {
	version, length := binary.Uvarint(stored)
	if length <= 0 || version == 0 {
		return 0, nil, fmt.Errorf("stored value of %d bytes has no version", len(stored))
	}
	return version, stored[length:], nil
}

// metadata is stored in Pebble, atomically with the entries that it describes.
type metadata struct {
	Version             int            `json:"version"`
	ShardCount          int            `json:"shard_count"`
	AppliedSlot         state.Slot     `json:"applied_slot"`
	ResultsExpireBefore []byte         `json:"results_expire_before"`
	RecordsNeededAfter  state.Slot     `json:"records_needed_after"`
	CompactedSlot       state.Slot     `json:"compacted_slot"`
	RecordExtents       []recordExtent `json:"record_extents"`
	// NextRowFileNumber keeps a start from reusing the number of a lost file, which would hide the loss.
	NextRowFileNumber uint64 `json:"next_row_file_number,omitzero"`
	// HasSkippedSlots is set if the rows are older than AppliedSlot. The store then counts as discarded.
	HasSkippedSlots bool `json:"has_skipped_slots,omitzero"`
}

func readMetadata(database *pebble.DB) (metadata, error) {
	var stored metadata
	value, closer, err := database.Get(metadataKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return stored, nil
	}
	if err == nil {
		err = errors.Join(json.Unmarshal(value, &stored), closer.Close())
	}
	if err == nil && (stored.Version < 1 || stored.Version > storeFormatVersion) {
		err = fmt.Errorf("format version is %d, expected 1 to %d", stored.Version, storeFormatVersion)
	}
	if err != nil {
		return stored, fmt.Errorf("read store metadata: %w", err)
	}
	return stored, nil
}

// databaseFormat is the last with row-oriented blocks, which are faster to write and to seek in. tableFooter depends on it.
const databaseFormat = pebble.FormatFlushableIngestExcises

// indexBlockBytes holds eight of the longest keys. Each read loads the top-level index of a table, which has one key per index block.
const indexBlockBytes = 8 * txn.MaxKeyBytes

// dataBlockBytes exceeds the longest key, so that long keys share a block, their common prefix and one entry of the index.
const dataBlockBytes = txn.MaxKeyBytes + 512

func newDatabaseOptions(disk *guardedFS, budget memoryBudget) *pebble.Options {
	options := &pebble.Options{
		FS:                 disk,
		Logger:             databaseLogger{disk},
		FormatMajorVersion: databaseFormat,
		CacheSize:          int64(budget.blockCacheBytes),
		// All writes arrive as ingested tables.
		DisableWAL:            true,
		MemTableSize:          256 << 10,
		BytesPerSync:          writebackBytes,
		L0CompactionThreshold: 2 * minCompactedDepth,
		// Bounds the tables of level 0 if few of them overlap.
		L0CompactionFileThreshold: 500,
		L0StopWritesThreshold:     1000,
		// Each compaction of level 0, which holds tens of MiB, rewrites this much.
		LBaseMaxBytes:       128 << 20,
		MaxManifestFileSize: 4 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, errNoCompactionSpace) && !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, pebble.ErrClosed) {
					_ = disk.recordFailure(fmt.Errorf("compaction: %w", err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = disk.recordFailure(fmt.Errorf("file %s is corrupt: %w", info.Path, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = 16 << 20
	for level := 1; level < len(options.TargetFileSizes); level++ {
		options.TargetFileSizes[level] = 32 << 20
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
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
		if len(startKey) == 0 || startKey[0] >= resultPrefix {
			return pebble.SpanPolicy{}, nil, nil
		}
		return pebble.SpanPolicy{}, []byte{startKey[0] + 1}, nil
	}
	options.EnsureDefaults()
	return options
}

type databaseLogger struct{ disk *guardedFS }

func (l databaseLogger) Infof(string, ...any) {}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.disk.logger.Error("state database error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. The process exits through Storage.Failed.
func (l databaseLogger) Fatalf(format string, arguments ...any) {
	_ = l.disk.recordFailure(fmt.Errorf("state database: %s", fmt.Sprintf(format, arguments...)))
	select {}
}
