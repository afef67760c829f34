package client

import (
	"context"
	"iter"
	"time"
)

// Snapshot lets the client's region answer a read alone, in about a millisecond. The read sees one prefix of the
// serial order in all its partitions, so never a part of a transaction, but that prefix may lack acknowledged writes.
// If the region cannot meet the bounds within 250 ms, the read is strictly serializable instead.
type Snapshot struct {
	// MaxStaleness bounds the age of the prefix when the node receives the read, by its clock. 0 selects no bound.
	MaxStaleness time.Duration
	// MinPosition is included in the prefix, whatever the clocks. With the Position of a write the read sees that write,
	// and with that of another read it sees at least as much.
	MinPosition Position
	// LocalOnly selects an Error with CodeTooStale instead of a strictly serializable read.
	LocalOnly bool
}

// UseSnapshot makes the transaction, which must not write, a snapshot read.
func (t *Txn) UseSnapshot(snapshot Snapshot) *Txn {
	t.Snapshot = &snapshot
	return t
}

// SnapshotReader has the reading methods of a Client, as snapshot reads.
type SnapshotReader struct {
	client   *Client
	snapshot *Snapshot
}

// NewSnapshotReader returns a reader whose transactions use snapshot.
func (c *Client) NewSnapshotReader(snapshot Snapshot) SnapshotReader {
	return SnapshotReader{c, &snapshot}
}

// Get is like Client.Get.
func (r SnapshotReader) Get(ctx context.Context, key string) (Row, error) {
	return getFirstRow(r.GetMany(ctx, key))
}

// GetMany is like Client.GetMany.
func (r SnapshotReader) GetMany(ctx context.Context, keys ...string) ([]Row, error) {
	return r.client.getRows(ctx, r.snapshot, keys)
}

// ScanRange is like Client.ScanRange. No page sees an earlier state than the one before it.
func (r SnapshotReader) ScanRange(ctx context.Context, rows Range) iter.Seq2[Row, error] {
	return r.client.scanRows(ctx, r.snapshot, rows)
}
