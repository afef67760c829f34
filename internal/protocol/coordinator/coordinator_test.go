package coordinator_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	headroom  = 100 * time.Millisecond
	maxMargin = 30 * time.Millisecond
	// homeGroup and otherGroup are the participants of every request.
	homeGroup, otherGroup = 2, 1
)

var layout = protocoltest.NewLayout(5, 3)

// attempt is the home group's part of one stamp.
type attempt struct {
	wire.Ref
	batch   *wire.Batch
	program []byte
}

// harness drives the coordinator of node 0 and collects its output.
type harness struct {
	*coordinator.Coordinator
	t       *testing.T
	context *protocol.Context
	wakeAt  time.Duration // The coordinator steps only for an input or at this time.

	downGroups   []int // Their frontiers do not advance in runTick.
	requestCount uint64
	plans        map[txn.RequestID]*txn.Plan
	attempts     []*attempt
	sent         []protocol.Envelope
	stamps       []txn.Stamp
	replies      []txn.Reply
}

func newHarness(t *testing.T) *harness { return newTunedHarness(t, coordinator.DefaultTuning) }

// newTunedHarness returns a coordinator that logs its reads.
func newTunedHarness(t *testing.T, tuning coordinator.Tuning) *harness {
	tuning.LogsStrictReads = true
	return newExactHarness(t, tuning)
}

func newExactHarness(t *testing.T, tuning coordinator.Tuning) *harness {
	h := &harness{t: t, context: protocoltest.NewContext(layout, 0), plans: map[txn.RequestID]*txn.Plan{}}
	view := h.context.View
	view.Headroom, view.MaxMargin, view.NearestRegions = headroom, maxMargin, []int{2, 3, 4, 1}
	view.RoundTrips = [5]time.Duration{0, 190 * time.Millisecond, 70 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond}
	h.Coordinator = coordinator.New(h.context, tuning, rand.New(rand.NewPCG(1, 1)))
	return h
}

func (h *harness) handleInput(from topology.NodeID, body any) {
	h.HandleInput(&protocol.Envelope{Peer: from, Body: body})
	h.wakeAt = 0
}

func (h *harness) submitCall(call txn.Call) {
	plan := protocoltest.NewPlan(layout, call.Request)
	if h.plans[plan.ID] = plan; plan.ReadOnly { // The program of a read has no ID.
		h.plans[txn.RequestID{}] = plan
	}
	h.handleInput(0, protocol.Calls{call})
}

var homeKey, otherKey = protocoltest.FindGroupKey(layout, homeGroup), protocoltest.FindGroupKey(layout, otherGroup)

func (h *harness) newRequest(kind txn.OperationKind) *txn.Request {
	h.requestCount++
	return &txn.Request{
		ID:         protocoltest.NewRequestID(h.context.ClusterTime, h.requestCount),
		Operations: []txn.Operation{{Kind: kind, Key: homeKey, Delta: 5}, {Kind: kind, Key: otherKey, Delta: -5}},
	}
}

func (h *harness) runTick() {
	protocoltest.AdvanceTime(h.context, time.Millisecond)
	for _, group := range h.downGroups {
		h.context.View.Groups[group].Frontier = 0
	}
	if h.context.Now >= h.wakeAt {
		h.flushOutput()
	}
}

func (h *harness) flushOutput() {
	h.Flush()
	output, wakeAt := protocoltest.TakeOutput(h.t, h.context)
	h.wakeAt = wakeAt
	for _, envelope := range output {
		if answers, ok := envelope.Body.(*protocol.Answers); ok {
			h.stamps, h.replies = append(h.stamps, answers.Stamps...), append(h.replies, answers.Replies...)
			continue
		}
		h.sent = append(h.sent, envelope)
		if batch, ok := envelope.Body.(*wire.Batch); ok {
			require.Equal(h.t, protocol.RouteBroadcast, envelope.Route)
			_, err := batch.Validate(layout, layout.GetGroup(envelope.Peer), new(txn.Program), nil)
			require.NoError(h.t, err)
			for id, program := range batch.ListAttempts() {
				if decodeProgram(h.t, program).Participant == 0 {
					h.attempts = append(h.attempts, &attempt{wire.Ref{Slot: batch.Slot, ID: id}, batch, program})
				}
			}
		}
	}
}

