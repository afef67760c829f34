package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// FirstAvailabilitySeed is the first of the seeds that require commits while their faults last.
const FirstAvailabilitySeed = 2_000_000_000_000

const (
	// maxCommitGap bounds the time until each commit of a group that has a quorum.
	maxCommitGap = 15 * time.Second
	// admissionTime is how long a quorum commits before every process that it reaches counts as trusted.
	admissionTime = 5 * time.Second
	// maxCurrentLag is how far a store may trail and still get the missing slots without records.
	maxCurrentLag = state.Slot(time.Second / state.SlotWidth)
)

// availabilityInjector injects lasting faults into one group, and derives from them whether docs/guarantees.md promises commits.
type availabilityInjector struct {
	*faultInjector
	group        int
	replicas     []*host
	trust        [topology.MaxRegionCount]promisedTrust
	blockedPairs []blockedPair
}

// blockedPair is a link within the group that is blocked from first to second, and in reverse unless isOneWay.
type blockedPair struct {
	first, second topology.NodeID
	isOneWay      bool
}

// promisedTrust is the trust that a process is promised. It follows from the faults, and not from the membership of the process.
type promisedTrust struct {
	process   *process // Nil without trust.
	bumpCount uint64
	// wasNeeded is set once the group has committed with no majority beside the process.
	wasNeeded bool
}

// drawAvailabilityProfile returns a profile with the constants of a server, correct clocks and no faults of frames.
func drawAvailabilityProfile(s *scheduler) profile {
	p := newCalmProfile(drawElement(s, 3, 5), drawElement(s, 1, 1, 2))
	p.FlushDelay, p.FsyncLatency = s.drawLogUniform(4*millisecond, 20*millisecond), s.drawLogUniform(200*microsecond, 20*millisecond)
	p.Jitter, p.UnrequestedSyncRate, p.Settings.QueueBytes = drawElement(s, 0.005, 0.1), 1, drawElement(s, 2<<20, defaultSettings.QueueBytes)
	p.UsesClusterTime = true
	if s.drawBool(0.5) {
		for from := range p.Layout.RegionCount {
			for to := range from {
				p.Delays[from][to] = s.drawUniform(5*millisecond, 100*millisecond)
				p.Delays[to][from] = p.Delays[from][to]
			}
		}
	}
	if s.drawBool(0.2) {
		p.Window = windowLimits{InitialBytes: 16 << 10, MaxBytes: 1 << 20}
	}
	return p
}

func newAvailabilityInjector(c *cluster, group int) *availabilityInjector {
	f := &availabilityInjector{faultInjector: &faultInjector{cluster: c}, group: group, replicas: c.getReplicas(group)}
	c.holdsSnapshots = true
	c.network.blockLinks(f.isBlocked)
	f.grantTrust(f.replicas)
	for _, h := range f.replicas {
		h.backups = []*disk{h.disk.cloneDurable()}
	}
	return f
}

// runAvailabilitySeed changes the faults of a group in steps. Snapshots end only in a step of their own.
func (c *cluster) runAvailabilitySeed() {
	c.initializeCluster()
	f := newAvailabilityInjector(c, c.IntN(c.layout.GroupCount))
	if c.drawBool(0.7) {
		var behind []*host
		for _, region := range c.Perm(len(f.replicas))[:1+c.IntN(len(f.replicas)/2)] {
			behind = append(behind, f.replicas[region])
			f.stopReplica(f.replicas[region])
		}
		f.checkCommits()
		if c.drawBool(0.4) {
			f.restartReplicas(drawElement(c.scheduler, f.replicas, f.replicas[:1+c.IntN(len(f.replicas))]))
		}
		for _, h := range behind {
			c.restartHost(h)
		}
	}
	for range 3 + c.IntN(6) {
		if c.drawBool(0.75) {
			f.checkCommits()
		} else {
			c.runFor(c.drawLogUniform(millisecond, 3*time.Second))
		}
		f.changeFaults()
	}
	f.checkCommits()
	f.endFaults()
	c.healCluster()
	c.checkRecovery()
}

func (f *availabilityInjector) endFaults() {
	f.stopFaults()
	f.holdsSnapshots = false
	f.startOperator()
}

func (f *availabilityInjector) isBlocked(from, to topology.NodeID) bool {
	return slices.ContainsFunc(f.blockedPairs, func(pair blockedPair) bool {
		return pair.first == from && pair.second == to || pair.first == to && pair.second == from && !pair.isOneWay
	})
}

func (f *availabilityInjector) blockPair(first, second *host) {
	f.logf("the link between nodes %d and %d is blocked", first.id, second.id)
	f.blockedPairs = append(f.blockedPairs, blockedPair{first: first.id, second: second.id})
}

