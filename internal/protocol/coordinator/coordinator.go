package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Tuning holds the constants of the role. None affects safety.
type Tuning struct {
	// StampPeriod is the number of slots between two batches. All coordinators aim at its
	// multiples, so a group votes, syncs and reports once for all of them.
	StampPeriod state.Slot
	// RestampMargin is added to the headroom of the second attempt, and doubles.
	RestampMargin time.Duration
	// LatenessHalfLife is how fast the margin forgets a late batch.
	LatenessHalfLife time.Duration
	// QueueAllowance is the queueing delay up to which admission fills the cluster.
	QueueAllowance time.Duration
	// BaseWindow is the cost of the calls that one coordinator may have in flight per group without evidence
	// that the group can serve them, while the others have none.
	BaseWindow int
	// MaxAdmissionWait bounds the time for which a call waits at a full window.
	MaxAdmissionWait time.Duration
	// LogsStrictReads sends every strict read through the log, as only the contended ones are otherwise. That costs several
	// times the CPU (journal/reads-without-the-log.md), so it only serves to test that path.
	LogsStrictReads bool
}

// DefaultTuning is the Tuning of a server.
var DefaultTuning = Tuning{
	StampPeriod: 2, RestampMargin: 16 * time.Millisecond, LatenessHalfLife: time.Second,
	QueueAllowance: 170 * time.Millisecond, BaseWindow: 6144, MaxAdmissionWait: 750 * time.Millisecond,
}

const (
	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
	// maxAttemptCount bounds the attempts of one call, apart from those that exceed their read allowance.
	maxAttemptCount = 6
	// A call has left the cache when its result arrives, so those of a message are prefetched together.
	maxPrefetchedCallCount = 128
)

// call is an admitted txn.Call. It is in a queue of the stamper, in batches, or both.
type call struct {
	plan txn.Plan
	// attempts holds the attempts that may still take effect; attemptCount also counts the
	// excluded ones.
	attempts []attempt
	callState
}

// callState is the part of a call that is zeroed for reuse.
type callState struct {
	token                 any
	placement             *topology.Placement // That of plan, or nil.
	shape                 outputShape
	deletionBudget        *deletionBudget // That in which it holds a reservation, or nil.
	countsOutputs         bool            // That budget is charged for its request and outputs. See version5ResultBytes.
	refusedPlan           *txn.Plan       // That of the write whose result plan looks up, or nil.
	spaceRefusal          *txn.Error      // The error of a call that is a lookup for lack of space, if it finds no result.
	cost, responseCost    int
	hasLargeResponse      bool
	submittedAt, deadline time.Duration
	waitUntil             time.Duration // In an admissionQueue or in standby.waiting.
	attemptCount          int
	overAllowanceCount    int // Of the attempts that exceeded their read allowance.
	sentBytes             int // Of the programs of its last attempt.
	// neededBytes is what an attempt that exceeded its read allowance would have read or returned. The call is then
	// admitted again with that as reservedBytes; admittedAt is the time of its last admission.
	neededBytes, reservedBytes int
	admittedAt                 time.Duration
	// lead is how far a participant's closed slots were found to be ahead of this node's clock.
	lead                time.Duration
	hedge, queued, done bool
	awaitsCopy          bool // Until it is admitted; see awaitCopy.
	isBulk              bool
	hasResultMemory     bool
}

// countRegularAttempts omits the attempts that exceeded their read allowance. Those were neither late
// nor lost, so they use up no retry and widen no margin.
func (s *callState) countRegularAttempts() int { return s.attemptCount - s.overAllowanceCount }

// getBackoffExponent returns how often the margins and timeouts of the call have doubled.
func (s *callState) getBackoffExponent() int { return max(s.countRegularAttempts()-1, 0) }

// attempt is the position of a call in a batch.
type attempt struct {
	batch *batch
	index int
}

func (a attempt) getCall() *call { return a.batch.calls[a.index] }

// Coordinator is the state machine of protocol.RoleCoordinator. It has no durable state:
// stored results make a repeated request harmless.
type Coordinator struct {
	context  *protocol.Context
	tuning   Tuning
	draining bool
	// hasBeenActive keeps a node whose replica falls behind from refusing the clients that still use it.
	hasBeenActive bool

	callCount int
	freeCalls arena.Pool[call]
	planner   txn.Planner
	decoder   txn.ResultDecoder

	batches    []*batch // By ascending ID, including some that are finished.
	stamper    stamper
	bulkFlows  []*bulkFlow
	recovery   recovery
	admission  admission
	standby    standby
	reads      readComparison
	rechecks   rechecks
	shards     shardSchedule
	localReads localReads

	answers, emitted protocol.Answers
}

