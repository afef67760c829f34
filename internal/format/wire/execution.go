package wire

import (
	"encoding/binary"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// Reports, Results and Dependencies hold their entries encoded, so that an entry
// costs no allocation. A Reader ends at the first malformed one.

// Reader iterates over the entries of a message.
type Reader struct{ decoder codec.Coder }

// NewReader returns a Reader of the Data of a message.
func NewReader(data []byte) Reader {
	cpucache.PrefetchSlice(data) // The position of each entry depends on the one before.
	return Reader{codec.NewDecoder(data)}
}

// GetRemainingBytes returns the size of the entries that are not read yet.
func (r *Reader) GetRemainingBytes() int { return len(r.decoder.Data) }

const groupBits = 12

func appendRef(data []byte, ref Ref, group int) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, uint64(ref.Slot)<<groupBits|uint64(group)), uint64(ref.ID))
}

func (r *Reader) readRef() (Ref, int) {
	packed := r.decoder.ReadFixed64()
	return Ref{state.Slot(packed >> groupBits), AttemptID(r.decoder.ReadFixed64())}, int(packed & (1<<groupBits - 1))
}

// ReportRoute tells the receiver of Reports how they were produced.
type ReportRoute uint8

// The report routes.
const (
	RouteDirect    ReportRoute = iota // From a replica of the reporting group.
	RoutePulled                       // The same, in answer to a Pull.
	RouteDerived                      // From the regional evaluator.
	RouteEvaluator                    // To a regional evaluator.
)

// Reports carries Report entries.
type Reports struct {
	Route ReportRoute
	Data  []byte
	// ShareCount, with RouteDerived, is the ratio of all tasks that the evaluator has recently received to those of the receiver's group.
	ShareCount int
	// LostSlot, with RouteDerived and from Version6, is the oldest slot of a task of the receiver's group that the evaluator
	// has dropped without deriving it since its previous message, or 0.
	LostSlot state.Slot
	// IsFull, likewise, is set if the evaluator has recently dropped tasks for lack of memory.
	IsFull bool
}

func (*Reports) getKind() messageKind { return kindReports }

func (m *Reports) code(c *coder) {
	codec.Uvarint(&c.Coder, &m.Route)
	codec.Bytes(&c.Coder, &m.Data)
	if m.Route == RouteDerived {
		if codec.Uvarint(&c.Coder, &m.ShareCount); c.version >= Version6 {
			codec.Uvarint(&c.Coder, &m.LostSlot)
			codec.Bool(&c.Coder, &m.IsFull)
		}
	}
}

// Report is the report of Group for one attempt.
type Report struct {
	Ref
	Group int
	Data  txn.Report
}

// AppendReport appends report to the Data of Reports.
func AppendReport(data []byte, report Report) []byte {
	return codec.AppendBytes(appendRef(data, report.Ref, report.Group), report.Data)
}

// ReadReport reads the next entry of Reports, if there is one.
func (r *Reader) ReadReport(report *Report) bool {
	if len(r.decoder.Data) == 0 {
		return false
	}
	report.Ref, report.Group = r.readRef()
	report.Data = r.decoder.ReadBytes()
	return len(report.Data) > 0 && report.Data.GetVerdict().IsValid()
}

// Pull asks a replica for its group's reports, or for the results, of attempts of
// one slot. The replica sends those that it has.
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

// Subscription asks a replica in another region to stand in for the sender's local
// replica of that group, for one lease: to send its reports to the sender, and its
// dependencies to the evaluator of the sender's region.
type Subscription struct {
	// After is the slot above which reports that were already sent are repeated.
	After          state.Slot
	EvaluatorGroup int
}

func (*Subscription) getKind() messageKind { return kindSubscription }

func (m *Subscription) code(c *coder) {
	c.codeSlot(&m.After)
	c.codeGroup(&m.EvaluatorGroup)
}

// Results carries Result entries for the attempts of one coordinator, to it or to
// a standby.
type Results struct {
	Coordinator int // Its group.
	Data        []byte
}

func (*Results) getKind() messageKind { return kindResults }

func (m *Results) code(c *coder) {
	c.codeGroup(&m.Coordinator)
	codec.Bytes(&c.Coder, &m.Data)
}

// Result is the outcome of an attempt.
type Result struct {
	Ref
	Verdict txn.Verdict
	// NeededBytes is txn.GetNeededAllowance of an excluded attempt.
	NeededBytes int
	// The remaining fields are set only if HasData, and the next two only for a write.
	RequestID txn.RequestID
	Digest    txn.Digest
	Data      []byte // For a txn.ResultDecoder.
	Trace     txn.Trace
}

// HasData reports whether the attempt produced a txn.Result.
func (m *Result) HasData() bool {
	return m.Verdict == txn.VerdictEvaluated || m.Verdict == txn.VerdictDuplicate
}

const fastPathFlag = 8

// AppendResult appends result to the Data of Results.
func AppendResult(data []byte, result *Result) []byte {
	flags, trace := int(result.Verdict), &result.Trace
	if trace.FastPath {
		flags |= fastPathFlag
	}
	if data = appendRef(data, result.Ref, flags); result.Verdict == txn.VerdictExcluded {
		return binary.AppendUvarint(data, uint64(result.NeededBytes)+1) // A truncated entry reads as 0.
	}
	if !result.HasData() {
		return data
	}
	if data = append(data, result.RequestID[:]...); result.RequestID != (txn.RequestID{}) {
		data = append(data, result.Digest[:]...)
	}
	for _, duration := range [...]time.Duration{trace.Fsync, trace.VoteWait, trace.ExecutionQueue, trace.ReportWait} {
		data = binary.AppendVarint(data, duration.Microseconds())
	}
	return codec.AppendBytes(data, result.Data)
}

