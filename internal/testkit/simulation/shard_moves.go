package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// FirstMoveSeed is the first of the seeds in whose fault phase several movers take shards to other groups.
const FirstMoveSeed = 7_000_000_000

const (
	moverPollInterval  = 25 * millisecond
	moverActionTimeout = 2 * time.Second
	// maxStoredValueBytes is the size to which a listing pretends that larger values are compressed.
	maxStoredValueBytes = 256
)

var errActionFailed = errors.New("the action has timed out or found no replica")

// biasTowardsMoves gives a move the time for its ten or so commits, and so few shards that each holds keys of the workload.
func (p *profile) biasTowardsMoves(s *scheduler) {
	p.MovesShards, p.Layout.GroupCount = true, min(max(p.Layout.GroupCount, 2), 4)
	p.Layout.ShardCount = drawElement(s, 4, 6, 12)
	p.FaultDuration = min(p.FaultDuration, 20*time.Second) + 6*time.Second
	p.FaultInterval = max(p.FaultInterval, p.FaultDuration/time.Duration(drawElement(s, 2, 6, 20)))
	p.RequestInterval = max(p.RequestInterval, 25*millisecond)
}

// shardMoves hosts the movers of a run, and follows what the groups store for them.
type shardMoves struct {
	*cluster
	isStopped bool
	// internalIDs holds the requests that the history omits: transfers, and writes of ownership rows.
	internalIDs map[txn.RequestID]bool
	// results holds the stored results of all groups.
	results map[string]string
	// staleViews holds the view whose cluster state the coordinator of a process keeps for now.
	staleViews map[*process]*protocol.View
}

// moverProcess is a placement.Mover within the process of one node.
type moverProcess struct {
	*shardMoves
	machine *placement.Mover
	owner   *process
	// The mover is abandoned at endTime. onEnd follows that, its success or the end of its process.
	endTime         time.Duration
	onEnd           func()
	isLast, isEnded bool
}

func newShardMoves(c *cluster) *shardMoves {
	return &shardMoves{cluster: c, internalIDs: map[txn.RequestID]bool{}, results: map[string]string{}, staleViews: map[*process]*protocol.View{}}
}

// startMovers runs one or two sequences of movers with random goals, until the end of the fault phase or until finishMoves.
// Meanwhile some coordinators miss the changes of the shard map.
func (m *shardMoves) startMovers() {
	endTime := drawElement(m.scheduler, m.now+m.profile.FaultDuration, never)
	for range drawElement(m.scheduler, 1, 1, 2) {
		m.scheduleMover(endTime)
	}
	for range drawElement(m.scheduler, 0, 1, 3) * len(m.hosts) / 2 {
		h, start := drawElement(m.scheduler, m.hosts...), m.drawUniform(0, m.profile.FaultDuration)
		m.scheduleEvent(start, func() {
			if p := h.process; p != nil && p.view.ClusterState != nil {
				m.staleViews[p] = p.view
				m.scheduleEvent(m.drawUniform(0, m.profile.FaultDuration-start), func() { delete(m.staleViews, p) })
			}
		})
	}
}

// scheduleReleases stands in for coordinators that take group 0 for failed. Their releases are delayed, so some race with the end of the copy.
func (f *faultInjector) scheduleReleases() {
	f.scheduleUnlessStopped(f.drawExponential(time.Second), func() {
		f.scheduleReleases()
		h := drawElement(f.scheduler, f.hosts...)
		if h.process == nil {
			return
		}
		known, source := h.process.view.ClusterState, f.IntN(f.layout.GroupCount)
		if !clusterstate.MayRelease(known, source) {
			return
		}
		f.scheduleUnlessStopped(f.drawUniform(0, 3*time.Second), func() {
			if h.process != nil && h.process.view.Layout.GroupCount > source {
				f.countEvent("release")
				sent := f.newRequest(clusterstate.NewReleaseRequest(known, source), h)
				f.moves.internalIDs[sent.ID] = true
				h.process.submitCall(&call{request: sent, timeout: moverActionTimeout, onReply: func() {}})
			}
		})
	})
}

// withholdShardMap replaces the cluster state in a view for a coordinator that is to plan by an outdated map.
func (m *shardMoves) withholdShardMap(p *process, output *protocol.Envelope) {
	if view, isView := output.Body.(*protocol.View); isView && m != nil && output.To == protocol.RoleCoordinator && m.staleViews[p] != nil {
		stale := *view
		stale.ClusterState, stale.Layout, output.Body = m.staleViews[p].ClusterState, m.staleViews[p].Layout, &stale
	}
}