// New returns a coordinator with no calls.
func New(context *protocol.Context, tuning Tuning, random *rand.Rand) *Coordinator {
	// A random start keeps the IDs of successive processes apart.
	sequence := (1 + random.Uint64N(1<<(wire.SequenceBits-1)/wire.MaxBatchLength)) * wire.MaxBatchLength
	c := &Coordinator{
		context: context, tuning: tuning,
		stamper:    stamper{allPresentAt: context.Now, nextID: wire.NewAttemptID(context.Self, sequence)},
		admission:  newAdmission(context),
		localReads: localReads{byID: map[uint64]*localRead{}, nextID: sequence, strict: strictReads{groups: map[int]*groupBounds{}}},
		standby:    standby{hedges: map[requestKey]*call{}},
	}
	c.HandleLayout()
	return c
}

// IsAdmitting reports whether the coordinator stamps new calls.
func (c *Coordinator) IsAdmitting() bool { return !c.draining && c.canStamp() }

func (c *Coordinator) canStamp() bool {
	return c.context.View.Synchronized && c.context.View.Connected && (c.context.View.Stage == wire.Active || c.hasBeenActive)
}

// IsDraining reports whether the coordinator was told to refuse new calls.
func (c *Coordinator) IsDraining() bool { return c.draining }

// GetCallCount returns the number of unanswered calls.
func (c *Coordinator) GetCallCount() int {
	return c.callCount + c.admission.waiting.count + len(c.localReads.byID)
}

// HandleInput accepts calls, or a message from a replica.
func (c *Coordinator) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case protocol.Calls:
		c.adjustWindows()
		for i := range body {
			c.submitCall(&body[i])
		}
	case protocol.Draining:
		c.draining = bool(body)
	case protocol.MemoryShortage:
		c.failBlockedCalls(int(body))
	case *wire.Results:
		c.handleResults(input.Peer, body)
	case *wire.LateNotice:
		c.handleLateNotice(input.Peer, body)
	case *wire.ReadBound:
		c.handleReadBound(input.Peer, body)
	case *wire.ReadAnswers:
		c.handleReadAnswers(input.Peer, body)
	case *wire.BulkAck:
		c.handleBulkAck(input.Peer, body)
	}
}

// Flush stamps the calls that are due and emits the replies.
func (c *Coordinator) Flush() {
	c.hasBeenActive = c.hasBeenActive || c.IsAdmitting()
	c.adjustWindows()
	c.pollBatches()
	c.flushLocalReads()
	c.startRecheck()
	c.grantReservations()
	c.admitWaitingCalls()
	c.pollWaitingHedges()
	c.stampCalls()
	c.pollBulkFlows()
	c.standby.expireCopies(c.context.Now)
	c.expireAnsweredReads()
	c.takeOwnAnswers()
	if len(c.answers.Replies)+len(c.answers.Stamps) > 0 {
		clear(c.emitted.Replies)
		clear(c.emitted.Stamps)
		c.emitted, c.answers = c.answers, protocol.Answers{Stamps: c.emitted.Stamps[:0], Replies: c.emitted.Replies[:0]}
		c.context.Post(protocol.RoleDriver, &c.emitted)
	}
}

