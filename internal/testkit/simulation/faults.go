package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// faultKind is one kind of fault. inject reports whether it was possible on h.
type faultKind struct {
	name   string
	inject func(injector *faultInjector, h *host) bool
}

var faultKinds = []faultKind{
	{"crash", (*faultInjector).injectCrash},
	{"region_crash", (*faultInjector).injectRegionCrash},
	{"rolling_restart", (*faultInjector).injectRollingRestart},
	{"power_loss", (*faultInjector).injectPowerLoss},
	{"broadcast_crash", (*faultInjector).injectBroadcastCrash},
	{"empty_disk", (*faultInjector).injectEmptyDisk},
	{"old_disk", (*faultInjector).injectOldDisk},
	{"replaced_process", (*faultInjector).injectReplacedProcess},
	{successiveLossesKind, (*faultInjector).injectSuccessiveLosses},
	{"pause", (*faultInjector).injectPause},
	{"role_starvation", (*faultInjector).injectRoleStarvation},
	{"throttle", (*faultInjector).injectThrottle},
	{"corrupt_frame", (*faultInjector).injectCorruptFrame},
	{"disk_stall", (*faultInjector).injectDiskStall},
	{"isolation", (*faultInjector).injectIsolation},
	{"region_partition", (*faultInjector).injectRegionPartition},
	{"partial_partition", (*faultInjector).injectPartialPartition},
	{"group_partition", (*faultInjector).injectGroupPartition},
	{rotationKind, (*faultInjector).injectMajorityRotation},
	{"slow_links", (*faultInjector).injectSlowLinks},
	{"clock_drift", (*faultInjector).injectClockDrift},
	{"group_clock_rate", (*faultInjector).injectGroupClockRate},
	{inversionKind, (*faultInjector).injectTimestampInversion},
	{"clock_step", (*faultInjector).injectClockStep},
	{monotonicStepKind, (*faultInjector).injectMonotonicStep},
	{"large_clock_error", (*faultInjector).injectLargeClockError},
	{"drain", (*faultInjector).injectDrain},
	{"overload", (*faultInjector).injectOverload},
	{"busy_coordinator", (*faultInjector).injectBusyCoordinator},
	{"cut", (*faultInjector).injectCut},
}

// ListFaultKinds returns the names of the faults that a seed may inject.
func ListFaultKinds() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

// faultInjector injects the faults of a profile at random times. Nothing that
// it scheduled happens after stopFaults.
type faultInjector struct {
	*cluster
	stopped, isRotating bool
	losingGroups        []int // See successiveLossesKind.
}

func startFaults(c *cluster) *faultInjector {
	injector := &faultInjector{cluster: c}
	c.network.frameFaults = c.profile.FrameFaults
	for _, h := range c.hosts {
		h.backups = []*disk{h.disk.cloneDurable()}
	}
	injector.scheduleNextFault()
	return injector
}

// stopFaults ends every fault but crashes and wrong wall clocks.
func (f *faultInjector) stopFaults() {
	f.stopped = true
	f.network.frameFaults, f.network.linkFaults, f.network.uninformedHosts, f.recorder.onResult = frameFaults{}, nil, nil, nil
	for _, h := range f.hosts {
		f.stopReplacedProcess(h)
		h.disk.stalledUntil = 0
		h.clock.setDrift(f.now, 0)
		if p := h.process; p != nil {
			p.crashOnBroadcast = nil
			p.resumeRoles()
			p.postInput(protocol.RoleCoordinator, protocol.Draining(false))
		}
	}
}

func (f *faultInjector) scheduleUnlessStopped(delay time.Duration, action func()) {
	f.scheduleEvent(delay, func() {
		if !f.stopped {
			action()
		}
	})
}

func (f *faultInjector) scheduleNextFault() {
	f.scheduleUnlessStopped(f.drawExponential(f.profile.FaultInterval), func() {
		h, name := drawElement(f.scheduler, f.hosts...), drawElement(f.scheduler, f.profile.FaultKinds...)
		kind := faultKinds[slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == name })]
		f.logf("fault %s on node %d", name, h.id)
		if kind.inject(f, h) {
			f.countEvent(name)
		}
		if copied := drawElement(f.scheduler, f.hosts...); slices.Contains(f.profile.FaultKinds, "old_disk") {
			copied.backups = append(copied.backups, copied.disk.cloneDurable())
		}
		f.scheduleNextFault()
	})
}

