package storage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

const (
	// A collection is due when the garbage exceeds maxGarbagePercent of the live rows, and frees collectedPercent
	// of them. It copies about as much, so the files peak at about 1.5 times the live rows.
	maxGarbagePercent = 28
	collectedPercent  = 6
	// It also takes every file with at most 1/nearlyEmptyDivisor of live rows, whose copies cost less than an earlier next pass.
	nearlyEmptyDivisor = 8
	// Each collection passes all keys, so a small store keeps defaultMinGarbageBytes, or minGarbageDiskPercent of the disk if that is less.
	defaultMinGarbageBytes = 1 << 30
	minGarbageDiskPercent  = 2
	// That allowance is at most smallStoreGarbageFactor times the live rows, or rows.SmallStoreGarbageBytes if that is more.
	smallStoreGarbageFactor = 4

	// maxSmallFileCount small files are not worth merging.
	maxSmallFileCount = 16

	// A view that is older than longViewAge belongs to a snapshot or a backup, and may stay for hours.
	longViewAge = 20 * time.Second

	// The rate of a collection doubles doublingsPerCollection times as the garbage exceeds its limit by what one collection frees.
	minCollectionBytesPerSecond = 8 << 20
	maxCollectionBytesPerSecond = 512 << 20
	doublingsPerCollection      = 6
	// startupBytesPerSecond applies to the first collection, and while inline values are converted.
	startupBytesPerSecond = 96 << 20
)

func (o *Options) getMinGarbageBytes(space space.Sample) int64 {
	return cmp.Or(o.minGarbageBytes, min(space.TotalBytes/100*minGarbageDiskPercent, defaultMinGarbageBytes), defaultMinGarbageBytes)
}

// getGarbageLimits returns the size of the garbage at which a collection is due, and what one frees.
func (e *engine) getGarbageLimits(liveBytes int64, space space.Sample) (maxBytes, collectedBytes int64) {
	allowedBytes := min(e.options.getMinGarbageBytes(space), max(smallStoreGarbageFactor*liveBytes, rows.SmallStoreGarbageBytes))
	maxBytes = max(liveBytes/100*maxGarbagePercent, allowedBytes)
	collectedBytes = min(maxBytes-liveBytes/100*(maxGarbagePercent-collectedPercent), maxBytes/2)
	if space.TotalBytes > 0 { // On a disk that is nearly full, more copying is the lesser cost.
		maxBytes = min(maxBytes, max(2*(space.AvailableBytes-space.GetLowSpaceBytes()), maxBytes/8))
	}
	return maxBytes, collectedBytes
}

// getLongPinLimit returns the number below which a view of longViewAge pins the row files.
func (e *engine) getLongPinLimit() uint64 { return e.getPinLimit(false) }

// getVictimLimit returns the number below which a collection would only add copies to the files. A snapshot counts from its cut.
func (e *engine) getVictimLimit() uint64 { return e.getPinLimit(true) }

func (e *engine) getPinLimit(includesSnapshots bool) (numberLimit uint64) {
	e.viewMutex.Lock()
	defer e.viewMutex.Unlock()
	for view := range e.views {
		if includesSnapshots && view.isSnapshot.Load() || time.Since(view.pinnedAt) >= longViewAge {
			numberLimit = max(numberLimit, view.pin.NumberLimit)
		}
	}
	return numberLimit
}

// pinnedGarbage is a lower bound of the garbage in the finished files below numberLimit, until the next collection.
type pinnedGarbage struct {
	numberLimit uint64
	byteCount   int64
}

