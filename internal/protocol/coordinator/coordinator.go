// Package coordinator admits calls, stamps their attempts with a future slot and
// turns the replicas' results into replies.
package coordinator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
	pollInterval   = 5 * time.Millisecond

	// maxAttemptCount bounds the attempts of one call.
	maxAttemptCount = 6
	// A result is pulled from every region pullMargin after it was expected. After
	// lostAttemptTimeout more, which doubles, the request is stamped again.
	pullMargin         = 20 * time.Millisecond
	lostAttemptTimeout = 500 * time.Millisecond
)

// call is an admitted txn.Call.
type call struct {
	token any
	plan  txn.Plan
	hedge bool
	cost  int
	done  bool

	submittedAt, deadline time.Duration
	// attempts holds the attempts that may still take effect; attemptCount also
	// counts the excluded ones.
	attempts     []wire.Ref
	attemptCount int
	// earlyExclusionCount counts the attempts excluded before their slot ended here.
	earlyExclusionCount int

	queued    bool // It waits to be stamped.
	stampedAt time.Duration
	headroom  time.Duration
	pulled    bool

	attemptBuffer [1]wire.Ref
}

// Coordinator is the coordinating state machine of one node. It has no durable
// state: stored results make a repeated request harmless.
type Coordinator struct {
	context  *protocol.Context
	draining bool

	calls     []*call // In order of admission, including some that are done.
	callCount int
	byAttempt map[wire.AttemptID]*call

	relay     relay
	stamper   stamper
	admission admission
	standby   standby
	pollTimer protocol.Timer
	stamps    []txn.Stamp
	replies   []txn.Reply
}

// New returns a coordinator with no calls.
func New(context *protocol.Context, random *rand.Rand) *Coordinator {
	return &Coordinator{
		context: context, byAttempt: map[wire.AttemptID]*call{},
		// A random start keeps the IDs of successive processes apart.
		stamper:   stamper{sequence: random.Uint64N(1 << (wire.SequenceBits - 1)), windowStart: context.Now},
		admission: admission{window: baseWindow},
		standby:   standby{hedges: map[requestKey]*call{}},
	}
}

// SetDraining makes the coordinator refuse new calls.
func (c *Coordinator) SetDraining(draining bool) { c.draining = draining }

// IsAdmitting reports whether the coordinator stamps new calls.
func (c *Coordinator) IsAdmitting() bool { return !c.draining && c.context.Synchronized }

// GetCallCount returns the number of unanswered calls.
func (c *Coordinator) GetCallCount() int { return c.callCount }

// Submit admits or refuses a call.
func (c *Coordinator) Submit(submitted txn.Call) {
	if err := c.checkRequest(&submitted); err != nil {
		c.replies = append(c.replies, txn.Reply{Token: submitted.Token, Err: err})
		return
	}
	now := c.context.Now
	admitted := &call{token: submitted.Token, hedge: submitted.Hedge, submittedAt: now, deadline: now + min(cmp.Or(submitted.Timeout, defaultTimeout), maxTimeout)}
	admitted.plan.Build(submitted.Request, c.context.Layout)
	if err := c.checkGroups(&admitted.plan); err != nil {
		c.replies = append(c.replies, txn.Reply{Token: submitted.Token, Err: err})
		return
	}
	c.context.Counters[protocol.CallsAdmitted]++
	admitted.attempts, admitted.cost = admitted.attemptBuffer[:0], getCost(&admitted.plan)
	c.admission.addCost(admitted.cost)
	c.calls = append(c.calls, admitted)
	c.callCount++
	c.enqueueCall(admitted)
	// A copy of a read's result may predate this call, whatever ID the call carries.
	if admitted.hedge && !admitted.plan.ReadOnly {
		c.addHedge(admitted)
	}
}

// Flush handles overdue calls and requests the wake-up for the next Stamp.
func (c *Coordinator) Flush() {
	if c.callCount > 0 && c.pollTimer.Fire(c.context, pollInterval) {
		c.pollCalls()
	}
	if c.callCount == 0 {
		clear(c.calls)
		c.calls = c.calls[:0]
	}
	c.admission.adjustWindow(c.context)
	c.standby.expireResults(c.context.Now)
	c.pollRelay()
	c.restampAfterStall()
	if c.stamper.hasWork() {
		c.context.WakeAtSlotEnd(0)
	}
}

// TakeStamps returns the new stamps, which are valid until the next call of Stamp.
func (c *Coordinator) TakeStamps() []txn.Stamp {
	stamps := c.stamps
	c.stamps = c.stamps[:0]
	return stamps
}

// TakeReplies returns the new replies, which are valid until the next call.
func (c *Coordinator) TakeReplies() []txn.Reply {
	replies := c.replies
	c.replies = c.replies[:0]
	return replies
}

