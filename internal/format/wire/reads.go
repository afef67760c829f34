package wire

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// NewReadID returns the AttemptID in the position of a local read, from the low bits of sequence. It is above that of every
// attempt, whose sequence numbers begin below 2^(SequenceBits-1), so the read follows all attempts of its slot.
func NewReadID(coordinator topology.NodeID, sequence uint64) AttemptID {
	const readSequenceBits = SequenceBits - 2 - groupBits
	return NewAttemptID(topology.MaxNodeCount-1, 3<<(SequenceBits-2)|uint64(coordinator)<<readSequenceBits|sequence%(1<<readSequenceBits))
}

// The low bits of a result of NewReadIDAbove, which keep it unique.
const (
	followingSequenceBits = 24
	followingIDStep       = 1 << (followingSequenceBits + groupBits)
)

// HasReadIDAbove reports whether NewReadIDAbove accepts minID. Thousands of reads that each follow the last use up the IDs of a slot.
func HasReadIDAbove(minID AttemptID) bool { return minID+followingIDStep > minID }

// NewReadIDAbove returns an ID above minID, which is that of a local read.
func NewReadIDAbove(minID AttemptID, coordinator topology.NodeID, sequence uint64) AttemptID {
	id := minID - minID%followingIDStep | AttemptID(coordinator)<<followingSequenceBits | AttemptID(sequence%(1<<followingSequenceBits))
	if id <= minID {
		id += followingIDStep
	}
	return id
}

// OmitsReadValues reports whether the replicas in region skip the values of the reads in a batch with resultRegions.
// Only large reads name a single region.
func OmitsReadValues(resultRegions uint8, region int) bool {
	return bits.OnesCount8(resultRegions) <= 1 && resultRegions>>region&1 == 0
}

// BoundRequest asks a replica for a ReadBound.
type BoundRequest struct{ Number uint64 }

func (*BoundRequest) getKind() messageKind { return kindBoundRequest }

func (m *BoundRequest) code(c *coder) { codec.Fixed64(&c.Coder, &m.Number) }

// ReadBound answers the BoundRequest with Number.
type ReadBound struct {
	Number uint64
	// No incarnation of the sender's replica has cast a vote above Voted, or a confirm above Confirmed.
	Voted, Confirmed state.Slot
	Membership       uint64 // A hash of the incarnations, the owners and the generation that the sender knows.
}

func (*ReadBound) getKind() messageKind { return kindReadBound }

func (m *ReadBound) code(c *coder) {
	codec.Fixed64(&c.Coder, &m.Number)
	c.codeSlot(&m.Voted)
	c.codeSlot(&m.Confirmed)
	codec.Fixed64(&c.Coder, &m.Membership)
}

// ReadRequests carries ReadRequest entries from a coordinator to a replica.
type ReadRequests struct {
	SentAt time.Duration // In the monotonic time of the coordinator.
	Data   []byte
}

func (*ReadRequests) getKind() messageKind { return kindReadRequests }

func (m *ReadRequests) code(c *coder) {
	codec.Varint(&c.Coder, &m.SentAt)
	codec.Bytes(&c.Coder, &m.Data)
}

// ReadRequest asks for the report of a read-only program, as of the end of MinSlot or of a later slot.
type ReadRequest struct {
	ID      uint64
	MinSlot state.Slot
	// KnownSlot, unless it is 0, is a slot whose report the coordinator has. An answer that is valid there omits the report.
	KnownSlot state.Slot
	// MaxWait bounds the wait for MinSlot and for the unresolved writes up to it.
	MaxWait time.Duration
	// IsOptimistic selects ReadConflict instead of a wait for unresolved writes.
	IsOptimistic bool
	// IsExact asks for the report at MinSlot, which the replica may have passed. It needs Version6.
	IsExact bool
	// ExpectedHash, unless it is 0, is the HashReport of another replica's report at MinSlot. The only answer is then ReadDiffers.
	ExpectedHash uint64
	Program      []byte
}

// exactReadFlag lies above the packed MaxWait of a ReadRequest, which version 5 limits to 2^20 ms.
const exactReadFlag = 1 << 22

// HashReport never returns 0.
func HashReport(report txn.Report) uint64 { return xxhash.Sum64(report) | 1 }

