package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/state"
)

var errRecordBlock = errors.New("record block is malformed")

// ReadRecords holds no lock while it reads files, so it never delays Apply. A
// concurrent deletion or reuse is detected afterwards, by the compacted slot.
func (r *Store) ReadRecords(read *state.RecordRead) error {
	var records []state.SlotRecord
	var err error
	through, byteCount := read.Through, 0
	for after := read.After; after < through; {
		var span []state.SlotRecord
		if span, err = r.readSpan(after, through, read.MaxBytes-byteCount); len(span) == 0 {
			break
		}
		for _, record := range span {
			if record.Slot > after && record.Slot <= through {
				records = append(records, record)
				if byteCount += len(record.Data); byteCount >= read.MaxBytes {
					through = record.Slot
				}
			}
		}
		after = span[len(span)-1].Slot
	}
	if read.Compacted = read.After < r.GetCompactedSlot(); read.Compacted {
		return nil
	}
	if err == nil {
		read.Records, read.Through = append(read.Records, records...), through
	}
	return err
}

// findSegment returns a copy of the segment with the first retained record above
// after, with its blocks. They are nil if there is none or if after is compacted.
func (r *Store) findSegment(after state.Slot) (found recordSegment, err error) {
	r.mutex.Lock()
	index := sort.Search(len(r.segments), func(i int) bool { return r.segments[i].LastSlot > after })
	if index == len(r.segments) || after < r.compactedSlot {
		r.mutex.Unlock()
		return found, nil
	}
	segment := r.segments[index]
	found = *segment
	r.mutex.Unlock()
	if found.blocks != nil {
		return found, nil
	}
	if found.blocks, err = r.loadIndex(found.RecordExtent); err == nil {
		r.mutex.Lock()
		r.cacheIndex(segment, found.blocks)
		r.mutex.Unlock()
	}
	return found, err
}

// MeasureRecordsAfter returns the size of the blocks that hold a record above after.
func (r *Store) MeasureRecordsAfter(after state.Slot) (byteCount int64, _ error) {
	first, err := r.findSegment(after)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range r.segments {
		if segment.LastSlot > after {
			byteCount += segment.Bytes
		}
	}
	_, start := findBlock(first.blocks, after)
	return max(byteCount-start, 0), err
}

// FindLastBlocks returns the slot after which the records of the last blockCount blocks begin, or of all blocks of the last file.
func (r *Store) FindLastBlocks(blockCount int) (after state.Slot, _ error) {
	r.mutex.Lock()
	lastSlot := r.getLastSlot()
	r.mutex.Unlock()
	segment, err := r.findSegment(max(lastSlot, 1) - 1)
	if len(segment.blocks) > blockCount {
		return segment.blocks[len(segment.blocks)-blockCount-1].lastSlot, err
	}
	return segment.AfterSlot, err
}

// GetUnrecordedSlot returns the last slot up to through before which the store has never had a record, or 0 if it has deleted any.
func (r *Store) GetUnrecordedSlot(through state.Slot) state.Slot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.compactedSlot > 0:
		return 0
	case len(r.segments) > 0:
		return min(through, r.segments[0].FirstSlot-1)
	}
	return through
}

// findBlock returns the index and the file offset of the first of blocks that has a record above after.
func findBlock(blocks []recordBlock, after state.Slot) (index int, start int64) {
	if index = sort.Search(len(blocks), func(i int) bool { return blocks[i].lastSlot > after }); index > 0 {
		start = blocks[index-1].end
	}
	return index, start
}

// readSpan returns the records of consecutive blocks of one file, with one read. It begins
// with the first retained record above after, and ends once it reaches through, or once
// the stored size or the decoded size of the records above after reaches maxBytes.
func (r *Store) readSpan(after, through state.Slot, maxBytes int) (records []state.SlotRecord, err error) {
	segment, err := r.findSegment(after)
	blocks := segment.blocks
	if blocks == nil {
		return nil, err
	}
	first, start := findBlock(blocks, after)
	last := first
	for last+1 < len(blocks) && blocks[last].lastSlot < through && blocks[last].end-start < int64(maxBytes) {
		last++
	}
	path, data := r.getPath(getFileName(segment.RecordExtent)), make([]byte, blocks[last].end-start)
	file, err := r.disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if count, err := file.ReadAt(data, start); count < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", len(data), start, path, err)
	}
	offset, decodedBytes := start, 0
	for _, block := range blocks[first : last+1] {
		earlierCount := len(records)
		if records, err = appendDecodedBlock(records, data[offset-start:block.end-start], block.lastSlot); err != nil {
			return nil, frame.NewCorruptionError(path, offset, err)
		}
		for _, record := range records[earlierCount:] {
			if record.Slot > after {
				decodedBytes += len(record.Data)
			}
		}
		if offset = block.end; decodedBytes >= maxBytes {
			break
		}
	}
	if segment.indexed && offset == blocks[len(blocks)-1].end {
		// A catch-up has read to the end. Dropping each span would also discard the readahead.
		disk.DropCachedPages(file)
	}
	return records, nil
}

// decodeRecordFrame returns a block's body: its last slot, then the compressed records.
func decodeRecordFrame(data []byte) ([]byte, error) {
	body, err := frame.Decode(data, 0)
	if err == nil && len(body) < 8 {
		return nil, errRecordBlock
	}
	return body, err
}

func appendDecodedBlock(records []state.SlotRecord, frame []byte, lastSlot state.Slot) ([]state.SlotRecord, error) {
	body, err := decodeRecordFrame(frame)
	if err != nil {
		return nil, err
	}
	if state.Slot(binary.LittleEndian.Uint64(body)) != lastSlot {
		return nil, errRecordBlock
	}
	plain, err := s2.Decode(nil, body[8:])
	if err != nil {
		return nil, err
	}
	return AppendDecodedRecords(records, plain)
}

// AppendDecodedRecords decodes the output of AppendSlotRecord. The records alias plain.
func AppendDecodedRecords(records []state.SlotRecord, plain []byte) ([]state.SlotRecord, error) {
	for len(plain) > 0 {
		slot, slotBytes := binary.Uvarint(plain)
		if slotBytes <= 0 {
			return nil, errRecordBlock
		}
		data, rest, ok := frame.CutLengthPrefixed(plain[slotBytes:])
		if !ok {
			return nil, errRecordBlock
		}
		records, plain = append(records, state.SlotRecord{Slot: state.Slot(slot), Data: data}), rest
	}
	return records, nil
}
