package storage

import (
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/state"
)

// leaseTimeout is how long a snapshot and pinned records outlive a peer's last progress.
const leaseTimeout = 10 * time.Minute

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
	view        *View
	neededAfter state.Slot // The snapshot includes the records above this slot.
}

// peerLease is what a store keeps for one peer, beyond its retention.
type peerLease struct {
	export          *snapshotExport
	requested       *snapshotExport // The last one, which may still wait for its cut.
	exportExpiresAt time.Time
	pinnedAfter     state.Slot
	pinExpiresAt    time.Time
	lastReport      *progressReport
}

// leaseTable's methods need an open engine.
type leaseTable struct {
	mutex  sync.Mutex
	leases map[int]*peerLease
}

// ReportProgress asks the peer that runs ServeSnapshot on the other end of stream to keep the
// records that this store lacks, and its snapshot. The peer does so while the reports show progress.
func (s *Store) ReportProgress(stream io.ReadWriter, isCaughtUp bool) error {
	report := progressReport{DurableSlot: s.GetDurableSlot(), CaughtUp: isCaughtUp}
	if transfer := s.transfer.Load(); transfer != nil {
		report.SnapshotID, report.SnapshotSlot = transfer.manifest.ID, transfer.manifest.AppliedSlot
		report.ReceivedBytes = transfer.receivedBytes.Load()
	}
	_, err := exchangeMessages(stream, snapshotRequest{Kind: progressRequest, Progress: report})
	return err
}

func (t *leaseTable) updateLease(peer int, update func(lease *peerLease)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.leases == nil {
		t.leases = map[int]*peerLease{}
	}
	if t.leases[peer] == nil {
		t.leases[peer] = &peerLease{}
	}
	update(t.leases[peer])
}

func (l *peerLease) pinRecords(after state.Slot) {
	l.pinnedAfter, l.pinExpiresAt = after, time.Now().Add(leaseTimeout)
}

func (l *peerLease) replaceExport(export *snapshotExport) {
	if l.export != nil {
		l.export.view.releaseState()
	}
	l.export, l.exportExpiresAt = export, time.Now().Add(leaseTimeout)
}

// applyReport pins nothing for a peer that is stalled, or whose next record is already deleted.
func (l *peerLease) applyReport(report progressReport, compactedSlot state.Slot) {
	if report.CaughtUp {
		l.replaceExport(nil)
		*l = peerLease{}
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
		l.exportExpiresAt = time.Now().Add(leaseTimeout)
	}
	if after := max(report.DurableSlot, report.SnapshotSlot); after >= compactedSlot {
		l.pinRecords(after)
	}
}

// useExport returns the peer's snapshot and renews it.
func (t *leaseTable) useExport(peer int, id uint64) (export *snapshotExport, err error) {
	t.updateLease(peer, func(lease *peerLease) {
		if lease.export == nil || lease.export.id != id {
			err = fmt.Errorf("the source does not hold snapshot %d", id)
		} else {
			export, lease.exportExpiresAt = lease.export, time.Now().Add(leaseTimeout)
		}
	})
	return export, err
}

func (t *leaseTable) releaseLeases() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lease := range t.leases {
		lease.replaceExport(nil)
	}
	clear(t.leases)
}

// runLeaseExpirer calls expireLeases independently of flushes, which block on a full disk.
func (e *engine) runLeaseExpirer() {
	for waitUnlessStopping(leaseCheckInterval, e.stopping) {
		e.leases.expireLeases(time.Now())
	}
}

// expireLeases releases the snapshots that are unused or whose disk space
// a write needs, and returns the slot after which records are pinned.
func (t *leaseTable) expireLeases(now time.Time) state.Slot {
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
		if now.Before(lease.pinExpiresAt) {
			pinnedAfter = min(pinnedAfter, lease.pinnedAfter)
		}
	}
	return pinnedAfter
}
