package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// If the oldest shared task stays blocked for reshareInterval, a message may be lost, so
	// everything is shared again, unless derived reports still resolve tasks of the oldest
	// frontSlotCount slots. Other progress proves nothing: a chain that the evaluator lost advances
	// too, and so do the chains beside it. From a slot in which the evaluator has lost a task of this group,
	// derived reports prove nothing either, because they are those of the other groups.
	reshareInterval = 120 * time.Millisecond
	frontSlotCount  = 8
	maxReshareShift = 6
	// A report that is pulled from another region before a healthy local replica has made it also shows a
	// lost chain, if the last reshare is at least lostChainInterval ago.
	lostChainInterval = 500 * time.Millisecond
	// The evaluator would forget a backlog that exceeds its memory, so a replica shares its oldest
	// tasks first, within a window. One that stays blocked for windowTimeout no longer counts.
	// A task that is older than another in the window is always shared: that one may wait for it.
	maxWindowLength = 4096
	sharedTaskBytes = 3072
	windowTimeout   = time.Second
	// A group gets an equal share of the evaluator's memory, or its fraction of the evaluator's tasks, up to one in minShareCount.
	minShareCount = 6
	// The window of a group with a hot partition is up to hotWindowFactor times longer, to span
	// the windowSlotCount slots by which the reports of a substitute may be late. Several such windows
	// exceed the evaluator's memory, so none is longer while that is full.
	hotWindowFactor = 4
	windowSlotCount = state.Slot(250 * time.Millisecond / state.SlotWidth)
	// While View.IsContended, a backlog blocks many tasks that are in no long chain. A task in shorter queues
	// than minContendedQueueLength is then shared only as the blocker of another.
	minContendedQueueLength = 4
	// maxSharedBytes bounds the program and the values that one task shares.
	maxSharedBytes = 32 << 10
)

// sharing describes chains of tasks to the evaluator of this region, and to those of the
// subscribers. It is only an accelerator: the replica carries on regardless and uses the
// first copy of each report.
//
// A task is shared if it is blocked by an attempt that was stamped shortly before it, and either
// lacks a report that is blocked too or stays blocked for several hops. The first depends on the partition's rate, so a backlog cannot make
// the evaluator's input grow beyond the traffic of the busy partitions. The second leaves out the
// queue of a hot account whose counterparties are free, which costs no hop in series.
type sharing struct {
	context      *protocol.Context
	outbox       *outbox
	substitution *substitution
	// getResolvedSlot returns the slot up to which all attempts are resolved.
	getResolvedSlot func() state.Slot

	watched    []watchList // By group.
	candidates handleHeap  // To be examined.
	// shared holds the tasks that were shared in this epoch, from the first that is still queued.
	// Those from windowStart on count against the window.
	shared      []sharedTask
	windowStart int
	newestSlot  state.Slot // Of shared.
	// shareCount and isEvaluatorFull are from the last wire.Reports of the local evaluator. They apply until shareCountUntil.
	shareCount      int
	isEvaluatorFull bool
	shareCountUntil time.Duration

	evaluators []evaluatorFeed
	// epoch changes whenever an evaluator may not know what was shared.
	epoch        uint64
	advancedAt   time.Duration // The local evaluator's last reshare, or when a derived report last advanced the oldest slots.
	reshareCount int           // Since then.
	resharedAt   time.Duration // To the local evaluator.
	hasLostChain bool          // See lostChainInterval.
	// lostSlot is the oldest wire.Reports.LostSlot of the local evaluator since its last reshare. It applies until lostSlotUntil.
	lostSlot      state.Slot
	lostSlotUntil time.Duration

	dependency wire.Dependency // Scratch.
	blockers   []*task         // Scratch, used as a stack.
}

// evaluatorFeed is the state for one evaluator. It has the tasks that were shared in firstEpoch or later.
type evaluatorFeed struct {
	node                  topology.NodeID
	firstEpoch            uint64
	dependencies, reports []byte
}

func (f *evaluatorFeed) hasTask(t *task) bool { return t.sharedEpoch >= f.firstEpoch }

type sharedTask struct {
	taskHandle
	sharedAt time.Duration
}

// watchList holds the blocked tasks that await the first reports of one group for their slots.
type watchList struct {
	tasks        []taskHandle
	start        int
	reportedSlot state.Slot // The highest slot of the group's reports so far.
}

// shareState is a task's part of sharing.
type shareState struct {
	sharedEpoch uint64
	// isUnsharable is set while the task waits for its own loads or decision, while it is in
	// another task's list of waiters, and for good if it cannot be described.
	isUnsharable            bool
	hasDerivedReport        bool
	firstWaiter, nextWaiter *task
}

