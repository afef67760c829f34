package coordinator

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// Results are kept for one to two periods, far longer than a client waits
	// before it hedges.
	standbyRetention = 200 * time.Millisecond
	maxStandbyBytes  = 16 << 20
)

type requestKey struct {
	id     txn.RequestID
	digest uint64
}

// standby holds copies of the results addressed to another coordinator. When
// that one pauses, its clients hedge here and get the results of the attempts
// already in flight, a round trip sooner than from new attempts.
type standby struct {
	current, previous map[requestKey]*wire.Result
	currentBytes      int
	rotatedAt         time.Duration
	hedges            map[requestKey]*call
}

func (pending *call) getRequestKey() requestKey {
	return requestKey{pending.plan.ID, pending.plan.GetDigest()}
}

func (s *standby) expireResults(now time.Duration) {
	if now-s.rotatedAt >= standbyRetention {
		clear(s.previous)
		s.current, s.previous, s.currentBytes, s.rotatedAt = s.previous, s.current, 0, now
	}
}

func (s *standby) removeHedge(pending *call) {
	if key := pending.getRequestKey(); s.hedges[key] == pending {
		delete(s.hedges, key)
	}
}

// addHedge answers a hedged call from a stored copy, or makes it wait for one.
// Its own attempt covers the case that the other coordinator stamped none.
func (c *Coordinator) addHedge(pending *call) {
	key := pending.getRequestKey()
	c.standby.hedges[key] = pending
	for _, results := range [...]map[requestKey]*wire.Result{c.standby.current, c.standby.previous} {
		if result := results[key]; result != nil {
			c.handleStandbyResult(result)
			return
		}
	}
}

func (c *Coordinator) handleStandbyResult(result *wire.Result) {
	s, key := &c.standby, requestKey{result.RequestID, result.Digest}
	if !result.HasData() {
		return
	}
	if pending := s.hedges[key]; pending != nil {
		c.context.Counters[protocol.CallsAnsweredByStandby]++
		c.answerCall(pending, result, true)
	} else if s.currentBytes < maxStandbyBytes {
		if s.current == nil {
			s.current = map[requestKey]*wire.Result{}
		}
		s.current[key] = result
		s.currentBytes += len(result.Data) + 128
	}
}
