package votelog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
)

const (
	saltBytes          = 4
	segmentHeaderBytes = frame.HeaderBytes + saltBytes

	// A new segment has half the size of all others, within these bounds.
	MinLogSegmentBytes = 256 << 10
	maxLogSegmentBytes = 8 << 20
	// spareSegmentCount free segments are always kept. Further ones are deleted
	// after freeSegmentTimeout without use.
	spareSegmentCount  = 2
	freeSegmentTimeout = 30 * time.Second
	// preallocationStepBytes is small because the kernel sizes page cache folios
	// by the write that creates them, and a later sync handles a whole folio.
	preallocationStepBytes = 16 << 10
)

type logSegment struct {
	path        string
	file        vfs.File
	inodeNumber uint64
	salt        uint32
	size        int64
	erasedAt    time.Time // No chunk in the file is older.
	releasedAt  time.Time
}

// writeDurably also fails if the next start would not find the file, because a deleted one still accepts writes and syncs.
func (s *logSegment) writeDurably(fileSystem *disk.FS, frame []byte, offset int64) error {
	if _, err := s.file.WriteAt(frame, offset); err != nil {
		return err
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	info, err := fileSystem.CheckFileSize(s.path, s.size)
	if err == nil && disk.GetInodeNumber(info) != s.inodeNumber {
		err = fmt.Errorf("file %s was replaced while it was open", s.path)
	}
	return fileSystem.RecordFailure(err)
}

// segmentPool owns the log's files, and creates, erases and deletes them in the background.
type segmentPool struct {
	disk      *disk.FS
	inventory *inventory.Inventory
	directory string
	// An older segment is erased, because bytes that no later chunk overwrites would stay for good.
	maxAge     time.Duration
	totalBytes atomic.Int64
	acquired   chan struct{}
	stopping   chan struct{}
	worker     sync.WaitGroup

	mutex    sync.Mutex
	segments []*logSegment
	free     []*logSegment // A stack, so that the surplus stays unused.
}

func openSegmentPool(fileSystem *disk.FS, inventory *inventory.Inventory, maxAge time.Duration) (*segmentPool, error) {
	p := &segmentPool{
		disk: fileSystem, inventory: inventory, directory: fileSystem.PathJoin(inventory.Directory, disk.LogDirectoryName), maxAge: maxAge,
		acquired: make(chan struct{}, 1), stopping: make(chan struct{}),
	}
	if err := p.openFiles(); err != nil {
		return nil, errors.Join(err, p.closeFiles())
	}
	return p, nil
}

func (p *segmentPool) openFiles() error {
	if err := p.disk.CreateDirectory(p.directory); err != nil {
		return err
	}
	names, err := p.disk.List(p.directory)
	if err != nil {
		return err
	}
	// The previous process may have exited between a change of the directory and its sync.
	if err := p.disk.SyncDirectory(p.directory); err != nil {
		return err
	}
	for _, name := range names {
		switch path := p.disk.PathJoin(p.directory, name); {
		case strings.HasSuffix(name, ".log") && !slices.Contains(names, name+inventory.RemovalMarkerSuffix):
			_, err = p.openSegment(path, 0)
		case strings.HasSuffix(name, inventory.RemovalMarkerSuffix):
			err = p.inventory.FinishSegmentRemoval(strings.TrimSuffix(path, inventory.RemovalMarkerSuffix))
		case strings.HasSuffix(name, disk.TemporarySuffix):
			err = p.disk.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	if err := p.disk.CheckFileSizes(p.inventory.ListRequiredFiles()); err != nil {
		if errors.Is(err, fs.ErrNotExist) && len(p.segments) > 0 {
			err = fmt.Errorf("%w. An earlier release deletes unused segments before it refuses this directory, which damages no data. "+
				"Only if one was started here since the last run, keep the directory and create these empty files: %s", err, strings.Join(p.listMissingMarkers(names), " "))
		}
		return fmt.Errorf("a vote log segment is damaged or missing: %w", err)
	}
	if len(p.segments) > 0 {
		return nil
	}
	if wasOpened, err := p.disk.CheckWasOpened(p.inventory.Directory); err != nil || wasOpened {
		return cmp.Or(err, disk.NewMissingFileError(p.disk.PathJoin(p.directory, "*.log")))
	}
	_, err = p.createSegment()
	return err
}

// listMissingMarkers returns the paths of the removal markers that would permit a start with only the files in names.
// The start then still refuses a log that lacks a retained chunk, or ends before the sequence number in the inventory.
func (p *segmentPool) listMissingMarkers(names []string) (paths []string) {
	for _, name := range slices.Sorted(maps.Keys(p.inventory.GetContents().LogSegments)) {
		if !slices.Contains(names, name) {
			paths = append(paths, p.disk.PathJoin(p.directory, name+inventory.RemovalMarkerSuffix))
		}
	}
	return paths
}

func (p *segmentPool) openSegment(path string, salt uint32) (*logSegment, error) {
	info, err := p.disk.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := p.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	segment := &logSegment{path: path, file: file, inodeNumber: disk.GetInodeNumber(info), salt: salt, size: info.Size()}
	// A name of format 1 has no creation time, and the segment counts as expired.
	var seconds int64
	if _, err := fmt.Sscanf(p.disk.PathBase(path), "%d-", &seconds); err == nil {
		segment.erasedAt = time.Unix(seconds, 0)
	}
	p.totalBytes.Add(segment.size)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.segments = append(p.segments, segment)
	return segment, nil
}

func (p *segmentPool) createSegment() (*logSegment, error) {
	path, salt := p.disk.PathJoin(p.directory, fmt.Sprintf("%d-%016x.log", time.Now().Unix(), rand.Uint64())), rand.Uint32()
	size := max(min(p.totalBytes.Load()/2, maxLogSegmentBytes, p.disk.MeasureSpace(p.directory).GetFlushBytes()/2), MinLogSegmentBytes)
	err := p.disk.ReplaceFile(path, func(writer io.Writer) error {
		block := make([]byte, preallocationStepBytes)
		copy(block, frame.Encode(binary.LittleEndian.AppendUint32(nil, salt)))
		for range size / preallocationStepBytes {
			if _, err := writer.Write(block); err != nil {
				return err
			}
			clear(block)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	segment, err := p.openSegment(path, salt)
	if err != nil {
		return nil, err
	}
	return segment, p.listSegments(segment)
}

// listSegments adds to the inventory those of segments that it lacks.
func (p *segmentPool) listSegments(segments ...*logSegment) error {
	listed, added := p.inventory.GetContents().LogSegments, map[string]int64{}
	for _, segment := range segments {
		if name := p.disk.PathBase(segment.path); listed[name] == 0 {
			// An earlier process may have extended the file without a sync.
			if err := segment.file.SyncData(); err != nil {
				return err
			}
			added[name] = segment.size
		}
	}
	if len(added) == 0 {
		return nil
	}
	return p.inventory.AddSegments(added)
}

// startWorker frees the segments that hold none of the retained chunks and starts the worker.
func (p *segmentPool) startWorker(retained []chunkLocation) error {
	if err := p.listSegments(p.segments...); err != nil {
		return err
	}
	inUse := map[*logSegment]bool{}
	for i := range retained {
		inUse[retained[i].segment] = true
	}
	for _, segment := range p.segments {
		if !inUse[segment] {
			p.releaseSegment(segment)
		}
	}
	p.worker.Go(p.runEraser)
	p.worker.Go(func() {
		for p.disk.RecordFailure(p.adjustFreeSegments()) == nil {
			select {
			case <-p.acquired:
			case <-time.After(freeSegmentTimeout):
			case <-p.stopping:
				return
			}
		}
	})
	return nil
}

func (p *segmentPool) adjustFreeSegments() error {
	for {
		if err := p.removeSurplus(freeSegmentTimeout); err != nil {
			return err
		}
		p.mutex.Lock()
		hasSpares := len(p.free) >= spareSegmentCount
		p.mutex.Unlock()
		if hasSpares {
			return nil
		}
		segment, err := p.createSegment()
		if err != nil {
			return err
		}
		p.releaseSegment(segment)
	}
}

// removeSurplus deletes the free segments beyond spareSegmentCount that were unused for timeout.
func (p *segmentPool) removeSurplus(timeout time.Duration) error {
	for {
		p.mutex.Lock()
		if len(p.free) <= spareSegmentCount || time.Since(p.free[0].releasedAt) < timeout {
			p.mutex.Unlock()
			return nil
		}
		surplus := p.free[0]
		isSurplus := func(s *logSegment) bool { return s == surplus }
		p.free, p.segments = slices.DeleteFunc(p.free, isSurplus), slices.DeleteFunc(p.segments, isSurplus)
		p.mutex.Unlock()
		p.totalBytes.Add(-surplus.size)
		if err := errors.Join(surplus.file.Close(), p.inventory.RemoveSegment(surplus.path)); err != nil {
			return err
		}
	}
}

// isExpired is also true if the wall clock was set back by that age. Creation times are rounded down to seconds.
func (p *segmentPool) isExpired(segment *logSegment) bool {
	return time.Since(segment.erasedAt).Abs() > p.maxAge+time.Second
}

// acquireSegment returns a free segment, or nil if there is none. It takes an expired one only if acceptsExpired is set and there is no other.
func (p *segmentPool) acquireSegment(acceptsExpired bool) *logSegment {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := len(p.free) - 1
	for index > 0 && p.isExpired(p.free[index]) {
		index--
	}
	if index < 0 || !acceptsExpired && p.isExpired(p.free[index]) {
		return nil
	}
	segment := p.free[index]
	p.free = slices.Delete(p.free, index, index+1)
	background.SendSignal(p.acquired)
	return segment
}

func (p *segmentPool) releaseSegment(segment *logSegment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	segment.releasedAt = time.Now()
	p.free = append(p.free, segment)
}

func (p *segmentPool) recordGrowth(segment *logSegment, end int64) {
	if end > segment.size {
		p.totalBytes.Add(end - segment.size)
		segment.size = end
	}
}

func (p *segmentPool) stopWorker() {
	close(p.stopping)
	p.worker.Wait()
}

func (p *segmentPool) closeFiles() (err error) {
	for _, segment := range p.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}
