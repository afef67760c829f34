package indexlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
)

const (
	// A checkpoint is written in targetWriteDuration, but at no less than Limits.MinBytesPerSecond. A congested disk slows it.
	targetWriteDuration = 10 * time.Minute
	// A checkpoint leaves the page cache after each cachedCheckpointBytes.
	cachedCheckpointBytes = 16 << 20

	imageVersion = 1
	// trailerBytes ends a checkpoint, and holds the length of the frame of its manifest.
	trailerBytes = 4
)

// ErrImageVoided is the error of a checkpoint during which the overflow filter was rebuilt. The other files stay valid.
var ErrImageVoided = errors.New("a refresh of the point index has voided the checkpoint")

// manifest follows the parts of the image in a checkpoint.
type manifest struct {
	Version int         `json:"version"`
	Shape   index.Shape `json:"shape"`
	// The image holds all updates up to First, and none after Last.
	First         Position `json:"first"`
	Last          Position `json:"last"`
	PartSizes     []int    `json:"part_sizes"`
	PartChecksums []uint32 `json:"part_checksums"`
}

// WriteCheckpoint replaces the checkpoint of an active log, and removes the updates that the new one covers.
// getPosition returns the stored Position at a time when x has applied exactly the ingestions up to it.
func (l *Log) WriteCheckpoint(ctx context.Context, x *index.Index, getPosition func() Position) error {
	path := l.disk.PathJoin(l.directory, CheckpointFileName)
	l.mutex.Lock()
	file, err := l.createFile(path + disk.TemporarySuffix)
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	m := manifest{Version: imageVersion, First: getPosition(), Shape: x.GetShape()}
	if err = l.writeParts(ctx, file, x, &m); err == nil && x.GetShape() != m.Shape {
		err = ErrImageVoided
	}
	if err == nil {
		m.Last = getPosition()
		err = writeManifest(file, &m)
	}
	if err != nil {
		_, _ = file.Close(), l.disk.FS.Remove(path+disk.TemporarySuffix) // DeleteFiles may have removed it.
		return err
	}
	if err := finishFile(file); err != nil {
		return err
	}
	// A flush must not wait while the rename frees the blocks of the previous checkpoint, so that stays open.
	if previous, err := l.disk.FS.Open(path); err == nil {
		defer func() { _ = previous.Close() }() // It was not written.
	}
	if err := l.commitCheckpoint(path, m.First); err != nil {
		return err
	}
	return l.removeFiles(func(path string) bool { return path <= l.getUpdatePath(m.First.Sequence) })
}

func (l *Log) writeParts(ctx context.Context, file vfs.File, x *index.Index, m *manifest) error {
	flow := l.disk.Pacer.NewFlow(pacing.GetBounds(max(float64(x.GetResidentBytes())/targetWriteDuration.Seconds(), l.limits.MinBytesPerSecond)))
	buffer, cachedBytes := make([]byte, 0, 2*index.MaxPartBytes), 0
	for len(m.PartSizes) < x.GetPartCount() {
		for buffer = buffer[:0]; len(buffer) < index.MaxPartBytes && len(m.PartSizes) < x.GetPartCount(); {
			start := len(buffer)
			buffer = x.AppendPart(buffer, len(m.PartSizes))
			m.PartSizes, m.PartChecksums = append(m.PartSizes, len(buffer)-start), append(m.PartChecksums, crc32.Checksum(buffer[start:], frame.ChecksumTable))
		}
		if !l.isActive.Load() || l.disk.GetFailure() != nil { // The failure may be that of a slot in buffer.
			return errInactive
		}
		if _, err := file.Write(buffer); err != nil {
			return err
		}
		if cachedBytes += len(buffer); cachedBytes >= cachedCheckpointBytes {
			cachedBytes = 0
			disk.DropCachedPages(file)
		}
		if err := flow.WaitForBytes(ctx, len(buffer)); err != nil {
			return err
		}
	}
	return nil
}

func writeManifest(file vfs.File, m *manifest) error {
	body, err := json.Marshal(m)
	if err == nil {
		data := frame.Encode(body)
		_, err = file.Write(binary.LittleEndian.AppendUint32(data, uint32(len(data))))
	}
	return err
}

// commitCheckpoint renames the new checkpoint to path, and stops counting the update files up to first.
func (l *Log) commitCheckpoint(path string, first Position) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isActive.Load() {
		return errInactive
	}
	if err := cmp.Or(l.disk.FS.Rename(path+disk.TemporarySuffix, path), l.syncDirectory(l.directory)); err != nil {
		return err
	}
	l.hasCheckpoint = true
	for len(l.fileSizes) > 0 && l.lastSequence-uint64(len(l.fileSizes)) < first.Sequence {
		l.updateBytes.Add(-l.fileSizes[0])
		l.fileSizes = l.fileSizes[1:]
	}
	return nil
}
