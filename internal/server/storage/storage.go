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

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/indexlog"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/votelog"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// minOpenRowFileCount files may be open in addition to MinOpenTableCount tables.
const minOpenRowFileCount = 4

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
	// CheckVersionFile, if set, receives the result of ReadVersionFile before Open uses any other file. An error refuses the directory.
	CheckVersionFile func(data []byte) error
	// GetActiveVersion, if set, returns the format version that a flush may give the store. It never falls.
	GetActiveVersion func() int
	// BeforeMigration receives the stored identity before a store of an earlier format
	// is migrated. An error, such as for a wrong ShardCount, leaves the store as it is.
	BeforeMigration func(identity []byte) error
	// CheckStoredKey, if set, receives the stored identity and one user's key of a store that
	// has no marker of its data directory. An error refuses the store, and leaves it as it is.
	CheckStoredKey func(identity []byte, key string) error
	// OwnershipKey is the key of the ownership row of the node's group. Shards have moved to or from a store with that row, so CheckStoredKey is skipped.
	OwnershipKey string
	// RecordBytes is the disk budget of slot records that are kept only for catch-up.
	// The default is RecordDiskPercent of the file system.
	RecordBytes       int64
	RecordDiskPercent int
	// RecordAge is the age at which those records are deleted, within the budget too.
	RecordAge time.Duration
	// ErasureBound is the time after which no file holds a deleted or overwritten value.
	// It must be at least four request windows.
	ErasureBound time.Duration
	// SnapshotBytesPerSecond limits the total rate at which snapshots are served, and separately that at which they are hashed.
	SnapshotBytesPerSecond int64
	// EncryptsSnapshots states that the streams of ServeSnapshot use TLS, which does not hide sizes. Chunks are then not compressed.
	EncryptsSnapshots bool
	// FlushInterval is the mean time for which an applied batch is not durable.
	FlushInterval time.Duration
	// OpenTableCount bounds the tables and row files that stay open between reads. A value near the minimum is exceeded by up to 4.
	OpenTableCount int
	// OnDurable is called from a background goroutine when the durable slot rises. It must not block.
	OnDurable func(state.Slot)
	// OnOpenBlocked, if set, is called once, from a background goroutine, if Open has run for a second and a write waits for space.
	OnOpenBlocked func()
	// Logger receives warnings, such as a full disk.
	Logger *slog.Logger

	// Tests set these to advance time, and to cause many files, migration steps, collections and collisions in a small store.
	clock                      clock // Of the timeouts of snapshots, and of the retention after an outage.
	migrationStepBytes         int64
	snapshotSizes              snapshot.Sizes
	maxRowFileBytes            int64
	minGarbageBytes            int64
	collectionLaneCount        int
	ignoredFingerprintBitCount int
	indexLogLimits             indexlog.Limits
}

type clock interface{ Now() time.Time }

type systemClock struct{}

func (systemClock) Now() time.Time { return time.Now() }

// Storage is a locked data directory. While the disk is full, writes block and
// are retried. Any other I/O error, and corruption, is fatal: see Failed.
type Storage struct {
	Log   *votelog.Log
	Store *Store

	disk               *disk.FS
	directory          string
	inventory          *inventory.Inventory
	lock               io.Closer
	pulledRecordsBound atomic.Uint64
	lastSample         atomic.Pointer[space.Sample] // Of checkSpace, less the unflushed rows.
	spaceMonitor       sync.WaitGroup
	closeOnce          sync.Once
	closeErr           error
}

// ErrDirectoryInUse is the error of Open if another process holds the directory's lock.
var ErrDirectoryInUse = errors.New("another process is using it")

// ErrInsufficientSpace is the error of Open if a migration might fill the disk, and of ReceiveSnapshot if the copy does not fit.
var ErrInsufficientSpace = disk.ErrInsufficientSpace

// IsDiskFull reports whether err is that of a write without free space or quota.
func IsDiskFull(err error) bool { return disk.IsDiskFull(err) }

// Open locks the directory, creating it if necessary, and recovers its contents.
func Open(directory string, options Options) (*Storage, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	fileSystem := disk.New(options.FS, options.Logger)
	fileSystem.LimitOpenTables(options.getOpenTableCount())
	if options.OnOpenBlocked != nil {
		opened := make(chan struct{})
		defer close(opened)
		go fileSystem.ReportBlockedOpen(options.OnOpenBlocked, opened)
	}
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", directory, err)
	}
	if err := checkOwnership(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", directory, err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, disk.LockFileName))
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, ErrDirectoryInUse)
	}
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another server may be using: %w", directory, err)
	}
	s := &Storage{disk: fileSystem, directory: directory, lock: lock}
	fileSystem.CreateReserve(directory)
	if err := fileSystem.RunUntilFailed(func() error { return s.recoverContents(options) }); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", directory, err), lock.Close())
	}
	s.spaceMonitor.Go(s.runSpaceMonitor)
	return s, nil
}

