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
	headroom = 100 * time.Millisecond
	// homeGroup and otherGroup are the participants of every request.
	homeGroup, otherGroup = 2, 1
)

var layout = protocoltest.NewLayout(5, 3)

// harness drives the coordinator of node 0 and collects its output.
type harness struct {
	*coordinator.Coordinator
	t       *testing.T
	context *protocol.Context

	requestCount uint64
	attempts     []*wire.Attempt // One element per stamp.
	sent         []protocoltest.Envelope
	replies      []txn.Reply
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, context: protocoltest.NewContext(layout, 0)}
	h.context.Peers.Headroom = headroom
	h.context.Peers.RoundTrips = [5]time.Duration{0, 190 * time.Millisecond, 70 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond}
	h.Coordinator = coordinator.New(h.context, rand.New(rand.NewPCG(1, 1)))
	return h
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
	h.Flush()
	h.Stamp()
	h.replies = append(h.replies, h.TakeReplies()...)
	for _, envelope := range protocoltest.TakeMessages(h.t, h.context) {
		h.sent = append(h.sent, envelope)
		if attempt, ok := envelope.Message.(*wire.Attempt); ok && envelope.To == layout.GetNode(0, homeGroup) {
			h.attempts = append(h.attempts, attempt)
		}
	}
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

func (h *harness) takeAttempt() (attempt *wire.Attempt) {
	h.t.Helper()
	h.runUntil("an attempt", func() bool { return len(h.attempts) > 0 })
	attempt, h.attempts = h.attempts[0], h.attempts[1:]
	return attempt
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

// newResult returns the result of attempt on an empty store.
func newResult(attempt *wire.Attempt) *wire.Result {
	plan := protocoltest.DecodePlan(layout, attempt)
	var reports []txn.Report
	for participant := range plan.Groups {
		reports = append(reports, txn.BuildReport(plan, &txn.ReportInput{Participant: participant, WriteVersion: 9, Keys: make([]txn.KeyState, 1)}))
	}
	var evaluation txn.Evaluation
	return &wire.Result{Ref: attempt.Ref, Verdict: evaluation.Run(plan, reports), RequestID: plan.ID, Digest: plan.GetDigest(), Data: evaluation.EncodeResult()}
}

func (h *harness) sendResult(attempt *wire.Attempt) {
	h.HandleResult(layout.GetNode(0, homeGroup), newResult(attempt))
}

func (h *harness) sendVerdict(attempt *wire.Attempt, verdict txn.Verdict) {
	h.HandleResult(layout.GetNode(0, homeGroup), &wire.Result{Ref: attempt.Ref, Verdict: verdict})
}

// listReceivers returns the nodes that were sent a message of type T.
func listReceivers[T wire.Message](h *harness) (receivers []topology.NodeID) {
	for _, envelope := range h.sent {
		if _, ok := envelope.Message.(T); ok {
			receivers = append(receivers, envelope.To)
		}
	}
	return receivers
}

func TestAttemptGoesToEveryParticipantAndIsAnsweredOnce(t *testing.T) {
	h := newHarness(t)
	h.Submit(txn.Call{Token: "token", Request: h.newRequest(txn.Add)})
	attempt := h.takeAttempt()
	require.ElementsMatch(t, []topology.NodeID{5, 6, 7, 8, 9, 10, 11, 12, 13, 14}, listReceivers[*wire.Attempt](h))
	lead := attempt.Slot.GetEndTime() - h.context.ClusterTime
	require.True(t, lead >= headroom && lead < headroom*11/10, "the slot ends in %v", lead)
	require.EqualValues(t, 0b101, attempt.ResultRegions&0b101, "the own and the nearest region send the result")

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
	h.Submit(txn.Call{Request: h.newRequest(txn.Add)})
	first := h.takeAttempt()
	firstLead := first.Slot.GetEndTime() - h.context.ClusterTime
	h.sendVerdict(first, txn.VerdictExcluded)
	second := h.takeAttempt()
	require.NotEqual(t, first.ID, second.ID)
	require.Equal(t, first.Body, second.Body)
	require.Greater(t, second.Slot.GetEndTime()-h.context.ClusterTime, firstLead)

	h.sendVerdict(first, txn.VerdictExcluded) // The copy from another region.
	h.runFor(headroom)
	require.Empty(t, h.attempts)
	h.sendResult(second)
	require.Equal(t, 2, h.takeReply().Trace.AttemptCount)
}

func TestOverdueResultIsPulledAndThenStampedAgain(t *testing.T) {
	h := newHarness(t)
	h.Submit(txn.Call{Request: h.newRequest(txn.Add)})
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
			h.Submit(txn.Call{Request: h.newRequest(test.kind), Timeout: timeout})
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
		h.Submit(txn.Call{Request: h.newRequest(txn.Add)})
		h.sendVerdict(h.takeAttempt(), verdict)
		require.Equal(t, expected == txn.CodeExpired, h.requireError(expected).Err.IsOutcomeUnknown())
	}
}

func TestRefusedCallSendsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*harness)
		expected txn.ErrorCode
	}{
		"draining":       {func(h *harness) { h.SetDraining(true) }, txn.CodeUnavailable},
		"unsynchronized": {func(h *harness) { h.context.Synchronized = false }, txn.CodeUnavailable},
		"blocked group":  {func(h *harness) { h.context.Peers.Groups[otherGroup].Blocked = true }, txn.CodeUnavailable},
		"old ID":         {func(h *harness) { h.context.ClusterTime += protocoltest.RequestWindow + time.Second }, txn.CodeExpired},
		"future ID":      {func(h *harness) { h.context.ClusterTime -= 24*time.Hour + time.Second }, txn.CodeInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			request := h.newRequest(txn.Add)
			test.prepare(h)
			h.Submit(txn.Call{Request: request})
			h.requireError(test.expected)
			h.runFor(time.Second)
			require.Empty(t, h.sent)
		})
	}
}

// fillWindow submits calls until one is refused, and returns the admitted attempts.
func (h *harness) fillWindow() (attempts []*wire.Attempt) {
	for len(h.replies) == 0 {
		require.Less(h.t, h.GetCallCount(), 1<<20, "admission is unbounded")
		h.Submit(txn.Call{Request: h.newRequest(txn.Add)})
		h.replies = append(h.replies, h.TakeReplies()...)
	}
	require.Positive(h.t, h.requireError(txn.CodeOverloaded).Err.RetryAfter)
	h.runUntil("the attempts", func() bool { return len(h.attempts) == h.GetCallCount() })
	attempts, h.attempts, h.sent = h.attempts, nil, nil
	return attempts
}

// measureWindow answers a full window after latency and returns its size.
func (h *harness) measureWindow(latency time.Duration) int {
	attempts := h.fillWindow()
	protocoltest.AdvanceTime(h.context, latency)
	for _, attempt := range attempts {
		h.sendResult(attempt)
	}
	h.runTick()
	h.replies = nil
	return len(attempts)
}

func TestAdmissionWindowShrinksUnderCongestionAndRecovers(t *testing.T) {
	h := newHarness(t)
	h.runTick()
	initialSize, size := h.measureWindow(2*time.Second), 0
	for range 8 {
		size = h.measureWindow(2 * time.Second)
	}
	require.Less(t, size, initialSize)
	for round := 0; size < initialSize; round++ {
		require.Less(t, round, 100, "the window stays at %d calls", size)
		size = h.measureWindow(2 * headroom)
	}
}

func TestHedgeIsAdmittedBeyondAFullWindow(t *testing.T) {
	h := newHarness(t)
	h.fillWindow()
	h.Submit(txn.Call{Request: h.newRequest(txn.Add), Hedge: true})
	h.takeAttempt()
}

func TestStandbyAnswersOnlyAHedgeOfTheSameRequest(t *testing.T) {
	primaryRef := wire.Ref{Slot: 1, ID: wire.NewAttemptID(layout.GetNode(0, 2), 1)}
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
			result := newResult(protocoltest.NewAttempt(layout, primaryRef, call.Request))
			test.modify(&call)
			steps := []func(){func() { h.Submit(call) }, func() { h.HandleResult(layout.GetNode(2, homeGroup), result) }}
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

func TestHedgedReadIsAnsweredOnlyByItsOwnAttempt(t *testing.T) {
	h := newHarness(t)
	read := h.newRequest(txn.Get)
	// An earlier call with the same ID and body may have read before this one began.
	earlier := newResult(protocoltest.NewAttempt(layout, wire.Ref{Slot: 1, ID: wire.NewAttemptID(layout.GetNode(0, 2), 1)}, read))
	h.HandleResult(layout.GetNode(2, homeGroup), earlier)
	h.Submit(txn.Call{Request: read, Hedge: true})
	h.HandleResult(layout.GetNode(3, homeGroup), earlier)
	h.runFor(30 * time.Millisecond)
	require.Empty(t, h.replies)
	h.sendResult(h.takeAttempt())
	require.NotNil(t, h.takeReply().Result)
}

func TestEveryStampIsReportedWithItsDueTime(t *testing.T) {
	h := newHarness(t)
	h.Submit(txn.Call{Token: "token", Request: h.newRequest(txn.Add)})
	require.Empty(t, h.TakeStamps())
	for range 2 {
		attempt := h.takeAttempt()
		stamps := h.TakeStamps()
		require.Len(t, stamps, 1)
		require.Equal(t, "token", stamps[0].Token)
		require.Greater(t, stamps[0].ResultDueIn, attempt.Slot.GetEndTime()-h.context.ClusterTime)
		h.sendVerdict(attempt, txn.VerdictExcluded)
	}
}
