package storage

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	indexNameFormat     = "%020d-%d-%d-%d.idx"
	markerNameFormat    = "%020d.deleted"
	indexEntryBytes     = 16
	maxCachedIndexCount = 16
)

var recordFileNamePattern = regexp.MustCompile(`^\d{20}[-\d]*\.(rec|rec\.free|idx|deleted)$`)

// recordExtent is the valid prefix of a record file, which holds all records of
// the slots in (AfterSlot, LastSlot]. Bytes after it belong to batches that a
// crash discarded, or to an earlier use of the file.
type recordExtent struct {
	AfterSlot state.Slot `json:"after_slot"`
	FirstSlot state.Slot `json:"first_slot"`
	LastSlot  state.Slot `json:"last_slot"`
	Bytes     int64      `json:"bytes"`
}

// recordBlock describes one frame, which begins at the end of the previous one.
type recordBlock struct {
	lastSlot state.Slot
	end      int64
}

func (e recordExtent) getFileName() string { return fmt.Sprintf("%020d.rec", e.FirstSlot) }

// getIndexName encodes the extent, so that a start lists the directory and opens no file.
func (e recordExtent) getIndexName() string {
	return fmt.Sprintf(indexNameFormat, e.FirstSlot, e.LastSlot, e.AfterSlot, e.Bytes)
}

func parseIndexName(name string) (e recordExtent, ok bool) {
	_, err := fmt.Sscanf(name, indexNameFormat, &e.FirstSlot, &e.LastSlot, &e.AfterSlot, &e.Bytes)
	return e, err == nil && name == e.getIndexName()
}

func getMarkerName(slot state.Slot) string { return fmt.Sprintf(markerNameFormat, slot) }

// parseMarkerName returns 0 for the name of any other file.
func parseMarkerName(name string) (slot state.Slot) {
	if _, err := fmt.Sscanf(name, markerNameFormat, &slot); err != nil {
		return 0
	}
	return slot
}

// writeMarker durably states that the records up to slot may be absent although the metadata needs
// them. The marker is an empty file, so it takes no space.
func (r *recordStore) writeMarker(slot state.Slot) error {
	previous := r.markerSlot
	if slot <= previous {
		return nil
	}
	file, err := r.disk.Create(r.getPath(getMarkerName(slot)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	r.markerSlot = slot
	if err := errors.Join(file.Close(), r.disk.syncDirectory(r.directory)); err != nil || previous == 0 {
		return err
	}
	return r.disk.Remove(r.getPath(getMarkerName(previous)))
}

// writeIndex does not sync the file: only its name must be durable, and loadIndex recomputes lost contents.
func (r *recordStore) writeIndex(extent recordExtent, blocks []recordBlock) error {
	frame := startFrame(make([]byte, frameHeaderBytes+len(blocks)*indexEntryBytes))
	for _, block := range blocks {
		frame = byteOrder.AppendUint64(byteOrder.AppendUint64(frame, uint64(block.lastSlot)), uint64(block.end))
	}
	file, err := r.disk.Create(r.getPath(extent.getIndexName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(blocks) > 0 { // A start must need no space.
		_, err = file.Write(finishFrame(frame, 0))
	}
	return errors.Join(err, file.Close())
}

// loadIndex reads the index file, or scans the record file if that does not describe extent.
func (r *recordStore) loadIndex(extent recordExtent) ([]recordBlock, error) {
	var blocks []recordBlock
	body, _ := r.disk.readFrameFile(r.getPath(extent.getIndexName()))
	for ; len(body) >= indexEntryBytes; body = body[indexEntryBytes:] {
		blocks = append(blocks, recordBlock{state.Slot(byteOrder.Uint64(body)), int64(byteOrder.Uint64(body[8:]))})
	}
	if len(blocks) > 0 && blocks[len(blocks)-1] == (recordBlock{extent.LastSlot, extent.Bytes}) {
		return blocks, nil
	}
	return r.scanBlocks(extent)
}

func (r *recordStore) scanBlocks(extent recordExtent) (blocks []recordBlock, _ error) {
	path := r.getPath(extent.getFileName())
	data, err := r.disk.readFileRange(path, 0, extent.Bytes)
	if err != nil {
		return nil, err
	}
	var block recordBlock
	for block.end < extent.Bytes {
		body, err := decodeRecordFrame(data[block.end:])
		if err != nil {
			return nil, newCorruptionError(path, block.end, err)
		}
		next := recordBlock{state.Slot(byteOrder.Uint64(body)), block.end + int64(frameHeaderBytes+len(body))}
		// The checksum of a frame does not cover its position.
		if next.lastSlot < max(block.lastSlot+1, extent.FirstSlot) {
			return nil, newCorruptionError(path, block.end, errRecordBlock)
		}
		block, blocks = next, append(blocks, next)
	}
	if block.lastSlot != extent.LastSlot {
		return nil, newCorruptionError(path, block.end, errRecordBlock)
	}
	return blocks, nil
}

// cacheIndex keeps the blocks of an indexed segment in memory. The caller holds the mutex.
func (r *recordStore) cacheIndex(segment *recordSegment, blocks []recordBlock) {
	if segment.blocks = blocks; !slices.Contains(r.cachedIndexes, segment) {
		r.cachedIndexes = append(r.cachedIndexes, segment)
	}
	if len(r.cachedIndexes) > maxCachedIndexCount {
		r.cachedIndexes[0].blocks, r.cachedIndexes = nil, r.cachedIndexes[1:]
	}
}
