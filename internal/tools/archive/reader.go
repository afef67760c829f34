package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/txn"
)

// Reader is an importer.Source of a Point. It yields the rows of the base, with those that have changed as omitted
// records, and then the changed keys of all groups in turn. The order is the same in every process.
type Reader struct {
	changes *changeSet
	base    *backup.Reader // Nil after its last row.
	// lookups holds a cursor for each group, at the shard of its last row in the base.
	lookups []cursor
	// scans holds the cursors of the groups with further changes, of which the one at scanIndex is next.
	scans     []cursor
	scanIndex int
	// skippedCount changes are already loaded.
	skippedCount int64
	key          []byte // Scratch.
}

// cursor iterates over the changes of shards[0].
type cursor struct {
	shards   []int
	iterator *pebble.Iterator // Nil until the first use.
}

func (c *cursor) closeIterator() (err error) {
	if c.iterator != nil {
		err, c.iterator = c.iterator.Close(), nil
	}
	return err
}

// NewReader follows ReadChanges. The Reader begins after skippedCount records, and copies the base's bytes to progress.
func (p *Point) NewReader(ctx context.Context, skippedCount int64, progress io.Writer) *Reader {
	baseRowCount, _ := p.Manifest.GetTotals()
	r := &Reader{
		changes: p.changes, base: p.Manifest.ListFiles(p.BaseDirectory, skippedCount).NewReader(ctx, progress), skippedCount: max(skippedCount-baseRowCount, 0),
		lookups: make([]cursor, len(p.Manifest.Groups)), scans: make([]cursor, len(p.Manifest.Groups)),
	}
	for shard, index := range p.changes.groupIndexes {
		if index >= 0 {
			r.scans[index].shards = append(r.scans[index].shards, shard)
		}
	}
	return r
}

// ReadRecord implements importer.Source.
func (r *Reader) ReadRecord() (importer.Record, error) {
	row, err := r.readRow()
	if err == nil && row.Version == 0 {
		err = importer.ErrOmitted
	}
	return importer.Record{Key: row.Key, Value: row.Value}, err
}

// readRow returns io.EOF after the last row. One with version 0 is not in the Point's state.
func (r *Reader) readRow() (txn.Row, error) {
	if r.base != nil {
		row, err := r.base.ReadRow()
		if err == nil {
			return r.omitIfChanged(row)
		} else if err != io.EOF {
			return row, err
		}
		r.base = nil
	}
	for ; ; r.skippedCount-- {
		if row, err := r.readChange(); err != nil || r.skippedCount == 0 {
			return row, err
		}
	}
}

func (r *Reader) omitIfChanged(row txn.Row) (_ txn.Row, err error) {
	shard := r.changes.layout.GetShard(row.Key)
	c := &r.lookups[r.changes.groupIndexes[shard]] // The base is verified, so it has no other shard.
	if c.iterator == nil || c.shards[0] != shard {
		if err := c.closeIterator(); err != nil {
			return row, err
		}
		c.shards = []int{shard}
		if c.iterator, err = r.changes.newIterator(shard); err != nil {
			return row, err
		}
	}
	if r.key = appendKey(r.key[:0], shard, row.Key); c.iterator.SeekGE(r.key) && bytes.Equal(c.iterator.Key(), r.key) {
		row.Version = 0
	}
	return row, c.iterator.Error()
}

// readChange returns the next changed key that is not deleted.
func (r *Reader) readChange() (_ txn.Row, err error) {
	for len(r.scans) > 0 {
		r.scanIndex %= len(r.scans)
		c := &r.scans[r.scanIndex]
		switch {
		case len(c.shards) == 0:
			r.scans = append(r.scans[:r.scanIndex], r.scans[r.scanIndex+1:]...)
			continue
		case c.iterator != nil:
			c.iterator.Next()
		default:
			if c.iterator, err = r.changes.newIterator(c.shards[0]); err != nil {
				return txn.Row{}, err
			}
			c.iterator.First()
		}
		if !c.iterator.Valid() {
			if c.shards, err = c.shards[1:], c.closeIterator(); err != nil {
				return txn.Row{}, err
			}
		} else if value, err := c.iterator.ValueAndErr(); err != nil {
			return txn.Row{}, err
		} else if version := binary.BigEndian.Uint64(value); version != 0 {
			r.scanIndex++
			return txn.Row{Key: string(c.iterator.Key()[shardBytes:]), Value: bytes.Clone(value[versionBytes:]), Version: version}, nil
		}
	}
	return txn.Row{}, io.EOF
}

// Close closes the files.
func (r *Reader) Close() {
	if r.base != nil {
		r.base.Close()
	}
	for _, c := range append(r.lookups, r.scans...) {
		_ = c.closeIterator() // A read has reported its error.
	}
}
