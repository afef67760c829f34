package wire

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// The varint of flags with which an entry begins. Those of a trade fit one byte.
// The doc comment of package records lists the fields that they select.
const (
	entryHasFullID = 1 << iota
	entryHasVersionIndex
	entryHasReports
	entryHasResult
	entryHasHomePartition // Otherwise it is that of the first write.
	entryHasProgram
	entryIsInstall
	entryFlagLimit
)

// The flags below the group of a report.
const (
	reportHasSuccessor = 1 << iota
	reportOmitsWord    // See recordContext.sharedWord.
	reportFlagBits     = iota
)

const (
	// maxIDDistance is the greatest distance from the previous ID that an entry states instead of its own.
	maxIDDistance = 1 << 28
	// These bytes of an evaluated report hold its write version without the lowest 7 bits, which is equal for most of a slot.
	sharedStart, sharedEnd = 2, 10
	// maxRebuiltBytes bounds a report that the decoder must copy.
	maxRebuiltBytes = 1 << 10
	// The bounds of the prefix that a key takes from the one before. The upper one limits how far a record expands.
	minSharedKeyBytes, maxSharedKeyBytes = 4, 127
	resultKeyBytes                       = len(txn.RequestID{}) + 8
)

// recordContext is what the entries of a record take from earlier ones.
type recordContext struct {
	previousID AttemptID
	// sharedWord holds the bytes from sharedStart to sharedEnd of the last report that has them.
	sharedWord uint64
}

// RecordEncoder encodes one record. The zero value is ready for use.
type RecordEncoder struct {
	// Version is that of the record. The default is MinVersion.
	Version int
	recordContext
	isStarted bool
}

// EncodeRecord returns the record of version that holds entries.
func EncodeRecord(version int, entries ...RecordEntry) (data []byte) {
	if len(entries) == 0 {
		return []byte{limitVersion(version)}
	}
	encoder := RecordEncoder{Version: version}
	for i := range entries {
		data = encoder.AppendEntry(data, &entries[i])
	}
	return data
}

// getMaxBytes returns an upper bound of the size that AppendEntry adds.
func (e *RecordEntry) getMaxBytes() int {
	const fixedBytes, itemBytes = 64, 20
	size := fixedBytes + len(e.Program) + len(e.StoredResult) + 2*len(e.Groups)
	for _, report := range e.Reports {
		size += itemBytes + len(report.Data)
	}
	for i := range e.Writes {
		size += itemBytes + len(e.Writes[i].Key) + len(e.Writes[i].Value)
	}
	return size
}

func (r *RecordEncoder) getFlags(e *RecordEntry) (flags byte) {
	if e.ID-r.previousID > maxIDDistance {
		flags |= entryHasFullID
	}
	if e.VersionIndex != 0 {
		flags |= entryHasVersionIndex
	}
	if len(e.Reports) > 0 {
		flags |= entryHasReports
	}
	if len(e.StoredResult) > 0 {
		if flags |= entryHasResult; !e.IsFirstWriteHome {
			flags |= entryHasHomePartition
		}
	}
	if len(e.Program) > 0 {
		flags |= entryHasProgram
	}
	if e.IsInstall {
		flags |= entryIsInstall
	}
	return flags
}

// AppendEntry appends e, and before the first entry the record's version, to data.
func (r *RecordEncoder) AppendEntry(data []byte, e *RecordEntry) []byte {
	data = slices.Grow(data, e.getMaxBytes()) // Growing value by value would leave up to four times the size as garbage.
	if !r.isStarted {
		data, r.isStarted = append(data, limitVersion(r.Version)), true
	}
	flags := r.getFlags(e)
	if data = append(data, flags); flags&entryHasFullID != 0 {
		data = binary.LittleEndian.AppendUint64(data, uint64(e.ID))
	} else {
		data = binary.AppendUvarint(data, uint64(e.ID-r.previousID))
	}
	if r.previousID = e.ID; e.VersionIndex != 0 {
		data = binary.AppendUvarint(data, uint64(e.VersionIndex))
	}
	data = binary.AppendUvarint(data, uint64(len(e.Groups)))
	for _, group := range e.Groups {
		data = binary.AppendUvarint(data, uint64(group))
	}
	data = appendWrites(r.appendReports(data, e), e, r.Version >= Version6)
	if len(e.StoredResult) > 0 {
		data = append(codec.AppendBytes(data, e.StoredResult), e.RequestID[:]...)
	}
	if flags&entryHasHomePartition != 0 {
		data = binary.LittleEndian.AppendUint64(data, e.HomePartition)
	}
	if len(e.Program) > 0 {
		data = codec.AppendBytes(data, e.Program)
	}
	return data
}

