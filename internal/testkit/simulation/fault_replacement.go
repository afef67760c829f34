package simulation

import (
	"cmp"
	"slices"
	"time"
)

// replacementInjector injects the faults of a replacement seed. It counts them against the fault model as
// docs/guarantees.md does, and each empty disk as if it were attested, so that the group can always recover.
// Every restart is immediate, since blocked links stand for downtime.
type replacementInjector struct {
	*faultInjector
	// isFocused omits the deviations from the order of a seed. With all of them, few seeds would complete it.
	isFocused bool
}

func (f *replacementInjector) drawDeviation(probability float64) bool {
	return !f.isFocused && f.drawBool(probability)
}

func (p *process) isReplaced() bool { return p == p.hosts[p.id].replaced }

// swapProcesses exchanges the current and the replaced process of h, with their machines.
func (h *host) swapProcesses() {
	h.process, h.replaced = h.replaced, h.process
	h.disk, h.clock = h.process.disk, h.process.clock
}

func (f *replacementInjector) watchClaims() {
	f.followClaims()
	f.scheduleUnlessStopped(50*millisecond, f.watchClaims)
}

// followClaims makes a replaced process the current one once it votes with the latest claim of its node.
// The node then counts as having lost writes until that process is rebuilt.
func (f *replacementInjector) followClaims() {
	for _, h := range f.hosts {
		if f.updateLoss(h); h.replaced == nil || len(h.claims) == 0 {
			continue
		}
		latest := slices.MaxFunc(h.claims, func(a, b ownerClaim) int { return cmp.Compare(a.incarnation, b.incarnation) })
		if !latest.isReadmission || latest.disk != h.replaced.disk {
			continue
		}
		status := h.replaced.node.GetStatus()
		if !status.Voting && status.Rebuilding {
			continue
		}
		// Beyond the fault model the current directory may hold the last copy of a write, so it is the one to keep.
		h.loss, h.isReplacedExempt = max(h.loss, emptyDisk), false
		if status.Rebuilding && !f.canLoseWrites(h, emptyDisk) {
			continue
		}
		f.logf("the replaced process of node %d is readmitted", h.id)
		f.countEvent("replaced_process_readmitted")
		h.swapProcesses()
		h.isReplacedExempt = true
		for i := range h.claims {
			h.claims[i].isReadmission = false
		}
	}
}

// watchStatus is an operator who works during the faults, and so accepts no data loss.
func (f *replacementInjector) watchStatus() {
	f.attestWaitingNodes(false)
	f.scheduleUnlessStopped(f.drawUniform(0, maxAdmissionTime), f.watchStatus)
}

func (f *replacementInjector) copyDisks() {
	for _, h := range f.hosts {
		h.backups = append(h.backups, h.disk.cloneDurable())
	}
}

// drawLostDisk returns an empty or an old disk for h, or nil if the fault model permits neither.
func (f *replacementInjector) drawLostDisk(h *host, oldDiskRate float64) (*disk, writeLoss) {
	switch f.followClaims(); {
	case len(h.backups) > 0 && f.drawBool(oldDiskRate) && f.canLoseWrites(h, oldDisk):
		return drawElement(f.scheduler, h.backups...).cloneDurable(), oldDisk
	case f.canLoseWrites(h, emptyDisk):
		return newDisk(), emptyDisk
	}
	return nil, noLoss
}

func (f *replacementInjector) replaceProcess(h *host) {
	if replacement, loss := f.drawLostDisk(h, 0.3); replacement != nil {
		f.logf("node %d is replaced, with loss %d", h.id, loss)
		f.countEvent("replaced_process")
		h.isReplacedExempt = true
		f.startReplacement(h, replacement, max(h.loss, loss))
	}
}

func (f *replacementInjector) loseDisk(h *host) {
	if replacement, loss := f.drawLostDisk(h, 0.75); replacement != nil {
		f.countEvent("lost_disk")
		f.replaceDisk(h, replacement, loss)
		f.restartHost(h)
	}
}

// pauseProcess pauses p until resumeRoles.
func (f *replacementInjector) pauseProcess(p *process) {
	f.logf("node %s pauses", p.formatName())
	p.pausedUntil = f.now + time.Hour
}

func (f *replacementInjector) injectRandomFault() {
	if p := drawElement(f.scheduler, f.listProcesses()...); f.drawBool(0.15) {
		f.pauseProcess(p)
	} else {
		f.injectNewIncarnation(p)
	}
}

// injectNewIncarnation makes p install a snapshot, or restart with or without its disk, if the fault model permits that.
func (f *replacementInjector) injectNewIncarnation(p *process) {
	f.followClaims()
	h, installsSnapshot := f.hosts[p.id], f.drawBool(0.4)
	if p.isReplaced() {
		f.countEvent("replaced_process_restarted")
		f.logf("the next start is that of node %s", p.formatName())
		isExempt := h.isReplacedExempt
		h.isReplacedExempt = false // The status of p must not clear h.loss.
		h.swapProcesses()
		defer func() {
			h.swapProcesses()
			h.isReplacedExempt = isExempt
		}()
	} else if f.drawBool(0.15) {
		f.loseDisk(h)
		return
	}
	if installsSnapshot {
		f.installOwnSnapshot(h)
		return
	}
	f.crashHost(h, 0.3)
	f.restartHost(h)
}

// installOwnSnapshot installs a snapshot that equals the store. That needs no source, and affects the membership as any other does.
func (c *cluster) installOwnSnapshot(h *host) {
	previous := h.process.node.GetStatus()
	h.disk.syncStore(len(h.disk.unsynced))
	c.crashHost(h, 1)
	c.replaceNode(h, previous)
}
