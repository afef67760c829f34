package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	indexNameFormat     = "%020d-%d-%d-%d.idx"
	markerNameFormat    = "%020d.deleted"
	indexEntryBytes     = 16
	maxCachedIndexCount = 16
)

var recordFileNamePattern = regexp.MustCompile(`^\d{20}[-\d]*\.(rec|rec\.free|idx|deleted)$`)

// recordBlock describes one frame, which begins at the end of the previous one.
type recordBlock struct {
	lastSlot state.Slot
	end      int64
}

func getFileName(e schema.RecordExtent) string { return fmt.Sprintf("%020d.rec", e.FirstSlot) }

// getIndexName encodes the extent, so that a start lists the directory and opens no file.
func getIndexName(e schema.RecordExtent) string {
	return fmt.Sprintf(indexNameFormat, e.FirstSlot, e.LastSlot, e.AfterSlot, e.Bytes)
}

func parseIndexName(name string) (e schema.RecordExtent, ok bool) {
	_, err := fmt.Sscanf(name, indexNameFormat, &e.FirstSlot, &e.LastSlot, &e.AfterSlot, &e.Bytes)
	return e, err == nil && name == getIndexName(e)
}

func getMarkerName(slot state.Slot) string { return fmt.Sprintf(markerNameFormat, slot) }

// parseMarkerName returns 0 for the name of any other file.
func parseMarkerName(name string) (slot state.Slot) {
	if _, err := fmt.Sscanf(name, markerNameFormat, &slot); err != nil {
		return 0
	}
	return slot
}

// writeMarker durably states that the records up to slot may be absent although the metadata lists
// them. The marker is an empty file, so it takes no space.
func (r *Store) writeMarker(slot state.Slot) error {
	previous := r.markerSlot
	if slot <= previous {
		return nil
	}
	file, err := r.disk.Create(r.getPath(getMarkerName(slot)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	r.markerSlot = slot
	if err := errors.Join(file.Close(), r.disk.SyncDirectory(r.directory)); err != nil || previous == 0 {
		return err
	}
	return r.disk.Remove(r.getPath(getMarkerName(previous)))
}

// writeIndex does not sync the file: only its name must be durable, and loadIndex recomputes lost contents.
func (r *Store) writeIndex(extent schema.RecordExtent, blocks []recordBlock) error {
	encoded := frame.Start(make([]byte, frame.HeaderBytes+len(blocks)*indexEntryBytes))
	for _, block := range blocks {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, uint64(block.lastSlot)), uint64(block.end))
	}
	file, err := r.disk.Create(r.getPath(getIndexName(extent)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(blocks) > 0 { // A start must need no space.
		_, err = file.Write(frame.Finish(encoded, 0))
	}
	return errors.Join(err, file.Close())
}

// loadIndex reads the index file, or scans the record file if that does not describe extent.
func (r *Store) loadIndex(extent schema.RecordExtent) ([]recordBlock, error) {
	var blocks []recordBlock
	body, _ := r.disk.ReadFrameFile(r.getPath(getIndexName(extent)))
	for ; len(body) >= indexEntryBytes; body = body[indexEntryBytes:] {
		blocks = append(blocks, recordBlock{state.Slot(binary.LittleEndian.Uint64(body)), int64(binary.LittleEndian.Uint64(body[8:]))})
	}
	if len(blocks) > 0 && blocks[len(blocks)-1] == (recordBlock{extent.LastSlot, extent.Bytes}) {
		return blocks, nil
	}
	return r.scanBlocks(extent)
}

func (r *Store) scanBlocks(extent schema.RecordExtent) (blocks []recordBlock, _ error) {
	path := r.getPath(getFileName(extent))
	data, err := r.disk.ReadFileRange(path, 0, extent.Bytes)
	if err != nil {
		return nil, err
	}
	var block recordBlock
	for block.end < extent.Bytes {
		body, err := decodeRecordFrame(data[block.end:])
		if err != nil {
			return nil, frame.NewCorruptionError(path, block.end, err)
		}
		next := recordBlock{state.Slot(binary.LittleEndian.Uint64(body)), block.end + int64(frame.HeaderBytes+len(body))}
		// The checksum of a frame does not cover its position.
		if next.lastSlot < max(block.lastSlot+1, extent.FirstSlot) {
			return nil, frame.NewCorruptionError(path, block.end, errRecordBlock)
		}
		block, blocks = next, append(blocks, next)
	}
	if block.lastSlot != extent.LastSlot {
		return nil, frame.NewCorruptionError(path, block.end, errRecordBlock)
	}
	return blocks, nil
}

// cacheIndex keeps the blocks of an indexed segment in memory. The caller holds the mutex.
func (r *Store) cacheIndex(segment *recordSegment, blocks []recordBlock) {
	if segment.blocks = blocks; !slices.Contains(r.cachedIndexes, segment) {
		r.cachedIndexes = append(r.cachedIndexes, segment)
	}
	if len(r.cachedIndexes) > maxCachedIndexCount {
		r.cachedIndexes[0].blocks, r.cachedIndexes = nil, r.cachedIndexes[1:]
	}
}