func (f *faultInjector) drawFaultDuration() time.Duration {
	return f.drawLogUniform(10*millisecond, f.profile.FaultDuration)
}

func (f *faultInjector) crashFor(h *host, duration time.Duration) {
	f.crashHost(h, 0.3)
	f.scheduleUnlessStopped(duration, func() { f.restartHost(h) })
}

// runNowOrAfterResult runs action at once or just after the next
// acknowledgement, when a lost write is most likely to be one that it needed.
func (f *faultInjector) runNowOrAfterResult(action func()) {
	if f.drawBool(0.3) {
		action()
	} else {
		f.recorder.onResult = append(f.recorder.onResult, func() { f.scheduleUnlessStopped(0, action) })
	}
}

func (f *faultInjector) injectCrash(h *host) bool {
	f.crashFor(h, f.drawFaultDuration())
	return true
}

func (f *faultInjector) injectRegionCrash(h *host) bool {
	duration := f.drawFaultDuration()
	for group := range f.layout.GroupCount {
		f.crashFor(f.hosts[f.layout.GetNode(f.layout.GetRegion(h.id), group)], duration)
	}
	return true
}

func (f *faultInjector) injectRollingRestart(h *host) bool {
	interval := f.drawFaultDuration() / 4
	for i, replica := range f.getReplicas(f.layout.GetGroup(h.id)) {
		f.scheduleUnlessStopped(time.Duration(i)*interval, func() { f.crashFor(replica, interval/2) })
	}
	return true
}

func (f *faultInjector) injectPowerLoss(*host) bool {
	f.runNowOrAfterResult(func() {
		for _, h := range f.hosts {
			f.crashFor(h, f.drawFaultDuration()/4)
		}
	})
	return true
}

func (f *faultInjector) injectBroadcastCrash(h *host) bool {
	p := h.process
	if p == nil {
		return false
	}
	p.crashOnBroadcast = func() {
		if h.process == p {
			f.countEvent("partial_broadcast")
			f.crashFor(h, f.drawFaultDuration())
		}
	}
	return true
}

func (f *faultInjector) injectEmptyDisk(h *host) bool { return f.loseWrites(h, newDisk(), emptyDisk) }

func (f *faultInjector) injectOldDisk(h *host) bool {
	return f.loseWrites(h, drawElement(f.scheduler, h.backups...).cloneDurable(), oldDisk)
}

func (f *faultInjector) loseWrites(h *host, replacement *disk, loss writeLoss) bool {
	f.runNowOrAfterResult(func() {
		if f.canLoseWrites(h, loss) {
			f.replaceDisk(h, replacement, loss)
			f.crashFor(h, f.drawFaultDuration()/4)
		}
	})
	return f.canLoseWrites(h, loss)
}

// injectReplacedProcess replaces the machine of h while its process keeps running. Each
// of the two lacks the writes of the other, as an old disk does.
func (f *faultInjector) injectReplacedProcess(h *host) bool {
	if h.process == nil || h.replaced != nil || !f.canLoseWrites(h, oldDisk) {
		return false
	}
	h.replacedShare = drawElement(f.scheduler, 0, 0.1, 0.5, 0.9)
	f.startReplacement(h, newDisk(), oldDisk)
	f.scheduleUnlessStopped(f.drawFaultDuration(), func() { f.stopReplacedProcess(h) })
	return true
}

// startReplacement starts a second process of h, on the disk replacement.
func (c *cluster) startReplacement(h *host, replacement *disk, loss writeLoss) {
	clock := *h.clock
	h.replaced, h.process, h.disk, h.clock = h.process, nil, replacement, &clock
	h.loss, h.hasEverLostWrites = loss, true
	c.restartHost(h)
}

