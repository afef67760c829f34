package votelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/state"
)

const chunkHeaderBytes = 24

// chunkHeader precedes the compressed data in the body of a log frame.
type chunkHeader struct {
	sequence       uint64
	oldestSequence uint64 // Of the chunks that are retained once this one is durable.
	maxSlot        state.Slot
}

func (h chunkHeader) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, h.sequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, h.oldestSequence)
	return binary.LittleEndian.AppendUint64(buffer, uint64(h.maxSlot))
}

// scanSegment sets the segment's salt and returns every intact chunk in data,
// including those after a damaged range and those of an earlier use of the file.
// The salt keeps a user's value that imitates a frame from being taken for one.
func scanSegment(segment *logSegment, data []byte) ([]chunkLocation, error) {
	header, err := frame.Decode(data, 0)
	if err == nil && len(header) != saltBytes {
		err = fmt.Errorf("segment header has %d bytes, expected %d", len(header), saltBytes)
	}
	if err != nil {
		return nil, frame.NewCorruptionError(segment.path, 0, err)
	}
	segment.salt = binary.LittleEndian.Uint32(header)
	var chunks []chunkLocation
	for offset := segmentHeaderBytes; offset < len(data); {
		distance := bytes.Index(data[offset:], []byte(frame.Magic))
		if distance < 0 {
			break
		}
		offset += distance
		body, err := frame.Decode(data[offset:], segment.salt)
		if err != nil || len(body) < chunkHeaderBytes {
			offset++
			continue
		}
		size := frame.HeaderBytes + len(body)
		chunks = append(chunks, chunkLocation{
			chunkHeader{binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[8:]), state.Slot(binary.LittleEndian.Uint64(body[16:]))},
			segment, int64(offset), int64(size),
		})
		offset += size
	}
	return chunks, nil
}

// selectRetainedChunks returns the newest chunk and those that it retains. A
// chunk is written only after its predecessor is durable, so a missing one is
// corruption, whereas a torn last write leaves no intact later chunk.
func selectRetainedChunks(chunks []chunkLocation) ([]chunkLocation, error) {
	if len(chunks) == 0 {
		return nil, nil
	}
	slices.SortFunc(chunks, func(a, b chunkLocation) int { return cmp.Compare(a.sequence, b.sequence) })
	first := len(chunks) - 1
	for oldest := chunks[first].oldestSequence; chunks[first].sequence > oldest; first-- {
		if first == 0 || chunks[first-1].sequence != chunks[first].sequence-1 {
			return nil, newMissingChunkError(chunks[:first], &chunks[first])
		}
	}
	return slices.Clone(chunks[first:]), nil
}

func newMissingChunkError(earlier []chunkLocation, next *chunkLocation) error {
	path, offset := next.segment.path, int64(segmentHeaderBytes)
	if len(earlier) > 0 {
		previous := &earlier[len(earlier)-1]
		if next.offset == segmentHeaderBytes || previous.segment == next.segment && previous.offset < next.offset {
			path, offset = previous.segment.path, previous.getEnd()
		}
	}
	return frame.NewCorruptionError(path, offset, fmt.Errorf("vote log chunk %d is damaged or missing", next.sequence-1))
}

// reconcileInventory returns an error if the log has lost more than its last chunk.
// intactChunks is in order, and ends with the retained chunks.
func (l *Log) reconcileInventory(intactChunks []chunkLocation) error {
	required, lastSequence, path, offset := l.pool.inventory, uint64(0), l.disk.PathJoin(l.pool.directory, "*.log"), int64(segmentHeaderBytes)
	if len(l.chunks) > 0 {
		last := &l.chunks[len(l.chunks)-1]
		lastSequence, path, offset = last.sequence, last.segment.path, last.getEnd()
	}
	if expected := required.GetContents().LogSequence; lastSequence+1 < expected {
		return frame.NewCorruptionError(path, offset, fmt.Errorf("the vote log ends with chunk %d, but chunk %d was durable", lastSequence, expected))
	}
	required.UpdateContents(func(contents *inventory.Contents) {
		if contents.LogSequence = lastSequence; required.WasMissing {
			// A chunk was deleted only after its slots were durable.
			for _, deleted := range intactChunks[:len(intactChunks)-len(l.chunks)] {
				contents.DurableSlot = max(contents.DurableSlot, deleted.maxSlot)
			}
		}
	})
	return nil
}

func (l *Log) recoverChunks() error {
	var chunks []chunkLocation
	for _, segment := range l.pool.segments {
		data, err := l.disk.ReadFileRange(segment.path, 0, segment.size)
		if err != nil {
			return err
		}
		found, err := scanSegment(segment, data)
		if err != nil {
			return err
		}
		chunks = append(chunks, found...)
	}
	var err error
	if l.chunks, err = selectRetainedChunks(chunks); err != nil {
		return err
	}
	if err := l.reconcileInventory(chunks); err != nil || len(l.chunks) == 0 {
		return err
	}
	// The last chunk may exist only in the page cache, even marked clean if its sync failed.
	last := &l.chunks[len(l.chunks)-1]
	l.nextSequence = last.sequence + 1
	encoded, err := last.readFrame()
	if err != nil {
		return frame.NewCorruptionError(last.segment.path, last.offset, err)
	}
	return last.segment.writeDurably(l.disk, encoded, last.offset)
}
