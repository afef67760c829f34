package execution_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/protocol/evaluator"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// replica drives one Executor and one Evaluator on a store in memory. The test
// decides when each storage request completes.
type replica struct {
	trace io.Writer // Optional.
	*execution.Executor
	store
	t         *testing.T
	context   *protocol.Context
	tuning    execution.Tuning
	evaluator *evaluator.Evaluator
	wakeAt    time.Duration // The roles step only for an input or at this time.

	// orderedSlot is that of the last protocol.Delivery, and decisions holds those that are due.
	orderedSlot state.Slot
	decisions   []protocol.Decision

	write          *state.WriteBatch
	isWriteApplied bool
	reads          []*state.ReadBatch
	reportQueries  []*catchup.ReportQuery
	// recordRequests wait for the disk, and recordAnswers for the next runOnce.
	recordRequests, recordAnswers []message
	cutAnswers                    []protocol.CutAnswer
	congestion                    *protocol.Congestion

	// delaysGateRead makes the read of the gate after a start wait in reads like any other.
	delaysGateRead bool

	snapshotSources []topology.NodeID
	loadedBytes     int
	downGroups      []int // Their frontiers do not advance in runTick.
}

// message is a wire.Message in transit.
type message struct {
	from, to topology.NodeID
	body     wire.Message
}

func newReplica(t *testing.T, layout topology.Layout, self topology.NodeID) *replica {
	r := &replica{t: t, context: protocoltest.NewContext(layout, self), tuning: execution.DefaultTuning}
	r.context.RequestWindow, r.store = requestWindow, store{spaces: [3]map[string]txn.Row{{}, {}, {}}, appliedSlot: r.context.GetEndedSlot()}
	r.restartExecutor()
	return r
}

// restartExecutor discards everything but the store.
func (r *replica) restartExecutor() {
	r.context.TakeOutput()
	var err error
	r.Executor, err = execution.New(r.context, r.tuning, r.appliedSlot, state.EffectSum{}, r.listPending())
	require.NoError(r.t, err)
	r.evaluator, r.orderedSlot, r.wakeAt = evaluator.New(r.context), r.appliedSlot, 0
	r.write, r.isWriteApplied, r.reads, r.reportQueries, r.decisions, r.cutAnswers = nil, false, nil, nil, nil, nil
}

func (r *replica) postInput(body any) {
	r.HandleInput(&protocol.Envelope{Peer: r.context.Self, Body: body})
	r.wakeAt = 0
}

func (r *replica) deliverBatches(slot state.Slot, batches ...protocol.Candidate) {
	r.orderedSlot = slot
	r.postInput(&protocol.Delivery{Slot: slot, Batches: batches, Next: slot + 1})
}

func (r *replica) handleMessage(from topology.NodeID, body wire.Message) {
	r.wakeAt = 0
	switch input := (&protocol.Envelope{Peer: from, Body: body}); protocol.GetHandler(body) {
	case protocol.RoleEvaluator:
		r.evaluator.HandleInput(input)
	case protocol.RoleExecution:
		r.HandleInput(input)
	case protocol.RoleDriver:
		r.recordRequests = append(r.recordRequests, message{from, r.context.Self, body})
	}
}

// runOnce ends a step of both roles, if one is due, and returns the outgoing messages.
func (r *replica) runOnce() (messages []message) {
	if messages, r.recordAnswers = r.recordAnswers, nil; r.context.Now < r.wakeAt {
		return messages
	}
	r.Flush()
	r.evaluator.Flush()
	output, wakeAt := protocoltest.TakeOutput(r.t, r.context)
	if r.wakeAt = wakeAt; r.trace != nil {
		traceOutputs(r.trace, output)
	}
	for _, envelope := range output {
		switch body := envelope.Body.(type) {
		case *state.WriteBatch:
			require.Nil(r.t, r.write, "a second WriteBatch is outstanding")
			r.write = body
		case *state.ReadBatch:
			if r.reads = append(r.reads, body); !r.delaysGateRead && len(body.Entries) > 0 && body.Entries[0].Key == cluster.NewGateKey(r.context.Group) {
				r.completeRead(len(r.reads) - 1)
				defer func() { messages = append(messages, r.runOnce()...) }()
			}
		case *catchup.ReportQuery:
			require.LessOrEqual(r.t, body.Slot, r.appliedSlot)
			r.reportQueries = append(r.reportQueries, body)
		case protocol.CutAnswer:
			r.cutAnswers = append(r.cutAnswers, body)
		case protocol.SnapshotRequest:
			r.snapshotSources = body.Sources
		case *protocol.Congestion:
			r.congestion = body
		case wire.Message:
			messages = append(messages, message{r.context.Self, envelope.Peer, body})
		}
	}
	return messages
}

// applyWrite makes the outstanding batch visible without reporting it.
func (r *replica) applyWrite() {
	r.applyBatch(r.write)
	r.isWriteApplied = true
}

func (r *replica) reportWrite() {
	write := r.write
	r.write, r.isWriteApplied = nil, false
	r.postInput(write)
}

func (r *replica) completeRead(index int) {
	batch := r.reads[index]
	r.reads = slices.Delete(r.reads, index, index+1)
	r.loadedBytes += r.fillRead(batch)
	r.postInput(batch)
}

// completeRecordReads answers each read with at most maxCount records.
func (r *replica) completeRecordReads(maxCount int) {
	reader := recordReader{&r.store, maxCount}
	for _, query := range r.reportQueries {
		require.NoError(r.t, query.ReadReports(reader, r.context.Layout, r.context.Group))
		r.postInput(query)
	}
	for _, request := range r.recordRequests {
		parts, err := catchup.AnswerRequest(reader, request.body.(*wire.RecordRequest), r.context.Layout, r.context.Group)
		require.NoError(r.t, err)
		for _, part := range parts {
			r.recordAnswers = append(r.recordAnswers, message{r.context.Self, request.from, part})
		}
	}
	r.reportQueries, r.recordRequests = nil, nil
}

// runTick advances the time by 10 ms with a prompt store, and returns the outgoing messages.
func (r *replica) runTick() []message {
	protocoltest.AdvanceTime(r.context, 10*time.Millisecond)
	for _, group := range r.downGroups {
		r.context.View.Groups[group].Frontier = 0
	}
	messages := r.runOnce()
	for len(r.reads) > 0 {
		r.completeRead(0)
	}
	if r.completeRecordReads(1); r.write != nil {
		r.applyWrite()
		r.reportWrite()
	}
	return messages
}

// traffic is a list of messages.
type traffic []message

// runFor calls runTick for duration.
func (r *replica) runFor(duration time.Duration) (messages traffic) {
	for end := r.context.Now + duration; r.context.Now < end; {
		messages = append(messages, r.runTick()...)
	}
	return messages
}

// listResults returns the results for coordinators, without the copies for standbys.
func (messages traffic) listResults() (results []wire.Result) {
	for _, m := range messages {
		if body, ok := m.body.(*wire.Results); ok {
			entries := protocoltest.ListEntries(body.Data, (*wire.Reader).ReadResult)
			results = append(results, slices.DeleteFunc(entries, func(result wire.Result) bool { return result.ID.GetCoordinator() != m.to })...)
		}
	}
	return results
}

func (messages traffic) listReports() (reports []wire.Report) {
	for _, m := range messages {
		if body, ok := m.body.(*wire.Reports); ok {
			reports = append(reports, protocoltest.ListEntries(body.Data, (*wire.Reader).ReadReport)...)
		}
	}
	return reports
}
