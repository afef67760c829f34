// Package storage implements the requests of package state on a data directory.
package storage

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// Defaults of Options.
const (
	DefaultMemoryBytes            = 320 << 20
	MinMemoryBytes                = 16 << 20
	DefaultRecordBytes            = 512 << 20
	DefaultSnapshotBytesPerSecond = 64 << 20
	DefaultFlushInterval          = 4 * time.Second
)

// Options configures a Storage. A zero field selects its default.
type Options struct {
	// FS is the file system; the default is the operating system's.
	FS vfs.FS
	// MemoryBytes is the budget of all buffers, caches and filters. They are outside the Go heap.
	MemoryBytes int64
	// RecordBytes is the disk budget of slot records that are kept only for catch-up.
	RecordBytes int64
	// SnapshotBytesPerSecond limits the total rate at which snapshots are served.
	SnapshotBytesPerSecond int64
	// FlushInterval is the mean time for which an applied batch is not durable.
	FlushInterval time.Duration
	// OnDurable is called from a background goroutine when the durable slot rises. It must not block.
	OnDurable func(state.Slot)
	// Logger receives warnings, such as a full disk.
	Logger *slog.Logger
}

// Storage is a locked data directory. While the disk is full, writes block and
// are retried. Any other I/O error, and corruption, is fatal: see Failed.
type Storage struct {
	Log   *Log
	Store *Store
}

// Open locks the directory, creating it if necessary, and recovers its contents.
func Open(directory string, options Options) (*Storage, error) { return nil, errors.ErrUnsupported }

// ReadIdentity returns the bytes last passed to WriteIdentity, or nil if there are none.
func (s *Storage) ReadIdentity() ([]byte, error) { return nil, nil }

// WriteIdentity replaces the identity atomically and durably.
func (s *Storage) WriteIdentity(identity []byte) error { return nil }

// Failed returns a channel that is closed after a fatal error. The process must then exit with Err.
func (s *Storage) Failed() <-chan struct{} { return nil }

// Err returns the fatal error, or nil.
func (s *Storage) Err() error { return nil }

// Metrics describes a Storage.
type Metrics struct {
	DiskFull                          bool // A write is waiting for free space.
	LogBytes, RecordBytes, StateBytes int64
	UnflushedBytes                    int64
	CompactionDebtBytes               int64
	WrittenBytes                      int64 // To all files since Open.
	ReadCount, StateReadCount         int64 // Point reads; those of them that reached Pebble.
}

// GetMetrics returns the current metrics. It may block on the disk.
func (s *Storage) GetMetrics() Metrics { return Metrics{} }

// Close makes the applied batches durable and releases the directory.
func (s *Storage) Close() error { return nil }

// Log is the vote log.
type Log struct{}

// ReadChunks returns the data of the retained chunks in order, for node.Disk.
func (l *Log) ReadChunks() ([][]byte, error) { return nil, nil }

// Append writes one chunk and returns when it is durable.
func (l *Log) Append(write *state.LogWrite) error { return nil }

// Truncate permits the deletion of chunks up to durableSlot. It never blocks and may be called from any goroutine.
func (l *Log) Truncate(durableSlot state.Slot) {}

// Store holds the entries and slot records. Its methods are safe for concurrent use.
type Store struct{}

// GetAppliedSlot returns the slot of the last batch. After Open and InstallSnapshot it is durable.
func (s *Store) GetAppliedSlot() state.Slot { return 0 }

// GetDurableSlot returns a slot that the store would recover to at least.
func (s *Store) GetDurableSlot() state.Slot { return 0 }

// Read fills in batch.
func (s *Store) Read(batch *state.ReadBatch) error { return nil }

// Apply makes batch visible. If batch.Cut is set it returns a View as of the batch, which the caller must close; otherwise nil.
func (s *Store) Apply(batch *state.WriteBatch) (*View, error) { return nil, nil }

// Flush returns when every applied batch is durable.
func (s *Store) Flush() error { return nil }

// ReadRecords fills in read.
func (s *Store) ReadRecords(read *state.RecordRead) error { return nil }

// ServeSnapshot answers one ReceiveSnapshot on the other end of stream. To interrupt a blocked transfer, close the stream.
func (s *Store) ServeSnapshot(ctx context.Context, stream io.ReadWriter) error { return nil }

// ReceiveSnapshot copies a peer's store beside this one and returns the copy's applied slot.
// After an error, a call with a stream to the same peer resumes the transfer.
func (s *Store) ReceiveSnapshot(ctx context.Context, stream io.ReadWriter) (state.Slot, error) {
	return 0, nil
}

// InstallSnapshot atomically replaces the store with the received copy if that is ahead, and reports
// whether it was. Either way the applied slot is durable afterwards. No Apply may be outstanding.
func (s *Store) InstallSnapshot() (bool, error) { return false, nil }

// View is the immutable state as of one slot.
type View struct{}

// GetSlot returns the slot of the view.
func (v *View) GetSlot() state.Slot { return 0 }

// ComputeChecksum returns a hash of the entries, equal on all replicas of a group at the same slot.
func (v *View) ComputeChecksum(ctx context.Context) (uint64, error) { return 0, nil }

// VisitRows calls visit with successive batches of the DataSpace rows in key order.
func (v *View) VisitRows(ctx context.Context, visit func([]txn.Row) error) error { return nil }

// Close releases the view.
func (v *View) Close() {}
