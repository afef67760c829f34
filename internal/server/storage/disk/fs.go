package disk

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

// The interval between the retries of a write to a full disk doubles within these bounds.
const minDiskFullRetryInterval, maxDiskFullRetryInterval = time.Millisecond, 100 * time.Millisecond

// ErrWriteCanceled is the error of a write that lacks space and must not wait for it. It is not fatal.
var ErrWriteCanceled = errors.New("the write was canceled")

// FS applies one error policy to all files, Pebble's included. A write
// that finds the disk full waits for space, so a full disk behaves as a stalled
// one. Any other failed write, and every failed sync, is fatal: the kernel may
// have dropped the dirty pages, so a second sync would report false success.
// After a fatal error nothing more is written.
type FS struct {
	vfs.FS
	Logger *slog.Logger
	Space  space.Budget
	// The vote log reports to the store the decoded size of its chunks since the last seal.
	UnsealedLogBytes atomic.Int64
	Pacer            *pacing.Pacer

	closingOnce      sync.Once
	closing          chan struct{} // Closed to end the waits for space.
	shouldCancelWait atomic.Pointer[func(path string) bool]

	failOnce sync.Once
	failed   chan struct{}
	failure  error

	writtenBytes        atomic.Int64
	unverifiedCount     atomic.Int64
	tableDescriptors    tableDescriptorLimiter
	reserve             spaceReserve
	compactionAbortedAt atomic.Pointer[time.Time] // For lack of space.
}

func New(base vfs.FS, logger *slog.Logger) *FS {
	return &FS{FS: base, Logger: logger, Pacer: pacing.New(), closing: make(chan struct{}), failed: make(chan struct{})}
}

// Failed returns a channel that is closed after a fatal error.
func (g *FS) Failed() <-chan struct{} { return g.failed }

// Closing returns a channel that CancelSpaceWaits closes.
func (g *FS) Closing() <-chan struct{} { return g.closing }

// CancelSpaceWaits makes a write to a full disk a fatal error from now on.
func (g *FS) CancelSpaceWaits() { g.closingOnce.Do(func() { close(g.closing) }) }

// SetWaitCancellation selects by their paths the waits for space that end with ErrWriteCanceled.
func (g *FS) SetWaitCancellation(shouldCancel func(path string) bool) {
	g.shouldCancelWait.Store(&shouldCancel)
}

// GetWrittenBytes returns the size of all writes.
func (g *FS) GetWrittenBytes() int64 { return g.writtenBytes.Load() }

// RecordFailure makes err fatal and returns the first fatal error. It returns nil and ErrWriteCanceled unchanged.
func (g *FS) RecordFailure(err error) error {
	if err == nil || errors.Is(err, ErrWriteCanceled) {
		return err
	}
	g.failOnce.Do(func() {
		g.failure = err
		close(g.failed)
	})
	return g.failure
}

func (g *FS) GetFailure() error {
	select {
	case <-g.failed:
		return g.failure
	default:
		return nil
	}
}

// RunUntilFailed abandons operation at a fatal error, after which a call into Pebble may never return.
func (g *FS) RunUntilFailed(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-g.failed:
		return g.failure
	}
}

func (g *FS) RetryWhileFull(path string, mayUseReserve bool, operation func() error) error {
	if err := g.GetFailure(); err != nil {
		return err
	}
	err := g.attemptWrite(mayUseReserve, operation)
	if !IsDiskFull(err) {
		return err
	}
	exceedsQuota := errors.Is(err, syscall.EDQUOT)
	if g.Space.AddWaiters(1, exceedsQuota) == 1 {
		g.Logger.Error("disk is full; writes are blocked until space is freed", "path", path, "error", err)
	}
	defer g.Space.AddWaiters(-1, exceedsQuota)
	for interval := minDiskFullRetryInterval; IsDiskFull(err); err = g.attemptWrite(mayUseReserve, operation) {
		// Pebble does not survive a failed write of its metadata.
		if shouldCancel := g.shouldCancelWait.Load(); !mayUseReserve && shouldCancel != nil && (*shouldCancel)(path) {
			return ErrWriteCanceled
		}
		select {
		case <-time.After(interval):
			interval = min(2*interval, maxDiskFullRetryInterval)
		case <-g.failed:
			return g.failure
		case <-g.closing:
			// Space may have been freed since the last attempt.
			if err = g.attemptWrite(mayUseReserve, operation); IsDiskFull(err) {
				return g.RecordFailure(fmt.Errorf("write %s: %w", path, err))
			}
			return err
		}
	}
	return err
}