func (s *sharing) isShared(t *task) bool { return t.sharedEpoch == s.epoch }

// retrySharing follows an event for which sharing t may have waited.
func (s *sharing) retrySharing(t *task) {
	if t.isUnsharable && !t.isUndecided && t.loadCount == 0 {
		t.isUnsharable = false
		s.candidates.pushHandle(t.getHandle())
	}
}

// finishSharing follows the resolution of t.
func (e *Executor) finishSharing(t *task) {
	if s := &e.sharing; t.hasDerivedReport && t.Slot <= e.executed+frontSlotCount && (t.Slot < s.lostSlot || e.context.Now >= s.lostSlotUntil) {
		s.advancedAt, s.reshareCount = e.context.Now, 0
	}
	e.sharing.wakeShareWaiters(t)
}

// recordLostSlot follows a message of the local evaluator whose LostSlot is slot.
func (s *sharing) recordLostSlot(slot state.Slot) {
	if slot == 0 {
		return
	}
	if s.context.Now >= s.lostSlotUntil || slot < s.lostSlot {
		s.lostSlot = slot
	}
	s.lostSlotUntil = s.context.Now + windowTimeout
}

// detectLostChain follows a pulled report of source that was missing.
func (s *sharing) detectLostChain(source topology.NodeID) {
	c := s.context
	local := c.GetLocalReplica(c.Layout.GetGroup(source))
	if source != local && c.View.Health[local] == wire.Healthy && len(s.shared) > 0 && c.Now-s.resharedAt >= lostChainInterval {
		s.hasLostChain = true
	}
}

// wakeShareWaiters follows the sharing or the resolution of t.
func (s *sharing) wakeShareWaiters(t *task) {
	for waiter := t.firstWaiter; waiter != nil; waiter = waiter.nextWaiter {
		s.retrySharing(waiter)
	}
	t.firstWaiter = nil
}

func (s *sharing) watchBlockedTask(t *task) {
	for _, group := range t.program.Groups {
		s.watched[group].tasks = append(s.watched[group].tasks, t.getHandle())
	}
}

// findChainedTasks makes a candidate of each watched task that is still blocked when group has
// reported for its slot but not for it. In the own group's list that is after delay.
func (s *sharing) findChainedTasks(group int, delay time.Duration) {
	c := s.context
	list := &s.watched[group]
	for ; list.start < len(list.tasks); list.start++ {
		h := list.tasks[list.start]
		if !h.isBefore(stageReported) || s.isShared(h.task) || h.task.hasReportedEarly || h.task.reports[h.task.program.GetParticipant(group)] != nil {
			continue
		}
		if deadline := h.task.slot.deliveredAt + delay; h.ref.Slot > list.reportedSlot && c.Now < deadline {
			c.WakeAt(deadline)
			break
		}
		if !c.View.IsContended || h.task.isInLongQueue() {
			s.candidates.pushHandle(h)
		}
	}
	if 2*list.start >= len(list.tasks) {
		list.tasks, list.start = slices.Delete(list.tasks, 0, list.start), 0
	}
}

func (e *Executor) shareTasks() {
	s, now := &e.sharing, e.context.Now
	var maxLag time.Duration // A task that waits for a group with a backlog is in no chain.
	for _, group := range e.context.View.ListActiveGroups() {
		// A subscriber may have a late group's decisions sooner than this region, and then waits for the blocked tasks here.
		if len(e.substitution.subscribers) > 0 && now >= e.substitution.highVolumeUntil {
			maxLag = max(maxLag, group.QueueDelay)
		} else {
			maxLag = max(maxLag, group.Lag)
		}
	}
	for group := range s.watched {
		e.sharing.findChainedTasks(group, e.tuning.ShareDelay+2*min(maxLag, e.tuning.ShareSpan))
	}
	e.sharing.advanceShareWindow()
	if len(s.candidates)+len(s.shared) == 0 {
		return
	}
	isStalled := s.hasLostChain
	if len(s.shared) > 0 {
		firstDelay := reshareInterval
		if e.context.View.IsContended {
			firstDelay = contendedRepairDelay
		}
		deadline := max(s.shared[0].sharedAt+firstDelay, s.advancedAt+reshareInterval<<min(s.reshareCount, maxReshareShift))
		if isStalled = isStalled || now >= deadline; !isStalled {
			e.context.WakeAt(deadline)
		}
	}
	if e.sharing.updateEvaluators(isStalled) {
		e.context.WakeAt(now + reshareInterval)
		e.context.Counters[protocol.Reshares]++
		for _, shared := range s.shared {
			s.candidates.pushHandle(shared.taskHandle)
		}
		s.shared, s.windowStart, s.newestSlot = nil, 0, 0
		s.epoch++
	}
	windowLength, isFull := s.getWindowLength(), s.isEvaluatorFull && now < s.shareCountUntil
	fitsWindow := func(slot state.Slot) bool {
		length := len(s.shared) - s.windowStart
		return length <= windowLength || slot <= s.newestSlot || !isFull && length <= hotWindowFactor*windowLength && slot <= e.executed+windowSlotCount
	}
	for len(s.candidates) > 0 && fitsWindow(s.candidates[0].ref.Slot) {
		if h := s.candidates.popHandle(); h.isBefore(stageReported) && h.task.isBlocked() || h.isBefore(stageResolved) && h.task.firstWaiter != nil {
			e.shareTask(h.task)
		}
	}
}

