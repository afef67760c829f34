package simulation

import (
	"slices"
	"time"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// FirstTopologySeed is the first of the seeds in whose fault phase groups are added and removed.
const FirstTopologySeed = 8_000_000_000

const (
	// spareGroupCount bounds the groups that a run adds.
	spareGroupCount = 2
	// A step of a change that has not ended after stepTimeout is abandoned, as by a driver that dies.
	stepTimeout = 8 * time.Second
	// changeTimeout bounds the time in which a healed cluster ends its change.
	changeTimeout = 4 * progressTimeout
)

func (p *profile) biasTowardsTopologyChanges(s *scheduler) {
	p.ChangesTopology, p.HasAdministrator, p.Layout.GroupCount = true, false, min(p.Layout.GroupCount, drawElement(s, 1, 2, 3, 3))
	p.Layout.ShardCount, p.FaultDuration = max(p.Layout.ShardCount, 6), p.FaultDuration+6*time.Second
	p.UnrequestedSyncRate = max(p.UnrequestedSyncRate, 0.5) // A removal waits for the periodic flush of every store.
	if p.Layout.GroupCount == 1 {
		p.OutageDuration = 0
	}
}

// topologyChanges is the operator who starts, pauses and cancels changes of the topology, and the
// drivers that carry them out. Those hold no lease, so two of them may perform any step at once.
type topologyChanges struct {
	*administrator
	isOperatorStopped bool
	latest            *clusterstate.State // Of those that any node has seen.
	// firstSharedSlots holds, by pair of groups, the lowest slot of an attempt that has both.
	firstSharedSlots map[[2]int]state.Slot
}

func newTopologyChanges(c *cluster) *topologyChanges {
	return &topologyChanges{administrator: &administrator{cluster: c}, latest: clusterstate.NewFirstState(c.layout), firstSharedSlots: map[[2]int]state.Slot{}}
}

// getMaxHostCount bounds the length of hosts for the whole run.
func (c *cluster) getMaxHostCount() int {
	if c.topology == nil {
		return len(c.hosts)
	}
	return c.layout.RegionCount * (c.layout.GetInitialGroupCount() + spareGroupCount)
}

// listMembers returns the hosts that have not been shut down after the removal of their group.
func (c *cluster) listMembers() []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return h.isShutDown })
}

// isRemoved reports whether any node has seen that group is removed.
func (t *topologyChanges) isRemoved(group int) bool {
	return t != nil && t.latest.Groups[group].Phase == clusterv1.Group_REMOVED
}

// observeState starts the hosts of the groups that a committed state adds, and may shut down those of the removed ones.
func (t *topologyChanges) observeState(committed *clusterstate.State) {
	if t == nil || committed.Epoch <= t.latest.Epoch {
		return
	}
	previous := t.latest
	t.latest = committed
	for group := range committed.Groups {
		if group >= len(previous.Groups) {
			t.startGroup(group)
		}
		if wasRemoved := group < len(previous.Groups) && previous.Groups[group].Phase == clusterv1.Group_REMOVED; t.isRemoved(group) && !wasRemoved {
			t.countEvent("group_removed")
			t.scheduleEvent(t.drawLogUniform(millisecond, 3*time.Second), func() {
				if !t.isOperatorStopped {
					t.shutDownGroup(group)
				}
			})
		}
	}
}

// startGroup starts empty replicas that know only the groups of init, with the complete log that their nonce gives them.
func (t *topologyChanges) startGroup(group int) {
	t.countEvent("group_added")
	t.layout, t.ledgers = t.layout.WithGroupCount(group+1), append(t.ledgers, newLedger())
	var encoder wire.LogEncoder
	header := wire.LogHeader{Complete: true}
	encoder.Append(&header)
	encoder.Append(&wire.Consensus{})
	chunk := state.LogWrite{Data: encoder.Finish()}
	for region := range t.layout.RegionCount {
		added := &host{id: t.layout.GetNode(region, group), clock: &hostClock{}, disk: newDisk()}
		added.disk.pendingLog, added.disk.pendingHeader = &chunk, header
		added.disk.syncLog()
		added.backups = []*disk{newDisk().cloneDurable()}
		t.hosts = append(t.hosts, added)
	}
	for _, added := range t.getReplicas(group) {
		t.correctClock(added)
		t.startProcess(added, true)
	}
}

