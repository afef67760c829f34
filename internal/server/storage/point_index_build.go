package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const (
	// The point index is built in buildPartCount ranges of shards. Insertions take
	// turns and are about a quarter of the work, which bounds the useful workers.
	buildPartCount      = 64
	maxBuildWorkerCount = 4
	// buildBytesPerSecond leaves the disk to the vote log and to reads while values are still inline.
	buildBytesPerSecond = 256 << 20
)

// GetIndexBuildProgress returns the share of the shards that the point index holds, and whether that is all of them. It never blocks.
func (s *Store) GetIndexBuildProgress() (builtShare float64, isBuilt bool) {
	x := s.engine.Load().index
	return float64(x.GetBuiltShardCount()) / float64(s.options.ShardCount), x.IsBuilt()
}

// buildPointIndex adds the keys of the ordered index, in the background, if no checkpoint was loaded.
func (e *engine) buildPointIndex(ctx context.Context) {
	var workers errgroup.Group
	workers.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxBuildWorkerCount))
	limiter, previousDone := rate.NewLimiter(buildBytesPerSecond, maxStepBytes), make(chan error, 1)
	previousDone <- nil
	for firstShard, shardsPerPart := 0, e.keys.ShardCount/buildPartCount+1; firstShard < e.keys.ShardCount; firstShard += shardsPerPart {
		endShard, earlierDone, done := min(firstShard+shardsPerPart, e.keys.ShardCount), previousDone, make(chan error, 1)
		workers.Go(func() error {
			err := e.indexKeys(ctx, schema.KeyRange{Start: schema.GetShardStart(firstShard), End: schema.GetShardStart(endShard)}, limiter)
			if err = cmp.Or(<-earlierDone, err); err == nil {
				e.index.MarkShardsBuilt(endShard)
			}
			done <- err
			return err
		})
		previousDone = done
	}
	if err := workers.Wait(); err == nil {
		e.index.FinishBuild()
	} else if ctx.Err() == nil {
		_ = e.disk.RecordFailure(fmt.Errorf("build the point index: %w", err))
	}
}

func (e *engine) indexKeys(ctx context.Context, keys schema.KeyRange, limiter *rate.Limiter) (err error) {
	var updates index.Updates
	for err = ctx.Err(); keys.Start != nil && err == nil; {
		var scannedBytes int
		keys.Start, scannedBytes, err = e.indexFirstKeys(keys, &updates)
		e.memory.ShrinkCache()
		err = cmp.Or(err, background.WaitForBytes(ctx, limiter, scannedBytes))
	}
	return err
}

// indexFirstKeys takes one step, and returns the first key that it omits, or nil, and the size of what it has read.
func (e *engine) indexFirstKeys(keys schema.KeyRange, updates *index.Updates) (nextKey []byte, scannedBytes int, err error) {
	e.index.StartScan()
	defer e.index.FinishScan()
	iterator, err := e.newDataIterator(keys)
	if err != nil {
		return nil, 0, err
	}
	for key, stored := range rows.GetIteratorRows(iterator) {
		var address rows.Address
		if address, err = rows.DecodeAddress(stored); err != nil || updates.GetCount() >= maxStepKeyCount || scannedBytes >= maxStepBytes {
			nextKey = bytes.Clone(key)
			break
		}
		updates.AddRow(key, address)
		scannedBytes += len(key) + len(stored)
	}
	e.keyCount.Add(int64(updates.GetCount()))
	e.index.ApplyUpdates(updates, index.CauseRefresh, e.rows)
	return nextKey, scannedBytes, cmp.Or(err, iterator.Close())
}