func decodeProgram(t *testing.T, data []byte) (program txn.Program) {
	require.NoError(t, program.Decode(data))
	return program
}

func (h *harness) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		h.runTick()
	}
}

func (h *harness) runUntil(description string, condition func() bool) {
	h.t.Helper()
	for deadline := h.context.Now + 2*time.Minute; !condition(); h.runTick() {
		require.Less(h.t, h.context.Now, deadline, "timeout while waiting for %s", description)
	}
}

func (h *harness) takeAttempt() (first *attempt) {
	h.t.Helper()
	h.runUntil("an attempt", func() bool { return len(h.attempts) > 0 })
	first, h.attempts = h.attempts[0], h.attempts[1:]
	return first
}

func (h *harness) takeReply() (reply txn.Reply) {
	h.t.Helper()
	h.runUntil("a reply", func() bool { return len(h.replies) > 0 })
	reply, h.replies = h.replies[0], h.replies[1:]
	return reply
}

func (h *harness) requireError(expected txn.ErrorCode) txn.Reply {
	h.t.Helper()
	reply := h.takeReply()
	require.NotNil(h.t, reply.Err)
	require.Equal(h.t, expected, reply.Err.Code, reply.Err.Message)
	return reply
}

// newResult returns the result of an attempt on an empty store.
func newResult(ref wire.Ref, plan *txn.Plan) *wire.Result {
	var evaluation txn.Evaluation
	var reports []txn.Report
	keys := make([]txn.KeyState, 1)
	for participant := range plan.Groups {
		reports = append(reports, evaluation.BuildReport(protocoltest.NewProgram(layout, plan, participant), &txn.ReportInput{WriteVersion: 9, Keys: keys}))
	}
	verdict := evaluation.Run(protocoltest.NewProgram(layout, plan, 0), reports, keys)
	return &wire.Result{Ref: ref, Verdict: verdict, RequestID: plan.ID, Digest: plan.Digest, Data: txn.GetResult(evaluation.EncodeStoredResult(ref.GetPosition()))}
}

// receiveResult passes a result from the home group's replica in region.
func (h *harness) receiveResult(region int, result *wire.Result) {
	h.handleInput(layout.GetNode(region, homeGroup), &wire.Results{Coordinator: layout.GetGroup(result.ID.GetCoordinator()), Data: wire.AppendResult(nil, result)})
}

func (h *harness) sendResult(a *attempt) {
	h.receiveResult(0, newResult(a.Ref, h.plans[decodeProgram(h.t, a.program).ID]))
}

func (h *harness) sendVerdict(a *attempt, verdict txn.Verdict) {
	h.receiveResult(0, &wire.Result{Ref: a.Ref, Verdict: verdict})
}

// listReceivers returns the nodes that were sent a message of type T.
func listReceivers[T wire.Message](h *harness) (receivers []topology.NodeID) {
	for _, envelope := range h.sent {
		if _, ok := envelope.Body.(T); ok {
			receivers = append(receivers, envelope.Peer)
		}
	}
	return receivers
}

func TestAttemptGoesToEveryParticipantAndIsAnsweredOnce(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Token: "token", Request: h.newRequest(txn.Add)})
	attempt := h.takeAttempt()
	require.ElementsMatch(t, []topology.NodeID{5, 10}, listReceivers[*wire.Batch](h), "one broadcast to each participant")
	lead := attempt.Slot.GetEndTime() - h.context.ClusterTime
	require.True(t, lead >= headroom && lead < headroom*11/10, "the slot ends in %v", lead)
	require.EqualValues(t, 0b101, attempt.batch.ResultRegions, "the own and the nearest region send the result")

	h.sendResult(attempt)
	h.sendResult(attempt)
	h.sendVerdict(attempt, txn.VerdictExcluded)
	reply := h.takeReply()
	require.Equal(t, "token", reply.Token)
	require.Equal(t, []txn.OperationResult{{Integer: 5}, {Integer: -5}}, reply.Result.Operations)
	h.runFor(20 * time.Second)
	require.Empty(t, h.replies)
	require.Empty(t, h.attempts)
	require.Zero(t, h.GetCallCount())
}

