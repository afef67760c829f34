package coordinator

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// Copies are kept for one to two periods, far longer than a client waits before it hedges.
	standbyRetention = 150 * time.Millisecond
	maxStandbyBytes  = 16 << 20
)

type requestKey struct {
	id     txn.RequestID
	digest txn.Digest
}

// standby holds copies of the results of calls that another coordinator stamped. When
// that one pauses, its clients hedge here and get the results of the attempts already in
// flight, a round trip sooner than from new attempts. A copy could be older than a read, which
// therefore accepts one only if its client has created its ID after it began. The attempt then lies within the read.
type standby struct {
	current, previous generation
	rotatedAt         time.Duration
	hedges            map[requestKey]*call
	waiting           []*call // By ascending waitUntil; see awaitCopy.
}

// generation holds the copies of one period. Few are ever needed, so they are indexed only
// when a hedge arrives.
type generation struct {
	unindexed []*wire.Results
	byRequest map[requestKey]wire.Result
	size      int
	// hasExclusion is set once a copy shows an attempt that its coordinator would have to repeat.
	hasExclusion bool
}

func (pending *call) getRequestKey() requestKey {
	return requestKey{pending.plan.ID, pending.plan.Digest}
}

// mayIdentifyRead reports whether pending is a small strict read of a client, whose result the standby can get.
func (pending *call) mayIdentifyRead() bool {
	plan := &pending.plan
	_, isOwn := pending.token.(ownToken)
	return plan.ReadOnly && plan.UsesVersion6 && plan.Snapshot == nil && plan.Transfer == nil && !isOwn && pending.cost == 1 && pending.responseCost == 0
}

// identifyRead precedes the admission of a call that needs an attempt.
func (c *Coordinator) identifyRead(pending *call) {
	if pending.mayIdentifyRead() {
		c.planner.IdentifyRead(&pending.plan)
	}
}

func (g *generation) findResult(key requestKey) (result wire.Result, ok bool) {
	if g.byRequest == nil {
		g.byRequest = map[requestKey]wire.Result{}
	}
	for _, results := range g.unindexed {
		for reader := wire.NewReader(results.Data); reader.ReadResult(&result); {
			g.byRequest[requestKey{result.RequestID, result.Digest}] = result
			g.hasExclusion = g.hasExclusion || !result.HasData()
		}
	}
	g.unindexed = nil
	result, ok = g.byRequest[key]
	return result, ok
}

func (s *standby) expireCopies(now time.Duration) {
	if now-s.rotatedAt >= standbyRetention {
		s.current, s.previous, s.rotatedAt = generation{}, s.current, now
	}
}

func (s *standby) removeHedge(pending *call) {
	if key := pending.getRequestKey(); s.hedges[key] == pending {
		delete(s.hedges, key)
	}
}

// addHedge answers a hedge from a stored copy, or makes it wait for one.
func (c *Coordinator) addHedge(pending *call) {
	key := pending.getRequestKey()
	c.standby.hedges[key] = pending
	for _, copies := range [...]*generation{&c.standby.current, &c.standby.previous} {
		if result, ok := copies.findResult(key); ok {
			c.answerHedge(&result)
			return
		}
	}
}

// isCopy reports whether results are those of another coordinator, of this region or of this group.
func (c *Coordinator) isCopy(results *wire.Results) bool {
	var first wire.Result
	reader := wire.NewReader(results.Data)
	return results.Coordinator != c.context.Group || reader.ReadResult(&first) && first.ID.GetCoordinator() != c.context.Self
}

func (c *Coordinator) handleCopies(results *wire.Results) {
	s := &c.standby
	var result wire.Result
	for reader := wire.NewReader(results.Data); len(s.hedges) > 0 && reader.ReadResult(&result); {
		c.answerHedge(&result)
		s.current.hasExclusion = s.current.hasExclusion || !result.HasData()
	}
	if s.current.size < maxStandbyBytes {
		s.current.unindexed, s.current.size = append(s.current.unindexed, results), s.current.size+len(results.Data)
	}
}

func (c *Coordinator) answerHedge(result *wire.Result) {
	if pending := c.standby.hedges[requestKey{result.RequestID, result.Digest}]; pending != nil && result.HasData() {
		c.context.Counters[protocol.CallsAnsweredByStandby]++
		c.answerCall(pending, result, c.context.View.Headroom, true)
	}
}