func (s *Storage) recoverContents(options Options) (err error) {
	if err := s.checkVersionFile(options.CheckVersionFile); err != nil {
		return err
	}
	if s.inventory, err = inventory.Read(s.disk, s.directory); err != nil {
		return err
	}
	if s.inventory.WasMissing && !s.inventory.IsIdentified() { // After a crash, checkOwnership needs one of the two files.
		if err := s.inventory.WriteFile(); err != nil {
			return err
		}
	}
	if err := s.inventory.CheckStoreMarker(); err != nil {
		return err
	}
	if s.Log, err = votelog.Open(s.disk, s.inventory, options.getErasureQuarter()); err != nil {
		return err
	}
	if err = checkStore(s.disk, s.directory, s.inventory, options); err == nil {
		err = s.Log.StartWorkers()
	}
	if err == nil {
		s.Store, err = openStore(s.disk, s.directory, s.inventory, options)
	}
	if err != nil {
		return errors.Join(err, s.Log.Close())
	}
	return nil
}

func (o *Options) applyDefaults() error {
	o.OpenTableCount = cmp.Or(o.OpenTableCount, DefaultOpenTableCount)
	o.FS = cmp.Or(o.FS, disk.SystemFS)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, DefaultMemoryBytes)
	o.ShardCount = cmp.Or(o.ShardCount, topology.DefaultShardCount)
	o.RecordDiskPercent = cmp.Or(o.RecordDiskPercent, DefaultRecordDiskPercent)
	o.RecordAge = cmp.Or(o.RecordAge, DefaultRecordAge)
	o.ErasureBound = cmp.Or(o.ErasureBound, DefaultErasureBound)
	o.SnapshotBytesPerSecond = cmp.Or(o.SnapshotBytesPerSecond, DefaultSnapshotBytesPerSecond)
	o.FlushInterval = cmp.Or(o.FlushInterval, DefaultFlushInterval)
	o.clock = cmp.Or(o.clock, clock(systemClock{}))
	o.snapshotSizes = cmp.Or(o.snapshotSizes, snapshot.DefaultSizes)
	o.indexLogLimits = cmp.Or(o.indexLogLimits, indexlog.DefaultLimits)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.OnDurable == nil {
		o.OnDurable = func(state.Slot) {}
	}
	if o.MemoryBytes < MinMemoryBytes {
		return fmt.Errorf("storage memory budget is %d bytes, the minimum is %d", o.MemoryBytes, MinMemoryBytes)
	}
	if o.ShardCount < 0 || o.ShardCount >= schema.MaxShardCount {
		return fmt.Errorf("shard count is %d, expected 1 to %d", o.ShardCount, schema.MaxShardCount-1)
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
func (s *Storage) ReadIdentity() ([]byte, error) { return s.disk.ReadIdentity(s.directory) }

// WriteIdentity replaces the identity atomically and durably.
func (s *Storage) WriteIdentity(identity []byte) error {
	if err := s.disk.WriteFrameFile(s.disk.PathJoin(s.directory, disk.IdentityFileName), identity); err != nil {
		return err
	}
	s.inventory.RecordIdentity()
	return nil
}

// Failed returns a channel that is closed after a fatal error. The process must then exit with Err.
func (s *Storage) Failed() <-chan struct{} { return s.disk.Failed() }

// Err returns the fatal error, or nil.
func (s *Storage) Err() error { return s.disk.GetFailure() }

// Metrics describes a Storage.
type Metrics struct {
	DiskBytes, AvailableBytes         int64 // Of the file system.
	LogBytes, RecordBytes, StateBytes int64
	UnflushedBytes                    int64
	CompactionDebtBytes               int64
	WrittenBytes                      int64 // To all files since Open.
	RowBytes, LiveRowBytes            int64 // The part of StateBytes in row files; an estimate of what of that is not garbage.
	RowFileCount                      int64
	PointIndexBytes                   int64 // Of memory.
	// Written to tables and row files since the store was opened or replaced. Write amplification is their sum over FlushedBytes.
	FlushedBytes, CompactedBytes int64
	CollectedBytes               int64 // The part of CompactedBytes that collections wrote to row files.
	LevelCount                   int64 // The levels and sublevels that a read from Pebble may search.
	DiskReadBytes                int64 // Read by the process from disks, not from the page cache.
	ReadCount, StateReadCount    int64 // Point reads; those of them that were not answered from memory.
	OrderedReadCount             int64 // Those of the latter that needed the ordered index, since the store was opened or replaced.
	SnapshotMismatchCount        int64 // The differences that this store has found between the peers of a snapshot.
	// The store has the records above CompactedSlot, and has erased what was deleted up to ErasedSlot.
	CompactedSlot, ErasedSlot state.Slot
}

// GetMetrics returns the current metrics. It may block on the disk.
func (s *Storage) GetMetrics() Metrics {
	metrics := Metrics{
		WrittenBytes:   s.disk.GetWrittenBytes(),
		LogBytes:       s.Log.GetTotalBytes(),
		ReadCount:      s.Store.readCount.Load(),
		StateReadCount: s.Store.stateReadCount.Load(),

		SnapshotMismatchCount: s.Store.receiver.GetMismatchCount(),
	}
	space := s.disk.MeasureSpace(s.directory)
	metrics.DiskBytes, metrics.AvailableBytes = space.TotalBytes, space.AvailableBytes
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		metrics.DiskReadBytes = 512 * int64(usage.Inblock) //nolint:unconvert // The field has 32 bits on some platforms.
	}
	// A closed or failed store has no sizes to add.
	_ = s.Store.useOpenEngine(func(e *engine) error {
		database := e.database.Metrics()
		metrics.RowBytes, metrics.CollectedBytes = e.rows.GetTotalBytes(), e.relocator.writer.GetWrittenBytes()
		totals := e.rows.GetTotals()
		metrics.LiveRowBytes, metrics.RowFileCount = totals.LiveBytes, totals.FileCount
		metrics.PointIndexBytes, metrics.OrderedReadCount = e.index.GetResidentBytes(), e.orderedReadCount.Load()
		metrics.StateBytes = int64(database.DiskSpaceUsage()) + metrics.RowBytes
		metrics.FlushedBytes, metrics.CompactedBytes = e.flushedRows.GetWrittenBytes(), metrics.CollectedBytes
		metrics.CompactionDebtBytes = int64(database.Compact.EstimatedDebt)
		for _, level := range database.Levels {
			metrics.FlushedBytes += int64(level.TableBytesIngested)
			metrics.CompactedBytes += int64(level.TableBytesCompacted)
		}
		metrics.LevelCount = int64(database.ReadAmp())
		metrics.UnflushedBytes = e.memory.GetUnflushedBytes()
		metrics.RecordBytes = e.records.GetTotalBytes()
		metrics.CompactedSlot, metrics.ErasedSlot = e.records.GetCompactedSlot(), e.getErasedSlot()
		return nil
	})
	return metrics
}