// shutDownGroup stops the hosts of a removed group for good. Attempts that involve it are still under way.
func (t *topologyChanges) shutDownGroup(group int) {
	if t.latest.Groups[group].LastSlot > 0 { // No shard map has ever named a group that was removed while it joined.
		t.sendSharedRequests(group)
	}
	t.scheduleEvent(t.drawUniform(0, 300*millisecond), func() {
		t.countEvent("group_shut_down")
		for _, h := range t.getReplicas(group) {
			t.crashHost(h, 1)
			h.isShutDown = true
		}
	})
}

// sendSharedRequests stands in for coordinators with an outdated shard map. Each request has a row of group and a user's key.
func (t *topologyChanges) sendSharedRequests(group int) {
	for range 4 {
		t.scheduleEvent(t.drawUniform(0, time.Second), func() {
			operations := []txn.Operation{
				{Kind: txn.Add, Key: t.getGroupKey(t.IntN(t.layout.GroupCount)), Delta: 1}, {Kind: txn.Add, Key: topology.NewSystemKey(group, "counter"), Delta: 1},
			}
			t.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
			h := drawElement(t.scheduler, t.hosts...)
			if h.process != nil && h.process.view.Layout.GroupCount > group {
				t.sendCall(h, &call{request: t.newRequest(txn.Request{Operations: operations}, h), timeout: 2 * time.Second})
			}
		})
	}
}

// recordAttempt notes the groups of an attempt that a coordinator sends.
func (t *topologyChanges) recordAttempt(slot state.Slot, program *txn.Program) {
	for _, group := range program.Groups {
		pair := [2]int{int(program.Groups[program.Participant]), int(group)}
		if first, found := t.firstSharedSlots[pair]; !found || slot < first {
			t.firstSharedSlots[pair] = slot
		}
	}
}

// mayNeedRecords reports whether group may need a report from the records of owner through slot.
func (t *topologyChanges) mayNeedRecords(group, owner int, slot state.Slot) bool {
	if t == nil || group == owner {
		return true
	}
	first, isShared := t.firstSharedSlots[[2]int{owner, group}]
	return !t.isRemoved(group) && (group < t.layout.GetInitialGroupCount() || isShared && first <= slot)
}

func (t *topologyChanges) startDrivers() {
	for range drawElement(t.scheduler, 1, 2) {
		t.scheduleStep()
	}
}

// scheduleStep reads the state, performs one step and repeats that. An abandoned step may still take effect.
func (t *topologyChanges) scheduleStep() {
	isEnded := false
	end := func() {
		if !isEnded && !t.isStopped {
			isEnded = true
			t.scheduleStep()
		}
	}
	t.scheduleEvent(stepTimeout, end)
	t.scheduleEvent(t.drawLogUniform(millisecond, 200*millisecond), func() {
		t.readState(func(current *clusterstate.State, version uint64) {
			if !isEnded {
				t.runStep(current, version, end)
			}
		})
	})
}

func (t *topologyChanges) readState(onState func(current *clusterstate.State, version uint64)) {
	t.readRow(clusterstate.StateKey, func(row txn.Row) {
		current, err := clusterstate.DecodeStateRow(row, t.layout)
		t.requireNoError(err)
		t.checkState(current)
		onState(current, row.Version)
	})
}

// updateState tries once. An error of update means that another update has come first.
func (t *topologyChanges) updateState(update func(*clusterstate.State) error, onEnd func()) {
	t.readState(func(current *clusterstate.State, version uint64) {
		var refusal error
		_, content, err := clusterstate.PrepareUpdate(current, version, func(next *clusterstate.State) error {
			refusal = update(next)
			return refusal
		})
		if refusal == nil {
			t.requireNoError(err)
		}
		t.writeIfNeeded(content, onEnd)
	})
}

func (t *topologyChanges) writeIfNeeded(content *txn.Request, onEnd func()) {
	if content == nil {
		onEnd()
	} else {
		t.writeRow(*content, func(*txn.Result) { onEnd() })
	}
}

