package storage

import (
	"encoding/binary"
	"errors"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/state"
)

var errRecordBlock = errors.New("record block is malformed")

// readRecords holds no lock while it reads files, so it never delays Apply. A
// concurrent deletion or reuse is detected afterwards, by the compacted slot.
func (r *recordStore) readRecords(read *state.RecordRead) error {
	var records []state.SlotRecord
	var err error
	through, byteCount := read.Through, 0
	for after := read.After; after < through; {
		var block []state.SlotRecord
		if block, err = r.readBlockAfter(after); len(block) == 0 {
			break
		}
		for _, record := range block {
			if record.Slot > after && record.Slot <= through {
				records = append(records, record)
				if byteCount += len(record.Data); byteCount >= read.MaxBytes {
					through = record.Slot
				}
			}
		}
		after = block[len(block)-1].Slot
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if read.Compacted = read.After < r.compactedSlot; read.Compacted {
		return nil
	}
	if err == nil {
		read.Records, read.Through = append(read.Records, records...), through
	}
	return err
}

// readBlockAfter returns the block with the first retained record above after,
// or nothing if there is none or if after is compacted.
func (r *recordStore) readBlockAfter(after state.Slot) ([]state.SlotRecord, error) {
	r.mutex.Lock()
	index := sort.Search(len(r.segments), func(i int) bool { return r.segments[i].LastSlot > after })
	if index == len(r.segments) || after < r.compactedSlot {
		r.mutex.Unlock()
		return nil, nil
	}
	segment := r.segments[index]
	extent, blocks := segment.recordExtent, segment.blocks
	r.mutex.Unlock()

	if blocks == nil {
		var err error
		if blocks, err = r.indexSegment(extent); err != nil {
			return nil, err
		}
		r.mutex.Lock()
		segment.blocks = blocks
		r.mutex.Unlock()
	}
	block := blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].lastSlot > after })]
	frame, err := r.disk.readFileRange(r.getPath(extent), block.offset, block.size)
	if err != nil {
		return nil, err
	}
	records, err := decodeRecordBlock(frame)
	if err != nil {
		return nil, newCorruptionError(r.getPath(extent), block.offset, err)
	}
	return records, nil
}

func (r *recordStore) indexSegment(extent recordExtent) ([]recordBlock, error) {
	data, err := r.disk.readFileRange(r.getPath(extent), 0, extent.Bytes)
	if err != nil {
		return nil, err
	}
	var blocks []recordBlock
	var block recordBlock
	for offset := int64(0); offset < extent.Bytes; offset += block.size {
		body, err := decodeRecordFrame(data[offset:])
		if err != nil {
			return nil, newCorruptionError(r.getPath(extent), offset, err)
		}
		block = recordBlock{state.Slot(byteOrder.Uint64(body)), offset, int64(frameHeaderBytes + len(body))}
		blocks = append(blocks, block)
	}
	if block.lastSlot != extent.LastSlot {
		return nil, newCorruptionError(r.getPath(extent), block.offset, errRecordBlock)
	}
	return blocks, nil
}

// decodeRecordFrame returns a block's body: its last slot, then the compressed records.
func decodeRecordFrame(data []byte) ([]byte, error) {
	body, err := decodeFrame(data, 0)
	if err == nil && len(body) < 8 {
		return nil, errRecordBlock
	}
	return body, err
}

func decodeRecordBlock(frame []byte) ([]state.SlotRecord, error) {
	body, err := decodeRecordFrame(frame)
	if err != nil {
		return nil, err
	}
	plain, err := s2.Decode(nil, body[8:])
	if err != nil {
		return nil, err
	}
	var records []state.SlotRecord
	for len(plain) > 0 {
		slot, slotBytes := binary.Uvarint(plain)
		if slotBytes <= 0 {
			return nil, errRecordBlock
		}
		length, lengthBytes := binary.Uvarint(plain[slotBytes:])
		if lengthBytes <= 0 || length > uint64(len(plain)-slotBytes-lengthBytes) {
			return nil, errRecordBlock
		}
		plain = plain[slotBytes+lengthBytes:]
		records = append(records, state.SlotRecord{Slot: state.Slot(slot), Data: plain[:length:length]})
		plain = plain[length:]
	}
	return records, nil
}