func (f *faultInjector) stopReplacedProcess(h *host) {
	if h.replaced == nil {
		return
	}
	f.logf("the replaced process of node %d stops", h.id)
	h.lostThrough = max(h.lostThrough, h.replaced.disk.visible.appliedSlot)
	for _, chunk := range h.replaced.disk.log {
		h.lostThrough = max(h.lostThrough, chunk.MaxSlot)
	}
	f.stopProcess(h.replaced)
	h.replaced, h.replacedPeers = nil, nil
}

func (f *faultInjector) injectPause(h *host) bool {
	if h.process != nil {
		h.process.pausedUntil = max(h.process.pausedUntil, f.now+f.drawFaultDuration())
	}
	return h.process != nil
}

// injectRoleStarvation stops one role, of h or of its whole group, while the others run.
func (f *faultInjector) injectRoleStarvation(h *host) bool {
	role, until := protocol.Role(f.IntN(protocol.RoleCount)), f.now+f.drawFaultDuration()
	f.logf("role %v is starved until %v", role, until)
	for _, starved := range drawElement(f.scheduler, []*host{h}, []*host{h}, f.getReplicas(f.layout.GetGroup(h.id))) {
		if p := starved.process; p != nil {
			p.runners[role].starvedUntil = max(p.runners[role].starvedUntil, until)
		}
	}
	return true
}

func (f *faultInjector) injectThrottle(h *host) bool {
	if h.process != nil {
		h.process.throttleProcess(f.drawUniform(8*millisecond, 16*millisecond), f.drawUniform(0, f.profile.FaultDuration))
	}
	return h.process != nil
}

// injectCorruptFrame gives h a truncated frame, or a message about an unknown group and a batch that no replica may vote for.
func (f *faultInjector) injectCorruptFrame(h *host) bool {
	p, sender := h.process, f.layout.GetNode(f.IntN(f.layout.RegionCount), f.layout.GetGroup(h.id))
	if p == nil || sender == h.id {
		return false
	}
	var encoder wire.Encoder
	ref := wire.Ref{Slot: state.GetEndedSlot(p.getClusterTime() + 50*millisecond), ID: wire.NewAttemptID(sender, wire.MaxBatchLength)}
	encoder.Append(&wire.Frontier{Group: f.layout.GroupCount, Slot: ref.Slot})
	encoder.Append(&wire.Batch{Ref: ref, Count: 1, Data: wire.AppendAttempt(nil, 0, []byte("invalid"))})
	data := encoder.Finish(0)
	p.corruptFrameCount++
	p.receiveFrame(sender, data[:len(data)-f.IntN(2)])
	return true
}

func (f *faultInjector) injectDiskStall(h *host) bool {
	h.disk.stalledUntil = max(h.disk.stalledUntil, f.now+f.drawFaultDuration())
	return true
}

// cutBetween blocks the frames that leave the nodes for which isInside holds,
// those that enter them, or both.
func (f *faultInjector) cutBetween(isInside func(topology.NodeID) bool) bool {
	direction := drawElement(f.scheduler, "outbound", "inbound", "both", "both")
	duration := f.drawFaultDuration()
	f.logf("direction %s for %v", direction, duration)
	f.scheduleEvent(duration, f.network.blockLinks(func(from, to topology.NodeID) bool {
		leaves := isInside(from)
		return leaves != isInside(to) && (direction == "both" || leaves == (direction == "outbound"))
	}))
	return true
}

func (f *faultInjector) injectIsolation(h *host) bool {
	return f.cutBetween(func(id topology.NodeID) bool { return id == h.id })
}

func (f *faultInjector) injectRegionPartition(h *host) bool {
	first, second := f.layout.GetRegion(h.id), f.IntN(f.layout.RegionCount)
	return f.cutBetween(func(id topology.NodeID) bool {
		region := f.layout.GetRegion(id)
		return region == first || region == second
	})
}

func (f *faultInjector) injectGroupPartition(h *host) bool {
	return f.cutBetween(func(id topology.NodeID) bool { return f.layout.GetGroup(id) == f.layout.GetGroup(h.id) })
}

// drawLinks returns a predicate that matches a random set of directed links.
func (f *faultInjector) drawLinks() func(from, to topology.NodeID) bool {
	nodeCount, share := f.getMaxHostCount(), drawElement(f.scheduler, 0.1, 0.3, 0.5)
	selected := make([]bool, nodeCount*nodeCount)
	for i := range selected {
		selected[i] = f.drawBool(share)
	}
	return func(from, to topology.NodeID) bool { return selected[int(from)*nodeCount+int(to)] }
}

