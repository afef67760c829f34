package migration

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// maxStepBytes bounds the entries that exist in both formats.
	maxStepBytes = 64 << 20
	// maxCompactionBytes bounds the output of a compaction.
	maxCompactionBytes  = 1 << 30
	progressLogInterval = 10 * time.Second
)

// Buffer is the write buffer of a store that has not yet started.
type Buffer interface {
	// AddEntry copies entry.
	AddEntry(entry state.Entry)
	// IsFull reports whether the buffer is due for a flush, or holds maxBytes.
	IsFull(maxBytes int64) bool
	// FlushInline makes the entries durable, with their values in Pebble as in format 2.
	FlushInline() error
}

// Mover gives the entries of format 1 the keys of the later formats.
type Mover struct {
	Disk      *disk.FS
	Directory string
	Database  *pebble.DB
	Buffer    Buffer
	// StepBytes, if not 0, replaces maxStepBytes.
	StepBytes int64
}

// CheckHasEntries reports whether an entry of format 1 remains.
func (m Mover) CheckHasEntries() (bool, error) {
	return lsm.CheckKeysExist(m.Database, schema.LegacyKeys.Start, schema.LegacyKeys.End)
}

// CheckSpace returns disk.ErrInsufficientSpace unless the disk has room for the peak of MoveEntries.
func (m Mover) CheckSpace() error {
	levels, err := m.Database.SSTables(pebble.WithKeyRangeFilter(schema.LegacyKeys.Start, schema.LegacyKeys.End))
	if err != nil {
		return err
	}
	// A table is deleted when its last entry has moved. Those of one level or sublevel do not overlap.
	var totalBytes, partlyMovedBytes uint64
	for level, tables := range levels {
		var levelBytes, largestBytes uint64
		for _, table := range tables {
			levelBytes, largestBytes = min(levelBytes, largestBytes*uint64(m.Database.Metrics().Levels[0].Sublevels))+table.Size, max(largestBytes, table.Size)
		}
		if totalBytes += levelBytes; level == 0 {
			largestBytes = levelBytes
		}
		partlyMovedBytes += largestBytes
	}
	neededBytes := min(partlyMovedBytes+maxStepBytes, totalBytes) + min(maxCompactionBytes, totalBytes)
	// A file system that does not report its size is assumed to have room.
	if usage, err := m.Disk.GetDiskUsage(m.Directory); err == nil && usage.AvailBytes < neededBytes {
		return fmt.Errorf("%w: the migration to format version %d needs %d MiB, and %d MiB are available; the store is unchanged",
			disk.ErrInsufficientSpace, schema.FormatVersion, neededBytes>>20+1, usage.AvailBytes>>20)
	}
	return nil
}

// MoveEntries gives the entries of format 1 their new keys. Each step flushes some and then excises
// their old keys, which frees tables without a compaction. After a crash between the two, the step is repeated.
func (m Mover) MoveEntries() error {
	progressLog := rate.Sometimes{Interval: progressLogInterval}
	for end := schema.LegacyKeys.Start; !bytes.Equal(end, schema.LegacyKeys.End); {
		remainingBytes, err := m.Database.EstimateDiskUsage(schema.LegacyKeys.Start, schema.LegacyKeys.End)
		if err != nil {
			return err
		}
		progressLog.Do(func() {
			m.Disk.Logger.Info("migrating the store", "format_version", schema.FormatVersion, "remaining_mib", remainingBytes>>20)
		})
		if end, err = m.bufferEntries(); err != nil {
			return err
		}
		if err := m.Buffer.FlushInline(); err != nil {
			return err
		}
		if err := m.Database.Excise(context.Background(), pebble.KeyRange{Start: schema.LegacyKeys.Start, End: end}); err != nil {
			return err
		}
		// A backlog would make compactions larger.
		for m.Database.Metrics().Compact.NumInProgress > 0 && m.Disk.GetFailure() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	m.Disk.Logger.Info("store migrated", "format_version", schema.FormatVersion)
	return nil
}

// bufferEntries fills the write buffer with the first entries of format 1,
// and returns the Pebble key at which it stopped.
func (m Mover) bufferEntries() (end []byte, err error) {
	end = schema.LegacyKeys.End
	iterator, err := m.Database.NewIter(&pebble.IterOptions{LowerBound: schema.LegacyKeys.Start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		if m.Buffer.IsFull(cmp.Or(m.StepBytes, maxStepBytes)) {
			end = bytes.Clone(iterator.Key())
			break
		}
		entry := state.Entry{Space: state.Space(iterator.Key()[0] - schema.LegacyDataPrefix), Key: string(iterator.Key()[1:])}
		entry.Version, entry.Value, err = schema.ReadIteratorValue(iterator)
		m.Buffer.AddEntry(entry)
	}
	return end, cmp.Or(err, iterator.Close())
}
