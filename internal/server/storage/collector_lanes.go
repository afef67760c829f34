package storage

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

// The garbage of a store peaks at its limit plus about three times what the writes add during one collection. One goroutine waits
// for the disk for most of that time, so a late collection that is slower than its rate advances in several key ranges at once.
const (
	maxCollectionLaneCount = 4
	// Concurrent lanes can saturate a disk whose reads are near its limit, so they wait for lateGarbagePercent of the garbage limit.
	lateGarbagePercent = 150
	// Each lane needs bytesPerCollectionLane of the memory budget and of the disk's headroom, and two processors.
	bytesPerCollectionLane = 64 << 20
)

// collectionLane is one key range of a collection.
type collectionLane struct {
	keys    schema.KeyRange // Those that it has yet to pass.
	batch   *relocationBatch
	updates index.Updates

	// Of the last step.
	scannedBytes, copiedBytes int
}

// getLaneCount returns 1 while inline values may exist, because their conversion needs one pass in key order.
func (e *engine) getLaneCount() int {
	if !e.hasCountedGarbage.Load() || e.converter.HasFoundInlineValue() {
		return 1
	}
	byteCount := min(e.options.MemoryBytes, cmp.Or(e.disk.MeasureSpace(e.directory).GetHeadroomBytes(), space.MaxHeadroomBytes))
	return cmp.Or(e.options.collectionLaneCount, max(min(int(byteCount/bytesPerCollectionLane), runtime.GOMAXPROCS(0)/2, maxCollectionLaneCount), 1))
}

// createLanes divides schema.DataKeys into at most laneCount ascending ranges, whose tables have similar sizes.
func (e *engine) createLanes(laneCount int) ([]*collectionLane, error) {
	const rangesPerLane = 16
	lanes := []*collectionLane{{keys: schema.DataKeys, batch: &e.relocator.batches[0]}}
	if laneCount == 1 {
		return lanes, nil
	}
	ranges, err := e.database.SplitKeys(e.keys.ShardCount, 0, func(totalBytes int64) int64 { return totalBytes/int64(laneCount*rangesPerLane) + 1 })
	var totalBytes, passedBytes int64
	for _, next := range ranges {
		if schema.DataKeys.ContainsKey(next.Start) {
			totalBytes += next.Bytes
		}
	}
	for _, next := range ranges {
		last := lanes[len(lanes)-1]
		if !last.keys.ContainsKey(next.Start) {
			continue
		}
		if passedBytes*int64(laneCount) >= totalBytes*int64(len(lanes)) {
			last.keys.End = next.Start
			lanes = append(lanes, &collectionLane{keys: schema.KeyRange{Start: next.Start, End: schema.DataKeys.End}, batch: &e.relocator.batches[len(lanes)]})
		}
		passedBytes += next.Bytes
	}
	return lanes, err
}

// isLate reports whether the garbage is far above its limit. It does not count the rows that the collection has copied.
func (c *collection) isLate(sample space.Sample) bool {
	e := c.engine
	totals := e.rows.GetTotals()
	maxBytes, _ := e.getGarbageLimits(totals.LiveBytes, sample)
	_, victimGarbageBytes := rows.SumUsage(c.victims)
	return totals.GarbageBytes-e.rows.MeasureGarbage(c.victims)+victimGarbageBytes > maxBytes/100*lateGarbagePercent
}

// advanceLanes takes one step in each of lanes concurrently, and returns the size that the pacer charges for that.
func (c *collection) advanceLanes(lanes []*collectionLane, mayConvert bool) (byteCount int, err error) {
	r := &c.engine.relocator
	if r.getPendingBytes() == 0 {
		c.engine.changedKeys.ClearKeys()
	}
	var steps errgroup.Group
	for _, lane := range lanes {
		steps.Go(func() (err error) {
			if err = c.scanKeys(lane, mayConvert); err == nil {
				lane.copiedBytes, err = r.copyRows(lane.batch)
			}
			return err
		})
	}
	err = steps.Wait()
	for _, lane := range lanes {
		byteCount += lane.scannedBytes/2 + lane.copiedBytes
	}
	return byteCount, err
}