func (f *faultInjector) injectPartialPartition(*host) bool {
	f.scheduleEvent(f.drawFaultDuration(), f.network.blockLinks(f.drawLinks()))
	return true
}

func (f *faultInjector) injectSlowLinks(*host) bool {
	f.scheduleEvent(f.drawFaultDuration(), f.network.addLinkFault(f.drawLogUniform(5*millisecond, 500*millisecond), f.drawLinks()))
	return true
}

func (f *faultInjector) injectClockDrift(h *host) bool {
	h.clock.setDrift(f.now, drawElement(f.scheduler, -0.1, -0.01, -0.001, 0.001, 0.01, 0.1))
	return true
}

// injectGroupClockRate changes the rate of a group's oscillators by more than
// cluster time can follow, so that groups disagree by more than a commit takes.
func (f *faultInjector) injectGroupClockRate(h *host) bool {
	drift, duration := drawElement(f.scheduler, -0.9, -0.5, 1), f.drawUniform(100*millisecond, time.Second)
	for _, replica := range f.getReplicas(f.layout.GetGroup(h.id)) {
		replica.clock.setDrift(f.now, drift)
		f.scheduleUnlessStopped(duration, func() { replica.clock.setDrift(f.now, 0) })
	}
	return true
}

func (f *faultInjector) injectClockStep(h *host) bool {
	h.clock.setWallError(f.now, f.drawUniform(-300*millisecond, 300*millisecond))
	return true
}

func (f *faultInjector) injectLargeClockError(h *host) bool {
	if region := f.profile.WrongClockRegion; region >= 0 {
		h = f.hosts[f.layout.GetNode(region, f.layout.GetGroup(h.id))]
	}
	wallError := f.drawLogUniform(2*time.Second, 24*time.Hour) * drawElement[time.Duration](f.scheduler, -1, 1)
	f.logf("node %d has wall clock error %v", h.id, wallError)
	h.clock.setWallError(f.now, wallError)
	if f.drawBool(0.5) {
		f.crashFor(h, f.drawFaultDuration()/4)
	}
	if f.drawBool(0.5) {
		f.scheduleUnlessStopped(f.drawFaultDuration(), func() { f.correctClock(h) })
	}
	return true
}

func (f *faultInjector) injectDrain(h *host) bool {
	p := h.process
	if p == nil {
		return false
	}
	p.postInput(protocol.RoleCoordinator, protocol.Draining(true))
	f.scheduleEvent(f.drawFaultDuration(), func() { p.postInput(protocol.RoleCoordinator, protocol.Draining(false)) })
	return true
}

// injectOverload fills the admission window of h with the largest requests. It
// is costly, so it rarely happens.
func (f *faultInjector) injectOverload(h *host) bool {
	if !f.drawBool(0.03) {
		return false
	}
	large := txn.Condition{Kind: txn.ValueEquals, Key: f.workload.drawKey(), Value: make([]byte, txn.MaxValueBytes)}
	for range 10 {
		f.sendCall(h, &call{request: f.newRequest(txn.Request{Conditions: []txn.Condition{large}}, h), timeout: 200 * millisecond})
	}
	return true
}

// injectBusyCoordinator sends trades to h at a rate at which they share batches and form chains.
func (f *faultInjector) injectBusyCoordinator(h *host) bool {
	if !f.drawBool(0.1) {
		return false
	}
	for range 100 + 50*f.layout.GroupCount {
		f.scheduleUnlessStopped(f.drawUniform(0, 500*millisecond), func() { f.sendCall(h, &call{request: f.newRequest(f.workload.drawTrade(), h)}) })
	}
	return true
}

// injectCut requests a batch boundary from every node, as a backup does.
func (f *faultInjector) injectCut(h *host) bool {
	slot := f.ledgers[f.layout.GetGroup(h.id)].appliedSlot + state.Slot(1+f.IntN(200))
	for _, other := range f.hosts {
		if other.process != nil {
			other.process.requestCut(slot)
		}
	}
	return true
}
