package indexlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

const (
	CheckpointFileName = "CHECKPOINT"
	UpdateFileSuffix   = ".updates"
	// fileOverheadBytes is what a file counts beyond its size, because a load takes as long to open one as to replay that much.
	fileOverheadBytes = 32 << 10
	// A checkpoint is due when the updates have 1/updateSizeDivisor of the index's size.
	updateSizeDivisor = 8
	// The files are deleted if the updates reach maxUpdateSizeFactor times that, as in a bulk load.
	maxUpdateSizeFactor = 4
)

// Limits decides when an index is persisted.
type Limits struct {
	MinIndexBytes     int64   // A smaller index is built in about a second.
	MinUpdateBytes    int64   // Fewer updates are replayed in a fraction of a second.
	BurstUpdateBytes  int64   // This many are kept in any case, because a bulk load writes them faster than a checkpoint.
	MinBytesPerSecond float64 // Of writing a checkpoint.
}

var DefaultLimits = Limits{MinIndexBytes: 16 << 20, MinUpdateBytes: 32 << 20, BurstUpdateBytes: 1 << 30, MinBytesPerSecond: 4 << 20}

// Position identifies one state of the rows of one store. It is zero while changes are not logged.
type Position struct {
	Sequence uint64 `json:"sequence"`
	Nonce    uint64 `json:"nonce"`
}

// AppendEncoded appends the stored value, which is empty for the zero Position.
func (p Position) AppendEncoded(buffer []byte) []byte {
	if p == (Position{}) {
		return buffer
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, p.Sequence), p.Nonce)
}

// ReadPosition returns the Position that the ordered index holds.
func ReadPosition(database *pebble.DB) (position Position, err error) {
	value, closer, err := database.Get(schema.IndexPositionKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return position, nil
	}
	if err == nil {
		_, err = binary.Decode(value, binary.LittleEndian, &position)
		err = errors.Join(err, closer.Close())
	}
	if err != nil {
		return position, fmt.Errorf("read the position of the point index: %w", err)
	}
	return position, nil
}

// updateHeader begins the one frame of an update file.
type updateHeader struct {
	Previous, Current Position
	Cause             uint64
}

// Log is the directory of the files.
type Log struct {
	disk      *disk.FS
	directory string
	limits    Limits

	isActive    atomic.Bool  // Ingestions are logged. It is set only by Activate and Load.
	updateBytes atomic.Int64 // Of the update files, with their overhead.

	// mutex orders the creation of files with DeleteFiles, and guards the fields below it. No holder waits for space.
	mutex         sync.Mutex
	hasCheckpoint bool
	fileSizes     []int64 // Of the update files up to lastSequence.
	lastSequence  uint64
}

// New performs no I/O.
func New(fileSystem *disk.FS, directory string, limits Limits) *Log {
	return &Log{disk: fileSystem, directory: directory, limits: limits}
}

func (l *Log) getUpdatePath(sequence uint64) string {
	return l.disk.PathJoin(l.directory, fmt.Sprintf("%016d%s", sequence, UpdateFileSuffix))
}

// getDueUpdateBytes returns the size of the updates at which a checkpoint is due.
func (l *Log) getDueUpdateBytes(x *index.Index, sample space.Sample) int64 {
	return max(x.GetResidentBytes()/updateSizeDivisor, min(l.limits.MinUpdateBytes, getHeadroomBytes(sample)/maxUpdateSizeFactor))
}

// getMaxUpdateBytes returns the size of the updates above which the files are deleted.
func (l *Log) getMaxUpdateBytes(x *index.Index, sample space.Sample) int64 {
	return max(maxUpdateSizeFactor*l.getDueUpdateBytes(x, sample), min(l.limits.BurstUpdateBytes, getHeadroomBytes(sample)))
}

func getHeadroomBytes(sample space.Sample) int64 {
	return cmp.Or(sample.GetHeadroomBytes(), space.MaxHeadroomBytes)
}

// HasRoom reports whether x is worth persisting, and the disk can hold a further checkpoint and the most updates.
func (l *Log) HasRoom(x *index.Index, sample space.Sample) bool {
	neededBytes := x.GetResidentBytes() + l.getMaxUpdateBytes(x, sample) - l.updateBytes.Load()
	return x.GetResidentBytes() >= l.limits.MinIndexBytes && !l.disk.IsLowOnSpace() && neededBytes <= sample.GetRoom(space.Checkpoint)
}

// IsCheckpointDue reports whether there is no checkpoint, or enough updates follow it.
func (l *Log) IsCheckpointDue(x *index.Index, sample space.Sample) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.hasCheckpoint || l.updateBytes.Load() >= l.getDueUpdateBytes(x, sample)
}