func (s *sharing) getWindowLength() int {
	shareCount := s.context.Layout.CountActiveGroups()
	if s.context.Now < s.shareCountUntil {
		shareCount = min(shareCount, max(s.shareCount, minShareCount))
	}
	return min(s.context.GetQueueBytes(protocol.EvaluatorShare)/sharedTaskBytes/shareCount, maxWindowLength)
}

func (s *sharing) advanceShareWindow() {
	for len(s.shared) > 0 && !s.shared[0].isBefore(stageReported) {
		s.shared, s.windowStart = s.shared[1:], max(s.windowStart-1, 0)
	}
	for s.windowStart < len(s.shared) && (!s.shared[s.windowStart].isBefore(stageReported) || s.context.Now-s.shared[s.windowStart].sharedAt >= windowTimeout) {
		s.windowStart++
	}
}

func (t *task) isInLongQueue() bool {
	for i := range t.links {
		if p := t.links[i].partition; p != nil && p.queueLength >= minContendedQueueLength {
			return true
		}
	}
	return false
}

func (t *task) isBlocked() bool {
	for i := range t.links {
		if !t.links[i].granted {
			return true
		}
	}
	return false
}

// updateEvaluators lists the evaluators of this region and of the subscribers, and reports whether one needs all
// tasks again: a new one, or the local one if isStalled. The window bounds that work. It is never postponed, because a chain
// without an evaluator falls behind, which makes the next reshare larger.
func (s *sharing) updateEvaluators(isStalled bool) (needsReshare bool) {
	c := s.context
	var buffer [2 * topology.MaxRegionCount]topology.NodeID
	nodes := buffer[:0]
	if c.View.Stage == wire.Active {
		nodes = append(nodes, c.GetLocalReplica(c.View.EvaluatorGroup))
	}
	for _, sub := range s.substitution.subscribers {
		if !slices.Contains(nodes, sub.evaluator) && s.substitution.needsEvaluatorInput(c.Layout.GetRegion(sub.node), c.Group) {
			nodes = append(nodes, sub.evaluator)
		}
	}
	s.evaluators = slices.DeleteFunc(s.evaluators, func(feed evaluatorFeed) bool { return !slices.Contains(nodes, feed.node) })
	for _, node := range nodes {
		index := slices.IndexFunc(s.evaluators, func(feed evaluatorFeed) bool { return feed.node == node })
		isLocal := c.Layout.GetRegion(node) == c.Region
		if index >= 0 && (!isStalled || !isLocal) {
			continue
		}
		if needsReshare = true; index < 0 {
			index, s.evaluators = len(s.evaluators), append(s.evaluators, evaluatorFeed{node: node})
		}
		if s.evaluators[index].firstEpoch = s.epoch + 1; isLocal {
			if s.advancedAt, s.resharedAt, s.hasLostChain, s.lostSlotUntil = c.Now, c.Now, false, 0; isStalled {
				s.reshareCount++
			}
		}
	}
	return needsReshare
}