func (c *Coordinator) submitCall(submitted *txn.Call) {
	if err := c.checkRequest(submitted.Request); err != nil {
		c.answers.Replies = append(c.answers.Replies, txn.Reply{Token: submitted.Token, Err: err})
		return
	}
	now, pending := c.context.Now, c.freeCalls.Get()
	c.planner.BuildPlan(&pending.plan, submitted.Request, c.context.Layout)
	own, _ := submitted.Token.(ownToken)
	pending.plan.ReadOnly = pending.plan.ReadOnly && own.recheck == nil
	pending.plan.UsesVersion6 = c.context.View.GetActiveVersion() >= wire.Version6
	pending.plan.IsRecheck = own.recheck != nil && pending.plan.UsesVersion6
	pending.plan.MissingOperand, pending.plan.RestoreEpoch = submitted.MissingOperand, submitted.RestoreEpoch
	pending.plan.IsLookup = !pending.plan.ReadOnly && own.recheck == nil && c.validateNewWrite(&pending.plan) != nil
	shape := getOutputShape(&pending.plan)
	pending.callState = callState{
		shape: shape, responseCost: c.admission.responseSizes.estimateCost(shape),
		token: submitted.Token, cost: getCost(&pending.plan), hasResultMemory: submitted.HasResultMemory,
		submittedAt: now, admittedAt: now, deadline: now + min(cmp.Or(submitted.Timeout, defaultTimeout), maxTimeout),
	}
	pending.hedge = submitted.Hedge && (!pending.plan.ReadOnly || submitted.AcceptsCopy && pending.mayIdentifyRead())
	c.lookUpIfRefused(pending)
	if submitted.IsBulk && !pending.plan.ReadOnly && (len(pending.plan.Groups) == 1 || pending.plan.IsImportBatch()) {
		pending.isBulk, pending.cost = true, 0 // Its flow limits it, so it takes no share of the other calls' windows.
	}
	if pending.hasResultMemory && !pending.plan.ReadOnly {
		c.admission.reservations.resultShortageUntil = now + resultShortageHold
	}
	if c.admitLocalRead(pending) {
		return
	}
	c.identifyRead(pending)
	if c.placeNewCall(pending); pending.hedge && submitted.IsOriginalStamped {
		pending.awaitsCopy, pending.cost = true, 0
		c.completeAdmission(pending, nil)
	} else {
		c.admitCall(pending, submitted.Hedge)
	}
}

func (c *Coordinator) releaseCall(pending *call) {
	const maxReusedKeyCount = 32
	if len(pending.plan.Conditions)+len(pending.plan.Operations) <= maxReusedKeyCount {
		pending.plan.Reset()
		pending.callState = callState{}
		c.freeCalls.Put(pending)
	}
}

// findBatch returns the unfinished batch that holds the attempt ref, or nil.
func (c *Coordinator) findBatch(ref wire.Ref) *batch {
	id := ref.ID - ref.ID%wire.MaxBatchLength
	index, found := slices.BinarySearchFunc(c.batches, id, func(b *batch, id wire.AttemptID) int { return cmp.Compare(b.ID, id) })
	if !found || c.batches[index].Slot != ref.Slot {
		return nil
	}
	return c.batches[index]
}

// handleResults accepts a replica's results. All copies of a result are equal.
func (c *Coordinator) handleResults(from topology.NodeID, results *wire.Results) {
	if c.isCopy(results) {
		c.handleCopies(results)
		return
	}
	c.compareReads(results)
	remote := c.context.Layout.GetRegion(from) != c.context.Region
	var result wire.Result
	calls := make([]*call, 0, maxPrefetchedCallCount)
	for answered := range c.listOpenAttempts(results, &result) {
		if cpucache.PrefetchObject(answered.getCall()); len(calls) < cap(calls) {
			calls = append(calls, answered.getCall())
		}
	}
	if len(calls) == 0 { // Another region's copy came first.
		return
	}
	for _, pending := range calls {
		cpucache.PrefetchSlice(pending.plan.Keys)
		cpucache.PrefetchSlice(pending.plan.Operations)
		cpucache.PrefetchSlice(pending.plan.Groups)
		cpucache.PrefetchSlice(pending.attempts)
	}
	for answered := range c.listOpenAttempts(results, &result) {
		c.handleResult(answered, &result, remote)
	}
}

// listOpenAttempts yields the attempts that await one of results, each with that one in result.
func (c *Coordinator) listOpenAttempts(results *wire.Results, result *wire.Result) iter.Seq[attempt] {
	return func(yield func(attempt) bool) {
		var b *batch
		for reader := wire.NewReader(results.Data); reader.ReadResult(result); {
			if b == nil || result.ID-b.ID >= wire.MaxBatchLength || result.Slot != b.Slot {
				b = c.findBatch(result.Ref)
			}
			if b != nil && int(result.ID-b.ID) < len(b.calls) && b.calls[result.ID-b.ID] != nil && !yield(attempt{b, int(result.ID - b.ID)}) {
				return
			}
		}
	}
}

