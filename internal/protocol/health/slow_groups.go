package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// The frontier of a group whose majority has slow fsyncs trails cluster time by several of them, as far as that of a group that has
// just failed. Unlike that, it keeps advancing. One late advance shows nothing: it may be the last, which this node has learned late.

const (
	// A decision is late from minSlowLag after View.GetDecisionDelay.
	minSlowLag = 400 * time.Millisecond
	// minSlowDuration exceeds the time in which a node that resumes or reconnects reads the heartbeats that have waited for it.
	minSlowDuration = 300 * time.Millisecond
	// maxSlowInterval bounds the time for which a slow group that has failed still counts as slow.
	maxSlowInterval = 5 * time.Second
)

// decisionHistory describes the latest advances of a group's wire.GroupStatus.Undecided.
type decisionHistory struct {
	undecided state.Slot
	// lag is that of the oldest slot of the last advance.
	lag time.Duration
	// The advances from firstLateAt to lastLateAt were all late. The series ends at expiresAt unless another follows.
	firstLateAt, lastLateAt, expiresAt time.Duration
}

func (m *Monitor) updateSlowGroups(view *protocol.View) {
	c := m.context
	view.SlowGroups = nil
	for group, status := range view.ListActiveGroups() {
		history := &m.decisions[group]
		if status.Undecided > history.undecided {
			history.lag, history.undecided = c.ClusterTime-history.undecided.GetEndTime(), status.Undecided
			if c.Now >= history.expiresAt {
				history.firstLateAt = c.Now
			}
			if history.lastLateAt, history.expiresAt = c.Now, c.Now; history.lag >= view.GetDecisionDelay()+minSlowLag {
				history.expiresAt += min(history.lag, maxSlowInterval)
			}
		}
		if c.Now < history.expiresAt && history.lastLateAt-history.firstLateAt >= minSlowDuration {
			view.SlowGroups = append(view.SlowGroups, protocol.SlowGroup{Group: group, DecisionLag: history.lag})
		}
	}
}