// pollCalls pulls overdue results, stamps lost attempts again and ends calls at
// their deadlines.
func (c *Coordinator) pollCalls() {
	now, roundTrip := c.context.Now, c.context.Peers.GetMaxRoundTrip()
	c.calls = slices.DeleteFunc(c.calls, func(pending *call) bool { return pending.done })
	for _, pending := range c.calls {
		overdue := now - pending.stampedAt - pending.headroom - roundTrip*3/4 - pullMargin
		switch {
		case now >= pending.deadline:
			c.context.Counters[protocol.CallsTimedOut]++
			c.failCall(pending, fmt.Sprintf("no result after %v", now-pending.submittedAt))
		case pending.queued || overdue < 0:
		case !pending.pulled:
			if pending.pulled = true; c.admission.allowPull(now, pending.cost) {
				c.pullResult(pending)
			}
		case overdue >= (lostAttemptTimeout+roundTrip)<<(pending.attemptCount-1) && pending.attemptCount < maxAttemptCount:
			if c.isExecuting(pending) { // Another attempt would only lengthen the same queues.
				pending.stampedAt, pending.pulled = now, false
			} else if c.findBlockedGroup(&pending.plan) < 0 && c.admission.allowRetry(c.context.Now, pending.cost) {
				c.enqueueCall(pending)
			}
		}
	}
}

// isExecuting reports whether the last attempt's slot is decided and waits for
// execution at the local replica of the home group.
func (c *Coordinator) isExecuting(pending *call) bool {
	local, slot := c.context.GetLocalReplica(pending.plan.Groups[0]), pending.attempts[len(pending.attempts)-1].Slot
	progress := c.context.Peers.Nodes[local].Progress
	return c.context.Peers.IsResponsive(local) && progress.Executed < slot && slot <= progress.Delivered
}

func (c *Coordinator) pullResult(pending *call) {
	c.context.Counters[protocol.ResultPulls]++
	last := pending.attempts[len(pending.attempts)-1]
	pull := &wire.Pull{Slot: last.Slot, IDs: []wire.AttemptID{last.ID}, Results: true}
	for region := range c.context.Layout.RegionCount {
		c.context.Outbox.SendBatched(c.context.Layout.GetNode(region, pending.plan.Groups[0]), pull)
	}
}

// HandleResult accepts a replica's result. All copies of it are equal.
func (c *Coordinator) HandleResult(from topology.NodeID, result *wire.Result) {
	remote := c.context.Layout.GetRegion(from) != c.context.Region
	if result.ID.GetCoordinator() != c.context.Self {
		c.handleStandbyResult(result)
		return
	}
	pending := c.byAttempt[result.ID]
	if pending == nil || !slices.Contains(pending.attempts, result.Ref) {
		return
	}
	switch result.Verdict {
	case txn.VerdictExcluded:
		if result.Slot > c.context.GetEndedSlot() {
			pending.earlyExclusionCount++
		}
		delete(c.byAttempt, result.ID)
		pending.attempts = slices.DeleteFunc(pending.attempts, func(ref wire.Ref) bool { return ref == result.Ref })
		if len(pending.attempts) > 0 {
			return
		}
		if pending.attemptCount < maxAttemptCount {
			c.enqueueCall(pending)
		} else {
			c.failCall(pending, fmt.Sprintf("%d attempts reached too few replicas in time", pending.attemptCount))
		}
	case txn.VerdictIDReused:
		c.finishCall(pending, txn.Reply{Err: &txn.Error{Code: txn.CodeIDReused, Message: fmt.Sprintf("request ID %v belongs to a different request", pending.plan.ID)}})
	case txn.VerdictExpired:
		c.finishCall(pending, txn.Reply{Err: c.newExpiredError(pending.plan.ID)})
	default:
		c.answerCall(pending, result, remote)
	}
}

func (c *Coordinator) answerCall(pending *call, result *wire.Result, remote bool) {
	decoded, err := txn.DecodeResult(&pending.plan, result.Data)
	if err != nil {
		panic(fmt.Sprintf("result of attempt %v does not match request %v: %v", result.Ref, pending.plan.ID, err))
	}
	trace := result.Trace
	trace.Headroom, trace.Remote, trace.AttemptCount = cmp.Or(pending.headroom, c.context.Peers.Headroom), remote, pending.attemptCount
	c.context.Counters[protocol.CallsAnswered]++
	c.admission.observeLatency(c.context.Now-pending.submittedAt, pending.cost)
	c.finishCall(pending, txn.Reply{Result: decoded, Trace: trace})
}

// failCall ends a call without a result. It had no effect only if it is a read or
// every attempt was reported excluded.
func (c *Coordinator) failCall(pending *call, cause string) {
	err := &txn.Error{Code: txn.CodeUnavailable, Message: cause + "; the call had no effect"}
	if len(pending.attempts) > 0 && !pending.plan.ReadOnly {
		err = &txn.Error{Code: txn.CodeUnknown, Message: fmt.Sprintf("%s; the outcome is unknown, retry with request ID %v", cause, pending.plan.ID)}
	}
	c.finishCall(pending, txn.Reply{Err: err})
}

func (c *Coordinator) finishCall(pending *call, reply txn.Reply) {
	for _, ref := range pending.attempts {
		delete(c.byAttempt, ref.ID)
	}
	if pending.hedge {
		c.standby.removeHedge(pending)
	}
	reply.Token, pending.token, pending.done = pending.token, nil, true
	c.replies = append(c.replies, reply)
	c.admission.inFlight -= pending.cost
	c.callCount--
}
