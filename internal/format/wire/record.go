package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// VersionIndexBits is the width of the part of a key's version below its slot.
const VersionIndexBits = txn.VersionIndexBits

// RecordEntry is what one group keeps of one attempt. The Data of a slot record is
// its version followed by the entries of the slot's resolved writes, by ascending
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

	// Groups lists the participants, the home group first. Each of them has an entry with this slot and ID,
	// unless it has excluded the attempt, which then has no effect. It is empty in a record before format 5.
	Groups []uint16
	Writes []Write // In the order of Program.Keys.
	// StoredResult is set in the home group if the attempt was evaluated, whether or not it committed.
	// RequestID and HomePartition, a hash, are meaningful only with it.
	StoredResult  []byte
	RequestID     txn.RequestID
	HomePartition uint64
	// IsFirstWriteHome may be set if Writes[0] is in HomePartition, which the encoding then omits.
	IsFirstWriteHome bool
	// IsInstall is set if any of Writes is installed.
	IsInstall bool
}

// GroupReport is the report of Group.
type GroupReport struct {
	Group int
	Data  txn.Report
}

// Write is the state of a key after an attempt.
type Write struct {
	Key   string
	Value []byte
	// Version and Space are set only in an installed write. Any other has the version of its entry.
	Version uint64
	Space   state.Space
	Deleted bool
	// PriorHash covers the state that the write has replaced, or is 0 if that is unknown. Records have it from Version6 on.
	PriorHash uint16
}

// NewInstalledWrite returns the write of a shard's move that leaves key in the state after.
func NewInstalledWrite(space state.Space, key string, after txn.KeyState) Write {
	return Write{Key: key, Value: after.Value, Version: max(after.Version, 1), Space: space, Deleted: after.Version == 0}
}

// IsInstalled reports whether the write belongs to a shard's move, and so is no user's.
func (w *Write) IsInstalled() bool { return w.Version != 0 }

// GetPartition returns the hash of the partition that holds the key.
func (w *Write) GetPartition() uint64 {
	if w.Space == state.ResultSpace {
		_, homePartition := txn.ParseResultKey(w.Key)
		return homePartition
	}
	return topology.HashPartition(w.Key)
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

// GetWriteVersion returns the version of the key after write, an element of Writes, if the entry is of slot.
func (e *RecordEntry) GetWriteVersion(slot state.Slot, write *Write) uint64 {
	switch {
	case write.Deleted:
		return 0
	case write.Version != 0:
		return write.Version
	}
	return uint64(slot)<<VersionIndexBits | uint64(e.VersionIndex)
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
	entries, err := DecodeRecord(nil, pending.Value, topology.Layout{}, 0)
	if err != nil || len(entries) != 1 || program.Decode(entries[0].Program) != nil {
		return pending
	}
	entry, size := &entries[0], program.GetOmittableBytes()
	entry.Program = entry.Program[:len(entry.Program)-size]
	pending.Value, pending.OmittedBytes = EncodeRecord(int(pending.Value[0]), *entry), int32(size)
	return pending
}

// RecordRequest asks a peer of the same group for the slot records in (After, Through].
type RecordRequest struct {
	After, Through state.Slot
	// MaxBytes is the size at which the answer accepts no further slot.
	MaxBytes int
	// AfterID, unless it is 0, asks for the fragment that follows a Records.ThroughID.
	AfterID AttemptID
	// IsFromLog asks for the records in the receiver's vote log instead of its store. IsForLog is repeated in the answer.
	IsFromLog, IsForLog bool
}

func (*RecordRequest) getKind() messageKind { return kindRecordRequest }

func (m *RecordRequest) code(c *coder) {
	c.codeSlot(&m.After)
	c.codeSlot(&m.Through)
	codec.Uvarint(&c.Coder, &m.MaxBytes)
	codec.Uvarint(&c.Coder, &m.AfterID)
	codec.Bool(&c.Coder, &m.IsFromLog)
	codec.Bool(&c.Coder, &m.IsForLog)
}

// Records is a part of the answer to a RecordRequest. It has everything in (After, Through], or
// Compacted if the sender cannot supply that.
type Records struct {
	After, Through state.Slot
	Compacted      bool
	// Records ascends by slot. A slot has a further element for each attempt that the
	// sender deferred.
	Records []state.SlotRecord
	// GroupCount is that of the sender's layout. The program of an unresolved attempt may name any of those groups.
	GroupCount int
	// More is set if another part follows.
	More bool
	// A fragment has the entries of slot After+1 with IDs in (AfterID, ThroughID], and Through equal to After.
	// In the last one, Through is that slot and ThroughID is 0.
	AfterID, ThroughID AttemptID
	// IsForLog is set if the receiver's ordering has asked, instead of its execution.
	IsForLog bool
}

func (*Records) getKind() messageKind { return kindRecords }

func (m *Records) code(c *coder) {
	c.codeSlot(&m.After)
	c.codeSlot(&m.Through)
	codec.Bool(&c.Coder, &m.Compacted)
	codec.Length(&c.Coder, &m.Records)
	for i := range m.Records {
		c.codeSlot(&m.Records[i].Slot)
		if codec.Bytes(&c.Coder, &m.Records[i].Data); c.IsDecoding() {
			if _, err := getFormatVersion(m.Records[i].Data); err != nil {
				c.Fail(fmt.Errorf("record of slot %d: %w", m.Records[i].Slot, err))
			}
		}
	}
	codec.Bool(&c.Coder, &m.More)
	codec.Uvarint(&c.Coder, &m.AfterID)
	codec.Uvarint(&c.Coder, &m.ThroughID)
	codec.Uvarint(&c.Coder, &m.GroupCount)
	c.extent.groupCount = max(c.extent.groupCount, m.GroupCount)
	codec.Bool(&c.Coder, &m.IsForLog)
}
