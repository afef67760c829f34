package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/topology"
)

// FirstReplacementSeed is the first of the seeds that replace processes which keep running.
const FirstReplacementSeed = 1_000_000_000_000

// maxAdmissionTime covers the admission and the rebuild of a process with working links.
const maxAdmissionTime = 2 * time.Second

// drawReplacementProfile returns a profile with one group of three or five replicas, and correct clocks.
func drawReplacementProfile(s *scheduler) profile {
	p := drawProfile(s)
	for regionCount := drawElement(s, 3, 3, 5); p.Layout.RegionCount != regionCount; {
		p = drawProfile(s)
	}
	p.Layout.GroupCount, p.RequestWindow, p.UsesClusterTime = 1, node.DefaultRequestWindow, false
	p.FlushDelay, p.ClockError, p.FrameFaults.Loss = max(p.FlushDelay, 10*millisecond), min(p.ClockError, 50*millisecond), min(p.FrameFaults.Loss, 0.03)
	return p
}

// runReplacementSeed replaces one or two processes, in turn or at once. Every step is random, but
// their order is the one in which a replaced process can lose a commit.
func (c *cluster) runReplacementSeed() {
	f := &replacementInjector{&faultInjector{cluster: c}, c.drawBool(0.25)}
	h := drawElement(c.scheduler, c.hosts...)
	if c.drawBool(0.1) { // No peer ever hears the process of init.
		c.network.processLinks = processLinks{}
		c.runFor(20 * millisecond)
		c.connectProcesses(func(from, to *process) bool { return from.id != h.id && to.id != h.id })
		c.runFor(c.drawUniform(0, maxAdmissionTime))
		f.replaceProcess(h)
		c.connectProcesses(func(from, to *process) bool { return !from.isReplaced() && !to.isReplaced() })
	}
	c.initializeCluster()
	c.network.frameFaults = c.profile.FrameFaults
	f.watchClaims()
	if c.drawBool(0.5) {
		f.watchStatus()
	}
	for range drawElement(c.scheduler, 1, 1, 2) {
		f.copyDisks()
		if h.replaced == nil {
			f.interruptAdmission(h)
			f.replaceProcess(h)
		}
		order := []*host{h} // The targets come first, and then the other writers.
		for _, index := range c.Perm(len(c.hosts)) {
			if c.hosts[index] != h {
				order = append(order, c.hosts[index])
			}
		}
		targets := order[:1]
		if len(order) > 3 && order[1].replaced == nil && c.drawBool(0.6) {
			targets = order[:2]
			f.replaceProcess(order[1])
			if h.replaced != nil && order[1].replaced != nil {
				c.countEvent("concurrent_replacements")
			}
		}
		if len(targets) > 1 || f.isFocused || c.drawBool(0.2) {
			f.admitWithoutPeer(targets, order[len(order)-1])
		} else {
			f.admitProcess(h)
		}
		for ; h.replaced != nil && f.drawDeviation(0.3); f.admitProcess(h) {
			f.interruptReadmission(h)
		}
		f.commitWithBareMajority(order[:len(order)/2+1], len(targets))
		for range 1 + c.IntN(4) {
			f.runRandomPartition(targets, order[len(order)/2+1:len(order)-1])
		}
		if h = drawElement(c.scheduler, c.hosts...); c.drawBool(0.5) {
			f.followClaims()
			f.stopReplacedProcess(h)
		}
	}
	f.followClaims()
	f.stopFaults()
	c.network.processLinks = nil
	c.startOperator()
	c.healCluster()
	c.checkRecovery()
}

