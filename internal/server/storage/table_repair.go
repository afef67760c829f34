package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const (
	// repairRetryInterval follows each search for tables without checksums.
	repairRetryInterval = time.Minute
	// repairTimeout sets the deadline of CompactRange.
	repairTimeout = time.Hour
)

// runTableRepair rewrites the tables that lack page checksums. It begins after the first collection,
// which converts the values of format 2 and so replaces the largest of them.
func (e *engine) runTableRepair(ctx context.Context) {
	searchedCount := int64(-1)
	for delay := time.Duration(0); background.WaitUnlessStopping(delay, e.stopping); {
		count := e.disk.GetUnverifiedCount()
		if delay = collectionCheckInterval; !e.hasCountedGarbage.Load() || count == searchedCount || e.disk.IsLowOnSpace() {
			continue
		}
		// A search that finds a table raises the count, so another follows it.
		searchedCount, delay = count, repairRetryInterval
		if err := e.repairTables(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, disk.ErrNoCompactionSpace) && !isResourceShortage(err) {
			_ = e.disk.RecordFailure(fmt.Errorf("rewrite the tables without checksums: %w", err))
			return
		}
	}
}

func (e *engine) repairTables(ctx context.Context) error {
	levels, err := e.database.SSTables()
	if err != nil {
		return err
	}
	tables, err := e.listUnverifiedTables(ctx, slices.Concat(levels...))
	if len(tables) > 0 && err == nil {
		e.options.Logger.Info("rewriting the tables that lack checksums", "table_count", len(tables))
	}
	// From the bottom level up, because the compaction of a range replaces the tables above it too.
	for _, table := range slices.Backward(tables) {
		var remaining []pebble.SSTableInfo
		if err == nil {
			remaining, err = e.listUnverifiedTables(ctx, []pebble.SSTableInfo{table})
		}
		if err == nil && len(remaining) > 0 {
			keys := schema.KeyRange{Start: table.Smallest.UserKey, End: schema.GetSuccessorKey(table.Largest.UserKey)}
			_, err = e.rewriteFirstTables(ctx, keys, time.Now().Add(repairTimeout))
		}
	}
	return err
}

// listUnverifiedTables returns those of tables that still exist and lack checksums.
func (e *engine) listUnverifiedTables(ctx context.Context, tables []pebble.SSTableInfo) (unverified []pebble.SSTableInfo, _ error) {
	for _, table := range tables {
		hasChecksums, err := e.disk.CheckHasChecksums(e.database.GetTablePath(table))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		if !hasChecksums {
			unverified = append(unverified, table)
		}
	}
	return unverified, nil
}
