package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// A region that subscribes to this replica lacks the results of its own, and the other region that it has asked may
// have a slow node too. A substitute therefore also sends the results of that region's calls, with the recent ones.

// unaskedResults holds the encoded results with a request ID that were not sent, for one to two periods of half of replayRetention.
type unaskedResults struct {
	current, previous []byte
	rotatedAt         time.Duration
}

func (u *unaskedResults) expireResults(now time.Duration) {
	if elapsed := now - u.rotatedAt; elapsed >= replayRetention {
		*u = unaskedResults{rotatedAt: now}
	} else if elapsed >= replayRetention/2 {
		*u = unaskedResults{current: u.previous[:0], previous: u.current, rotatedAt: now}
	}
}

func (s *substitution) hasSubscriberIn(region int) bool {
	return slices.ContainsFunc(s.subscribers, func(sub subscriber) bool { return s.context.Layout.GetRegion(sub.node) == region })
}

// mayNeedUnaskedResult reports whether a subscriber may need the result of t, of size bytes. At a high
// volume a region subscribes only to the nearest replica, which it has also asked for results.
func (s *substitution) mayNeedUnaskedResult(t *task, size int) bool {
	return t.resultRegions != 0 && t.program.HasRequestID() && size < largeReadBytes && s.context.Now >= s.highVolumeUntil
}

// retainResult keeps result for a future subscriber, unless its share of memory is full.
func (s *substitution) retainResult(result *wire.Result) {
	if u := &s.unasked; result.HasData() && len(u.current) < s.context.GetQueueBytes(protocol.AnswerShare)/32 {
		u.current = wire.AppendResult(u.current, result)
	}
}

// replayResults sends the retained results of the coordinators in region, whose first subscriber has executed that slot.
// It may have had no attempt with the slow replica since the stall, so the missing results begin up to a detection time earlier.
func (e *Executor) replayResults(region int, executed state.Slot) {
	const detectionSlots = state.Slot(60 * time.Millisecond / state.SlotWidth)
	var result wire.Result
	for _, data := range [...][]byte{e.substitution.unasked.previous, e.substitution.unasked.current} {
		for reader := wire.NewReader(data); reader.ReadResult(&result); {
			if result.Slot+detectionSlots > executed && e.context.Layout.GetRegion(result.ID.GetCoordinator()) == region && e.throttle.maySendAnswer(region, len(result.Data)) {
				e.outbox.sendResult(&result, true)
			}
		}
	}
}