func (r *RecordEncoder) appendReports(data []byte, e *RecordEntry) []byte {
	for i, report := range e.Reports {
		header, stored := uint64(report.Group)<<reportFlagBits, []byte(report.Data)
		if i < len(e.Reports)-1 {
			header |= reportHasSuccessor
		}
		if len(stored) >= sharedEnd {
			word := binary.LittleEndian.Uint64(stored[sharedStart:])
			if word == r.sharedWord && len(stored) <= maxRebuiltBytes {
				data = append(binary.AppendUvarint(data, header|reportOmitsWord), stored[0], stored[1])
				data = codec.AppendBytes(data, stored[sharedEnd:])
				continue
			}
			r.sharedWord = word
		}
		data = codec.AppendBytes(binary.AppendUvarint(data, header), stored)
	}
	return data
}

// countSharedBytes returns the length of the common prefix within the whole words of both keys, or 0 if that is less than minSharedKeyBytes.
func countSharedBytes(key, previous string) (count int) {
	for limit := min(len(key), len(previous), maxSharedKeyBytes); count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64([]byte(key[count:])) ^ binary.LittleEndian.Uint64([]byte(previous[count:])); difference != 0 {
			count += bits.TrailingZeros64(difference) / 8
			break
		}
	}
	if count < minSharedKeyBytes {
		return 0
	}
	return count
}

func appendWrites(data []byte, e *RecordEntry, hasPriorHashes bool) []byte {
	data, previous := binary.AppendUvarint(data, uint64(len(e.Writes))), ""
	for i := range e.Writes {
		write := &e.Writes[i]
		sharedBytes := countSharedBytes(write.Key, previous)
		if data = binary.AppendUvarint(data, uint64(len(write.Key)-sharedBytes)<<1|uint64(min(sharedBytes, 1))); sharedBytes > 0 {
			data = append(data, byte(sharedBytes))
		}
		if data, previous = append(data, write.Key[sharedBytes:]...), write.Key; write.Deleted {
			data = append(data, 0)
		} else {
			data = append(binary.AppendUvarint(data, uint64(len(write.Value))+1), write.Value...)
		}
		if e.IsInstall {
			data = append(binary.AppendUvarint(data, write.Version), byte(write.Space))
		}
		if hasPriorHashes {
			data = binary.LittleEndian.AppendUint16(data, write.PriorHash)
		}
	}
	return data
}

// recordDecoder holds the memory that the entries of a record share, so that each costs no allocation of its own.
type recordDecoder struct {
	codec.Coder
	recordContext
	groups  slab[uint16]
	reports slab[GroupReport]
	writes  slab[Write]
	bytes   slab[byte]

	entryCount     int
	hasPriorHashes bool
}

// DecodeRecord appends the entries of a record of group, in any format, to entries. They may alias data.
// Only format 1 depends on layout, by its initial groups.
func DecodeRecord(entries []RecordEntry, data []byte, layout topology.Layout, group int) ([]RecordEntry, error) {
	switch version, err := getFormatVersion(data); {
	case err != nil:
		return nil, err
	case version == legacyFormatVersion:
		return decodeLegacyRecord(entries, data[1:], layout, group)
	case version < firstExtensibleVersion:
		return decodeRecordOfFormat3(entries, data[1:])
	}
	d := recordDecoder{Coder: codec.NewDecoder(data[1:])}
	d.hasPriorHashes = data[0] >= Version6
	for len(d.Data) > 0 {
		if len(entries) == cap(entries) {
			entries = slices.Grow(entries, d.estimateEntryCount(len(data)))
		}
		entries = append(entries, RecordEntry{})
		d.readEntry(&entries[len(entries)-1])
		d.entryCount++
	}
	return entries, d.Finish()
}

// estimateEntryCount extrapolates the entries so far to the rest of a record of recordBytes, and sizes the slabs for that.
func (d *recordDecoder) estimateEntryCount(recordBytes int) int {
	const maxCount = 1024
	count := min(1+d.entryCount*len(d.Data)/(recordBytes-len(d.Data)), maxCount)
	d.groups.allocationCount, d.reports.allocationCount, d.writes.allocationCount, d.bytes.allocationCount = count/2, count/2, count/2, count
	return count
}

