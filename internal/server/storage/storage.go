// Package storage implements the requests of package state on a data directory.
// docs/storage-format.md describes the files.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Defaults of Options.
const (
	DefaultMemoryBytes            = 512 << 20
	MinMemoryBytes                = 16 << 20
	DefaultRecordDiskPercent      = 10
	DefaultRecordAge              = 24 * time.Hour
	DefaultErasureBound           = 30 * 24 * time.Hour
	DefaultSnapshotBytesPerSecond = 64 << 20
	DefaultOpenTableCount         = 8192
	MinOpenTableCount             = 64 // Pebble raises a lower value to this.
	DefaultFlushInterval          = 4 * time.Second
)

// Options configures a Storage. A zero field selects its default.
type Options struct {
	// FS is the file system; the default is the operating system's.
	FS vfs.FS
	// MemoryBytes is the budget of all buffers, caches and filters. GetHeapBytes of it are on the Go heap.
	MemoryBytes int64
	// ShardCount is the cluster's shard count. A store that has entries keeps it for good.
	ShardCount int
	// BeforeMigration receives the stored identity before a store of an earlier format
	// is migrated. An error, such as for a wrong ShardCount, leaves the store as it is.
	BeforeMigration func(identity []byte) error
	// CheckStoredKey, if set, receives the stored identity and one user's key of a store that
	// has no marker of its data directory. An error refuses the store, and leaves it as it is.
	CheckStoredKey func(identity []byte, key string) error
	// RecordBytes is the disk budget of slot records that are kept only for catch-up.
	// The default is RecordDiskPercent of the file system.
	RecordBytes       int64
	RecordDiskPercent int
	// RecordAge is the age at which those records are deleted, within the budget too.
	RecordAge time.Duration
	// ErasureBound is the time after which no file holds a deleted or overwritten value.
	// It must be at least four request windows.
	ErasureBound time.Duration
	// SnapshotBytesPerSecond limits the total rate at which snapshots are served.
	SnapshotBytesPerSecond int64
	// FlushInterval is the mean time for which an applied batch is not durable.
	FlushInterval time.Duration
	// OpenTableCount bounds the tables and row files that stay open between reads. A value near the minimum is exceeded by up to 4.
	OpenTableCount int
	// BeforeFlush, if set, is called after the Apply of a batch and before that becomes durable. An error is fatal.
	BeforeFlush func() error
	// OnDurable is called from a background goroutine when the durable slot rises. It must not block.
	OnDurable func(state.Slot)
	// OnOpenBlocked, if set, is called once, from a background goroutine, if Open has run for a second and a write waits for space.
	OnOpenBlocked func()
	// Logger receives warnings, such as a full disk.
	Logger *slog.Logger

	// Tests set these to cause several migration steps, collections and collisions in a small store.
	migrationStepBytes         int64
	minGarbageBytes            int64
	ignoredFingerprintBitCount int
}

const (
	identityFileName = "IDENTITY"
	lockFileName     = "LOCK"
)

// Storage is a locked data directory. While the disk is full, writes block and
// are retried. Any other I/O error, and corruption, is fatal: see Failed.
type Storage struct {
	Log   *Log
	Store *Store

	disk                *guardedFS
	directory           string
	inventory           *inventory
	lock                io.Closer
	pulledRecordsBound  atomic.Uint64
	spaceMonitor        sync.WaitGroup
	stopOnce, closeOnce sync.Once
	closeErr            error
}

// ErrDirectoryInUse is the error of Open if another process holds the directory's lock.
var ErrDirectoryInUse = errors.New("another process is using it")

// Open locks the directory, creating it if necessary, and recovers its contents.
func Open(directory string, options Options) (*Storage, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	disk := newGuardedFS(options.FS, options.Logger)
	disk.tableDescriptors.maxCount, _ = splitOpenFiles(options.OpenTableCount)
	if options.OnOpenBlocked != nil {
		opened := make(chan struct{})
		defer close(opened)
		go disk.reportBlockedOpen(options.OnOpenBlocked, opened)
	}
	if err := disk.createDirectory(directory); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", directory, err)
	}
	if err := checkOwnership(disk, directory); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", directory, err)
	}
	lock, err := disk.Lock(disk.PathJoin(directory, lockFileName))
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, ErrDirectoryInUse)
	}
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another server may be using: %w", directory, err)
	}
	s := &Storage{disk: disk, directory: directory, lock: lock}
	disk.createReserve(directory)
	if err := disk.runUntilFailed(func() error { return s.recoverContents(options) }); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", directory, err), lock.Close())
	}
	s.spaceMonitor.Go(s.runSpaceMonitor)
	return s, nil
}

