package storage

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A collection is due when the garbage exceeds maxGarbagePercent of the live rows, and frees collectedPercent
	// of them. It copies about as much, so the files peak at about 1.5 times the live rows.
	maxGarbagePercent = 28
	collectedPercent  = 6
	// Each collection passes all keys, so a small store keeps defaultMinGarbageBytes, or minGarbageDiskPercent of the disk if that is less.
	defaultMinGarbageBytes = 1 << 30
	minGarbageDiskPercent  = 2
	// That allowance is at most smallStoreGarbageFactor times the live rows, or smallStoreGarbageBytes if that is more.
	smallStoreGarbageFactor = 4
	smallStoreGarbageBytes  = 8 << 20

	// A view that is older than longViewAge belongs to a snapshot or a backup, and may stay for hours.
	longViewAge = 20 * time.Second

	// The rate of a collection doubles doublingsPerCollection times as the garbage exceeds its limit by what one collection frees.
	minCollectionBytesPerSecond = 8 << 20
	maxCollectionBytesPerSecond = 512 << 20
	doublingsPerCollection      = 6
	// startupBytesPerSecond applies to the first collection, and while inline values are converted.
	startupBytesPerSecond = 96 << 20
)

func (o *Options) getMinGarbageBytes(space diskSpace) int64 {
	return cmp.Or(o.minGarbageBytes, min(space.totalBytes/100*minGarbageDiskPercent, defaultMinGarbageBytes), defaultMinGarbageBytes)
}

func sumUsage(usages []*fileUsage) (liveBytes, garbageBytes int64) {
	for _, usage := range usages {
		liveBytes, garbageBytes = liveBytes+usage.totalBytes-usage.garbageBytes, garbageBytes+usage.garbageBytes
	}
	return liveBytes, garbageBytes
}

// getGarbageLimits returns the size of the garbage at which a collection is due, and what one frees.
func (e *engine) getGarbageLimits(liveBytes int64, space diskSpace) (maxBytes, collectedBytes int64) {
	allowedBytes := min(e.options.getMinGarbageBytes(space), max(smallStoreGarbageFactor*liveBytes, smallStoreGarbageBytes))
	maxBytes = max(liveBytes/100*maxGarbagePercent, allowedBytes)
	collectedBytes = min(maxBytes-liveBytes/100*(maxGarbagePercent-collectedPercent), maxBytes/2)
	if space.totalBytes > 0 { // On a disk that is nearly full, more copying is the lesser cost.
		maxBytes = min(maxBytes, max(2*(space.availableBytes-space.getLowSpaceBytes()), maxBytes/8))
	}
	return maxBytes, collectedBytes
}

// getLongPinLimit returns the number below which a view of longViewAge pins the row files.
func (e *engine) getLongPinLimit() (numberLimit uint64) {
	e.viewMutex.Lock()
	defer e.viewMutex.Unlock()
	for view := range e.views {
		if time.Since(view.pinnedAt) >= longViewAge {
			numberLimit = max(numberLimit, view.pin.numberLimit)
		}
	}
	return numberLimit
}

// chooseVictims returns the files with the highest share of garbage, in that order, if a collection is due.
func (e *engine) chooseVictims() (victims []*rowFile) {
	usages := e.rows.listUsage()
	liveBytes, _ := sumUsage(usages)
	numberLimit := e.getLongPinLimit() // Collecting those files would only add their copies.
	usages = slices.DeleteFunc(usages, func(usage *fileUsage) bool { return !usage.isFinished || usage.file.number < numberLimit })
	_, garbageBytes := sumUsage(usages)
	maxBytes, remainingBytes := e.getGarbageLimits(liveBytes, e.disk.measureSpace(e.directory))
	if garbageBytes <= maxBytes {
		return nil
	}
	slices.SortFunc(usages, func(a, b *fileUsage) int {
		return cmp.Compare(float64(b.garbageBytes+1)/float64(b.totalBytes+1), float64(a.garbageBytes+1)/float64(a.totalBytes+1))
	})
	for remainingBytes = min(max(remainingBytes, (garbageBytes-maxBytes)/2), garbageBytes/2); remainingBytes > 0; usages = usages[1:] {
		victims, remainingBytes = append(victims, usages[0].file), remainingBytes-usages[0].garbageBytes
	}
	return victims
}

