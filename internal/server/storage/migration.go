package storage

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/state"
)

// upgradeFormat makes the store one of the current format and of the configured
// shard count. It runs before the flusher starts.
//
// Entries of format 1 move to their new keys in place. Each step is one flush,
// which also deletes the old keys, so after a crash the remaining ones are moved.
// The first step writes the new version, which earlier releases refuse.
func (e *engine) upgradeFormat() error {
	hasLegacyEntries, err := checkKeysExist(e.database, []byte{legacyDataPrefix}, []byte{legacyResultPrefix + 1})
	if err != nil {
		return err
	}
	if e.applied.Version != storeFormatVersion || e.applied.ShardCount != e.options.ShardCount {
		if err := e.checkShardCount(hasLegacyEntries); err != nil {
			return err
		}
		e.applied.Version, e.applied.ShardCount = storeFormatVersion, e.options.ShardCount
	} else if !hasLegacyEntries {
		return nil
	}
	if hasLegacyEntries {
		e.options.Logger.Info("migrating the store", "format_version", storeFormatVersion)
	}
	for start := []byte{legacyDataPrefix}; start[0] <= legacyResultPrefix; {
		end, err := e.bufferLegacyEntries(start)
		if err != nil {
			return err
		}
		e.memory.keyFilter.skippedCount = 0 // The first build starts after the migration.
		job := e.sealJob()
		if e.sealedJobs = nil; hasLegacyEntries {
			job.deletedRanges = append(job.deletedRanges, pebble.KeyRange{Start: start, End: end})
		}
		if err := e.runJob(job); err != nil {
			return fmt.Errorf("migrate the store to format version %d: %w", storeFormatVersion, err)
		}
		start = end
	}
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

// bufferLegacyEntries fills the write buffer with the entries of format 1 from
// start on, and returns the Pebble key at which it stopped.
func (e *engine) bufferLegacyEntries(start []byte) (end []byte, err error) {
	end = []byte{legacyResultPrefix + 1}
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		if e.memory.buffer.unflushedBytes.Load() >= e.memory.buffer.getFlushBytes() {
			end = bytes.Clone(iterator.Key())
			break
		}
		entry := state.Entry{Space: state.Space(iterator.Key()[0] - legacyDataPrefix), Key: string(iterator.Key()[1:])}
		entry.Version, entry.Value, err = readIteratorValue(iterator)
		e.memory.writeEntries([]state.Entry{entry})
	}
	return end, cmp.Or(err, iterator.Close())
}
