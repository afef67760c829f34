package wire

import (
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// ReportRoute tells the receiver of a Report how it was produced.
type ReportRoute uint8

// The report routes.
const (
	RouteDirect    ReportRoute = iota // From a replica of the reporting group.
	RouteDerived                      // From the regional evaluator.
	RouteEvaluator                    // To the regional evaluator.
)

// Report carries the report of Group for one attempt.
type Report struct {
	Ref
	Group int
	Route ReportRoute
	Data  txn.Report
}

func (*Report) getKind() messageKind { return kindReport }

func (m *Report) code(c *coder) {
	m.Ref.code(c)
	c.codeGroup(&m.Group)
	codec.Uvarint(&c.Coder, &m.Route)
	codec.Bytes(&c.Coder, (*[]byte)(&m.Data))
	c.Require(len(m.Data) > 0 && m.Data.GetVerdict() <= txn.VerdictExpired, "report has no valid verdict")
}

// Pull asks a replica for its group's reports, or for the results, of attempts
// of one slot. The replica answers each as soon as it can.
type Pull struct {
	Slot    state.Slot
	IDs     []AttemptID
	Results bool
}

func (*Pull) getKind() messageKind { return kindPull }

func (m *Pull) code(c *coder) {
	c.codeSlot(&m.Slot)
	codec.SortedSet(&c.Coder, &m.IDs)
	codec.Bool(&c.Coder, &m.Results)
}

// Result is the outcome of an attempt, for its coordinator or the standby.
type Result struct {
	Ref
	Verdict txn.Verdict
	// The remaining fields are set only if HasData.
	RequestID txn.RequestID
	Digest    uint64
	Data      []byte // For txn.DecodeResult.
	Trace     txn.Trace
}

// HasData reports whether the attempt produced a txn.Result.
func (m *Result) HasData() bool {
	return m.Verdict == txn.VerdictEvaluated || m.Verdict == txn.VerdictDuplicate
}

func (*Result) getKind() messageKind { return kindResult }

func (m *Result) code(c *coder) {
	m.Ref.code(c)
	codec.Uvarint(&c.Coder, &m.Verdict)
	c.Require(m.Verdict <= txn.VerdictExpired, "result has no valid verdict")
	if !m.HasData() {
		return
	}
	codec.Array(&c.Coder, m.RequestID[:])
	codec.Fixed64(&c.Coder, &m.Digest)
	codec.Bytes(&c.Coder, &m.Data)
	codec.Bool(&c.Coder, &m.Trace.FastPath)
	for _, duration := range [...]*time.Duration{&m.Trace.Fsync, &m.Trace.VoteWait, &m.Trace.ExecutionQueue, &m.Trace.ReportWait} {
		codec.Varint(&c.Coder, duration)
	}
}

// KeySource is the state of a key before an attempt: its state after the
// unresolved attempt Writer, or State if Writer is zero.
type KeySource struct {
	Writer Ref
	State  txn.KeyState
}

// Dependency tells the regional evaluator how the sender's report for Attempt
// follows from earlier attempts.
type Dependency struct {
	Attempt      *Attempt
	WriteVersion uint64
	StoredResult []byte      // See txn.ReportInput.
	Predecessors []Ref       // The attempts directly ahead in the sender's queues.
	Keys         []KeySource // For the sender's elements of Plan.Keys.
	Reported     bool        // The sender has already sent its report.
}

func (*Dependency) getKind() messageKind { return kindDependency }

func (m *Dependency) code(c *coder) {
	if c.IsDecoding() {
		m.Attempt = new(Attempt)
	}
	m.Attempt.code(c)
	codec.Uvarint(&c.Coder, &m.WriteVersion)
	codec.Bytes(&c.Coder, &m.StoredResult)
	codec.Bool(&c.Coder, &m.Reported)
	codec.Length(&c.Coder, &m.Predecessors)
	for i := range m.Predecessors {
		m.Predecessors[i].code(c)
	}
	codec.Length(&c.Coder, &m.Keys)
	for i := range m.Keys {
		source := &m.Keys[i]
		hasWriter := source.Writer != Ref{}
		if codec.Bool(&c.Coder, &hasWriter); hasWriter {
			source.Writer.code(c)
		} else {
			codec.Uvarint(&c.Coder, &source.State.Version)
			codec.Bytes(&c.Coder, &source.State.Value)
		}
	}
}