func TestExcludedAttemptIsStampedAgainWithMoreHeadroom(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	first := h.takeAttempt()
	firstLead := first.Slot.GetEndTime() - h.context.ClusterTime
	h.sendVerdict(first, txn.VerdictExcluded)
	second := h.takeAttempt()
	require.NotEqual(t, first.ID, second.ID)
	require.Equal(t, first.program, second.program)
	require.Greater(t, second.Slot.GetEndTime()-h.context.ClusterTime, firstLead)

	h.sendVerdict(first, txn.VerdictExcluded) // The copy from another region.
	h.runFor(headroom)
	require.Empty(t, h.attempts)
	h.sendResult(second)
	require.Equal(t, 2, h.takeReply().Trace.AttemptCount)
}

func TestOverdueResultIsPulledAndThenStampedAgain(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	first := h.takeAttempt()
	h.takeAttempt()
	require.Subset(t, listReceivers[*wire.Pull](h), []topology.NodeID{10, 11, 12, 13, 14})
	h.sendResult(first)
	require.NotNil(t, h.takeReply().Result, "the first attempt may still answer the call")
}

func TestWriteHasNoEffectOnlyIfEveryAttemptWasExcluded(t *testing.T) {
	for name, test := range map[string]struct {
		kind       txn.OperationKind
		isExcluded func(index int) bool
		expected   txn.ErrorCode
	}{
		"all excluded":           {txn.Add, func(int) bool { return true }, txn.CodeUnavailable},
		"none excluded":          {txn.Add, func(int) bool { return false }, txn.CodeUnknown},
		"all but first excluded": {txn.Add, func(index int) bool { return index != 0 }, txn.CodeUnknown},
		"only first excluded":    {txn.Add, func(index int) bool { return index == 0 }, txn.CodeUnknown},
		"read":                   {txn.Get, func(int) bool { return false }, txn.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			const timeout = 5 * time.Second
			h := newHarness(t)
			h.submitCall(txn.Call{Request: h.newRequest(test.kind), Timeout: timeout})
			index := 0
			h.runUntil("the reply", func() bool {
				for ; index < len(h.attempts); index++ {
					if test.isExcluded(index) {
						h.sendVerdict(h.attempts[index], txn.VerdictExcluded)
					}
				}
				return len(h.replies) > 0
			})
			h.requireError(test.expected)
			require.Less(t, h.context.Now, timeout*11/10)
			require.True(t, index > 1 && index < 20, "%d attempts", index)
			h.runFor(timeout)
			require.Len(t, h.attempts, index, "an attempt follows the reply")
		})
	}
}

func TestVerdictWithoutResultIsAnError(t *testing.T) {
	h := newHarness(t)
	for verdict, expected := range map[txn.Verdict]txn.ErrorCode{txn.VerdictIDReused: txn.CodeIDReused, txn.VerdictExpired: txn.CodeExpired} {
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
		h.sendVerdict(h.takeAttempt(), verdict)
		require.Equal(t, expected == txn.CodeExpired, h.requireError(expected).Err.IsOutcomeUnknown())
	}
}

func TestRefusedCallSendsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*harness)
		expected txn.ErrorCode
	}{
		"draining":       {func(h *harness) { h.handleInput(0, protocol.Draining(true)) }, txn.CodeUnavailable},
		"unsynchronized": {func(h *harness) { h.context.View.Synchronized = false }, txn.CodeUnavailable},
		"disconnected":   {func(h *harness) { h.context.View.Connected = false }, txn.CodeUnavailable},
		"blocked group":  {func(h *harness) { h.context.View.Groups[otherGroup].Frontier -= 1000 }, txn.CodeUnavailable},
		"old ID":         {func(h *harness) { h.context.ClusterTime += protocoltest.RequestWindow + time.Second }, txn.CodeExpired},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			request := h.newRequest(txn.Add)
			test.prepare(h)
			h.submitCall(txn.Call{Request: request})
			require.Equal(t, test.expected == txn.CodeExpired, h.requireError(test.expected).Err.IsNotAttempted)
			h.runFor(time.Second)
			require.Empty(t, h.sent)
		})
	}
}