// chooseVictims returns the files with the highest share of garbage, in that order, if a collection is due.
// It lists the files only if the totals permit that, less the garbage that the last listing has found pinned.
func (e *engine) chooseVictims() (victims []*rows.File) {
	totals, numberLimit := e.rows.GetTotals(), e.getVictimLimit()
	sample := e.disk.MeasureSpace(e.directory)
	spareBytes := -sample.GetShortage()
	// A short view, such as one of scrubbing, delays the deletion of the last victims. Further copies must not cause a shortage meanwhile.
	if spareBytes > 0 && e.rows.MeasureRetiredFiles(numberLimit) > spareBytes {
		return nil
	}
	maxBytes, collectedBytes := e.getGarbageLimits(totals.LiveBytes, sample)
	garbageBytes := totals.FinishedGarbageBytes
	if pinned := e.pinnedGarbage.Load(); pinned != nil && pinned.numberLimit <= numberLimit {
		garbageBytes -= pinned.byteCount
	}
	if garbageBytes <= maxBytes {
		return nil
	}
	usages := slices.DeleteFunc(e.rows.ListUsage(), func(usage *rows.Usage) bool { return !usage.IsFinished || usage.File.Number < numberLimit })
	if garbageBytes = rows.SumReclaimableBytes(usages); garbageBytes <= maxBytes {
		if numberLimit > 0 {
			e.pinnedGarbage.Store(&pinnedGarbage{numberLimit, totals.FinishedGarbageBytes - garbageBytes})
		}
		return nil
	}
	slices.SortFunc(usages, func(a, b *rows.Usage) int {
		return cmp.Compare(float64(b.GarbageBytes+1)/float64(b.TotalBytes+1), float64(a.GarbageBytes+1)/float64(a.TotalBytes+1))
	})
	// A collection that is behind frees the whole excess, unless its copies and the writes during it would cause a shortage of space.
	maxCopiedBytes := int64(math.MaxInt64)
	if spareBytes > 0 {
		maxCopiedBytes = spareBytes / 3
	}
	for freedBytes, copiedBytes := int64(0), int64(0); len(usages) > 0; usages = usages[1:] {
		usage, targetBytes := usages[0], collectedBytes
		liveBytes := usage.TotalBytes - usage.GarbageBytes
		if copiedBytes += liveBytes; copiedBytes <= maxCopiedBytes {
			targetBytes = max(targetBytes, garbageBytes-maxBytes)
		}
		if freedBytes >= min(targetBytes, garbageBytes/2) && liveBytes > usage.TotalBytes/nearlyEmptyDivisor {
			break
		}
		victims, freedBytes = append(victims, usage.File), freedBytes+usage.GarbageBytes
	}
	merged := e.selectMergedFiles(usages)
	for _, usage := range merged[:min(len(merged), 2*maxSmallFileCount)] { // That bounds the added work, and exceeds what a collection leaves.
		victims = append(victims, usage.File)
	}
	return victims
}

// selectMergedFiles returns those of usages that have under an eighth of the usual size, if they are more than maxSmallFileCount.
// Each collection ends its last files early, and they may never get any garbage.
func (e *engine) selectMergedFiles(usages []*rows.Usage) (small []*rows.Usage) {
	minBytes := e.rows.GetMaxFileBytes() / 8
	for _, usage := range usages {
		if usage.TotalBytes < minBytes {
			small = append(small, usage)
		}
	}
	if len(small) <= maxSmallFileCount {
		return nil
	}
	return small
}

// isRecountDue reports whether the number of replaced rows suggests garbage beyond the limit that the estimates
// have missed. They miss rows that rarely cross a page boundary, as if their length divides the page's payload.
func (e *engine) isRecountDue() bool {
	totals := e.rows.GetTotals()
	maxBytes, _ := e.getGarbageLimits(totals.TalliedLiveBytes, e.disk.MeasureSpace(e.directory))
	return totals.TalliedFinishedGarbageBytes > maxBytes && totals.TalliedFinishedGarbageBytes-totals.FinishedGarbageBytes > maxBytes/4
}

// recountPauseFactor is the pause before a lowSpaceRecount, relative to the duration of the last collection.
const recountPauseFactor = 2

// lowSpaceRecount makes a nearly full disk count the garbage of keys outside the point index, which no estimate includes.
type lowSpaceRecount struct {
	staleCount int64 // Of the point index, before the last collection.
	earliestAt time.Time
}

