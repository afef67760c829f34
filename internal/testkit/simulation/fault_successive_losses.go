package simulation

import "slices"

// successiveLossesKind takes the next disk of a group as soon as the fault model permits. A rebuild
// takes seconds, so independent faults rarely meet one that has just ended.
const successiveLossesKind = "successive_losses"

func (f *faultInjector) injectSuccessiveLosses(h *host) bool {
	group := f.layout.GetGroup(h.id)
	if f.layout.RegionCount == 1 || slices.Contains(f.losingGroups, group) {
		return false
	}
	f.losingGroups = append(f.losingGroups, group)
	f.loseNextDisk(group)
	return true
}

func (f *faultInjector) loseNextDisk(group int) {
	h := drawElement(f.scheduler, f.getReplicas(group)...)
	switch loss := drawElement(f.scheduler, emptyDisk, oldDisk); {
	case !f.canLoseWrites(h, loss) || h.loss != noLoss:
	case loss == oldDisk && f.drawBool(0.3):
		f.injectReplacedProcess(h)
	default:
		replacement := newDisk()
		if loss == oldDisk {
			replacement = drawElement(f.scheduler, h.backups...).cloneDurable()
		}
		h.backups = append(h.backups, h.disk.cloneDurable())
		f.replaceDisk(h, replacement, loss)
		f.restartHost(h)
	}
	f.scheduleUnlessStopped(f.drawExponential(30*millisecond), func() { f.loseNextDisk(group) })
}
