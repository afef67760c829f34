package wire

import (
	"time"

	"github.com/forestamp/forestamp/internal/codec"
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

// Ref identifies an attempt. The zero Ref names none.
type Ref struct {
	Slot state.Slot
	ID   AttemptID
}

func (r *Ref) code(c *coder) {
	c.codeSlot(&r.Slot)
	codec.Fixed64(&c.Coder, &r.ID)
	c.Require(int(r.ID.GetCoordinator()) < c.layout.NodeCount(), "coordinator is out of range")
}

// Attempt is one stamping of a request, sent to every replica of every
// participant group.
type Attempt struct {
	Ref
	// ResultRegions has bit r set if the home group's replica in region r sends
	// the Result without being asked.
	ResultRegions uint8
	// StepCount is the number of conditions and operations, a measure of its cost.
	StepCount uint16
	Body      []byte // A valid txn.Plan.Body.
}

// NewAttempt returns the attempt ref of plan.
func NewAttempt(ref Ref, resultRegions uint8, plan *txn.Plan) *Attempt {
	return &Attempt{Ref: ref, ResultRegions: resultRegions, StepCount: countSteps(&plan.Request), Body: plan.Body}
}

func countSteps(request *txn.Request) uint16 {
	return uint16(len(request.Conditions) + len(request.Operations))
}

func (*Attempt) getKind() messageKind { return kindAttempt }

func (m *Attempt) code(c *coder) {
	m.Ref.code(c)
	c.Require(m.ID != 0, "attempt ID is 0")
	codec.Uvarint(&c.Coder, &m.ResultRegions)
	codec.Bytes(&c.Coder, &m.Body)
	if c.IsDecoding() {
		// A body that a replica cannot execute must never get a vote.
		if err := txn.DecodeRequest(&c.request, m.Body); err != nil {
			c.Fail(err)
		}
		m.StepCount = countSteps(&c.request)
	}
}

// GetMemorySize estimates the bytes that a replica needs to execute the attempt.
func (m *Attempt) GetMemorySize() int { return len(m.Body) + 160*(int(m.StepCount)+2) }

// Watermark follows a coordinator's attempts on the same link, and states that
// it has sent all those for slots up to Slot. It affects only latency.
type Watermark struct {
	Coordinator topology.NodeID
	Slot        state.Slot
	// Timeout is how long the receiver should wait for the next one. The standby of
	// a paused coordinator sends 0 in its name.
	Timeout time.Duration
	// Attempts holds, for the standby only, the attempts since the last watermark.
	Attempts []*Attempt
}

func (*Watermark) getKind() messageKind { return kindWatermark }

func (m *Watermark) code(c *coder) {
	c.codeSlot(&m.Slot)
	codec.Uvarint(&c.Coder, &m.Timeout)
	codec.Uvarint(&c.Coder, &m.Coordinator)
	codec.Length(&c.Coder, &m.Attempts)
	for i := range m.Attempts {
		if c.IsDecoding() {
			m.Attempts[i] = new(Attempt)
		}
		m.Attempts[i].code(c)
	}
}