func (r *lowSpaceRecount) isDue(e *engine) bool {
	return e.index.StaleCount.Load() != r.staleCount && time.Now().After(r.earliestAt) && e.disk.MeasureSpace(e.directory).GetShortage() > 0
}

// isRefreshDue reports whether the point index has too many slots of deleted keys, or the estimates of garbage too many
// gaps, by factor. A refresh costs less as part of a collection that is due anyway, and can wait longer for one in an index with free capacity.
func (e *engine) isRefreshDue(factor int64) bool {
	return e.index.StaleCount.Load() > factor*max(e.keyCount.Load()/10, factor*e.index.GetSlotCount()/24)
}

// dropPinnedVictims ends the copying of the victims that a view has pinned since the collection began.
func (c *collection) dropPinnedVictims() {
	numberLimit := c.engine.getVictimLimit()
	c.victims = slices.DeleteFunc(c.victims, func(usage *rows.Usage) bool {
		usage.IsVictim = usage.File.Number >= numberLimit
		return !usage.IsVictim
	})
}

// limitVictims drops victims until the rest of their copies fit the disk, and returns the size of that rest.
func (c *collection) limitVictims(sample space.Sample) (remainingBytes int64) {
	var indexBytes int64
	for index, usage := range c.victims {
		addedBytes := max(usage.TotalBytes-usage.GarbageBytes-usage.GetLiveBytes(), 0)
		// Each copy adds an entry with its key to the ordered index, which is as large as a small row.
		indexBytes += int64(float64(addedBytes) * min(rows.MinLargeRowBytes*float64(usage.Tally.RowCount)/float64(usage.Tally.RowBytes+1), 1))
		if remainingBytes+addedBytes+indexBytes >= sample.GetRoom(space.Collection) {
			for _, dropped := range c.victims[index:] {
				dropped.IsVictim = false
			}
			c.victims = c.victims[:index]
			break
		}
		remainingBytes += addedBytes
	}
	return remainingBytes
}

// getRateBounds returns the rates at which the collection keeps up with new garbage. On a
// congested disk, more garbage makes up for the lower one. Erasure and a lack of space do not yield.
func (c *collection) getRateBounds(space space.Sample, remainingBytes int64) pacing.Bounds {
	e := c.engine
	if space.TotalBytes > 0 && remainingBytes > 0 && (remainingBytes > space.AvailableBytes/4 || e.disk.IsLowOnSpace()) {
		return pacing.Bounds{Min: maxCollectionBytesPerSecond, Max: maxCollectionBytesPerSecond}
	}
	totals := e.rows.GetTotals()
	otherGarbageBytes := totals.GarbageBytes - e.rows.MeasureGarbage(c.victims)
	victimLiveBytes, victimGarbageBytes := rows.SumUsage(c.victims)
	maxBytes, collectedBytes := e.getGarbageLimits(totals.LiveBytes, space)
	excessBytes := float64(otherGarbageBytes-maxBytes) + float64(victimGarbageBytes)*float64(remainingBytes)/float64(victimLiveBytes+1)
	bytesPerSecond := minCollectionBytesPerSecond * math.Exp2(max(excessBytes, 0)/float64(collectedBytes)*doublingsPerCollection)
	if !e.hasCountedGarbage.Load() || e.converter.IsConverting() {
		bytesPerSecond = max(bytesPerSecond, startupBytesPerSecond)
	}
	erasureRate := e.options.getErasureRate(e.rows.GetTotalBytes())
	if c.purpose == purposeKeyErasure { // Together they take as long as one pass.
		erasureRate *= float64(e.index.GetErasureRefreshCount())
	}
	bounds := pacing.GetBounds(bytesPerSecond)
	return pacing.Bounds{Min: max(min(bounds.Min, maxCollectionBytesPerSecond), erasureRate), Max: min(bounds.Max, maxCollectionBytesPerSecond)}
}
