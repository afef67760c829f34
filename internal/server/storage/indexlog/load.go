package indexlog

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/index"
)

const (
	// A load reads consecutive ranges of the checkpoint on as many goroutines as there are cores, within these bounds.
	minLoaderCount, maxLoaderCount = 4, 16
	// Each goroutine of a replay has at least minReplayedBytes of a file.
	minReplayedBytes = 16 << 10
	// readAheadFileCount update files are read while one is replayed.
	readAheadFileCount = 4
)

// Load makes x, which is new, the index of the rows at stored, and activates the log. After an error x is unusable.
func (l *Log) Load(x *index.Index, stored Position) error {
	m, err := l.loadCheckpoint(x, stored)
	if err == nil {
		err = l.replayUpdates(x, m, stored)
	}
	if err != nil {
		return err
	}
	l.hasCheckpoint = true
	l.isActive.Store(true)
	return l.removeFiles(func(path string) bool {
		return path <= l.getUpdatePath(m.First.Sequence) || path > l.getUpdatePath(stored.Sequence)
	})
}

func (l *Log) loadCheckpoint(x *index.Index, stored Position) (_ *manifest, err error) {
	path := l.disk.PathJoin(l.directory, CheckpointFileName)
	m, err := l.readManifest(path)
	if err != nil {
		return nil, fmt.Errorf("read the manifest of %s: %w", path, err)
	}
	if m.Last.Sequence > stored.Sequence {
		return nil, fmt.Errorf("%s has sequence number %d, expected at most %d", path, m.Last.Sequence, stored.Sequence)
	}
	if err := x.StartLoad(m.Shape, len(m.PartSizes)); err != nil {
		return nil, err
	}
	var loaders errgroup.Group
	loaderCount, offset := min(max(runtime.GOMAXPROCS(0), minLoaderCount), maxLoaderCount), int64(0)
	for loader := range loaderCount {
		start, end, startOffset := len(m.PartSizes)*loader/loaderCount, len(m.PartSizes)*(loader+1)/loaderCount, offset
		loaders.Go(func() error { return l.loadParts(x, path, m, start, end, startOffset) })
		for _, size := range m.PartSizes[start:end] {
			offset += int64(size)
		}
	}
	return m, loaders.Wait()
}

func (l *Log) readManifest(path string) (*manifest, error) {
	info, err := l.disk.CheckFileSize(path, trailerBytes)
	if err != nil {
		return nil, err
	}
	end := info.Size() - trailerBytes
	data, err := l.disk.ReadFileRange(path, end, trailerBytes)
	if err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(data))
	if maxLength := min(end, maxManifestBytes); length > maxLength {
		return nil, fmt.Errorf("its length is %d, expected at most %d", length, maxLength)
	}
	if data, err = l.disk.ReadFileRange(path, end-length, length); err == nil {
		data, err = frame.Decode(data, 0)
	}
	var m manifest
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	if err == nil && m.Version != imageVersion {
		err = fmt.Errorf("its version is %d, expected %d", m.Version, imageVersion)
	}
	return &m, err
}

// maxManifestBytes is the size for an index of about 900 GB.
const maxManifestBytes = 64 << 20

// loadParts loads the parts in [start, end), of which the first is at offset. It has its own descriptor, for the kernel's readahead.
func (l *Log) loadParts(x *index.Index, path string, m *manifest, start, end int, offset int64) (err error) {
	file, err := l.disk.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	defer disk.DropCachedPages(file)
	buffer := make([]byte, index.MaxPartBytes)
	for partIndex := start; partIndex < end; partIndex++ {
		part := buffer[:m.PartSizes[partIndex]]
		if _, err := file.ReadAt(part, offset); err != nil {
			return fmt.Errorf("read %s at offset %d: %w", path, offset, err)
		}
		if crc32.Checksum(part, frame.ChecksumTable) != m.PartChecksums[partIndex] {
			return frame.NewCorruptionError(path, offset, frame.ErrChecksum)
		}
		x.LoadPart(partIndex, part)
		offset += int64(len(part))
	}
	return nil
}

// updateFile is the body of the frame of an update file, or the error of reading it.
type updateFile struct {
	body []byte
	err  error
}

// replayUpdates applies the files after m.First, and verifies that they lead through m.Last to stored.
func (l *Log) replayUpdates(x *index.Index, m *manifest, stored Position) error {
	var reads []chan updateFile
	defer func() {
		for _, read := range reads {
			<-read
		}
	}()
	position, hasPassedLast := m.First, m.First == m.Last
	for nextRead := position.Sequence + 1; position.Sequence < stored.Sequence; {
		for ; len(reads) < readAheadFileCount && nextRead <= stored.Sequence; nextRead++ {
			read, path := make(chan updateFile, 1), l.getUpdatePath(nextRead)
			reads = append(reads, read)
			go func() {
				body, err := l.disk.ReadFrameFile(path)
				read <- updateFile{body, err}
			}()
		}
		file := <-reads[0]
		reads = reads[1:]
		var header updateHeader
		headerBytes, err := binary.Decode(file.body, binary.LittleEndian, &header)
		if err := cmp.Or(file.err, err); err != nil {
			return err
		}
		if header.Previous != position {
			return fmt.Errorf("%s follows position %v, expected %v", l.getUpdatePath(position.Sequence+1), header.Previous, position)
		}
		x.ReplayUpdates(file.body[headerBytes:], index.UpdateCause(header.Cause), min(runtime.GOMAXPROCS(0), maxLoaderCount, 1+len(file.body)/minReplayedBytes))
		position, hasPassedLast = header.Current, hasPassedLast || header.Current == m.Last
		l.addFile(position.Sequence, frame.HeaderBytes+len(file.body))
	}
	if position != stored || !hasPassedLast {
		return fmt.Errorf("the files in %s end at position %v, expected them to lead through %v to %v", l.directory, position, m.Last, stored)
	}
	return nil
}