func (t *topologyChanges) runStep(current *clusterstate.State, version uint64, onEnd func()) {
	kind, group := clusterstate.GetNextStep(current)
	t.logf("topology: step %d for group %d of %v", kind, group, current)
	finishStep := func(update func(*clusterstate.State)) {
		t.updateState(func(next *clusterstate.State) error {
			update(next)
			return nil
		}, onEnd)
	}
	switch isOperating := !t.isOperatorStopped; {
	case isOperating && clusterstate.IsChangeUnfinished(current) && t.drawBool(0.03):
		t.updateState(clusterstate.CancelChange, onEnd)
	case isOperating && kind != clusterstate.StepNone && t.drawBool(0.03):
		t.updateState(func(next *clusterstate.State) error { return clusterstate.SetChangePaused(next, true) }, onEnd)
	case kind == clusterstate.StepNone && clusterstate.IsChangeUnfinished(current):
		t.updateState(func(next *clusterstate.State) error { return clusterstate.SetChangePaused(next, false) }, onEnd)
	case kind == clusterstate.StepNone && isOperating:
		groups := t.drawTarget(current)
		t.updateState(func(next *clusterstate.State) error { return clusterstate.StartChange(next, groups) }, onEnd)
	case kind == clusterstate.StepNone: // Its timeout ends the step.
	case kind == clusterstate.StepActivate:
		t.waitUntilGroupPasses(group, version, func() {
			finishStep(func(next *clusterstate.State) { clusterstate.ActivateGroup(next, group, 0) })
		})
	case kind == clusterstate.StepRemove:
		t.closeGate(group, func(lastSlot uint64) {
			finishStep(func(next *clusterstate.State) { clusterstate.RemoveGroup(next, group, lastSlot) })
		})
	case kind == clusterstate.StepAdvance:
		finishStep(clusterstate.AdvanceChange)
	default:
		t.moveShards(current, kind, onEnd)
	}
}

// waitUntilGroupPasses calls onPassed once group has decided the slot of the write with version.
func (t *topologyChanges) waitUntilGroupPasses(group int, version uint64, onPassed func()) {
	newRead := func(h *host) *request {
		return t.newRequest(clusterstate.NewReadRequest(clusterstate.NewGateKey(group)), h)
	}
	t.sendUntilResult(newRead, func(result *txn.Result) {
		if clusterstate.IsReadAfterWrite(result, version) {
			onPassed()
		} else {
			t.scheduleEvent(50*millisecond, func() { t.waitUntilGroupPasses(group, version, onPassed) })
		}
	})
}

func (t *topologyChanges) drawTarget(current *clusterstate.State) []int {
	groups := clusterstate.ListTargetGroups(current)
	isAdding := len(current.Groups) < t.layout.GetInitialGroupCount()+spareGroupCount && (len(groups) == 1 || t.drawBool(0.6))
	if len(groups) > 1 && (!isAdding || t.drawBool(0.5)) {
		index := 1 + t.IntN(len(groups)-1)
		groups = slices.Delete(groups, index, index+1)
	}
	if isAdding {
		groups = append(groups, len(current.Groups))
	}
	return groups
}

func (t *topologyChanges) moveShards(current *clusterstate.State, kind clusterstate.StepKind, onEnd func()) {
	tuning := placement.DefaultTuning
	tuning.Lead = t.drawLogUniform(200*millisecond, 600*millisecond)
	t.moves.startMover(drawElement(t.scheduler, t.listMembers()...), placement.GetGoal(current, kind), tuning, t.now+progressTimeout, onEnd)
}

// closeGate passes the last slot of group to onResolved once a node knows that every active group has durably resolved it.
func (t *topologyChanges) closeGate(group int, onResolved func(lastSlot uint64)) {
	t.sendSharedRequests(group)
	t.readRow(clusterstate.NewGateKey(group), func(row txn.Row) {
		content, err := clusterstate.NewCloseRequest(row)
		if t.requireNoError(err); content != nil {
			t.writeIfNeeded(content, func() { t.closeGate(group, onResolved) })
			return
		}
		lastSlot, deadline := clusterstate.GetLastSlot(row), t.now+stepTimeout
		var poll func()
		poll = func() {
			p := drawElement(t.scheduler, t.getReplicas(0)...).process
			if p != nil && p.view.ClusterState != nil && p.view.Layout.GroupCount > group && p.view.Layout.IsGroupActive(group) && uint64(p.view.GetResolvedSlot()) >= lastSlot {
				onResolved(lastSlot)
			} else if t.now < deadline {
				t.scheduleEvent(50*millisecond, poll)
			}
		}
		poll()
	})
}

// finishChange requires that the last change ends, and shuts down the removed groups.
func (t *topologyChanges) finishChange() {
	// A read follows any update that was delayed until the operator's end.
	t.runFor(time.Second)
	isEnded := func() bool { return !clusterstate.IsChangeUnfinished(t.latest) && t.latest.ShardMap.Move == nil }
	if !t.runUntil(changeTimeout, isEnded) {
		t.failf("no progress: expected the change of the topology to end within %v, got %v", changeTimeout, t.latest)
	}
	for group := range t.latest.Groups {
		if t.isRemoved(group) && !t.getReplicas(group)[0].isShutDown {
			t.shutDownGroup(group)
		}
	}
	t.isStopped = true
	t.runFor(1500 * millisecond)
}