func TestStandbyAnswersOnlyAHedgeOfTheSameRequest(t *testing.T) {
	primaryRef := wire.Ref{Slot: 1, ID: wire.NewAttemptID(layout.GetNode(0, 2), wire.MaxBatchLength)}
	for _, resultIsFirst := range []bool{false, true} {
		for name, test := range map[string]struct {
			modify     func(*txn.Call)
			isAnswered bool
		}{
			"hedge":         {func(*txn.Call) {}, true},
			"ordinary call": {func(call *txn.Call) { call.Hedge = false }, false},
			"other body":    {func(call *txn.Call) { call.Request.Operations[0].Delta++ }, false},
			"other ID":      {func(call *txn.Call) { call.Request.ID[15]++ }, false},
		} {
			h := newHarness(t)
			call := txn.Call{Request: h.newRequest(txn.Add), Hedge: true}
			result := newResult(primaryRef, protocoltest.NewPlan(layout, call.Request))
			test.modify(&call)
			steps := []func(){func() { h.submitCall(call) }, func() { h.receiveResult(2, result) }}
			if resultIsFirst {
				steps[0], steps[1] = steps[1], steps[0]
			}
			for _, step := range steps {
				step()
				h.runFor(30 * time.Millisecond)
			}
			require.Equal(t, test.isAnswered, len(h.replies) == 1 && h.replies[0].Result != nil, "%s, result first: %v", name, resultIsFirst)
			require.True(t, len(h.attempts) > 0 || test.isAnswered && resultIsFirst, "%s: the primary may never have stamped the request", name)
		}
	}
}

func TestHedgeIsAnsweredFromTheCopyOfAnotherRegionsCoordinator(t *testing.T) {
	h := newHarness(t)
	call := txn.Call{Request: h.newRequest(txn.Add), Hedge: true}
	ref := wire.Ref{Slot: 1, ID: wire.NewAttemptID(layout.GetNode(1, h.context.Group), wire.MaxBatchLength)}
	h.receiveResult(0, newResult(ref, protocoltest.NewPlan(layout, call.Request)))
	h.submitCall(call)
	h.runFor(30 * time.Millisecond)
	require.Len(t, h.replies, 1)
	require.Empty(t, h.attempts)
}

func TestHedgedReadIsAnsweredOnlyByItsOwnAttempt(t *testing.T) {
	h := newHarness(t)
	read := h.newRequest(txn.Get)
	// An earlier call with the same ID and body may have read before this one began.
	earlier := newResult(wire.Ref{Slot: 1, ID: wire.NewAttemptID(layout.GetNode(0, 2), wire.MaxBatchLength)}, protocoltest.NewPlan(layout, read))
	h.receiveResult(2, earlier)
	h.submitCall(txn.Call{Request: read, Hedge: true})
	h.receiveResult(3, earlier)
	h.runFor(30 * time.Millisecond)
	require.Empty(t, h.replies)
	h.sendResult(h.takeAttempt())
	require.NotNil(t, h.takeReply().Result)
}

func TestEveryStampIsReportedWithItsDueTime(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Token: "token", Request: h.newRequest(txn.Add)})
	require.Empty(t, h.stamps)
	for range 2 {
		attempt := h.takeAttempt()
		stamps := h.stamps
		h.stamps = nil
		require.Len(t, stamps, 1)
		require.Equal(t, "token", stamps[0].Token)
		require.Greater(t, stamps[0].ResultDueIn, attempt.Slot.GetEndTime()-h.context.ClusterTime)
		h.sendVerdict(attempt, txn.VerdictExcluded)
	}
}
