package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// The point index is built in buildPartCount ranges of shards. Insertions take
	// turns and are about a quarter of the work, which bounds the useful workers.
	buildPartCount      = 64
	maxBuildWorkerCount = 4
	// buildBytesPerSecond leaves the disk to the vote log and to reads while values are still inline.
	buildBytesPerSecond = 256 << 20
)

// buildPointIndex adds the keys of the ordered index. It runs in the background, so restart time does not depend on it.
func (e *engine) buildPointIndex(ctx context.Context) {
	var workers errgroup.Group
	workers.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxBuildWorkerCount))
	limiter, previousDone := rate.NewLimiter(buildBytesPerSecond, maxStepBytes), make(chan error, 1)
	previousDone <- nil
	for firstShard, shardsPerPart := 0, e.keys.shardCount/buildPartCount+1; firstShard < e.keys.shardCount; firstShard += shardsPerPart {
		endShard, earlierDone, done := min(firstShard+shardsPerPart, e.keys.shardCount), previousDone, make(chan error, 1)
		workers.Go(func() error {
			err := e.indexKeys(ctx, keyRange{getShardStart(firstShard), getShardStart(endShard)}, limiter)
			if err = cmp.Or(<-earlierDone, err); err == nil {
				e.memory.index.builtShardCount.Store(int64(endShard))
			}
			done <- err
			return err
		})
		previousDone = done
	}
	if err := workers.Wait(); err == nil {
		e.memory.index.finishBuild()
	} else if ctx.Err() == nil {
		_ = e.disk.recordFailure(fmt.Errorf("build the point index: %w", err))
	}
}

func (e *engine) indexKeys(ctx context.Context, keys keyRange, limiter *rate.Limiter) (err error) {
	var updates indexUpdates
	for err = ctx.Err(); keys.Start != nil && err == nil; {
		var scannedBytes int
		keys.Start, scannedBytes, err = e.indexFirstKeys(keys, &updates)
		e.memory.shrinkCache()
		err = cmp.Or(err, waitForBytes(ctx, limiter, scannedBytes))
	}
	return err
}

// indexFirstKeys takes one step, and returns the first key that it omits, or nil, and the size of what it has read.
func (e *engine) indexFirstKeys(keys keyRange, updates *indexUpdates) (nextKey []byte, scannedBytes int, err error) {
	index := e.memory.index
	index.scanMutex.RLock()
	defer index.scanMutex.RUnlock()
	iterator, err := e.newDataIterator(keys)
	if err != nil {
		return nil, 0, err
	}
	for key, stored := range getIteratorRows(iterator) {
		var address rowAddress
		if address, err = decodeAddress(stored); err != nil || len(updates.updates) >= maxStepKeyCount || scannedBytes >= maxStepBytes {
			nextKey = bytes.Clone(key)
			break
		}
		updates.addRow(key, address)
		scannedBytes += len(key) + len(stored)
	}
	e.keyCount.Add(int64(len(updates.updates)))
	index.applyUpdates(updates, causeRefresh, e.rows)
	return nextKey, scannedBytes, cmp.Or(err, iterator.Close())
}

// isIndexed reports whether the point index has received all keys in the shard of a DataSpace key.
func (e *engine) isIndexed(key string) bool {
	index := e.memory.index
	return index.isBuilt.Load() || int64(getPartitionHash(state.DataSpace, key)%uint64(e.keys.shardCount)) < index.builtShardCount.Load()
}
