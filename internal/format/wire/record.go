package wire

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// VersionIndexBits is the width of the part of a key's version below its slot.
const VersionIndexBits = 20

// RecordEntry is what one group keeps of one attempt. The Data of a slot record is
// FormatVersion followed by the entries of the slot's resolved writes, by ascending
// ID. The value of a state.DeferredSpace entry is a record with a single entry.
type RecordEntry struct {
	ID AttemptID
	// VersionIndex is the write version without the slot.
	VersionIndex int
	// Reports holds the group's own report, if another group may ask for it, and in
	// an entry converted from format 1 those of all participants.
	Reports []GroupReport
	// Program is set while the attempt is unresolved. The effects below are then empty.
	Program []byte

	RequestID txn.RequestID // Set if the attempt has an effect.
	Writes    []Write       // In the order of Program.Keys.
	// StoredResult is set in the home group, with the hash of the home partition.
	StoredResult  []byte
	HomePartition uint64
}

// GroupReport is the report of Group.
type GroupReport struct {
	Group int
	Data  txn.Report
}

// Write is the state of a key after an attempt.
type Write struct {
	Key     string
	Value   []byte
	Deleted bool
}

// FindReport returns the report of group, or nil.
func (e *RecordEntry) FindReport(group int) txn.Report {
	for _, report := range e.Reports {
		if report.Group == group {
			return report.Data
		}
	}
	return nil
}

// GetMaxBytes returns an upper bound of the size that AppendRecordEntry adds.
func (e *RecordEntry) GetMaxBytes() int {
	const fixedBytes, itemBytes = 64, 16
	size := fixedBytes + len(e.Program) + len(e.StoredResult)
	for _, report := range e.Reports {
		size += itemBytes + len(report.Data)
	}
	for i := range e.Writes {
		size += itemBytes + len(e.Writes[i].Key) + len(e.Writes[i].Value)
	}
	return size
}

// AppendRecordEntry appends e to a record.
func AppendRecordEntry(data []byte, e *RecordEntry) []byte {
	data = slices.Grow(data, e.GetMaxBytes()) // Growing value by value would leave up to four times the size as garbage.
	data = binary.AppendUvarint(binary.LittleEndian.AppendUint64(data, uint64(e.ID)), uint64(e.VersionIndex))
	data = binary.AppendUvarint(data, uint64(len(e.Reports)))
	for _, report := range e.Reports {
		data = codec.AppendBytes(binary.AppendUvarint(data, uint64(report.Group)), report.Data)
	}
	data = codec.AppendBytes(codec.AppendBytes(data, e.Program), e.StoredResult)
	if len(e.StoredResult) > 0 {
		data = binary.LittleEndian.AppendUint64(data, e.HomePartition)
	}
	data = binary.AppendUvarint(data, uint64(len(e.Writes)))
	for i := range e.Writes {
		if data = codec.AppendBytes(data, e.Writes[i].Key); e.Writes[i].Deleted {
			data = append(data, 1)
		} else {
			data = codec.AppendBytes(append(data, 0), e.Writes[i].Value)
		}
	}
	if len(e.StoredResult)+len(e.Writes) > 0 {
		data = append(data, e.RequestID[:]...)
	}
	return data
}

// DecodeRecord appends the entries of a record of group to entries. They alias data.
func DecodeRecord(entries []RecordEntry, data []byte, layout topology.Layout, group int) ([]RecordEntry, error) {
	if len(data) > 0 && data[0] == legacyFormatVersion {
		return decodeLegacyRecord(entries, data, layout, group)
	}
	var c coder
	if err := c.startDecoding(data, layout, getFormatVersion(data)); err != nil {
		return nil, err
	}
	// The entries share these, so that each costs no allocation of its own.
	var reports []GroupReport
	var writes []Write
	for len(c.Data) > 0 {
		e := RecordEntry{ID: AttemptID(c.ReadFixed64()), VersionIndex: c.ReadIndex(1 << VersionIndexBits)}
		start := len(reports)
		for range c.ReadIndex(layout.GroupCount + 1) {
			reports = append(reports, GroupReport{c.ReadIndex(layout.GroupCount), c.ReadBytes()})
			c.Require(len(reports[len(reports)-1].Data) > 0, "report is empty")
		}
		if e.Reports, e.Program, e.StoredResult = reports[start:], c.ReadBytes(), c.ReadBytes(); len(e.StoredResult) > 0 {
			e.HomePartition = c.ReadFixed64()
		}
		start = len(writes)
		for range c.ReadIndex(len(c.Data) + 1) {
			write := Write{Key: c.ReadString(), Deleted: c.ReadUvarint() != 0}
			if !write.Deleted {
				write.Value = c.ReadBytes()
			}
			writes = append(writes, write)
		}
		if e.Writes = writes[start:]; len(e.StoredResult)+len(e.Writes) > 0 {
			codec.Array(&c.Coder, e.RequestID[:])
		}
		entries = append(entries, e)
	}
	return entries, c.Finish()
}

