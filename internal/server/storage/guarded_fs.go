package storage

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
)

// The interval between the retries of a write to a full disk doubles within these bounds.
const minDiskFullRetryInterval, maxDiskFullRetryInterval = time.Millisecond, 100 * time.Millisecond

// errWriteCanceled is the error of a write that lacks space and must not wait for it. It is not fatal.
var errWriteCanceled = errors.New("the write was canceled")

// guardedFS applies one error policy to all files, Pebble's included. A write
// that finds the disk full waits for space, so a full disk behaves as a stalled
// one. Any other failed write, and every failed sync, is fatal: the kernel may
// have dropped the dirty pages, so a second sync would report false success.
// After a fatal error nothing more is written.
type guardedFS struct {
	vfs.FS
	logger  *slog.Logger
	closing chan struct{} // Closed to end the waits for space.
	// shouldCancelWait, if set, selects by their paths the waits that end with errWriteCanceled.
	shouldCancelWait atomic.Pointer[func(path string) bool]

	failOnce sync.Once
	failed   chan struct{}
	failure  error

	blockedWriterCount, writtenBytes atomic.Int64
	quotaWaiterCount                 atomic.Int64 // The blocked writers whose error was EDQUOT.
	unsealedLogBytes                 atomic.Int64 // The decoded size of the chunks logged since the store's last seal.
	tableDescriptors                 tableDescriptorLimiter
	logSyncs                         syncTimer
	reserve                          spaceReserve
	wasLowOnSpace                    atomic.Bool               // In the last sample.
	compactionAbortedAt              atomic.Pointer[time.Time] // For lack of space.
}

func newGuardedFS(base vfs.FS, logger *slog.Logger) *guardedFS {
	return &guardedFS{FS: base, logger: logger, closing: make(chan struct{}), failed: make(chan struct{})}
}

// recordFailure makes err fatal and returns the first fatal error. It returns nil and errWriteCanceled unchanged.
func (g *guardedFS) recordFailure(err error) error {
	if err == nil || errors.Is(err, errWriteCanceled) {
		return err
	}
	g.failOnce.Do(func() {
		g.failure = err
		close(g.failed)
	})
	return g.failure
}

func (g *guardedFS) getFailure() error {
	select {
	case <-g.failed:
		return g.failure
	default:
		return nil
	}
}

// runUntilFailed abandons operation at a fatal error, after which a call into Pebble may never return.
func (g *guardedFS) runUntilFailed(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-g.failed:
		return g.failure
	}
}

func (g *guardedFS) retryWhileFull(path string, mayUseReserve bool, operation func() error) error {
	if err := g.getFailure(); err != nil {
		return err
	}
	err := g.attemptWrite(mayUseReserve, operation)
	if !IsDiskFull(err) {
		return err
	}
	if g.blockedWriterCount.Add(1) == 1 {
		g.logger.Error("disk is full; writes are blocked until space is freed", "path", path, "error", err)
	}
	defer g.blockedWriterCount.Add(-1)
	if errors.Is(err, syscall.EDQUOT) {
		g.quotaWaiterCount.Add(1)
		defer g.quotaWaiterCount.Add(-1)
	}
	for interval := minDiskFullRetryInterval; IsDiskFull(err); err = g.attemptWrite(mayUseReserve, operation) {
		// Pebble does not survive a failed write of its metadata.
		if shouldCancel := g.shouldCancelWait.Load(); !mayUseReserve && shouldCancel != nil && (*shouldCancel)(path) {
			return errWriteCanceled
		}
		select {
		case <-time.After(interval):
			interval = min(2*interval, maxDiskFullRetryInterval)
		case <-g.failed:
			return g.failure
		case <-g.closing:
			return g.recordFailure(fmt.Errorf("write %s: %w", path, err))
		}
	}
	return err
}

// IsDiskFull reports whether err is that of a write without free space or quota.
func IsDiskFull(err error) bool {
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

func (g *guardedFS) openGuarded(path string, open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{disk: g, path: path, mayUseReserve: g.isMetadataFile(path)}
	err := g.retryWhileFull(path, true, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (g *guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates a manifest and then the marker that names it without a
	// directory sync between them, so a power loss could leave only the marker.
	if strings.HasPrefix(g.PathBase(path), "marker.manifest.") {
		if err := g.syncDirectory(g.PathDir(path)); err != nil {
			return nil, err
		}
	}
	if err := g.removeTableChecksums(path); err != nil {
		return nil, err
	}
	file, err := g.openGuarded(path, func() (vfs.File, error) { return g.FS.Create(path, category) })
	if err == nil && category == compactionWriteCategory {
		hasRoom := diskSpace.hasRoomForCompaction
		if g.PathBase(path) == shrunkTableName {
			hasRoom = diskSpace.hasRoomForShrinking
		} else {
			g.waitForCompactionRetry()
		}
		file = &compactionFile{file, g, g.PathDir(path), hasRoom}
	}
	if err == nil && strings.HasSuffix(path, tableSuffix) {
		file = &bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}
	}
	if err == nil && g.isDatabaseTable(path) {
		file = identifiedTable{file, g, path}
	}
	return file, err
}

func (g *guardedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openGuarded(path, func() (vfs.File, error) { return g.FS.OpenReadWrite(path, category, options...) })
}

func (g *guardedFS) OpenDir(path string) (vfs.File, error) {
	return g.openGuarded(path, func() (vfs.File, error) { return g.FS.OpenDir(path) })
}

func (g *guardedFS) Link(oldPath, newPath string) error {
	if err := g.removeTableChecksums(newPath); err != nil {
		return err
	}
	if err := g.retryWhileFull(newPath, true, func() error { return g.FS.Link(oldPath, newPath) }); err != nil || !g.isDatabaseTable(newPath) {
		return err
	}
	return g.writeTableIdentity(newPath)
}

func (g *guardedFS) Rename(oldPath, newPath string) error {
	defer g.refillReserve()
	return g.retryWhileFull(newPath, true, func() error { return g.FS.Rename(oldPath, newPath) })
}

func (g *guardedFS) MkdirAll(path string, mode os.FileMode) error {
	return g.retryWhileFull(path, true, func() error { return g.FS.MkdirAll(path, mode) })
}

func (g *guardedFS) Remove(path string) error {
	if err := g.removeTableChecksums(path); err != nil {
		return err
	}
	defer g.refillReserve()
	return g.retryWhileFull(path, true, func() error { return g.FS.Remove(path) })
}

func (g *guardedFS) RemoveAll(path string) error {
	defer g.refillReserve()
	return g.FS.RemoveAll(path)
}

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	disk          *guardedFS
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
	err := f.disk.retryWhileFull(f.path, f.mayUseReserve, func() error {
		count, err := writeRemainder(done)
		done += count
		return err
	})
	f.disk.writtenBytes.Add(int64(done))
	if err != nil {
		return done, f.disk.recordFailure(fmt.Errorf("write %s: %w", f.path, err))
	}
	return done, nil
}

func (f *guardedFile) Sync() error { return f.syncOnce(f.File.Sync) }

func (f *guardedFile) SyncData() error { return f.syncOnce(f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.syncOnce(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}

func (f *guardedFile) syncOnce(sync func() error) error {
	if err := f.disk.getFailure(); err != nil {
		return err
	}
	if err := sync(); err != nil {
		return f.disk.recordFailure(fmt.Errorf("fsync %s: %w", f.path, err))
	}
	return nil
}