// interruptAdmission makes the process of h take new incarnations, and stops at a random point of its admission.
func (f *replacementInjector) interruptAdmission(h *host) {
	for range drawElement(f.scheduler, 0, 1, 1, 1, 2, 3) {
		canSend, canReceive := true, true
		if f.drawBool(0.5) {
			canSend, canReceive = f.drawBool(0.2), f.drawBool(0.2)
		}
		f.connectProcesses(func(from, to *process) bool {
			return !from.isReplaced() && !to.isReplaced() && (canSend || from.id != h.id) && (canReceive || to.id != h.id)
		})
		f.injectNewIncarnation(h.process)
		f.runIntoAdmission(h.process)
	}
	if f.drawBool(0.5) {
		f.pauseProcess(h.process)
		f.runFor(f.drawUniform(0, 500*millisecond)) // Frames queue meanwhile.
	}
}

// runIntoAdmission runs for a random time, or until p reaches a random step of its admission.
func (f *replacementInjector) runIntoAdmission(p *process) {
	if f.drawBool(0.5) {
		f.runFor(f.drawAdmissionTime())
		return
	}
	stepIndex, previousClaim := drawElement(f.scheduler, 0, 0, 1, 2), p.claimedIncarnation
	f.runUntil(maxAdmissionTime, func() bool {
		status := p.node.GetStatus()
		return [...]bool{status.Synchronized, p.claimedIncarnation != previousClaim, status.Voting}[stepIndex]
	})
}

func (f *replacementInjector) drawAdmissionTime() time.Duration {
	return drawElement(f.scheduler, f.drawUniform(0, maxAdmissionTime), f.drawUniform(0, maxAdmissionTime/5), f.drawLogUniform(millisecond, maxAdmissionTime))
}

// admitProcess connects the current processes until that of h is rebuilt, or is at a random point of its admission.
func (f *replacementInjector) admitProcess(h *host) {
	f.partitionProcesses(func(p *process) int { return p.selectSide(!p.isReplaced(), false) })
	if f.drawBool(0.3) {
		f.runFor(drawElement(f.scheduler, 0, f.drawAdmissionTime()))
		f.injectRandomFault()
	}
	if f.drawBool(0.3) {
		f.runIntoAdmission(h.process)
	} else {
		f.runUntil(3*maxAdmissionTime, func() bool { return isRebuilt(h) })
	}
}

// admitWithoutPeer usually stops the processes of targets between their fences and their claims. They
// then reach each other and all peers but absent, and finally that one too unless they are rebuilt without it.
func (f *replacementInjector) admitWithoutPeer(targets []*host, absent *host) {
	f.partitionProcesses(func(p *process) int { return p.selectSide(!p.isReplaced(), false) })
	if f.drawDeviation(0.3) {
		f.runIntoAdmission(targets[0].process)
	} else {
		// Each pauses during the log write of its claim.
		for deadline, pausedCount := f.now+maxAdmissionTime, 0; pausedCount < len(targets) && f.now < deadline; f.runNextEvent() {
			for _, h := range targets {
				if p := h.process; p.claimedIncarnation != 0 && p.pausedUntil <= f.now {
					f.pauseProcess(p)
					pausedCount++
				}
			}
		}
		f.runFor(f.drawUniform(0, 2*maxAdmissionTime)) // The others decide the slots up to the fences.
	}
	f.partitionProcesses(func(p *process) int { return p.selectSide(!p.isReplaced() && p.id != absent.id, false) })
	for _, h := range targets {
		h.process.resumeRoles()
	}
	if !f.runUntil(2*maxAdmissionTime, func() bool { return isRebuilt(targets[0]) && isRebuilt(targets[len(targets)-1]) }) {
		for _, h := range targets {
			f.admitProcess(h)
		}
	}
}

// interruptReadmission connects the replaced process of h in place of the current one, up to a random point of its admission.
func (f *replacementInjector) interruptReadmission(h *host) {
	earlier := h.replaced
	f.partitionProcesses(func(p *process) int { return p.selectSide(p != h.process, false) })
	earlier.resumeRoles()
	if f.runIntoAdmission(earlier); f.drawBool(0.5) {
		f.pauseProcess(earlier)
	}
}

