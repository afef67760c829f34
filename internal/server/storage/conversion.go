package storage

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/forestamp/forestamp/internal/state"
)

// The space of converted values is reclaimed in about conversionStepCount steps, or more if the disk lacks room for that.
const conversionStepCount = 16

// conversionCompactionTimeout sets the deadline of compactRange. No garbage is collected while a conversion waits.
const conversionCompactionTimeout = time.Minute

// conversion is the part of a collection that moves the DataSpace values of format 2, which are inline
// in Pebble, to row files. They stay valid until then, so the node serves throughout.
type conversion struct {
	start     []byte // The first key that exists in both forms, or nil.
	byteCount int64  // Of all such rows.
}

// mayConvert reports whether the disk has room for a step, and for the garbage that row files accumulate.
// No step begins before the space of the previous one is reclaimed.
func (e *engine) mayConvert(space diskSpace) bool {
	if e.unreclaimedKeys.Load() != nil {
		return false
	}
	return space.totalBytes == 0 || space.availableBytes > 2*space.getLowSpaceBytes()+e.rows.totalBytes.Load()/8
}

func (e *engine) mayResumeConversion() bool {
	return e.unreclaimedKeys.Load() != nil && e.getLongPinLimit() == 0
}

// resumeConversion reclaims the space of unreclaimedKeys if no long view remains. It requires collectionMutex.
func (e *engine) resumeConversion(ctx context.Context) error {
	if !e.mayResumeConversion() {
		return nil
	}
	keys := e.unreclaimedKeys.Swap(nil)
	return (&conversion{start: keys.Start}).reclaimSpace(ctx, e, keys.End)
}

func (c *conversion) addRow(key, stored []byte) {
	if c.byteCount += int64(len(key) + len(stored)); c.start == nil {
		c.start = bytes.Clone(key)
	}
}

func (c *conversion) isReclaimDue(e *engine, space diskSpace, isLast bool) bool {
	if c.start == nil {
		return false
	}
	storeBytes := int64(e.database.Metrics().DiskSpaceUsage()) + e.rows.totalBytes.Load()
	return isLast || c.byteCount >= max(storeBytes/conversionStepCount, minErasureStepBytes) || space.totalBytes > 0 && c.byteCount >= space.availableBytes/4
}

// reclaimSpace removes the inline values that were converted, up to the key end, from Pebble's tables.
// It waits for a view only until that reaches longViewAge, and then leaves the range to resumeConversion.
func (c *conversion) reclaimSpace(ctx context.Context, e *engine, end []byte) error {
	if err := e.commitRelocations(); err != nil {
		return err
	}
	for limit := state.Slot(e.durableSlot.Load()) + 1; e.hasViewBefore(limit); { // Compactions would keep its values.
		if e.getLongPinLimit() > 0 {
			e.unreclaimedKeys.Store(&keyRange{c.start, end})
			*c = conversion{}
			return nil
		}
		if !waitUnlessStopping(minFlushGap, e.stopping) {
			return context.Canceled
		}
	}
	if err := e.removeInlineValues(ctx, keyRange{c.start, end}); err != nil {
		return err
	}
	percent := 100
	if dataKeys.containsKey(end) {
		percent = 100 * getKeyShard(end) / e.keys.shardCount
	}
	e.options.Logger.Info("converting the store in the background", "format_version", storeFormatVersion, "percent_done", percent)
	*c = conversion{}
	return nil
}

// removeInlineValues compacts the converted range keys while the disk has room for any compaction, and shrinks the rest.
func (e *engine) removeInlineValues(ctx context.Context, keys keyRange) error {
	e.pacer.isConverting.Store(true)
	defer e.pacer.isConverting.Store(false)
	for !bytes.Equal(keys.Start, keys.End) {
		if space := e.disk.measureSpace(e.directory); space.totalBytes > 0 && space.getSpareBytes() < maxMigrationCompactionBytes {
			return e.shrinkTables(ctx, keys)
		}
		end, err := e.rewriteFirstTables(ctx, keys, time.Now().Add(conversionCompactionTimeout))
		if errors.Is(err, errNoCompactionSpace) {
			return e.shrinkTables(ctx, keys)
		} else if err != nil {
			return err
		}
		keys.Start = end
	}
	return nil
}

// hasRoomForPausedConversion requires more space than mayConvert, so that each pass over all keys converts at least that much.
func (e *engine) hasRoomForPausedConversion() bool {
	if !e.isConversionPaused.Load() {
		return false
	}
	space := e.disk.measureSpace(e.directory)
	space.availableBytes = space.getSpareBytes()
	return e.mayConvert(space)
}
