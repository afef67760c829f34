package execution

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Pulls repair what is lost: a frame, a restarted replica's memory, or a batch that one
// participant never saw. A slow replica is the business of substitution.
const (
	pullPollInterval = 10 * time.Millisecond
	maxPullInterval  = 2 * time.Second
	// maxPulledSlots bounds the pulls of one poll to those of the oldest slots.
	maxPulledSlots = 64
	// staleSlotAge is the age of a slot at its delivery from which its reports were sent long ago.
	staleSlotAge = time.Second
)

// handlePull sends what is ready. The rest reaches a local replica or a subscriber by
// itself, and anyone else asks again.
func (e *Executor) handlePull(from topology.NodeID, pull *wire.Pull) {
	if pull.Slot > e.delivered {
		return
	}
	if pull.Slot <= e.retained && !pull.Results { // A coordinator that gets no answer stamps a new attempt.
		e.readRecords(recordQuery{peer: from, pull: pull}, max(pull.Slot, 1)-1, pull.Slot, 1)
	}
	var reports []byte
	for _, id := range pull.IDs {
		ref, known := wire.Ref{Slot: pull.Slot, ID: id}, answer{report: txn.ExcludedReport, verdict: txn.VerdictExcluded, hasResult: true}
		if s, index := e.findAttempt(ref); s != nil {
			if known = s.answers[index]; pull.Results && s.tasks[index] != nil {
				s.tasks[index].resultRegions |= 1 << e.context.Region
			}
		} else if !e.isRetained(pull.Slot) {
			continue
		}
		switch {
		case pull.Results && known.hasResult:
			e.sendResult(&wire.Result{Ref: ref, Verdict: known.verdict, Data: known.result}, false)
		case !pull.Results && known.report != nil:
			reports = e.appendPulledReport(from, reports, ref, known.report)
		}
	}
	e.sendPulledReports(from, reports)
}

func (e *Executor) appendPulledReport(to topology.NodeID, reports []byte, ref wire.Ref, data txn.Report) []byte {
	if reports = wire.AppendReport(reports, wire.Report{Ref: ref, Group: e.context.Group, Data: data}); len(reports) < maxMessageBytes {
		return reports
	}
	e.sendPulledReports(to, reports)
	return nil
}

func (e *Executor) sendPulledReports(to topology.NodeID, reports []byte) {
	if len(reports) > 0 {
		e.context.Send(to, protocol.RoutePaced, &wire.Reports{Data: reports})
	}
}

// pullReports asks for the missing reports of overdue slots: first the local replicas, then
// all. It asks for whole slots, queued tasks included, so that a chain of dependent attempts
// costs one round trip and not one each.
func (e *Executor) pullReports() {
	c := e.context
	if e.executed == e.delivered && len(e.deferred.slots) == 0 {
		return
	}
	interval := pullPollInterval
	if e.executed == e.delivered {
		interval = e.tuning.PullDelay
	}
	if !e.pullTimer.Fire(c, interval) {
		return
	}
	pulledCount := 0
	for s := range e.listUnresolvedSlots() {
		age := c.Now - s.deliveredAt
		if age < e.tuning.PullDelay && c.ClusterTime-age-s.slot.GetEndTime() < staleSlotAge || pulledCount == maxPulledSlots {
			break
		}
		if s.pullCount == 0 || c.Now >= s.nextPullAt {
			pulledCount++
			e.pullSlot(s)
			s.nextPullAt = c.Now + e.tuning.PullDelay
			if s.pullCount++; s.pullCount > 1 {
				s.nextPullAt += min(max(c.View.GetMaxRoundTrip(), age/2), maxPullInterval)
			}
		}
	}
}

func (e *Executor) pullSlot(s *slotState) {
	c := e.context
	ids := make([][]wire.AttemptID, c.Layout.GroupCount)
	for t := range s.listUnresolvedTasks() {
		// A throttled task would drop the answer.
		if t.isExcluded || t.effects != nil || t.stage == stageQueued && t.waitCount == 0 {
			continue
		}
		for participant, report := range t.reports {
			if group := t.program.Groups[participant]; report == nil && participant != t.program.Participant {
				ids[group] = append(ids[group], t.ID)
			}
		}
	}
	for group := range ids {
		// The reports of a group that is behind everywhere are not lost, only not made yet.
		if len(ids[group]) == 0 || c.Now-s.deliveredAt < e.tuning.PullDelay+2*c.View.Groups[group].Lag && c.View.Groups[group].Lag > 0 && s.pullCount < 3 {
			continue
		}
		c.Counters[protocol.ReportPulls]++
		pull, local := &wire.Pull{Slot: s.slot, IDs: ids[group]}, c.GetLocalReplica(group)
		c.Send(local, protocol.RoutePaced, pull)
		if s.pullCount > 0 || c.View.Health[local] == wire.Silent {
			for region := range c.Layout.RegionCount {
				if region != c.Region {
					c.Send(c.Layout.GetNode(region, group), protocol.RoutePaced, pull)
				}
			}
		}
	}
}