func (c *Coordinator) handleResult(answered attempt, result *wire.Result, remote bool) {
	pending := answered.getCall()
	switch result.Verdict {
	case txn.VerdictExcluded, txn.VerdictWrongOwner:
		if result.Verdict == txn.VerdictWrongOwner && c.handleWrongOwner(pending, result.Ref) {
			return
		}
		answered.removeCall()
		if result.NeededBytes > 0 {
			pending.neededBytes = max(pending.neededBytes, result.NeededBytes)
			pending.overAllowanceCount++
		}
		isLatest := answered == pending.attempts[len(pending.attempts)-1]
		pending.attempts = slices.DeleteFunc(pending.attempts, func(a attempt) bool { return a == answered })
		switch hasRetry := pending.countRegularAttempts() < maxAttemptCount; {
		// The verdict of an earlier attempt may be lost, so the reservation does not wait for it.
		case isLatest && hasRetry && pending.neededBytes > pending.reservedBytes && !pending.queued:
			c.awaitReservation(pending)
		case len(pending.attempts) > 0:
		case !hasRetry:
			c.failCall(pending, fmt.Sprintf("%d attempts reached too few replicas in time", pending.countRegularAttempts()))
		default:
			// The local replica's verdict can precede the second notice of its group.
			for _, notices := range answered.batch.notices {
				if slices.Contains(pending.plan.Groups, notices.group) {
					pending.lead = max(pending.lead, notices.lead)
				}
			}
			c.enqueueCall(pending)
		}
	case txn.VerdictFrozen, txn.VerdictFenced:
		c.handleRefusal(answered, result.Verdict)
	case txn.VerdictIDReused:
		c.finishCall(pending, txn.Reply{Err: c.newMismatchError(pending)})
	case txn.VerdictExpired:
		c.finishCall(pending, txn.Reply{Err: c.newExpiredError(pending.plan.ID)})
	default:
		c.answerCall(pending, result, answered.batch.headroom, remote)
	}
}

func (c *Coordinator) answerCall(pending *call, result *wire.Result, headroom time.Duration, remote bool) {
	decoded, err := c.decoder.DecodeResult(pending.getRequestPlan(), result.Data)
	if errors.Is(err, txn.ErrLaterFormat) {
		c.failCall(pending, err.Error())
		return
	}
	if err != nil && result.Verdict == txn.VerdictDuplicate { // The legacy digests of two requests collide.
		c.finishCall(pending, txn.Reply{Err: c.newMismatchError(pending)})
		return
	}
	if err != nil {
		panic(fmt.Sprintf("result of attempt %v does not match request %v: %v", result.Ref, pending.plan.ID, err))
	}
	if pending.plan.ReadOnly {
		decoded.Position = result.GetPosition()
	}
	if err := findPositionRefusal(&pending.plan, decoded); err != nil {
		c.finishCall(pending, txn.Reply{Err: err})
		return
	}
	trace := result.Trace
	trace.Headroom, trace.Remote, trace.AttemptCount = headroom, remote, pending.attemptCount
	trace.SlotEndTime = result.Slot.GetEndTime()
	c.context.Counters[protocol.CallsAnswered]++
	c.reads.addRead(&pending.plan, result.Ref, result.Data)
	c.admission.recordResponse(pending, len(result.Data))
	c.finishCall(pending, txn.Reply{Result: decoded, Trace: trace})
}

// failCall ends a call without a result. It had no effect only if it is a read or every
// attempt was reported excluded.
func (c *Coordinator) failCall(pending *call, cause string) {
	err := &txn.Error{Code: txn.CodeUnavailable, Message: cause + "; the call had no effect"}
	if len(pending.attempts) > 0 && !pending.plan.ReadOnly {
		err = &txn.Error{Code: txn.CodeUnknown, Message: fmt.Sprintf("%s; the outcome is unknown, retry with request ID %v", cause, pending.plan.ID)}
	}
	c.finishCall(pending, txn.Reply{Err: err})
}

func (c *Coordinator) finishCall(pending *call, reply txn.Reply) {
	for _, a := range pending.attempts {
		a.removeCall()
	}
	clear(pending.attempts)
	if pending.hedge {
		c.standby.removeHedge(pending)
	}
	reply.Token, pending.attempts, pending.done = pending.token, pending.attempts[:0], true
	c.answers.Replies = append(c.answers.Replies, reply)
	if c.admission.removeCall(pending, reply.Result != nil); pending.responseCost > 0 {
		c.admission.responseLatency = max(c.admission.responseLatency, c.context.Now-pending.admittedAt)
	}
	if c.callCount--; !pending.queued {
		c.releaseCall(pending)
	}
}