// AppendReadRequest appends request to the Data of ReadRequests.
func AppendReadRequest(data []byte, request *ReadRequest) []byte {
	data = binary.LittleEndian.AppendUint64(data, request.ID)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(request.MinSlot)), uint64(request.KnownSlot))
	packed := uint64(request.MaxWait.Milliseconds()) << 2
	if request.IsOptimistic {
		packed++
	}
	if request.IsExact {
		packed |= exactReadFlag
	}
	if request.ExpectedHash == 0 {
		data = binary.AppendUvarint(data, packed)
	} else {
		data = binary.LittleEndian.AppendUint64(binary.AppendUvarint(data, packed|2), request.ExpectedHash)
	}
	return codec.AppendBytes(data, request.Program)
}

// ReadReadRequest reads the next entry of ReadRequests, if there is one.
func (r *Reader) ReadReadRequest(request *ReadRequest) bool {
	c := &r.decoder
	if len(c.Data) == 0 {
		return false
	}
	request.ID, request.MinSlot, request.KnownSlot = c.ReadFixed64(), r.readSlot(), r.readSlot()
	packed := c.ReadIndex(2 * exactReadFlag)
	request.IsExact, packed = packed&exactReadFlag != 0, packed&^exactReadFlag
	if request.ExpectedHash = 0; packed&2 != 0 {
		request.ExpectedHash = c.ReadFixed64()
	}
	request.MaxWait, request.IsOptimistic, request.Program = time.Duration(packed>>2)*time.Millisecond, packed&1 != 0, c.ReadBytes()
	return !c.HasFailed()
}

func (r *Reader) readSlot() state.Slot {
	slot := r.decoder.ReadUvarint()
	r.decoder.Require(slot < maxSlot, "slot is out of range")
	return state.Slot(slot)
}

// ReadAnswers carries ReadAnswer entries from a replica to a coordinator.
type ReadAnswers struct {
	// EchoedTime, if HasEcho, is the latest ReadRequests.SentAt that the replica has received in this step.
	HasEcho    bool
	EchoedTime time.Duration
	Data       []byte
}

func (*ReadAnswers) getKind() messageKind { return kindReadAnswers }

func (m *ReadAnswers) code(c *coder) {
	codec.Bool(&c.Coder, &m.HasEcho)
	codec.Varint(&c.Coder, &m.EchoedTime)
	codec.Bytes(&c.Coder, &m.Data)
}

// ReadStatus is the disposition of a ReadRequest.
type ReadStatus uint8

// The values of ReadAnswer.Status.
const (
	ReadServed     ReadStatus = iota
	ReadLate                  // MaxWait has passed, or the replica is not active. Last is the latest slot that it could have read.
	ReadOverloaded            // The replica keeps its disk, memory or CPU for attempts.
	ReadConflict              // A write to a partition of an optimistic read is under way. It may follow a ReadServed.
	ReadDiffers               // The report at MinSlot does not have the ExpectedHash.
	readStatusCount
)

// ReadAnswer answers the ReadRequest with ID.
type ReadAnswer struct {
	ID     uint64
	Status ReadStatus
	// The program has this report at the end of every slot from First to Last. It is empty if that includes KnownSlot.
	First, Last state.Slot
	Report      txn.Report
}

// AppendReadAnswer appends answer to the Data of ReadAnswers.
func AppendReadAnswer(data []byte, answer *ReadAnswer) []byte {
	data = append(binary.LittleEndian.AppendUint64(data, answer.ID), byte(answer.Status))
	return codec.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(data, uint64(answer.First)), uint64(answer.Last)), answer.Report)
}

// ReadReadAnswer reads the next entry of ReadAnswers, if there is one.
func (r *Reader) ReadReadAnswer(answer *ReadAnswer) bool {
	c := &r.decoder
	if len(c.Data) == 0 {
		return false
	}
	answer.ID, answer.Status = c.ReadFixed64(), ReadStatus(c.ReadIndex(int(readStatusCount)))
	answer.First, answer.Last, answer.Report = r.readSlot(), r.readSlot(), c.ReadBytes()
	return !c.HasFailed() && (len(answer.Report) == 0 || answer.Report.GetVerdict().IsValid())
}