func (m *shardMoves) scheduleMover(endTime time.Duration) {
	m.scheduleEvent(m.drawLogUniform(10*millisecond, time.Second), func() {
		if m.isStopped || m.now >= endTime {
			return
		}
		goal := placement.Goal{Destinations: map[int]int{}, IsCanceled: m.drawBool(0.15)}
		for range 1 + m.IntN(m.layout.ShardCount) {
			goal.Destinations[m.IntN(m.layout.ShardCount)] = m.IntN(m.layout.GroupCount)
		}
		tuning := placement.DefaultTuning
		tuning.Lead, tuning.AbortTimeout = m.drawLogUniform(100*millisecond, time.Second), m.drawLogUniform(500*millisecond, 10*time.Second)
		tuning.MaxMoveShardCount, tuning.TransferKeyCount, tuning.PageKeyCount = drawElement(m.scheduler, 1, 3, 512), drawElement(m.scheduler, 1, 4, 256), drawElement(m.scheduler, 5, 1000)
		lifetime := drawElement(m.scheduler, m.drawUniform(0, 4*time.Second), time.Minute)
		m.startMover(drawElement(m.scheduler, m.hosts...), goal, tuning, min(endTime, m.now+lifetime), func() { m.scheduleMover(endTime) })
	})
}

func (m *shardMoves) startMover(h *host, goal placement.Goal, tuning placement.Tuning, endTime time.Duration, onEnd func()) *moverProcess {
	m.logf("node %d starts a mover: %+v, %+v", h.id, goal, tuning)
	config := placement.Config{Goal: goal, Tuning: tuning, Layout: m.layout, RequestWindow: m.profile.RequestWindow, Seed: m.Uint64()}
	started := &moverProcess{shardMoves: m, machine: placement.NewMover(config), owner: h.process, endTime: endTime, onEnd: onEnd}
	started.isLast = m.isStopped
	started.pollPeriodically()
	return started
}

func (p *moverProcess) pollPeriodically() {
	if p.pollMover(); !p.isEnded {
		p.scheduleEvent(moverPollInterval, p.pollPeriodically)
	}
}

func (p *moverProcess) pollMover() {
	isFinished, err := p.machine.GetResult()
	if p.topology == nil { // Otherwise a destination may have ceased to be active.
		p.requireNoError(err)
	}
	switch {
	case p.isEnded:
	case isFinished || p.owner == nil || p.owner.stopped || p.now >= p.endTime || p.isStopped && !p.isLast:
		p.isEnded = true
		p.counters["simulator_moved_shard"] += uint64(p.machine.Progress.MovedShardCount)
		p.counters["simulator_aborted_move"] += uint64(p.machine.Progress.AbortedMoveCount)
		p.onEnd()
	case p.now >= p.owner.pausedUntil && p.owner.view.Synchronized:
		for _, action := range p.machine.Poll(p.owner.clock.getMonotonic(p.now), p.owner.view) {
			p.performAction(action)
		}
	}
}

// drawFault is false in a script, and for the last mover.
func (p *moverProcess) drawFault(probability float64) bool {
	return p.profile.MovesShards && p.drawBool(probability) && !p.isStopped
}

func (p *moverProcess) performAction(action *placement.Action) {
	isCompleted := false
	complete := func(setOutcome func()) {
		if !isCompleted && !p.isEnded && !p.owner.stopped {
			isCompleted = true
			setOutcome()
			p.machine.CompleteAction(p.owner.clock.getMonotonic(p.now), action)
			p.pollMover()
		}
	}
	p.scheduleEvent(moverActionTimeout, func() { complete(func() { action.Err = errActionFailed }) })
	if p.drawFault(0.05) { // The node refuses it.
		p.scheduleEvent(0, func() { complete(func() { action.Err = errActionFailed }) })
		return
	}
	if action.Listing != nil {
		p.scheduleEvent(p.drawLogUniform(millisecond, 300*millisecond), func() {
			page, err := p.listKeys(action.Listing)
			p.scheduleEvent(p.drawLogUniform(millisecond, 300*millisecond), func() { complete(func() { action.Page, action.Err = page, err }) })
		})
		return
	}
	sent := &call{request: &request{Request: *action.Request}, timeout: moverActionTimeout}
	if p.logf("mover of node %d submits %v: %+v", p.owner.id, action.Request.ID, action.Request.Transfer); action.Request.Transfer != nil || action.Request.Operations[0].Key != clusterstate.StateKey {
		p.internalIDs[action.Request.ID] = true
	}
	sent.onReply = func() { complete(func() { action.Reply = *sent.reply }) }
	// A call may outlive its mover in a queue of a paused node.
	var delay time.Duration
	if p.drawFault(0.04) {
		delay = p.drawUniform(0, 6*time.Second)
	}
	p.scheduleEvent(delay, func() {
		if !p.owner.stopped && !p.clientsStopped {
			p.owner.submitCall(sent)
		}
	})
}

