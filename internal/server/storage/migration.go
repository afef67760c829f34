package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// maxMigrationStepBytes bounds the entries that exist in both formats.
	maxMigrationStepBytes = 64 << 20
	// maxMigrationCompactionBytes bounds the output of a compaction.
	maxMigrationCompactionBytes = 1 << 30
	progressLogInterval         = 10 * time.Second
)

// ErrInsufficientSpace is the error of Open if a migration might fill the disk. The store is unchanged.
var ErrInsufficientSpace = errors.New("insufficient disk space")

// legacyKeys holds the entries of format 1.
var legacyKeys = keyRange{[]byte{legacyDataPrefix}, []byte{legacyResultPrefix + 1}}

// upgradeFormat makes the store one of the current format and of the configured
// shard count. It runs before the flusher starts. Its first flush writes the new
// version, which earlier releases refuse.
func (e *engine) upgradeFormat() error {
	hasLegacyEntries, err := checkKeysExist(e.database, legacyKeys.Start, legacyKeys.End)
	if err != nil {
		return err
	}
	if e.applied.Version < 2 || e.applied.ShardCount != e.options.ShardCount {
		if err := e.checkShardCount(hasLegacyEntries); err != nil {
			return err
		}
		if err := e.checkMigrationSpace(); err != nil {
			return err
		}
		e.applied.Version, e.applied.ShardCount = storeFormatVersion, e.options.ShardCount
		err = e.flushBeforeStart(formatTablePrefix)
	}
	if e.applied.Version < storeFormatVersion { // Its contents are valid in the current format, so a start needs no space.
		e.applied.Version, e.modified = storeFormatVersion, true
	}
	if err == nil && hasLegacyEntries {
		err = e.moveLegacyEntries()
	}
	if err != nil {
		return fmt.Errorf("migrate the store to format version %d: %w", storeFormatVersion, err)
	}
	return nil
}

func (e *engine) flushBeforeStart(tablePrefix string) error {
	job := e.sealJob()
	e.sealedJobs, job.keepsValuesInline, job.tablePrefix = nil, true, tablePrefix
	return e.runJob(job)
}

// flushFormatVersion returns once earlier releases refuse the store.
func (e *engine) flushFormatVersion() error {
	e.flushMutex.Lock()
	version := e.durable.Version
	e.flushMutex.Unlock()
	if version == storeFormatVersion {
		return nil
	}
	return e.flushBatches()
}

// checkMigrationSpace returns ErrInsufficientSpace unless the disk has room for the peak of moveLegacyEntries.
func (e *engine) checkMigrationSpace() error {
	levels, err := e.database.SSTables(pebble.WithKeyRangeFilter(legacyKeys.Start, legacyKeys.End))
	if err != nil {
		return err
	}
	// A table is deleted when its last entry has moved. Those of one level or sublevel do not overlap.
	var totalBytes, partlyMovedBytes uint64
	for level, tables := range levels {
		var levelBytes, largestBytes uint64
		for _, table := range tables {
			levelBytes, largestBytes = min(levelBytes, largestBytes*uint64(e.database.Metrics().Levels[0].Sublevels))+table.Size, max(largestBytes, table.Size)
		}
		if totalBytes += levelBytes; level == 0 {
			largestBytes = levelBytes
		}
		partlyMovedBytes += largestBytes
	}
	neededBytes := min(partlyMovedBytes+maxMigrationStepBytes, totalBytes) + min(maxMigrationCompactionBytes, totalBytes)
	// A file system that does not report its size is assumed to have room.
	if usage, err := e.disk.GetDiskUsage(e.directory); err == nil && usage.AvailBytes < neededBytes {
		return fmt.Errorf("%w: the migration to format version %d needs %d MiB, and %d MiB are available; the store is unchanged",
			ErrInsufficientSpace, storeFormatVersion, neededBytes>>20+1, usage.AvailBytes>>20)
	}
	return nil
}

// moveLegacyEntries gives the entries of format 1 their new keys. Each step flushes some and then excises
// their old keys, which frees tables without a compaction. After a crash between the two, the step is repeated.
func (e *engine) moveLegacyEntries() error {
	progressLog := rate.Sometimes{Interval: progressLogInterval}
	for end := legacyKeys.Start; !bytes.Equal(end, legacyKeys.End); {
		remainingBytes, err := e.database.EstimateDiskUsage(legacyKeys.Start, legacyKeys.End)
		if err != nil {
			return err
		}
		progressLog.Do(func() {
			e.options.Logger.Info("migrating the store", "format_version", storeFormatVersion, "remaining_mib", remainingBytes>>20)
		})
		if end, err = e.bufferLegacyEntries(); err != nil {
			return err
		}
		if err := e.flushBeforeStart(""); err != nil {
			return err
		}
		if err := e.database.Excise(context.Background(), pebble.KeyRange{Start: legacyKeys.Start, End: end}); err != nil {
			return err
		}
		// A backlog would make compactions larger.
		for e.database.Metrics().Compact.NumInProgress > 0 && e.disk.getFailure() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	e.options.Logger.Info("store migrated", "format_version", storeFormatVersion)
	return nil
}

// checkShardCount returns an error unless the store may adopt Options.ShardCount.
func (e *engine) checkShardCount(hasLegacyEntries bool) error {
	if hasLegacyEntries && e.options.BeforeMigration != nil {
		identity, err := e.disk.readIdentity(e.disk.PathDir(e.directory))
		if err == nil && identity != nil {
			err = e.options.BeforeMigration(identity)
		}
		if err != nil {
			return err
		}
	}
	hasEntries, err := checkKeysExist(e.database, []byte{dataPrefix}, []byte{resultPrefix + 1})
	if hasEntries {
		return fmt.Errorf("the store has shard count %d, but the configured shard count is %d", e.applied.ShardCount, e.options.ShardCount)
	}
	return err
}

func checkKeysExist(database *pebble.DB, start, end []byte) (bool, error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return false, err
	}
	exist := iterator.First()
	return exist, iterator.Close()
}

// bufferLegacyEntries fills the write buffer with the first entries of format 1,
// and returns the Pebble key at which it stopped.
func (e *engine) bufferLegacyEntries() (end []byte, err error) {
	end = legacyKeys.End
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: legacyKeys.Start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		if e.memory.buffer.unflushedBytes.Load() >= min(e.memory.buffer.getFlushBytes(), cmp.Or(e.options.migrationStepBytes, maxMigrationStepBytes)) {
			end = bytes.Clone(iterator.Key())
			break
		}
		entry := state.Entry{Space: state.Space(iterator.Key()[0] - legacyDataPrefix), Key: string(iterator.Key()[1:])}
		entry.Version, entry.Value, err = readIteratorValue(iterator)
		e.memory.writeEntries([]state.Entry{entry})
	}
	return end, cmp.Or(err, iterator.Close())
}