// commitWithBareMajority commits with the current processes of writers, and then injects faults on all but the first targetCount.
func (f *replacementInjector) commitWithBareMajority(writers []*host, targetCount int) {
	connectsOthers := f.drawDeviation(0.3)
	f.partitionProcesses(func(p *process) int {
		return p.selectSide(!p.isReplaced() && slices.Contains(writers, f.hosts[p.id]), connectsOthers)
	})
	f.runUntil(maxAdmissionTime, func() bool { return isRebuilt(writers[0]) })
	if !f.isFocused {
		f.copyDisks()
	}
	f.runFor(f.drawLogUniform(millisecond, time.Second))
	sent := f.submitProbe(drawElement(f.scheduler, writers...).process)
	if f.runUntil(maxAdmissionTime, func() bool { return sent.reply != nil }); sent.request.result != nil {
		f.countEvent("bare_majority_commit")
	}
	if f.isFocused { // No frame in flight then tells a lost disk what it has forgotten.
		f.partitionProcesses(func(p *process) int { return p.selectSide(false, false) })
		f.runFor(500 * millisecond)
	}
	for _, writer := range writers[targetCount:] {
		if f.drawBool(0.85) {
			f.loseDisk(writer)
		}
	}
}

// selectSide returns an argument of partitionProcesses: one side for the members, and a common or an own one for each other process.
func (p *process) selectSide(isMember, connectsOthers bool) int {
	switch {
	case isMember:
		return -1
	case connectsOthers:
		return -2
	}
	return int(p.id)
}

// runRandomPartition usually separates the current processes of targets from most others, and sends a request to every process.
// Half of the time it also separates witnesses, which may have heard the claims of targets but have not written.
func (f *replacementInjector) runRandomPartition(targets, witnesses []*host) {
	for f.drawDeviation(0.25) {
		f.injectRandomFault()
	}
	share, connectsOthers, separatesWitnesses := drawElement(f.scheduler, 1, 1, 0.8, 0.5), f.drawBool(0.5), f.drawBool(0.5)
	f.partitionProcesses(func(p *process) int {
		if slices.Contains(targets, f.hosts[p.id]) {
			return p.selectSide(p.isReplaced(), connectsOthers)
		}
		isSeparated := separatesWitnesses && slices.Contains(witnesses, f.hosts[p.id])
		return p.selectSide(!isSeparated && f.drawBool(share), connectsOthers)
	})
	for _, p := range f.listProcesses() {
		if f.drawBool(0.8) {
			p.resumeRoles()
		}
	}
	duration := drawElement(f.scheduler, f.drawAdmissionTime(), f.drawUniform(time.Second, 2*maxAdmissionTime))
	f.runFor(duration * 3 / 4)
	for _, p := range f.listProcesses() {
		f.submitProbe(p)
	}
	f.runFor(duration / 4)
}

// partitionProcesses connects the processes of each side. It sometimes inverts the state of random directed
// links, or delays those of one node in one direction, which makes its cluster time wrong.
func (f *replacementInjector) partitionProcesses(getSide func(*process) int) {
	sides, inversionRate := map[*process]int{}, drawElement(f.scheduler, 0, 0, 0, 0, 0.1, 0.25)
	for _, p := range f.listProcesses() {
		sides[p] = getSide(p)
	}
	f.connectProcesses(func(from, to *process) bool { return (sides[from] == sides[to]) != f.drawDeviation(inversionRate) })
	if f.network.linkFaults = nil; f.drawDeviation(0.15) {
		delayed, isOutbound := drawElement(f.scheduler, f.listProcesses()...).id, f.drawBool(0.6)
		f.network.addLinkFault(f.drawLogUniform(100*millisecond, 2*time.Second), func(from, to topology.NodeID) bool {
			return isOutbound && from == delayed || !isOutbound && to == delayed
		})
		f.logf("the links of node %d have the delay %v, outbound %v", delayed, f.network.linkFaults[0].delay, isOutbound)
	}
}

func (f *replacementInjector) submitProbe(p *process) *call {
	sent := &call{request: f.newRequest(f.workload.newProbe(), f.hosts[p.id]), timeout: maxAdmissionTime}
	p.submitCall(sent)
	return sent
}
