package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	pullPollInterval = 10 * time.Millisecond
	// A report is pulled from all regions once it is missing for silentPullDelay
	// while the local replica of its group sends nothing, or for slowPullDelay
	// plus a round trip in any case.
	silentPullDelay = 30 * time.Millisecond
	slowPullDelay   = 150 * time.Millisecond
	// maxPulledSlots bounds the pulls in flight to those of the oldest slots.
	maxPulledSlots = 512
)

func (e *Executor) answerExcluded(ref wire.Ref, s subscriber) {
	if s.results {
		e.sendResult(s.node, &wire.Result{Ref: ref, Verdict: txn.VerdictExcluded})
	} else {
		e.sendReport(s.node, ref, txn.ExcludedReport)
	}
}

// HandlePull answers what is ready and remembers the rest.
func (e *Executor) HandlePull(from topology.NodeID, pull *wire.Pull) {
	if pull.Slot <= e.retained {
		if !pull.Results { // A coordinator that gets no answer stamps a new attempt.
			e.readRecords(recordQuery{peer: from, pull: pull}, max(pull.Slot, 1)-1, pull.Slot)
		}
		return
	}
	if pull.Slot > e.delivered {
		if s := e.holdSlot(pull.Slot, 8*len(pull.IDs)); s != nil {
			s.earlyPulls = append(s.earlyPulls, earlyPull{from, pull})
		}
		return
	}
	requester := subscriber{node: from, results: pull.Results}
	for _, id := range pull.IDs {
		ref := wire.Ref{Slot: pull.Slot, ID: id}
		switch s, index := e.slots.findAttempt(ref); {
		case s == nil:
			e.answerExcluded(ref, requester)
		case pull.Results && s.answers[index].result != nil:
			e.sendResult(from, s.answers[index].result)
		case !pull.Results && s.answers[index].report != nil:
			e.sendReport(from, ref, s.answers[index].report)
		case s.tasks != nil && !slices.Contains(s.tasks[index].subscribers, requester):
			s.tasks[index].subscribers = append(s.tasks[index].subscribers, requester)
		}
	}
}

// pullReports asks every replica of a group for its overdue reports. It asks for
// whole slots, queued tasks included, so that a chain of dependent attempts
// costs one round trip and not one each.
func (e *Executor) pullReports() {
	if e.executed == e.delivered || e.context.Saturated || !e.pullTimer.Fire(e.context, pullPollInterval) {
		return
	}
	slots := e.slots.getRange(e.executed, e.delivered)
	for _, s := range slots[:min(len(slots), maxPulledSlots)] {
		if s.missingCount == 0 || e.context.Now < s.nextPullAt {
			continue
		}
		if !e.hasOverdueGroup(s) {
			break // Later slots were delivered later.
		}
		s.nextPullAt = e.context.Now + min(max(pullPollInterval, (e.context.Now-s.deliveredAt)/8), slowPullDelay)
		var groups []int
		for _, t := range s.tasks {
			for participant, report := range t.reports {
				if group := t.plan.Groups[participant]; report == nil && group != e.context.Group && !slices.Contains(groups, group) {
					groups = append(groups, group)
				}
			}
		}
		for _, group := range groups {
			if e.isOverdue(s, group) {
				e.pullGroup(s, group)
			}
		}
	}
}

// hasOverdueGroup reports whether any group would be overdue if s lacked its report.
func (e *Executor) hasOverdueGroup(s *slotState) bool {
	for group := range e.context.Layout.GroupCount {
		if group != e.context.Group && e.isOverdue(s, group) {
			return true
		}
	}
	return false
}

func (e *Executor) isOverdue(s *slotState, group int) bool {
	peers, local, age := &e.context.Peers, e.context.GetLocalReplica(group), e.context.Now-s.deliveredAt
	return !peers.IsHealthy(local) || age >= silentPullDelay && peers.IsSilentFor(local, silentPullDelay) ||
		age >= slowPullDelay+peers.GetMaxRoundTrip()
}

func (e *Executor) pullGroup(s *slotState, group int) {
	index := slices.IndexFunc(s.pulls, func(p groupPull) bool { return p.group == group })
	if index < 0 {
		s.pulls = append(s.pulls, groupPull{group, e.context.Now})
	} else if e.context.Now-s.pulls[index].pulledAt >= slowPullDelay+2*e.context.Peers.GetMaxRoundTrip() {
		s.pulls[index].pulledAt = e.context.Now
	} else {
		return
	}
	pull := &wire.Pull{Slot: s.slot}
	for _, t := range s.tasks {
		if participant := t.plan.GetParticipant(group); participant >= 0 && t.reports[participant] == nil {
			pull.IDs = append(pull.IDs, t.ID)
		}
	}
	e.context.Counters[protocol.ReportPulls]++
	for region := range e.context.Layout.RegionCount {
		// A pull this late suggests overload, which more frames would worsen.
		if node := e.context.Layout.GetNode(region, group); e.context.Now-s.deliveredAt >= slowPullDelay {
			e.context.Outbox.SendBatched(node, pull)
		} else {
			e.context.Outbox.Send(node, pull)
		}
	}
}
