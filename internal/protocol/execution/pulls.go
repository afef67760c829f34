package execution

import (
	"iter"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Pulls repair what is lost: a frame, a restarted replica's memory, or a batch that one
// participant never saw. A slow replica is the business of substitution.
const (
	pullPollInterval = 10 * time.Millisecond
	maxPullInterval  = 2 * time.Second
	// A missing report may be lost, or not made yet because its group has a backlog, to which pulls
	// would add. So each group is asked only about its oldest slots: minPulledSlots, and more while
	// its answers supply something. Deferred slots are exempt: a group may owe their reports for as
	// long as a third one is down, and they must not keep the later slots from being asked about.
	minPulledSlots = 2
	maxPulledSlots = 512
	// While View.IsContended, an overdue report is nearly always late and not lost. A reshare after a stall
	// then waits for contendedRepairDelay, and so does a pull from other regions unless the local replica is down.
	contendedRepairDelay = 400 * time.Millisecond
	// staleSlotAge is the age of a slot at its delivery from which its reports were sent long ago.
	staleSlotAge = time.Second
	// maxReportQueries bounds the pulls that wait for the disk. Further ones are dropped.
	maxReportQueries = 4096
)

// handlePull sends what is ready. The rest reaches a local replica or a subscriber by
// itself, and anyone else asks again.
func (e *Executor) handlePull(from topology.NodeID, pull *wire.Pull) {
	if pull.Slot > e.delivered {
		return
	}
	var reports []byte
	var recorded []wire.AttemptID
	for _, id := range pull.IDs {
		ref, known := wire.Ref{Slot: pull.Slot, ID: id}, answer{report: txn.ExcludedReport, verdict: txn.VerdictExcluded, hasResult: true}
		if s, index := e.findAttempt(ref); s != nil {
			if known = s.answers[index]; pull.Results && s.tasks[index] != nil {
				s.tasks[index].resultRegions |= 1 << e.context.Region
			}
		} else if !e.isRetained(pull.Slot) {
			recorded = append(recorded, id)
			continue
		}
		switch {
		case pull.Results && known.hasResult && e.throttle.maySendAnswer(e.context.Layout.GetRegion(from), len(known.result)):
			e.outbox.sendResult(&wire.Result{Ref: ref, Verdict: known.verdict, NeededBytes: known.neededBytes, Data: known.result}, false)
		case !pull.Results && known.report != nil:
			reports = e.puller.appendPulledReport(from, reports, ref, known.getReportFor(e.context.Layout.GetGroup(from)))
		}
	}
	e.puller.sendPulledReports(from, reports)
	// A coordinator that gets no result stamps a new attempt.
	if key, queries := (queryKey{from, pull.Slot}), e.puller.queries; len(recorded) > 0 && !pull.Results && !queries[key] && len(queries) < maxReportQueries {
		queries[key] = true
		e.context.Post(protocol.RoleDriver, &catchup.ReportQuery{Peer: from, Slot: pull.Slot, IDs: recorded, MaxDeferredBytes: 2 * maxUnsentBytes})
	}
}

func (p *puller) completeReportQuery(query *catchup.ReportQuery) {
	if delete(p.queries, queryKey{query.Peer, query.Slot}); query.Compacted {
		p.context.Counters[protocol.PullsCompacted]++
		return
	}
	p.context.Counters[protocol.PullsFromRecords]++
	var reports []byte
	for _, report := range query.Reports {
		reports = p.appendPulledReport(query.Peer, reports, report.Ref, report.Data)
	}
	p.sendPulledReports(query.Peer, reports)
}

func (p *puller) appendPulledReport(to topology.NodeID, reports []byte, ref wire.Ref, data txn.Report) []byte {
	if !p.throttle.maySendAnswer(p.context.Layout.GetRegion(to), len(data)) {
		return reports
	}
	if reports = wire.AppendReport(reports, wire.Report{Ref: ref, Group: p.context.Group, Data: data}); len(reports) < maxMessageBytes {
		return reports
	}
	p.sendPulledReports(to, reports)
	return nil
}

func (p *puller) sendPulledReports(to topology.NodeID, reports []byte) {
	if len(reports) > 0 {
		p.context.Send(to, protocol.RoutePaced, &wire.Reports{Route: wire.RoutePulled, Data: reports})
	}
}

// puller holds the state of asking for reports.
type puller struct {
	context  *protocol.Context
	tuning   *Tuning
	throttle *throttle

	timer protocol.Timer
	// extraSlots is, by group, the number of slots beyond minPulledSlots about which it is asked.
	extraSlots []int
	decayedAt  time.Duration
	// queries lists the outstanding catchup.ReportQuery values that answer other nodes' pulls.
	queries map[queryKey]bool
}

type queryKey struct {
	peer topology.NodeID
	slot state.Slot
}

// pullReports asks for the missing reports of overdue slots. It asks for whole slots, queued tasks
// included, so that a chain of dependent attempts costs one round trip and not one each.
func (e *Executor) pullReports() {
	c, p := e.context, &e.puller
	if e.executed == e.delivered && len(e.deferred.slots) == 0 || c.View.Stage != wire.Active {
		return
	}
	interval := pullPollInterval
	if e.executed == e.delivered {
		interval = e.tuning.PullDelay
	}
	if !p.timer.Fire(c, interval) {
		return
	}
	if c.Now-p.decayedAt >= 2*(e.tuning.PullDelay+c.View.GetMaxRoundTrip()) {
		p.decayedAt = c.Now
		for group := range p.extraSlots {
			p.extraSlots[group] /= 4
		}
	}
	// A lost report stops the oldest slot, and a backlog does not.
	isAdvancing := c.View.IsContended && c.Now-e.oldestSince < e.tuning.PullDelay && slices.Max(p.extraSlots) == 0
	var slotCounts []int
	for s := range e.listUnresolvedSlots() {
		age := c.Now - s.deliveredAt
		if (age < e.tuning.PullDelay || isAdvancing) && c.ClusterTime-age-s.slot.GetEndTime() < staleSlotAge {
			break
		}
		if slotCounts == nil {
			slotCounts = make([]int, c.Layout.GroupCount)
		}
		if e.puller.pullSlot(s, slotCounts); s.slot <= e.writer.collected {
			clear(slotCounts)
		}
	}
}

// pullSlot asks each group whose reports s lacks, unless it has too many older slots: first its
// local replica, then all. slotCounts holds the number of those by group.
func (p *puller) pullSlot(s *slotState, slotCounts []int) {
	c := p.context
	if c.Now >= s.nextScanAt { // A backlog has thousands of slots, so each is examined rarely.
		s.nextScanAt = c.Now + min(max(p.tuning.PullDelay, (c.Now-s.deliveredAt)/2), maxPullInterval)
		p.listMissingReports(s)
	}
	for i := range s.pulls {
		pull := &s.pulls[i]
		if slotCounts[pull.group]++; slotCounts[pull.group] > minPulledSlots+p.extraSlots[pull.group] || c.Now < pull.repeatAt {
			continue
		}
		message, local := &wire.Pull{Slot: s.slot}, c.GetLocalReplica(pull.group)
		isOverdue := c.Now-s.deliveredAt > 2*c.View.GetBlockedLag()
		var remoteIDs [topology.MaxRegionCount][]wire.AttemptID
		for t := range s.listUnresolvedTasks() {
			for id, group := range t.listAwaitedReports() {
				if group != pull.group {
					continue
				}
				message.IDs = append(message.IDs, id)
				for _, region := range c.View.NearestRegions {
					if isOverdue || p.mayPullFrom(t, region, pull.group) {
						remoteIDs[region] = append(remoteIDs[region], id)
					}
				}
			}
		}
		if pull.repeatAt = c.Now + p.tuning.PullDelay; len(message.IDs) == 0 {
			slotCounts[pull.group]--
			s.nextScanAt = c.Now
			continue
		}
		if p.answerForRemovedGroup(pull.group, message) {
			continue
		}
		c.Counters[protocol.ReportPulls]++
		slices.Sort(message.IDs) // Other tasks can lie between the attempts of a stub.
		c.Send(local, protocol.RoutePaced, message)
		if pull.count++; p.needsRemotePull(s, pull) {
			pull.repeatAt += min(max(c.View.GetMaxRoundTrip(), (c.Now-s.deliveredAt)/4), maxPullInterval)
			for _, region := range c.View.NearestRegions {
				if slices.Sort(remoteIDs[region]); len(remoteIDs[region]) > 0 {
					c.Send(c.Layout.GetNode(region, pull.group), protocol.RoutePaced, &wire.Pull{Slot: s.slot, IDs: remoteIDs[region]})
				}
			}
		}
	}
}

// needsRemotePull reports whether pull, which has just asked the local replica, also asks the other regions.
func (p *puller) needsRemotePull(s *slotState, pull *groupPull) bool {
	c := p.context
	health := c.View.Health[c.GetLocalReplica(pull.group)]
	if c.View.IsContended && health <= wire.Slow && c.Now-s.deliveredAt < contendedRepairDelay {
		return false
	}
	return pull.count > 1 || health != wire.Healthy
}

// mayPullFrom reports whether the replica of group in another region is asked for its report of t. A region
// that skips a read answers "excluded", which costs a new attempt, so it is asked only if no other will answer.
func (p *puller) mayPullFrom(t *task, region, group int) bool {
	c := p.context
	return !t.program.ReadOnly || t.omitsValues || !wire.OmitsReadValues(t.resultRegions, region) && !t.isLarge ||
		c.View.Health[c.GetLocalReplica(group)] >= wire.Inactive && (t.isLarge || !c.HasHealthyReplica(group, t.resultRegions))
}

// groupPull is the state of asking one group for the reports of one slot.
type groupPull struct {
	group, count int
	repeatAt     time.Duration
}

// acceptsReports is false for a task that needs none, or is throttled and would drop them.
func (t *task) acceptsReports() bool {
	return !t.isExcluded && t.effects == nil && (t.stage != stageQueued || t.waitCount > 0)
}

// listAwaitedReports yields the attempt and the group of each report that t lacks and accepts.
func (t *task) listAwaitedReports() iter.Seq2[wire.AttemptID, int] {
	return func(yield func(wire.AttemptID, int) bool) {
		for participant, report := range t.reports {
			if report == nil && participant != t.program.Participant && t.acceptsReports() && !yield(t.ID, int(t.program.Groups[participant])) {
				return
			}
		}
		if t.stub == nil {
			return
		}
		for _, a := range t.stub.attempts {
			for _, report := range a.reports {
				if report.Data == nil && !yield(t.slot.ids[a.index], report.Group) {
					return
				}
			}
		}
	}
}

// listMissingReports makes s.pulls hold exactly the groups whose reports s lacks.
func (p *puller) listMissingReports(s *slotState) {
	isMissing := make([]bool, p.context.Layout.GroupCount)
	for t := range s.listUnresolvedTasks() {
		for _, group := range t.listAwaitedReports() {
			isMissing[group] = true
		}
	}
	s.pulls = slices.DeleteFunc(s.pulls, func(pull groupPull) bool { return !isMissing[pull.group] })
	for _, pull := range s.pulls {
		isMissing[pull.group] = false
	}
	for group := range isMissing {
		if isMissing[group] {
			s.pulls = append(s.pulls, groupPull{group: group})
		}
	}
}

// widenPulls follows an answer of group that supplied a missing report.
func (p *puller) widenPulls(group int) {
	p.extraSlots[group] = min(p.extraSlots[group]+8, maxPulledSlots)
}
