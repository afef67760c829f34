package migration

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

const (
	// The space of converted values is reclaimed in about stepCount steps of at least minStepBytes, or in more if the disk lacks room for that.
	stepCount    = 16
	minStepBytes = 64 << 20
	// compactionTimeout sets the deadline of a step's compactions. No garbage is collected while a conversion waits.
	compactionTimeout = time.Minute
	// A store with inline values shrinks its tables from inlineShrinkFactor times GetLowSpaceBytes on, because the
	// addresses that replace those values are too small to cause a compaction.
	inlineShrinkFactor = 4
)

// Store is what a Converter needs of a running store.
type Store interface {
	MeasureSpace() space.Sample
	// CommitRelocations makes the ordered index refer to the rows that the collection has copied.
	CommitRelocations() error
	// HasLongView reports whether a snapshot or a backup holds a view, perhaps for hours.
	HasLongView() bool
	// WaitForViews waits until the views that are open now are closed, or HasLongView is true.
	WaitForViews() (areClosed bool, _ error)
	// RewriteFirstTables compacts the first tables in keys, and returns where they end.
	RewriteFirstTables(ctx context.Context, keys schema.KeyRange, deadline time.Time) ([]byte, error)
	// ShrinkTables replaces the tables in keys one at a time.
	ShrinkTables(ctx context.Context, keys schema.KeyRange) error
}

// Converter is the part of a collection that moves the DataSpace values of format 2, which are inline
// in Pebble, to row files. They stay valid until then, so the node serves throughout.
// Only IsCollectionDue and IsShrinkDue may run concurrently with a collection.
type Converter struct {
	Store      Store
	Database   *lsm.Database
	Rows       *rows.Files
	ShardCount int
	Logger     *slog.Logger

	start     []byte // The first key that exists in both forms, or nil.
	byteCount int64  // Of all such rows.
	// unreclaimedKeys is nil, or the converted range whose inline values a long view has kept.
	unreclaimedKeys     atomic.Pointer[schema.KeyRange]
	hasFoundInlineValue atomic.Bool // In any collection of this process.
	isPaused            atomic.Bool // Inline values were left since the last collection began.
}

// IsCollectionDue reports whether a view or a lack of space has interrupted the conversion, and no longer does.
func (c *Converter) IsCollectionDue() bool {
	if isResumable := c.mayResume(); isResumable || !c.isPaused.Load() {
		return isResumable
	}
	// This requires more space than MayConvert, so that each pass over all keys converts at least that much.
	sample := c.Store.MeasureSpace()
	sample.AvailableBytes -= sample.GetHeadroomBytes()
	return c.MayConvert(sample)
}

// IsShrinkDue reports whether overwritten inline values may fill the disk.
func (c *Converter) IsShrinkDue(sample space.Sample) bool {
	return c.hasFoundInlineValue.Load() && sample.AvailableBytes < inlineShrinkFactor*sample.GetLowSpaceBytes()
}

// HasFoundInlineValue reports whether any collection of this process has passed one.
func (c *Converter) HasFoundInlineValue() bool { return c.hasFoundInlineValue.Load() }

// IsConverting reports whether rows exist in both forms.
func (c *Converter) IsConverting() bool { return c.start != nil }

// MayConvert reports whether the disk has room for a step, and for the garbage that row files accumulate.
// No step begins before the space of the previous one is reclaimed.
func (c *Converter) MayConvert(sample space.Sample) bool {
	if c.unreclaimedKeys.Load() != nil {
		return false
	}
	return sample.TotalBytes == 0 || sample.AvailableBytes > 2*sample.GetLowSpaceBytes()+c.Rows.GetTotalBytes()/8
}

func (c *Converter) mayResume() bool {
	return c.unreclaimedKeys.Load() != nil && !c.Store.HasLongView()
}

// StartCollection reclaims the space that a long view has kept, if no such view remains.
func (c *Converter) StartCollection(ctx context.Context) error {
	if c.mayResume() {
		if err := c.reclaimSpace(ctx, *c.unreclaimedKeys.Swap(nil)); err != nil {
			return err
		}
	}
	c.isPaused.Store(false)
	return nil
}

// AddRow takes a Pebble key with an inline value, which the collection copies if isCopied is set.
func (c *Converter) AddRow(key, stored []byte, isCopied bool) {
	if c.hasFoundInlineValue.Store(true); !isCopied {
		c.isPaused.Store(true)
	} else if c.byteCount += int64(len(key) + len(stored)); c.start == nil {
		c.start = bytes.Clone(key)
	}
}

// FinishStep follows the copy of the rows before the key end, and reclaims their space if that is due.
func (c *Converter) FinishStep(ctx context.Context, end []byte, sample space.Sample) error {
	if c.start == nil {
		return nil
	}
	storeBytes := int64(c.Database.Metrics().DiskSpaceUsage()) + c.Rows.GetTotalBytes()
	if bytes.Equal(end, schema.DataKeys.End) || c.byteCount >= max(storeBytes/stepCount, minStepBytes) || sample.TotalBytes > 0 && c.byteCount >= sample.AvailableBytes/4 {
		keys := schema.KeyRange{Start: c.start, End: end}
		c.start, c.byteCount = nil, 0
		return c.reclaimSpace(ctx, keys)
	}
	return nil
}

// reclaimSpace removes the inline values of the converted range keys from Pebble's tables.
// Compactions would keep those of a view, so during a long one it leaves the range to StartCollection.
func (c *Converter) reclaimSpace(ctx context.Context, keys schema.KeyRange) error {
	if err := c.Store.CommitRelocations(); err != nil {
		return err
	}
	if areClosed, err := c.Store.WaitForViews(); !areClosed {
		c.unreclaimedKeys.Store(&keys)
		return err
	}
	if err := c.removeInlineValues(ctx, keys); err != nil {
		return err
	}
	percent := 100
	if schema.DataKeys.ContainsKey(keys.End) {
		percent = 100 * schema.GetKeyShard(keys.End) / c.ShardCount
	}
	c.Logger.Info("converting the store in the background", "format_version", schema.FormatVersion, "percent_done", percent)
	return nil
}

// removeInlineValues compacts the converted range keys while the disk has room for any compaction, and shrinks the rest.
func (c *Converter) removeInlineValues(ctx context.Context, keys schema.KeyRange) error {
	c.Database.SetConverting(true)
	defer c.Database.SetConverting(false)
	for !bytes.Equal(keys.Start, keys.End) {
		if c.Store.MeasureSpace().GetBytesAboveFloor(space.Snapshot) < maxCompactionBytes {
			return c.Store.ShrinkTables(ctx, keys)
		}
		end, err := c.Store.RewriteFirstTables(ctx, keys, time.Now().Add(compactionTimeout))
		if errors.Is(err, disk.ErrNoCompactionSpace) {
			return c.Store.ShrinkTables(ctx, keys)
		} else if err != nil {
			return err
		}
		keys.Start = end
	}
	return nil
}