func (d *recordDecoder) readEntry(e *RecordEntry) {
	flags := d.ReadUvarint()
	if flags >= entryFlagLimit {
		d.Fail(fmt.Errorf("record entry has the flags %#x: %w", flags, txn.ErrLaterFormat))
		return
	}
	if flags&entryHasFullID != 0 {
		e.ID = AttemptID(d.ReadFixed64())
	} else {
		e.ID = d.previousID + AttemptID(d.ReadIndex(maxIDDistance+1))
	}
	if d.previousID, e.IsInstall = e.ID, flags&entryIsInstall != 0; flags&entryHasVersionIndex != 0 {
		e.VersionIndex = d.ReadIndex(1 << VersionIndexBits)
	}
	if count := d.ReadIndex(len(d.Data) + 1); count > 0 {
		e.Groups = d.groups.allocate(count)
	}
	for i := range e.Groups {
		e.Groups[i] = uint16(d.ReadIndex(topology.MaxNodeCount))
	}
	if flags&entryHasReports != 0 {
		d.readReports(e)
	}
	if d.readWrites(e); flags&entryHasResult != 0 {
		e.StoredResult = d.ReadBytes()
		codec.Array(&d.Coder, e.RequestID[:])
		d.Require(len(e.StoredResult) > 0 && (len(e.Writes) > 0 || flags&entryHasHomePartition != 0), "stored result is empty or lacks its partition")
		if flags&entryHasHomePartition != 0 {
			e.HomePartition = d.ReadFixed64()
		} else if !d.HasFailed() {
			e.HomePartition, e.IsFirstWriteHome = e.Writes[0].GetPartition(), true
		}
	}
	if flags&entryHasProgram != 0 {
		e.Program = d.ReadBytes()
	}
}

func (d *recordDecoder) readReports(e *RecordEntry) {
	e.Reports = d.reports.allocate(1)[:0]
	for header := reportHasSuccessor; header&reportHasSuccessor != 0; {
		header = d.ReadIndex(topology.MaxNodeCount << reportFlagBits)
		var data []byte
		if header&reportOmitsWord != 0 {
			var head [sharedEnd]byte
			codec.Array(&d.Coder, head[:sharedStart])
			binary.LittleEndian.PutUint64(head[sharedStart:], d.sharedWord)
			data = d.joinBytes(head[:], d.ReadBytes())
		} else if data = d.ReadBytes(); len(data) >= sharedEnd {
			d.sharedWord = binary.LittleEndian.Uint64(data[sharedStart:])
		}
		d.Require(len(data) > 0, "report is empty")
		e.Reports = append(e.Reports, GroupReport{header >> reportFlagBits, data})
	}
}

func (d *recordDecoder) joinBytes(head, tail []byte) []byte {
	joined := d.bytes.allocate(len(head) + len(tail))
	copy(joined[copy(joined, head):], tail)
	return joined
}

func (d *recordDecoder) readWrites(e *RecordEntry) {
	if count := d.ReadIndex(len(d.Data)/2 + 1); count > 0 {
		e.Writes = d.writes.allocate(count)
	}
	var key []byte
	for i := range e.Writes {
		header, sharedBytes := d.ReadIndex(2*len(d.Data)+2), 0
		if header&1 != 0 {
			sharedBytes = d.ReadIndex(min(len(key), maxSharedKeyBytes) + 1)
		}
		if suffix := d.TakeBytes(header >> 1); sharedBytes > 0 {
			key = d.joinBytes(key[:sharedBytes], suffix)
		} else {
			key = suffix
		}
		write, valueHeader := &e.Writes[i], d.ReadIndex(len(d.Data)+2)
		write.Key, write.Value, write.Deleted = codec.AliasString(key), d.TakeBytes(max(valueHeader-1, 0)), valueHeader == 0
		if e.IsInstall {
			write.Version, write.Space = d.ReadUvarint(), state.Space(d.ReadIndex(int(state.ResultSpace)+1))
			d.Require(write.Space == state.DataSpace || len(key) == resultKeyBytes, "key of an installed result has the wrong length")
		}
		if d.hasPriorHashes {
			var hash [2]byte
			codec.Array(&d.Coder, hash[:])
			write.PriorHash = binary.LittleEndian.Uint16(hash[:])
		}
	}
}
