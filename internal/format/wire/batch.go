package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// AttemptID identifies an attempt within its slot and orders it there. It is
// the coordinator's NodeID followed by a sequence number, and is never 0.
type AttemptID uint64

// SequenceBits is the width of the sequence number in an AttemptID.
const SequenceBits = 52

// NewAttemptID returns the ID for a sequence number in [1, 2^SequenceBits).
func NewAttemptID(coordinator topology.NodeID, sequence uint64) AttemptID {
	return AttemptID(uint64(coordinator)<<SequenceBits | sequence)
}

// GetCoordinator returns the node that stamped the attempt.
func (id AttemptID) GetCoordinator() topology.NodeID { return topology.NodeID(id >> SequenceBits) }

// Ref identifies an attempt or a batch. The zero Ref names none.
type Ref struct {
	Slot state.Slot
	ID   AttemptID
}

// Compare orders attempts as the serial order does.
func (r Ref) Compare(other Ref) int {
	return cmp.Or(cmp.Compare(r.Slot, other.Slot), cmp.Compare(r.ID, other.ID))
}

// GetPosition returns the position of the transaction that the attempt evaluates.
func (r Ref) GetPosition() txn.Position { return txn.NewPosition(uint64(r.Slot), uint64(r.ID)) }

func (r *Ref) code(c *coder) {
	c.codeSlot(&r.Slot)
	codec.Fixed64(&c.Coder, &r.ID)
}

// MaxBatchLength bounds the attempts that a coordinator stamps together. The ID of
// a batch is a multiple of it, except in a Legacy batch.
const MaxBatchLength = 1024

// Batch holds one group's share of the attempts that a coordinator stamped
// together. It is the unit of consensus: a slot includes all of it or none. The ID
// of an attempt is that of its batch plus its index.
type Batch struct {
	Ref
	// ResultRegions has bit r set if the home group's replica in region r sends the
	// results without being asked.
	ResultRegions uint8
	// Legacy marks one attempt from a vote log of format 1, whose write version
	// depends on all other attempts of its slot.
	Legacy bool
	// IsBulk marks the batch of a load. It travels apart from other frames, and gets a BulkAck.
	IsBulk bool
	// IsRetry tells the coordinator's network role that an earlier attempt had no result. It is not encoded.
	IsRetry bool
	// NeededGroupCount is set by Validate if an attempt names a group that was added after init. The batch
	// may then be decided, but not executed until the layout has that many groups. It is not encoded.
	NeededGroupCount int
	Count            int
	Data             []byte // Count results of AppendAttempt, by ascending index.
}

// AppendAttempt appends to the Data of a Batch the attempt with the given index and
// encoded txn.Program.
func AppendAttempt(data []byte, index int, program []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(data, uint64(index)), program)
}

// ListAttempts yields the ID and the encoded txn.Program of each attempt.
func (m *Batch) ListAttempts() iter.Seq2[AttemptID, []byte] {
	return func(yield func(AttemptID, []byte) bool) {
		cpucache.PrefetchSlice(m.Data)
		for c := codec.NewDecoder(m.Data); len(c.Data) > 0; {
			if !yield(m.ID+AttemptID(c.ReadIndex(MaxBatchLength)), c.ReadBytes()) {
				return
			}
		}
	}
}

// Validate returns an error unless the batch is one for group, and it must otherwise never get a vote.
// It returns m, or a copy with NeededGroupCount. It calls visit, if set, with each attempt in program.
func (m *Batch) Validate(layout topology.Layout, group int, program *txn.Program, visit func(*txn.Program)) (*Batch, error) {
	count, groupCount, previous := 0, 0, AttemptID(0)
	for id, data := range m.ListAttempts() {
		if err := program.Decode(data); err != nil {
			return nil, fmt.Errorf("attempt %d: %w", id, err)
		}
		if err := program.ValidateSteps(); err != nil {
			return nil, fmt.Errorf("attempt %d: %w", id, err)
		}
		if program.IsRefused() {
			return nil, fmt.Errorf("attempt %d is marked as refused", id)
		}
		if id <= previous || int(program.Groups[program.Participant]) != group || program.GetHomeKey() == "" && program.Participant == 0 {
			return nil, fmt.Errorf("attempt %d is out of order or not for group %d", id, group)
		}
		if count, groupCount, previous = count+1, max(groupCount, program.GetNeededGroupCount()), id; visit != nil {
			visit(program)
		}
	}
	if count != m.Count || count == 0 {
		return nil, errors.New("batch has the wrong number of attempts")
	}
	if groupCount > layout.GetInitialGroupCount() { // The layout of execution may be older than that of the caller.
		marked := *m
		marked.NeededGroupCount = groupCount
		return &marked, nil
	}
	return m, nil
}

// GetMemorySize estimates the bytes that a replica needs to hold the batch, whose
// Data shares a frame with other messages.
func (m *Batch) GetMemorySize() int { return 256 + len(m.Data) + 160*m.Count }

func (*Batch) getKind() messageKind { return kindBatch }

func (m *Batch) code(c *coder) {
	m.Ref.code(c)
	c.Require(m.ID != 0, "batch ID is 0")
	codec.Uvarint(&c.Coder, &m.ResultRegions)
	m.codeFlags(c)
	codec.Uvarint(&c.Coder, &m.Count)
	codec.Bytes(&c.Coder, &m.Data)
}

// LateNotice tells a coordinator that a replica received a batch after it had
// closed the batch's slot, or that a peer's vote shows that.
type LateNotice struct {
	Ref
	// Lateness is how much earlier the batch should have arrived, or 0 if that is unknown.
	Lateness time.Duration
	// Closed is the highest slot that the replica has closed.
	Closed state.Slot
	// IsDropped is set if the sender did not broadcast the batch, because it was too late for that.
	IsDropped bool
	// IsDecisive is set if the votes exclude the batch, or the sender's NO does in a bare majority.
	IsDecisive bool
}

func (*LateNotice) getKind() messageKind { return kindLateNotice }

func (m *LateNotice) code(c *coder) {
	m.Ref.code(c)
	codec.Varint(&c.Coder, &m.Lateness)
	c.codeSlot(&m.Closed)
	codec.Bool(&c.Coder, &m.IsDropped)
	codec.Bool(&c.Coder, &m.IsDecisive)
}