// IsDiskFull reports whether err is that of a write without free space or quota.
func IsDiskFull(err error) bool {
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

func (g *FS) openGuarded(path string, open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{disk: g, path: path, mayUseReserve: g.isMetadataFile(path)}
	err := g.RetryWhileFull(path, true, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (g *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates a manifest and then the marker that names it without a
	// directory sync between them, so a power loss could leave only the marker.
	if strings.HasPrefix(g.PathBase(path), "marker.manifest.") {
		if err := g.SyncDirectory(g.PathDir(path)); err != nil {
			return nil, err
		}
	}
	if err := g.removeTableChecksums(path); err != nil {
		return nil, err
	}
	file, err := g.openGuarded(path, func() (vfs.File, error) { return g.FS.Create(path, category) })
	if err == nil && category == CompactionWriteCategory {
		writer := space.Compaction
		if g.PathBase(path) == ShrunkTableName {
			writer = space.Shrinker
		} else {
			g.waitForCompactionRetry()
		}
		file = &compactionFile{file, g, g.PathDir(path), writer}
	}
	if err == nil && strings.HasSuffix(path, TableSuffix) {
		file = &bufferedFile{file, bufio.NewWriterSize(file, TableBufferBytes)}
	}
	if err == nil && g.isDatabaseTable(path) {
		file = identifiedTable{file, g, path}
	}
	return file, err
}

func (g *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openGuarded(path, func() (vfs.File, error) { return g.FS.OpenReadWrite(path, category, options...) })
}

func (g *FS) OpenDir(path string) (vfs.File, error) {
	return g.openGuarded(path, func() (vfs.File, error) { return g.FS.OpenDir(path) })
}

func (g *FS) Link(oldPath, newPath string) error {
	if err := g.removeTableChecksums(newPath); err != nil {
		return err
	}
	if err := g.RetryWhileFull(newPath, true, func() error { return g.FS.Link(oldPath, newPath) }); err != nil || !g.isDatabaseTable(newPath) {
		return err
	}
	return g.writeTableIdentity(newPath)
}

func (g *FS) Rename(oldPath, newPath string) error {
	defer g.RefillReserve()
	return g.RetryWhileFull(newPath, true, func() error { return g.FS.Rename(oldPath, newPath) })
}

func (g *FS) MkdirAll(path string, mode os.FileMode) error {
	return g.RetryWhileFull(path, true, func() error { return g.FS.MkdirAll(path, mode) })
}

func (g *FS) Remove(path string) error {
	if err := g.removeTableChecksums(path); err != nil {
		return err
	}
	defer g.RefillReserve()
	return g.RetryWhileFull(path, true, func() error { return g.FS.Remove(path) })
}

func (g *FS) RemoveAll(path string) error {
	defer g.RefillReserve()
	return g.FS.RemoveAll(path)
}

func (g *FS) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	disk          *FS
	path          string
	mayUseReserve bool
}

func (f *guardedFile) Write(data []byte) (int, error) {
	return f.writeAll(func(done int) (int, error) { return f.File.Write(data[done:]) })
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(func(done int) (int, error) { return f.File.WriteAt(data[done:], offset+int64(done)) })
}

func (f *guardedFile) writeAll(writeRemainder func(done int) (int, error)) (int, error) {
	done := 0
	err := f.disk.RetryWhileFull(f.path, f.mayUseReserve, func() error {
		count, err := writeRemainder(done)
		done += count
		return err
	})
	f.disk.writtenBytes.Add(int64(done))
	if err != nil {
		return done, f.disk.RecordFailure(fmt.Errorf("write %s: %w", f.path, err))
	}
	return done, nil
}

func (f *guardedFile) Sync() error { return f.disk.syncOnce(f.path, f.File.Sync) }

func (f *guardedFile) SyncData() error { return f.disk.syncOnce(f.path, f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.disk.syncOnce(f.path, func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}

// syncOnce makes every failure fatal.
func (g *FS) syncOnce(path string, sync func() error) error {
	if err := g.GetFailure(); err != nil {
		return err
	}
	if err := sync(); err != nil {
		return g.RecordFailure(fmt.Errorf("fsync %s: %w", path, err))
	}
	return nil
}

var ErrClosed = errors.New("storage is closed")