// isRecountDue reports whether the number of replaced rows suggests garbage beyond the limit that the estimates
// have missed. They miss rows that rarely cross a page boundary, as if their length divides the page's payload.
func (e *engine) isRecountDue() bool {
	usages := e.rows.listUsage()
	var liveBytes, garbageBytes, missedBytes int64
	for _, usage := range usages {
		fileGarbageBytes := max(usage.totalBytes-usage.tally.estimateLiveBytes(), usage.garbageBytes)
		if liveBytes += usage.totalBytes - fileGarbageBytes; usage.isFinished {
			garbageBytes, missedBytes = garbageBytes+fileGarbageBytes, missedBytes+fileGarbageBytes-usage.garbageBytes
		}
	}
	maxBytes, _ := e.getGarbageLimits(liveBytes, e.disk.measureSpace(e.directory))
	return garbageBytes > maxBytes && missedBytes > maxBytes/4
}

// recountPauseFactor is the pause before a lowSpaceRecount, relative to the duration of the last collection.
const recountPauseFactor = 2

// lowSpaceRecount makes a nearly full disk count the garbage of keys outside the point index, which no estimate includes.
type lowSpaceRecount struct {
	staleCount int64 // Of the point index, before the last collection.
	earliestAt time.Time
}

func (r *lowSpaceRecount) isDue(e *engine) bool {
	return e.memory.index.staleCount.Load() != r.staleCount && time.Now().After(r.earliestAt) && e.disk.measureSpace(e.directory).getShortage() > 0
}

// isRefreshDue reports whether the point index has too many slots of deleted keys, or the estimates of garbage too many
// gaps, by factor. A refresh costs less as part of a collection that is due anyway.
func (e *engine) isRefreshDue(factor int64) bool {
	index := e.memory.index
	return index.staleCount.Load() > factor*max(e.keyCount.Load()/10, int64(len(index.tables))*pointTableSlotCount/24)
}

// limitVictims drops victims until the rest of their copies fit the disk, and returns the size of that rest.
func (c *collection) limitVictims(space diskSpace) (remainingBytes int64) {
	var indexBytes int64
	for index, usage := range c.victims {
		addedBytes := max(usage.totalBytes-usage.garbageBytes-usage.getLiveBytes(), 0)
		// Each copy adds an entry with its key to the ordered index, which is as large as a small row.
		indexBytes += int64(float64(addedBytes) * min(minLargeRowBytes*float64(usage.tally.rowCount)/float64(usage.tally.rowBytes+1), 1))
		if space.totalBytes > 0 && remainingBytes+addedBytes+indexBytes >= space.availableBytes/2 {
			for _, dropped := range c.victims[index:] {
				dropped.isVictim = false
			}
			c.victims = c.victims[:index]
			break
		}
		remainingBytes += addedBytes
	}
	return remainingBytes
}

// getBytesPerSecond returns the bytes per second at which the collection keeps up with new garbage. At full speed
// it would delay the vote log's syncs and uncached reads.
func (c *collection) getBytesPerSecond(space diskSpace, remainingBytes int64) float64 {
	e := c.engine
	if space.totalBytes > 0 && remainingBytes > 0 && (remainingBytes > space.availableBytes/4 || e.disk.isLowOnSpace()) {
		return maxCollectionBytesPerSecond
	}
	usages := e.rows.listUsage()
	liveBytes, _ := sumUsage(usages)
	_, otherGarbageBytes := sumUsage(slices.DeleteFunc(usages, func(usage *fileUsage) bool {
		return c.usages[usage.file.number] != nil && c.usages[usage.file.number].isVictim
	}))
	victimLiveBytes, victimGarbageBytes := sumUsage(c.victims)
	maxBytes, collectedBytes := e.getGarbageLimits(liveBytes, space)
	excessBytes := float64(otherGarbageBytes-maxBytes) + float64(victimGarbageBytes)*float64(remainingBytes)/float64(victimLiveBytes+1)
	bytesPerSecond := minCollectionBytesPerSecond * math.Exp2(max(excessBytes, 0)/float64(collectedBytes)*doublingsPerCollection)
	if !e.hasCountedGarbage.Load() || c.conversion.start != nil {
		bytesPerSecond = max(bytesPerSecond, startupBytesPerSecond)
	}
	return max(min(bytesPerSecond, maxCollectionBytesPerSecond), e.options.getErasureRate(e.rows.totalBytes.Load()))
}