// isWorking reports whether h has exactly one process, which runs and can write.
func (f *availabilityInjector) isWorking(h *host) bool {
	return h.process != nil && h.replaced == nil && f.now >= h.process.pausedUntil && f.now >= h.disk.stalledUntil
}

func (f *availabilityInjector) stopReplica(h *host) {
	f.crashHost(h, 0.3)
	f.trust[f.layout.GetRegion(h.id)] = promisedTrust{}
}

// restartReplicas leaves time for the last frames of the stopped processes to be lost.
func (f *availabilityInjector) restartReplicas(replicas []*host) {
	for _, h := range replicas {
		f.stopReplica(h)
	}
	f.runFor(300 * millisecond)
	for _, h := range replicas {
		f.restartHost(h)
	}
}

// startSecondProcess replaces h with an empty disk. Each of the two processes hears half of the peers.
func (f *availabilityInjector) startSecondProcess(h *host, sendsToAllPeers bool) {
	h.sendsToAllPeers = sendsToAllPeers
	peers := slices.DeleteFunc(slices.Clone(f.replicas), func(peer *host) bool { return peer == h })
	f.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	h.replacedPeers, h.replacedShare, f.trust[f.layout.GetRegion(h.id)] = peers[:len(peers)/2], 0, promisedTrust{}
	f.startReplacement(h, newDisk(), oldDisk)
}

func (f *availabilityInjector) repairReplica(h *host) {
	f.logf("node %d is repaired", h.id)
	f.stopReplacedProcess(h)
	h.disk.stalledUntil = 0
	f.restartHost(h)
	h.process.resumeRoles()
}

// changeFaults begins or ends one fault. It prefers to keep a majority working.
func (f *availabilityInjector) changeFaults() {
	h, peer := drawElement(f.scheduler, f.replicas...), drawElement(f.scheduler, f.replicas...)
	failed := slices.DeleteFunc(slices.Clone(f.replicas), f.isWorking)
	if len(failed) > 0 && f.drawBool(min(0.3*float64(len(failed))/float64(len(f.replicas)/2), 1)) || len(failed) > len(f.replicas)/2 {
		f.repairReplica(drawElement(f.scheduler, failed...))
		return
	}
	kind := drawElement(f.scheduler, "crash", "crash", "restart", "power_loss", "disk_stall", "disk_stall", "pause", "blocked_link", "blocked_link",
		"second_process", "empty_disk", "old_disk", "execution_stall", "snapshot_end")
	f.logf("fault %s on node %d", kind, h.id)
	switch {
	case kind == "crash":
		f.stopReplica(h)
	case kind == "restart":
		f.restartReplicas([]*host{h})
	case kind == "power_loss":
		f.restartReplicas(slices.DeleteFunc(slices.Clone(f.replicas), func(h *host) bool { return h.process == nil }))
	case kind == "disk_stall":
		h.disk.stalledUntil = f.now + time.Hour
	case kind == "pause" && h.process != nil:
		h.process.pausedUntil = f.now + time.Hour
	case kind == "blocked_link" && h != peer:
		f.blockedPairs = f.blockedPairs[max(len(f.blockedPairs)+1-len(f.replicas)/2, 0):]
		f.blockPair(h, peer)
		f.blockedPairs[len(f.blockedPairs)-1].isOneWay = f.drawBool(0.4)
	case kind == "second_process" && f.isWorking(h) && f.canLoseWrites(h, oldDisk):
		f.startSecondProcess(h, f.drawBool(0.5))
	case kind == "empty_disk" && f.canLoseWrites(h, emptyDisk):
		f.replaceDisk(h, newDisk(), emptyDisk)
		f.restartReplicas([]*host{h})
		f.scheduleUnlessStopped(2*time.Second, func() {
			if h.process != nil && h.replaced == nil && f.drawBool(0.7) {
				f.attestNode(h, false)
			}
		})
	case kind == "old_disk" && len(h.backups) > 0 && f.canLoseWrites(h, oldDisk):
		f.replaceDisk(h, h.backups[0].cloneDurable(), oldDisk)
		f.restartReplicas([]*host{h})
	case kind == "execution_stall" && h.process != nil:
		h.process.runners[protocol.RoleExecution].starvedUntil = f.now + time.Hour
	case kind == "snapshot_end":
		f.holdsSnapshots = false
		f.scheduleUnlessStopped(time.Second, func() { f.holdsSnapshots = true })
	default:
		return
	}
	f.countEvent("lasting_" + kind)
}

func (f *availabilityInjector) grantTrust(members []*host) {
	for _, h := range members {
		trust := &f.trust[f.layout.GetRegion(h.id)]
		*trust = promisedTrust{h.process, countBumps(h.process), f.isTrusted(h) && trust.wasNeeded || len(members) == len(f.replicas)/2+1}
	}
}