func (s *Storage) recoverContents(options Options) (err error) {
	if s.inventory, err = readInventory(s.disk, s.directory); err != nil {
		return err
	}
	if s.inventory.wasMissing && !s.inventory.hasIdentity.Load() { // After a crash, checkOwnership needs one of the two files.
		if err := s.inventory.writeFile(); err != nil {
			return err
		}
	}
	if err := s.inventory.checkStoreMarker(); err != nil {
		return err
	}
	if s.Log, err = openLog(s.disk, s.inventory, options.getErasureQuarter()); err != nil {
		return err
	}
	if err = checkStore(s.disk, s.directory, s.inventory, options.CheckStoredKey); err == nil {
		err = s.Log.pool.startWorker(s.Log.chunks)
	}
	if err == nil {
		s.Store, err = openStore(s.disk, s.directory, s.inventory, options)
	}
	if err != nil {
		return errors.Join(err, s.Log.close())
	}
	return nil
}

func (o *Options) applyDefaults() error {
	o.OpenTableCount = cmp.Or(o.OpenTableCount, DefaultOpenTableCount)
	o.FS = cmp.Or(o.FS, systemFS)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, DefaultMemoryBytes)
	o.ShardCount = cmp.Or(o.ShardCount, topology.DefaultShardCount)
	o.RecordDiskPercent = cmp.Or(o.RecordDiskPercent, DefaultRecordDiskPercent)
	o.RecordAge = cmp.Or(o.RecordAge, DefaultRecordAge)
	o.ErasureBound = cmp.Or(o.ErasureBound, DefaultErasureBound)
	o.SnapshotBytesPerSecond = cmp.Or(o.SnapshotBytesPerSecond, DefaultSnapshotBytesPerSecond)
	o.FlushInterval = cmp.Or(o.FlushInterval, DefaultFlushInterval)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.OnDurable == nil {
		o.OnDurable = func(state.Slot) {}
	}
	if o.MemoryBytes < MinMemoryBytes {
		return fmt.Errorf("storage memory budget is %d bytes, the minimum is %d", o.MemoryBytes, MinMemoryBytes)
	}
	if o.ShardCount < 0 || o.ShardCount >= maxShardCount {
		return fmt.Errorf("shard count is %d, expected 1 to %d", o.ShardCount, maxShardCount-1)
	}
	if o.RecordBytes < 0 || o.SnapshotBytesPerSecond < 0 || o.FlushInterval < 0 {
		return fmt.Errorf("record budget %d, snapshot rate %d and flush interval %v must not be negative",
			o.RecordBytes, o.SnapshotBytesPerSecond, o.FlushInterval)
	}
	if o.RecordDiskPercent < 0 || o.RecordAge < 0 || o.ErasureBound < time.Second {
		return fmt.Errorf("record share %d%% and record age %v must not be negative, and erasure bound %v must be at least 1s",
			o.RecordDiskPercent, o.RecordAge, o.ErasureBound)
	}
	return nil
}

// ReadIdentity returns the bytes last passed to WriteIdentity, or nil if there are none.
func (s *Storage) ReadIdentity() ([]byte, error) { return s.disk.readIdentity(s.directory) }

func (g *guardedFS) readIdentity(directory string) ([]byte, error) {
	return g.readOptionalFrameFile(g.PathJoin(directory, identityFileName))
}

// WriteIdentity replaces the identity atomically and durably.
func (s *Storage) WriteIdentity(identity []byte) error {
	if err := s.disk.writeFrameFile(s.disk.PathJoin(s.directory, identityFileName), identity); err != nil {
		return err
	}
	s.inventory.hasIdentity.Store(true)
	return nil
}

