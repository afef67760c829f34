package simulation

import (
	"slices"
	"time"
)

// replacementInjector injects the faults of a replacement seed, and counts them against the fault model
// as docs/guarantees.md does. It also counts a restart during a replacement's rebuild as an old disk, because of
// journal/bug-start_during_rebuild_counts.md. Every restart is immediate, since blocked links stand for downtime.
type replacementInjector struct {
	*faultInjector
	claims []ownerClaim // By node.
	// mayStop is set once claims of replaced processes have left only a minority of complete, current disks.
	mayStop bool
}

// ownerClaim is the claim of ownership with the highest incarnation of a node.
type ownerClaim struct {
	incarnation uint64
	time        time.Duration
	// lacksCompleteDisk is set from a claim of the replaced process until the latest claimant is rebuilt.
	lacksCompleteDisk bool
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
func (f *replacementInjector) followClaims() {
	for _, p := range f.listProcesses() {
		h, claim, status := f.hosts[p.id], &f.claims[p.id], p.node.GetStatus()
		if status.ClaimedIncarnation > claim.incarnation {
			*claim = ownerClaim{status.ClaimedIncarnation, f.now, claim.lacksCompleteDisk || p.isReplaced()}
		}
		if claim.incarnation == 0 || status.ClaimedIncarnation != claim.incarnation {
			continue
		}
		if p.isReplaced() && claim.lacksCompleteDisk && (status.Voting || !status.Rebuilding) {
			f.recordReadmission(h)
		}
		claim.lacksCompleteDisk = claim.lacksCompleteDisk && status.Rebuilding
	}
	incompleteHosts := slices.DeleteFunc(slices.Clone(f.hosts), func(h *host) bool {
		f.updateLoss(h)
		return h.loss == noLoss && !f.claims[h.id].lacksCompleteDisk
	})
	f.mayStop = f.mayStop || len(incompleteHosts) > len(f.hosts)/2
}

// recordReadmission counts h as having lost writes until its readmitted process is rebuilt. If the other
// process started after that one's claim, or just before, that was a start on the replaced directory.
func (f *replacementInjector) recordReadmission(h *host) {
	f.logf("the replaced process of node %d is readmitted", h.id)
	f.countEvent("replaced_process_readmitted")
	startedAt := f.now - (h.clock.getMonotonic(f.now) - h.process.node.GetStatus().StartedAt)
	h.loss, h.isReplacedExempt = max(h.loss, emptyDisk), startedAt+time.Second <= f.claims[h.id].time
	if !h.isReplacedExempt {
		h.loss = oldDisk
	}
	h.swapProcesses()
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
	h, installsSnapshot := f.hosts[p.id], f.drawBool(0.3)
	if p.isReplaced() {
		if installsSnapshot = f.drawBool(0.7) || !f.canLoseWrites(h, oldDisk); !installsSnapshot {
			h.loss, h.isReplacedExempt = oldDisk, false
		}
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
	standing := h.process.node.GetStatus().Standing
	h.disk.syncStore(len(h.disk.unsynced))
	c.crashHost(h, 1)
	c.startProcess(h, standing)
}