func countBumps(p *process) uint64 { return p.node.GetStatus().Counters["incarnation_bumps"] }

// isTrusted follows a snapshot, the only event but stopReplica that replaces the process of h.
func (f *availabilityInjector) isTrusted(h *host) bool {
	trust := &f.trust[f.layout.GetRegion(h.id)]
	if trust.wasNeeded && trust.process != h.process && countBumps(trust.process) == trust.bumpCount {
		trust.process, trust.bumpCount = h.process, 0
	}
	return trust.process == h.process && countBumps(h.process) == trust.bumpCount
}

func (f *availabilityInjector) hasCurrentStore(h, foremost *host) bool {
	return h.disk.visible.appliedSlot+maxCurrentLag >= foremost.disk.visible.appliedSlot
}

// findQuorum returns the working replicas that are connected to the most recent store, which is the first, or nil unless they include
// a quorum. Records take no relay path, so a replica that is behind needs a link to a current store.
func (f *availabilityInjector) findQuorum() []*host {
	working := slices.DeleteFunc(slices.Clone(f.replicas), func(h *host) bool { return !f.isWorking(h) })
	if len(working) == 0 {
		return nil
	}
	members := []*host{slices.MaxFunc(working, func(a, b *host) int { return int(a.disk.visible.appliedSlot) - int(b.disk.visible.appliedSlot) })}
	trustedCount, completeCount, attestedCount := 0, 0, 0
	for i := 0; i < len(members); i++ {
		for _, h := range working {
			isSource := f.hasCurrentStore(members[i], members[0]) || f.hasCurrentStore(h, members[0])
			if !slices.Contains(members, h) && !f.isBlocked(members[i].id, h.id) && !f.isBlocked(h.id, members[i].id) && isSource {
				members = append(members, h)
			}
		}
		if f.isTrusted(members[i]) {
			trustedCount++
		} else if !f.mayBeIncomplete(members[i]) {
			completeCount++
		} else if members[i].disk.header.Attested {
			attestedCount++
		}
	}
	majority := len(f.replicas)/2 + 1
	hasQuorum := trustedCount >= majority || trustedCount+completeCount > majority ||
		trustedCount+completeCount == majority && majority+attestedCount == len(f.replicas)
	if !hasQuorum || !f.canExecute(members) {
		return nil
	}
	return members
}

// canExecute reports whether the first of members, which has the most recent store, executes slots
// without a snapshot. The records that a majority of the stores has passed may be deleted.
func (f *availabilityInjector) canExecute(members []*host) bool {
	h := members[0]
	if f.now < h.process.runners[protocol.RoleExecution].starvedUntil || h.process.snapshotPending {
		return false
	}
	if !f.hasMajorityResolved(f.group, h.disk.visible.appliedSlot+maxCurrentLag) {
		return true
	}
	// Two majorities share a replica, so the best store of a quorum can trail a majority only if a member has lost writes.
	if !slices.ContainsFunc(members, func(member *host) bool { return member.loss != noLoss }) {
		f.failf("no progress: a majority has passed every store of a quorum in group %d that has lost no write", f.group)
	}
	f.countEvent("quorum_without_records")
	return false
}

// checkCommits requires one commit after another for admissionTime, if the group has a quorum, and reports whether it had one.
func (f *availabilityInjector) checkCommits() (hasQuorum bool) {
	increment := txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: f.getGroupKey(f.group), Delta: 1}}}
	for endTime, committedAt := never, f.now; committedAt < endTime; f.runFor(300 * millisecond) {
		members := f.findQuorum()
		if members == nil {
			f.countEvent("step_without_quorum")
			f.runFor(f.drawUniform(0, admissionTime))
			return false
		}
		if f.now > committedAt+maxCommitGap {
			f.failf("no progress: expected a commit within %v, since group %d has a quorum", maxCommitGap, f.group)
		}
		var calls []*call // A member that reaches few regions itself admits none.
		for _, h := range members {
			calls = append(calls, f.sendCall(h, &call{request: f.newRequest(increment, h), timeout: 2 * time.Second}))
		}
		if f.runUntil(2*time.Second, func() bool {
			return slices.ContainsFunc(calls, func(sent *call) bool { return sent.request.result != nil })
		}) {
			endTime, committedAt = min(endTime, f.now+admissionTime), f.now
		}
	}
	members := f.findQuorum()
	if slices.ContainsFunc(members, func(h *host) bool { return h.process.snapshotPending }) && len(members) == len(f.replicas)/2+1 {
		f.countEvent("commit_needs_copying_replica")
	}
	f.grantTrust(members)
	return true
}