// CancelSpaceWaits makes a write to a full disk a fatal error from now on, so that its caller can stop.
func (s *Storage) CancelSpaceWaits() { s.disk.CancelSpaceWaits() }

// Close makes the applied batches durable and releases the directory.
func (s *Storage) Close() error {
	s.closeOnce.Do(func() {
		s.CancelSpaceWaits()
		s.spaceMonitor.Wait()
		err := s.disk.RunUntilFailed(func() error { return errors.Join(s.Store.close(), s.Log.Close()) })
		s.closeErr = errors.Join(err, s.lock.Close())
	})
	return s.closeErr
}

// getOpenTableCount returns the part of OpenTableCount that is for Pebble's tables. The rest is for row files.
func (o *Options) getOpenTableCount() int { return max(o.OpenTableCount/4, MinOpenTableCount) }

func (o *Options) getRowOptions(sample space.Sample) rows.Options {
	return rows.Options{
		MaxOpenCount: max(o.OpenTableCount-o.getOpenTableCount(), minOpenRowFileCount) - 1, // The file of active rows takes one.
		MinFileBytes: o.getMinGarbageBytes(sample) / 32, MaxFileBytes: cmp.Or(o.maxRowFileBytes, space.MaxRowFileBytes),
	}
}

func (o *Options) getRecordOptions() records.Options {
	return records.Options{
		BudgetBytes: o.RecordBytes, DiskPercent: o.RecordDiskPercent, MemoryBytes: o.MemoryBytes,
		MaxAge: min(o.RecordAge, o.getErasureQuarter()), MaxResidueAge: o.getErasureQuarter(), GetTime: o.clock.Now,
	}
}