// listKeys merges the pages of two replicas that have resolved the slot of request, if the group has that many.
func (p *moverProcess) listKeys(request *placement.KeyRequest) (*placement.KeyPage, error) {
	var pages []*placement.KeyPage
	for _, region := range p.Perm(p.layout.RegionCount) {
		replica := p.hosts[p.layout.GetNode(region, request.Group)]
		if s := replica.disk.visible; replica.process != nil && !s.isDiscarded && s.getResolvedSlot() >= request.ResolvedSlot &&
			(replica.id == p.owner.id || p.network.isConnected(p.owner.id, replica.id)) {
			pages = append(pages, s.listKeys(request, p.layout))
		}
		if len(pages) == min(p.layout.RegionCount, 2) {
			return placement.MergePages(pages[0], pages[len(pages)-1]), nil
		}
	}
	return nil, errActionFailed
}

func (s *store) listKeys(request *placement.KeyRequest, layout topology.Layout) *placement.KeyPage {
	page, space := new(placement.KeyPage), s.spaces[request.Space]
	for _, key := range slices.Sorted(maps.Keys(space)) {
		partition := (&txn.ProgramKey{Key: key, IsResult: request.Space == state.ResultSpace}).GetPartition()
		switch {
		case key < request.Start || topology.IsSystemKey(key) || !slices.Contains(request.Shards, int(partition%uint64(layout.ShardCount))):
		case request.Space == state.ResultSpace && request.IsMirroredResult(key, space[key].Value):
		case request.Space == state.DataSpace && request.IsMirroredRow(space[key].Version):
		case len(page.Keys) == request.MaxCount:
			page.Next = key
			return page
		default:
			page.Keys = append(page.Keys, placement.ListedKey{Key: key, StoredBytes: min(len(space[key].Value), maxStoredValueBytes)})
		}
	}
	return page
}

// finishMoves stops the movers, and requires that a last one ends the move that they have left.
func (m *shardMoves) finishMoves() {
	m.isStopped = true
	tuning := placement.DefaultTuning
	tuning.Lead = 400 * millisecond
	for isFinished := false; !isFinished; { // A snapshot ends the process of a mover.
		m.waitUntilReady()
		last := m.startMover(drawElement(m.scheduler, m.listMembers()...), placement.Goal{}, tuning, never, func() {})
		m.requireProgress("the last move to end", func() bool { return last.isEnded })
		isFinished, _ = last.machine.GetResult()
	}
}

// isInternal reports whether the history omits the request with id.
func (m *shardMoves) isInternal(id txn.RequestID) bool { return m != nil && m.internalIDs[id] }

// recordResult verifies that no other group has stored another result under the key of entry. It reports whether a client has sent
// the request: a coordinator writes ownership rows by itself.
func (m *shardMoves) recordResult(p *process, entry state.Entry) (isOfClient bool) {
	if m == nil {
		return true
	}
	id, partition := txn.ParseResultKey(entry.Key)
	if expected, found := m.results[entry.Key]; found && expected != string(entry.Value) {
		m.failf("applied twice: node %d stores another result for request %v than a replica has before", p.id, id)
	}
	m.results[entry.Key] = string(entry.Value)
	return !m.internalIDs[id] && partition != topology.HashPartition(clusterstate.NewOwnershipKey(m.layout.GetGroup(p.id)))
}

// getFinalLayout returns the layout of the latest cluster state, and whether that has an open move.
func (c *cluster) getFinalLayout() (layout topology.Layout, hasMove bool) {
	final := c.statesByEpoch[slices.Max(slices.Collect(maps.Keys(c.statesByEpoch)))]
	return clusterstate.GetLayout(final, c.layout), final.ShardMap.Move != nil
}

// checkStoredShards verifies that each group has dropped the rows of the shards that it does not own.
func (m *shardMoves) checkStoredShards() {
	layout, hasMove := m.getFinalLayout()
	for _, h := range m.listMembers() {
		for _, key := range slices.Sorted(maps.Keys(h.disk.visible.spaces[state.DataSpace])) {
			if owner := layout.GetKeyGroup(key); owner != layout.GetGroup(h.id) && !hasMove {
				m.failf("leftover row: node %d stores a key of shard %d, which belongs to group %d", h.id, layout.GetShard(key), owner)
			}
		}
	}
}