// ReleaseSpace deletes the files if the disk needs their space, and reports whether it did.
func (l *Log) ReleaseSpace(sample space.Sample) bool {
	if !l.isActive.Load() || !l.disk.IsWriteBlocked() && sample.GetBytesAboveFloor(space.Checkpoint) >= 0 {
		return false
	}
	l.DeleteFiles(fmt.Errorf("%d bytes of the disk are free, expected %d", sample.AvailableBytes, sample.GetFloorBytes(space.Checkpoint)))
	return true
}

// Activate makes the following ingestions logged. The caller excludes ingestions and checkpoints.
func (l *Log) Activate() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isActive.Load() {
		return nil
	}
	if err := cmp.Or(l.disk.FS.RemoveAll(l.directory), l.disk.FS.MkdirAll(l.directory, 0o700), l.syncDirectory(l.disk.PathDir(l.directory))); err != nil {
		return err
	}
	l.isActive.Store(true)
	return nil
}

// DeleteFiles ends the logging, and with it a checkpoint in progress.
func (l *Log) DeleteFiles(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isActive.Swap(false) {
		l.disk.Logger.Warn("the point index is no longer persisted, so a start would build it", "path", l.directory, "cause", cause)
	}
	l.hasCheckpoint, l.fileSizes = false, nil
	l.updateBytes.Store(0)
	if exists, _ := l.disk.CheckExists(l.directory); exists {
		if err := cmp.Or(l.disk.RemoveAll(l.directory), l.syncDirectory(l.disk.PathDir(l.directory))); err != nil {
			_ = l.disk.RecordFailure(fmt.Errorf("delete %s: %w", l.directory, err)) // The files could outlast the erasure bound.
		}
	}
}

// Close keeps the files from any further change.
func (l *Log) Close() { l.isActive.Store(false) }

// GetNextPosition returns what an ingestion that follows previous must store.
func (l *Log) GetNextPosition(previous Position, changesRows bool) Position {
	switch {
	case !l.isActive.Load():
		return Position{}
	case changesRows || previous == Position{}:
		return Position{previous.Sequence + 1, rand.Uint64()}
	}
	return previous
}

// WriteUpdates durably writes the file of the ingestion that leads from previous to current, or else deletes all files.
func (l *Log) WriteUpdates(x *index.Index, previous, current Position, updates *index.Updates, cause index.UpdateCause) {
	data, err := binary.Append(frame.Start(nil), binary.LittleEndian, updateHeader{previous, current, uint64(cause)})
	if maxBytes := l.getMaxUpdateBytes(x, l.disk.MeasureSpace(l.directory)); l.updateBytes.Load() > maxBytes {
		err = fmt.Errorf("the updates since the last checkpoint exceed %d bytes", maxBytes)
	}
	if err == nil {
		err = l.writeUpdateFile(current.Sequence, frame.Finish(updates.AppendEncoded(data), 0))
	}
	if err != nil {
		l.DeleteFiles(err)
	}
}

func (l *Log) writeUpdateFile(sequence uint64, data []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file, err := l.createFile(l.getUpdatePath(sequence))
	if err != nil {
		return err
	}
	l.addFile(sequence, len(data))
	_, err = file.Write(data)
	return cmp.Or(err, finishFile(file), l.syncDirectory(l.directory))
}

func (l *Log) addFile(sequence uint64, byteCount int) {
	l.fileSizes, l.lastSequence = append(l.fileSizes, int64(byteCount)+fileOverheadBytes), sequence
	l.updateBytes.Add(int64(byteCount) + fileOverheadBytes)
}

var errInactive = errors.New("the files of the point index were deleted")

// createFile requires the mutex.
func (l *Log) createFile(path string) (vfs.File, error) {
	if !l.isActive.Load() {
		return nil, errInactive
	}
	if err := l.disk.GetFailure(); err != nil {
		return nil, err
	}
	file, err := l.disk.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: disk.WritebackBytes}), nil
}

// finishFile syncs and closes a file that only the next start reads.
func finishFile(file vfs.File) error {
	err := file.Sync()
	disk.DropCachedPages(file)
	return errors.Join(err, file.Close())
}

func (l *Log) syncDirectory(path string) error {
	directory, err := l.disk.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// removeFiles durably removes the update files that isRemoved selects, and any unfinished checkpoint.
func (l *Log) removeFiles(isRemoved func(path string) bool) error {
	names, err := l.disk.List(l.directory)
	for _, name := range names {
		if path := l.disk.PathJoin(l.directory, name); strings.HasSuffix(name, disk.TemporarySuffix) || strings.HasSuffix(name, UpdateFileSuffix) && isRemoved(path) {
			err = cmp.Or(err, l.disk.FS.Remove(path))
		}
	}
	return cmp.Or(err, l.syncDirectory(l.directory))
}
