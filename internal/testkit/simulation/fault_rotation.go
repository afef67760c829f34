package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// rotationKind is the fault that tests recovery hardest, and that independent
// faults almost never compose: a bare majority of regions commits, and right
// after an acknowledgement the network switches to another majority that shares
// only one or two regions with it, whose replicas restart or lose writes.
const rotationKind = "majority_rotation"

func (f *faultInjector) injectMajorityRotation(*host) bool {
	if f.isRotating || f.layout.RegionCount == 1 {
		return false
	}
	f.isRotating = true
	f.rotateMajority(f.Perm(f.layout.RegionCount), f.layout.RegionCount/2+1)
	return true
}

// rotateMajority separates the first connectedCount of regions from the others,
// and schedules the next rotation.
func (f *faultInjector) rotateMajority(regions []int, connectedCount int) {
	f.logf("regions %v are separated from regions %v", regions[:connectedCount], regions[connectedCount:])
	isConnected := func(id topology.NodeID) bool {
		return slices.Contains(regions[:connectedCount], f.layout.GetRegion(id))
	}
	remove := f.network.blockLinks(func(from, to topology.NodeID) bool { return isConnected(from) != isConnected(to) })
	replacements := make([]*disk, len(f.hosts))
	for i, h := range f.hosts {
		replacements[i] = h.disk.cloneDurable()
	}
	rotated := false
	rotate := func() {
		if rotated {
			return
		}
		rotated = true
		remove()
		next := slices.Clone(regions)
		f.Shuffle(connectedCount, func(i, j int) { next[i], next[j] = next[j], next[i] })
		slices.Reverse(next)
		nextCount := len(next)/2 + drawElement(f.scheduler, 1, 1, 2)
		for i, h := range f.hosts[:len(replacements)] {
			if isConnected(h.id) && slices.Contains(next[:nextCount], f.layout.GetRegion(h.id)) {
				f.restartSharedReplica(h, replacements[i])
			}
		}
		f.rotateMajority(next, nextCount)
	}
	f.scheduleUnlessStopped(f.drawLogUniform(50*millisecond, time.Second), func() {
		f.recorder.onResult = append(f.recorder.onResult, func() { f.scheduleUnlessStopped(0, rotate) })
	})
	// A majority that must not commit gets longer than any recovery timeout to do so.
	f.scheduleUnlessStopped(drawElement(f.scheduler, 700*millisecond, 3500*millisecond), rotate)
}

// restartSharedReplica may restart h with its own disk, with old, or with none.
func (f *faultInjector) restartSharedReplica(h *host, old *disk) {
	switch choice := f.IntN(6); {
	case choice == 0:
		return
	case choice <= 2 && f.canLoseWrites(h, oldDisk):
		f.replaceDisk(h, old, oldDisk)
	case choice <= 4 && f.canLoseWrites(h, emptyDisk):
		f.replaceDisk(h, newDisk(), emptyDisk)
	}
	f.crashFor(h, f.drawLogUniform(millisecond, 300*millisecond))
}