// shareTask shares t and the tasks ahead of it, and reports whether it could. Otherwise t is
// examined again when the obstacle is gone.
func (e *Executor) shareTask(t *task) bool {
	s := &e.sharing
	if s.isShared(t) || t.isUnsharable || e.awaitsPreload(t) {
		return s.isShared(t)
	}
	t.isUnsharable = true
	if t.isUndecided || t.loadCount > 0 || t.effects != nil || len(t.program.Scans) > 0 || t.evictedBytes > 0 || t.isCopy() {
		return false
	}
	lacksHandles := e.mayFollowStub(t)
	if lacksHandles && !t.restoreLastWrites() {
		return false
	}
	start := len(s.blockers)
	for i := range t.links {
		if t.links[i].role == ownerLink {
			s.blockers = t.links[i].appendBlockers(s.blockers)
		}
	}
	blockers := s.blockers[start:]
	defer func() { s.blockers = s.blockers[:start] }()
	for _, blocker := range blockers {
		if blocker.mirrorsPartitionOf(t) || !s.isShared(blocker) && ((t.Slot-blocker.Slot).GetEndTime() >= e.tuning.ShareSpan || !e.shareTask(blocker)) {
			t.nextWaiter, blocker.firstWaiter = blocker.firstWaiter, t
			return false
		}
	}
	if lacksHandles && !t.restorePreviousUsers() || !e.sharing.describeTask(t, blockers) {
		return false
	}
	for i := range s.evaluators {
		if feed := &s.evaluators[i]; !feed.hasTask(t) {
			e.sharing.appendTask(feed, t)
		}
	}
	t.sharedEpoch, t.isUnsharable, s.shared = s.epoch, false, append(s.shared, sharedTask{t.getHandle(), e.context.Now})
	s.newestSlot = max(s.newestSlot, t.Slot)
	e.sharing.wakeShareWaiters(t)
	return true
}

// appendTask adds sharing.dependency, which describes t, and the other groups' reports of t to feed.
func (s *sharing) appendTask(feed *evaluatorFeed, t *task) {
	s.context.Counters[protocol.AttemptsShared]++
	feed.dependencies = wire.AppendDependency(feed.dependencies, &s.dependency)
	for participant, report := range t.reports {
		if report != nil && participant != t.program.Participant {
			feed.reports = wire.AppendReport(feed.reports, wire.Report{Ref: t.Ref, Group: int(t.program.Groups[participant]), Data: report})
		}
		if max(len(feed.dependencies), len(feed.reports)) >= maxMessageBytes {
			s.flushFeed(feed)
		}
	}
}

// describeTask sets sharing.dependency to the sources of the task's report, unless it is large.
func (s *sharing) describeTask(t *task, blockers []*task) bool {
	if !t.isExcluded {
		t.assignVersion()
	}
	d, size := &s.dependency, len(t.body)
	*d = wire.Dependency{
		Ref: t.Ref, Program: t.body, WriteVersion: t.version, Predecessors: d.Predecessors[:0], Keys: d.Keys[:0],
		Reported: t.stage == stageReported || t.hasReportedEarly, OmitsValues: t.omitsValues, Excluded: t.isExcluded,
	}
	for _, blocker := range blockers {
		d.Predecessors = append(d.Predecessors, blocker.Ref)
	}
	for i := range t.keys {
		switch key := &t.keys[i]; {
		case t.links[key.link].role == mirrorLink:
			d.Keys = append(d.Keys, wire.KeySource{})
		case key.previousUser.isBefore(stageResolved):
			d.Keys = append(d.Keys, wire.KeySource{Writer: key.previousUser.ref, WriterIndex: key.previousUser.index})
		case key.getCurrent().omittedBytes > 0:
			return false
		default:
			d.Keys, size = append(d.Keys, wire.KeySource{State: key.getCurrent().KeyState}), size+len(key.getCurrent().Value)
		}
	}
	return size <= maxSharedBytes
}

// forwardReport passes a new report of t to the evaluators that have the task and may lack the report.
func (s *sharing) forwardReport(t *task, report *wire.Report, isDerived bool) {
	for i := range s.evaluators {
		if feed := &s.evaluators[i]; feed.hasTask(t) && (!isDerived || len(s.evaluators) > 1) {
			if feed.reports = wire.AppendReport(feed.reports, *report); len(feed.reports) >= maxMessageBytes {
				s.flushFeed(feed)
			}
		}
	}
}

func (s *sharing) flushShares() {
	for i := range s.evaluators {
		s.flushFeed(&s.evaluators[i])
	}
}

func (s *sharing) flushFeed(feed *evaluatorFeed) {
	if len(feed.dependencies) > 0 {
		s.context.Send(feed.node, protocol.RoutePaced, &wire.Dependencies{Executed: s.getResolvedSlot(), Data: s.outbox.memory.Take(&feed.dependencies)})
	}
	if len(feed.reports) > 0 {
		s.context.Send(feed.node, protocol.RoutePaced, s.outbox.takeReports(&feed.reports, wire.RouteEvaluator))
	}
}
