package storage

import (
	"context"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/migration"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

// upgradeFormat makes the store one of the current format and of the configured
// shard count. It runs before the flusher starts. Its first flush writes the new
// version, which earlier releases refuse.
func (e *engine) upgradeFormat() error {
	mover := migration.Mover{Disk: e.disk, Directory: e.directory, Database: e.database.DB, Buffer: migratedEngine{e}, StepBytes: e.options.migrationStepBytes}
	hasLegacyEntries, err := mover.CheckHasEntries()
	if err != nil {
		return err
	}
	if e.applied.Version < 2 || e.applied.ShardCount != e.options.ShardCount {
		if err := e.checkShardCount(hasLegacyEntries); err != nil {
			return err
		}
		if err := mover.CheckSpace(); err != nil {
			return err
		}
		e.applied.Version, e.applied.ShardCount = schema.FormatVersion, e.options.ShardCount
		err = e.flushBeforeStart(disk.FormatTablePrefix)
	}
	if e.applied.Version < schema.FormatVersion { // Its contents are valid in the current format, so a start needs no space.
		e.applied.Version, e.modified = schema.FormatVersion, true
	}
	if err == nil && hasLegacyEntries {
		err = mover.MoveEntries()
	}
	if err != nil {
		return fmt.Errorf("migrate the store to format version %d: %w", schema.FormatVersion, err)
	}
	return nil
}

func (e *engine) flushBeforeStart(tablePrefix string) error {
	job := e.sealJob()
	e.sealedJobs, job.keepsValuesInline, job.tablePrefix = nil, true, tablePrefix
	e.endPacing(job.number)
	return e.runJob(job)
}

// flushFormatVersion returns once earlier releases refuse the store.
func (e *engine) flushFormatVersion() error {
	e.flushMutex.Lock()
	version := e.durable.Version
	e.flushMutex.Unlock()
	if version >= schema.FormatVersion {
		return nil
	}
	return e.flushBatches()
}

// checkShardCount returns an error unless the store may adopt Options.ShardCount.
func (e *engine) checkShardCount(hasLegacyEntries bool) error {
	if hasLegacyEntries && e.options.BeforeMigration != nil {
		identity, err := e.disk.ReadIdentity(e.disk.PathDir(e.directory))
		if err == nil && identity != nil {
			err = e.options.BeforeMigration(identity)
		}
		if err != nil {
			return err
		}
	}
	hasEntries, err := lsm.CheckKeysExist(e.database.DB, []byte{schema.DataPrefix}, []byte{schema.ResultPrefix + 1})
	if hasEntries {
		return fmt.Errorf("the store has shard count %d, but the configured shard count is %d", e.applied.ShardCount, e.options.ShardCount)
	}
	return err
}

// migratedEngine implements migration.Buffer and migration.Store.
type migratedEngine struct{ *engine }

func (e migratedEngine) AddEntry(entry state.Entry) { e.memory.WriteEntries([]state.Entry{entry}) }
func (e migratedEngine) FlushInline() error         { return e.flushBeforeStart("") }
func (e migratedEngine) CommitRelocations() error   { return e.commitRelocations() }
func (e migratedEngine) HasLongView() bool          { return e.getLongPinLimit() > 0 }
func (e migratedEngine) MeasureSpace() space.Sample { return e.disk.MeasureSpace(e.directory) }

func (e migratedEngine) IsFull(maxBytes int64) bool {
	return e.memory.IsFlushDue() || e.memory.GetUnflushedBytes() >= maxBytes
}

func (e migratedEngine) WaitForViews() (areClosed bool, _ error) {
	for limit := state.Slot(e.durableSlot.Load()) + 1; e.hasViewBefore(limit); {
		if e.HasLongView() {
			return false, nil
		}
		if !background.WaitUnlessStopping(minFlushGap, e.stopping) {
			return false, context.Canceled
		}
	}
	return true, nil
}

func (e migratedEngine) RewriteFirstTables(ctx context.Context, keys schema.KeyRange, deadline time.Time) ([]byte, error) {
	return e.rewriteFirstTables(ctx, keys, deadline)
}

func (e migratedEngine) ShrinkTables(ctx context.Context, keys schema.KeyRange) error {
	_, err := e.shrinkTables(ctx, keys, false, func(int64) bool { return false })
	return err
}