// ReadResult reads the next entry of Results, if there is one.
func (r *Reader) ReadResult(result *Result) bool {
	c := &r.decoder
	if len(c.Data) == 0 {
		return false
	}
	ref, flags := r.readRef()
	*result = Result{Ref: ref, Verdict: txn.Verdict(flags &^ fastPathFlag), Trace: txn.Trace{FastPath: flags&fastPathFlag != 0}}
	if result.Verdict == txn.VerdictExcluded {
		result.NeededBytes = int(c.ReadUvarint()) - 1
		return result.ID != 0 && result.NeededBytes >= 0
	}
	if !result.HasData() {
		return result.ID != 0 && result.Verdict.IsValid()
	}
	if codec.Array(c, result.RequestID[:]); result.RequestID != (txn.RequestID{}) {
		codec.Array(c, result.Digest[:])
	}
	readDuration := func() time.Duration { return time.Duration(c.ReadVarint()) * time.Microsecond }
	trace := &result.Trace
	trace.Fsync, trace.VoteWait, trace.ExecutionQueue, trace.ReportWait = readDuration(), readDuration(), readDuration(), readDuration()
	result.Data = c.ReadBytes()
	return len(result.Data) > 0
}

// Dependencies carries Dependency entries of the sender's group to an evaluator.
type Dependencies struct {
	// Executed is a slot up to which the sender waits for no report.
	Executed state.Slot
	Data     []byte
}

func (*Dependencies) getKind() messageKind { return kindDependencies }

func (m *Dependencies) code(c *coder) {
	codec.Uvarint(&c.Coder, &m.Executed)
	codec.Bytes(&c.Coder, &m.Data)
}

// KeySource is the state of a key before an attempt: State, or else that of local
// key WriterIndex after the unresolved attempt Writer.
type KeySource struct {
	Writer      Ref
	WriterIndex int
	State       txn.KeyState
}

// Dependency tells an evaluator how the sender's report for an attempt follows from
// earlier attempts.
type Dependency struct {
	Ref
	Program      []byte
	WriteVersion uint64
	Predecessors []Ref       // The unresolved attempts directly ahead in the sender's queues.
	Keys         []KeySource // For the local elements of Program.Keys and, for a write in the home group, the stored result.
	// Reported is set if the sender has already sent its report, and OmitsValues if
	// that report is txn.ExcludedReport because nobody needs the values of this read.
	Reported, OmitsValues bool
	// Excluded is set if the attempt is not in the slot, and only waits to leave the queues.
	Excluded bool
}

const (
	reportedFlag = 1 << iota
	omitsValuesFlag
	excludedFlag
)

// AppendDependency appends d to the Data of Dependencies.
func AppendDependency(data []byte, d *Dependency) []byte {
	flags := 0
	if d.Reported {
		flags |= reportedFlag
	}
	if d.OmitsValues {
		flags |= omitsValuesFlag
	}
	if d.Excluded {
		flags |= excludedFlag
	}
	data = codec.AppendBytes(appendRef(data, d.Ref, flags), d.Program)
	data = binary.AppendUvarint(binary.LittleEndian.AppendUint64(data, d.WriteVersion), uint64(len(d.Predecessors)))
	for _, ref := range d.Predecessors {
		data = appendRef(data, ref, 0)
	}
	data = binary.AppendUvarint(data, uint64(len(d.Keys)))
	for i := range d.Keys {
		if source := &d.Keys[i]; source.Writer.ID != 0 {
			data = appendRef(append(data, 1), source.Writer, source.WriterIndex)
		} else {
			data = codec.AppendBytes(binary.AppendUvarint(append(data, 0), source.State.Version), source.State.Value)
		}
	}
	return data
}

// ReadDependency reads the next entry of Dependencies, if there is one, reusing the
// memory of d.
func (r *Reader) ReadDependency(d *Dependency) bool {
	c := &r.decoder
	if len(c.Data) == 0 {
		return false
	}
	ref, flags := r.readRef()
	d.Ref, d.Reported, d.OmitsValues, d.Excluded = ref, flags&reportedFlag != 0, flags&omitsValuesFlag != 0, flags&excludedFlag != 0
	d.Program, d.WriteVersion = c.ReadBytes(), c.ReadFixed64()
	d.Predecessors, d.Keys = d.Predecessors[:0], d.Keys[:0]
	for range c.ReadIndex(len(c.Data) + 1) {
		ref, _ := r.readRef()
		d.Predecessors = append(d.Predecessors, ref)
	}
	for range c.ReadIndex(len(c.Data) + 1) {
		var source KeySource
		if c.ReadUvarint() != 0 {
			source.Writer, source.WriterIndex = r.readRef()
		} else {
			source.State = txn.KeyState{Version: c.ReadUvarint(), Value: c.ReadBytes()}
		}
		d.Keys = append(d.Keys, source)
	}
	return !c.HasFailed()
}