// Failed returns a channel that is closed after a fatal error. The process must then exit with Err.
func (s *Storage) Failed() <-chan struct{} { return s.disk.failed }

// Err returns the fatal error, or nil.
func (s *Storage) Err() error { return s.disk.getFailure() }

// Metrics describes a Storage.
type Metrics struct {
	DiskBytes, AvailableBytes         int64 // Of the file system.
	LogBytes, RecordBytes, StateBytes int64
	UnflushedBytes                    int64
	CompactionDebtBytes               int64
	WrittenBytes                      int64 // To all files since Open.
	RowBytes, LiveRowBytes            int64 // The part of StateBytes in row files; an estimate of what of that is not garbage.
	PointIndexBytes                   int64 // Of memory.
	// Written to tables and row files since the store was opened or replaced. Write amplification is their sum over FlushedBytes.
	FlushedBytes, CompactedBytes int64
	CollectedBytes               int64 // The part of CompactedBytes that collections wrote to row files.
	LevelCount                   int64 // The levels and sublevels that a read from Pebble may search.
	DiskReadBytes                int64 // Read by the process from disks, not from the page cache.
	ReadCount, StateReadCount    int64 // Point reads; those of them that were not answered from memory.
	OrderedReadCount             int64 // Those of the latter that needed the ordered index, since the store was opened or replaced.
	// The store has the records above CompactedSlot, and has erased what was deleted up to ErasedSlot.
	CompactedSlot, ErasedSlot state.Slot
}

// GetMetrics returns the current metrics. It may block on the disk.
func (s *Storage) GetMetrics() Metrics {
	metrics := Metrics{
		WrittenBytes:   s.disk.writtenBytes.Load(),
		LogBytes:       s.Log.pool.totalBytes.Load(),
		ReadCount:      s.Store.readCount.Load(),
		StateReadCount: s.Store.stateReadCount.Load(),
	}
	space := s.disk.measureSpace(s.directory)
	metrics.DiskBytes, metrics.AvailableBytes = space.totalBytes, space.availableBytes
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		metrics.DiskReadBytes = 512 * int64(usage.Inblock) //nolint:unconvert // The field has 32 bits on some platforms.
	}
	// A closed or failed store has no sizes to add.
	_ = s.Store.useOpenEngine(func(e *engine) error {
		database := e.database.Metrics()
		metrics.RowBytes, metrics.CollectedBytes = e.rows.totalBytes.Load(), e.relocator.writer.getWrittenBytes()
		metrics.LiveRowBytes, _ = sumUsage(e.rows.listUsage())
		metrics.PointIndexBytes, metrics.OrderedReadCount = e.memory.index.getResidentBytes(), e.orderedReadCount.Load()
		metrics.StateBytes = int64(database.DiskSpaceUsage()) + metrics.RowBytes
		metrics.FlushedBytes, metrics.CompactedBytes = e.flushedRows.getWrittenBytes(), metrics.CollectedBytes
		metrics.CompactionDebtBytes = int64(database.Compact.EstimatedDebt)
		for _, level := range database.Levels {
			metrics.FlushedBytes += int64(level.TableBytesIngested)
			metrics.CompactedBytes += int64(level.TableBytesCompacted)
		}
		metrics.LevelCount = int64(database.ReadAmp())
		metrics.UnflushedBytes = e.memory.buffer.unflushedBytes.Load()
		metrics.RecordBytes = e.records.getTotalBytes()
		metrics.CompactedSlot, metrics.ErasedSlot = e.records.getCompactedSlot(), e.getErasedSlot()
		return nil
	})
	return metrics
}

// CancelSpaceWaits makes a write to a full disk a fatal error from now on, so that its caller can stop.
func (s *Storage) CancelSpaceWaits() { s.stopOnce.Do(func() { close(s.disk.closing) }) }

// Close makes the applied batches durable and releases the directory.
func (s *Storage) Close() error {
	s.closeOnce.Do(func() {
		s.CancelSpaceWaits()
		s.spaceMonitor.Wait()
		err := s.disk.runUntilFailed(func() error { return errors.Join(s.Store.close(), s.Log.close()) })
		s.closeErr = errors.Join(err, s.lock.Close())
	})
	return s.closeErr
}
