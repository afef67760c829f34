package snapshot

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/state"
)

// LeaseTimeout is the longest time by which a snapshot and pinned records outlive a peer's last progress.
const LeaseTimeout = 10 * time.Minute

const leaseCheckInterval = time.Second

// progressReport describes a replica that is behind.
type progressReport struct {
	DurableSlot state.Slot `json:"durable_slot"`
	// The snapshot being received, if any, and a count that rises with every chunk.
	SnapshotID    uint64     `json:"snapshot_id,omitzero"`
	SnapshotSlot  state.Slot `json:"snapshot_slot,omitzero"`
	ReceivedBytes int64      `json:"received_bytes,omitzero"`
	// CaughtUp ends the lease.
	CaughtUp bool `json:"caught_up,omitzero"`
}

// snapshotExport is the state that a source holds for one receiver.
type snapshotExport struct {
	id          uint64
	view        Cut
	neededAfter state.Slot // The snapshot includes the records above this slot.
}

// peerLease is what a store keeps for one peer, beyond its retention.
type peerLease struct {
	export          *snapshotExport
	exportExpiresAt time.Time
	// requested is the last export while it waits for its cut. It pins all records, because only the cut shows which it needs.
	requested        *snapshotExport
	requestExpiresAt time.Time
	pinnedAfter      state.Slot
	pinExpiresAt     time.Time
	lastReport       *progressReport
	getExpiryTime    func() time.Time
}

// Leases holds what a store keeps for its peers. Its methods need that store to be open.
type Leases struct {
	getTime func() time.Time
	timeout time.Duration
	mutex   sync.Mutex
	leases  map[int]*peerLease
}

// NewLeases returns an empty table whose leases end maxTimeout after a peer's last progress, or LeaseTimeout if that is less.
func NewLeases(getTime func() time.Time, maxTimeout time.Duration) *Leases {
	return &Leases{getTime: getTime, timeout: min(maxTimeout, LeaseTimeout), leases: map[int]*peerLease{}}
}

func (t *Leases) getExpiryTime() time.Time { return t.getTime().Add(t.timeout) }

// PinRecords keeps the records above after for peer, until its lease ends or advances.
func (t *Leases) PinRecords(peer int, after state.Slot) {
	t.updateLease(peer, func(lease *peerLease) { lease.pinRecords(after) })
}

// RunExpirer calls ExpireLeases independently of flushes, which block on a full disk.
func (t *Leases) RunExpirer(stopping <-chan struct{}) {
	for background.WaitUnlessStopping(leaseCheckInterval, stopping) {
		t.ExpireLeases()
	}
}

func (t *Leases) updateLease(peer int, update func(lease *peerLease)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.leases[peer] == nil {
		t.leases[peer] = &peerLease{getExpiryTime: t.getExpiryTime}
	}
	update(t.leases[peer])
}

func (l *peerLease) pinRecords(after state.Slot) {
	l.pinnedAfter, l.pinExpiresAt = after, l.getExpiryTime()
}

func (l *peerLease) replaceExport(export *snapshotExport) {
	if l.export != nil {
		l.export.view.ReleaseState()
	}
	l.export, l.exportExpiresAt = export, l.getExpiryTime()
}

// applyReport pins nothing for a peer that is stalled, or whose next record is already deleted.
func (l *peerLease) applyReport(report progressReport, compactedSlot state.Slot) {
	if report.CaughtUp {
		l.replaceExport(nil)
		*l = peerLease{getExpiryTime: l.getExpiryTime}
		return
	}
	hasProgress := l.lastReport != nil && *l.lastReport != report
	l.lastReport = &report
	if l.export != nil && report.DurableSlot >= l.export.view.GetSlot() {
		l.replaceExport(nil)
		hasProgress = true
	}
	if !hasProgress {
		return
	}
	if l.export != nil && report.SnapshotID == l.export.id {
		l.exportExpiresAt = l.getExpiryTime()
	}
	if after := max(report.DurableSlot, report.SnapshotSlot); after >= compactedSlot {
		l.pinRecords(after)
	}
}

// useExport returns the peer's snapshot and renews it.
func (t *Leases) useExport(peer int, id uint64) (export *snapshotExport, err error) {
	t.updateLease(peer, func(lease *peerLease) {
		if lease.export == nil || lease.export.id != id {
			err = fmt.Errorf("the source does not hold snapshot %d", id)
		} else {
			export, lease.exportExpiresAt = lease.export, t.getExpiryTime()
		}
	})
	return export, err
}

func (t *Leases) ReleaseLeases() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lease := range t.leases {
		lease.replaceExport(nil)
	}
	clear(t.leases)
}

// ExpireLeases releases the snapshots that are unused or whose disk space
// a write needs, and returns the slot after which records are pinned.
func (t *Leases) ExpireLeases() state.Slot {
	now := t.getTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pinnedAfter := state.Slot(math.MaxUint64)
	for _, lease := range t.leases {
		if now.After(lease.exportExpiresAt) || lease.export != nil && lease.export.view.IsReleaseRequired() {
			lease.replaceExport(nil)
		}
		if lease.export != nil {
			pinnedAfter = min(pinnedAfter, lease.export.neededAfter)
		}
		if lease.requested != nil && now.Before(lease.requestExpiresAt) {
			pinnedAfter = 0
		}
		if now.Before(lease.pinExpiresAt) {
			pinnedAfter = min(pinnedAfter, lease.pinnedAfter)
		}
	}
	return pinnedAfter
}