// NewDeferredKey returns the key of an attempt in state.DeferredSpace.
func NewDeferredKey(ref Ref) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(ref.Slot)), uint64(ref.ID)))
}

// ListDeferredRecords returns entries of state.DeferredSpace as records.
func ListDeferredRecords(entries []state.Entry) []state.SlotRecord {
	records := make([]state.SlotRecord, len(entries))
	for i, entry := range entries {
		records[i] = state.SlotRecord{Slot: state.Slot(binary.BigEndian.Uint64([]byte(entry.Key))), Data: entry.Value}
	}
	return records
}

// OmitSteps returns a pending entry of state.DeferredSpace whose program lacks the last OmittedBytes,
// as txn.Program.GetOmittableBytes permits. An entry without a valid program is returned unchanged.
func OmitSteps(pending state.Entry) state.Entry {
	var program txn.Program
	entries, err := DecodeRecord(nil, pending.Value, topology.Layout{GroupCount: math.MaxUint16}, 0)
	if err != nil || len(entries) != 1 || program.Decode(entries[0].Program, math.MaxUint16) != nil {
		return pending
	}
	entry, size := &entries[0], program.GetOmittableBytes()
	entry.Program = entry.Program[:len(entry.Program)-size]
	pending.Value, pending.OmittedBytes = AppendRecordEntry([]byte{FormatVersion}, entry), int32(size)
	return pending
}

// RecordRequest asks a peer of the same group for the slot records in (After, Through].
type RecordRequest struct {
	After, Through state.Slot
	// MaxBytes is the size at which the answer accepts no further slot.
	MaxBytes int
	// AfterID, unless it is 0, asks for the fragment that follows a Records.ThroughID.
	AfterID AttemptID
}

func (*RecordRequest) getKind() messageKind { return kindRecordRequest }

func (m *RecordRequest) code(c *coder) {
	c.codeSlot(&m.After)
	c.codeSlot(&m.Through)
	codec.Uvarint(&c.Coder, &m.MaxBytes)
	codec.Uvarint(&c.Coder, &m.AfterID)
}

// Records is a part of the answer to a RecordRequest. It has everything in (After, Through], or
// Compacted if the sender cannot supply that.
type Records struct {
	After, Through state.Slot
	Compacted      bool
	// Records ascends by slot. A slot has a further element for each attempt that the
	// sender deferred.
	Records []state.SlotRecord
	// More is set if another part follows.
	More bool
	// A fragment has the entries of slot After+1 with IDs in (AfterID, ThroughID], and Through equal to After.
	// In the last one, Through is that slot and ThroughID is 0.
	AfterID, ThroughID AttemptID
}

func (*Records) getKind() messageKind { return kindRecords }

func (m *Records) code(c *coder) {
	c.codeSlot(&m.After)
	c.codeSlot(&m.Through)
	codec.Bool(&c.Coder, &m.Compacted)
	codec.Length(&c.Coder, &m.Records)
	for i := range m.Records {
		c.codeSlot(&m.Records[i].Slot)
		codec.Bytes(&c.Coder, &m.Records[i].Data)
	}
	codec.Bool(&c.Coder, &m.More)
	codec.Uvarint(&c.Coder, &m.AfterID)
	codec.Uvarint(&c.Coder, &m.ThroughID)
}
