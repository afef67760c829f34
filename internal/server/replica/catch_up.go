package replica

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	catchUpInterval = 2 * time.Second
	// releaseDelay is how long after a replica was last behind its peers release their leases.
	releaseDelay          = 5 * time.Second
	progressReportTimeout = 5 * time.Second
	// The time left follows the rate of the last maxRateSampleCount intervals.
	maxRateSampleCount = 30
)

// catchUpState is written by monitorCatchUp, and marked by startSnapshotFetch.
type catchUpState struct {
	behindAt atomic.Pointer[time.Time]
	progress atomic.Pointer[adminv1.CatchUpProgress]
	// hasRefusedSnapshot lasts until the store is no longer disputed, or the replica has caught up otherwise.
	hasRefusedSnapshot atomic.Bool
}

func (c *catchUpState) markBehind() { c.behindAt.Store(new(time.Now())) }

// monitorCatchUp publishes the progress of a replica that is behind, and reports
// it to the group's other replicas, which keep its snapshot and records in return.
func (d *Driver) monitorCatchUp() {
	var copyEstimator, lagEstimator timeEstimator
	var leases leaseTracker
	// The peers may hold leases of the previous process. Only their release is due, because a report of progress would begin new ones.
	d.catchUp.behindAt.CompareAndSwap(nil, new(time.Now().Add(-releaseDelay)))
	for host.SleepContext(d.ReplicaContext, catchUpInterval) {
		store, now := d.Storage.Store, time.Now()
		if err := store.RemoveOvertakenSnapshot(); err != nil {
			return // The failure is fatal, and Run reports it.
		}
		var progress *adminv1.CatchUpProgress
		published := d.published.Load()
		copied, lag := store.GetSnapshotProgress(), published.CatchUpLag
		if !d.Scrubber.IsStoreDisputed() || published.IsCaughtUp() {
			d.catchUp.hasRefusedSnapshot.Store(false)
		}
		switch {
		case d.catchUp.hasRefusedSnapshot.Load():
			progress = &adminv1.CatchUpProgress{LagS: lag.Seconds(), KeepsDisputedStore: true}
		case copied.Refusal != "":
			progress = &adminv1.CatchUpProgress{LagS: lag.Seconds(), SnapshotRefusal: copied.Refusal}
		case copied.TotalBytes > 0:
			progress = &adminv1.CatchUpProgress{SnapshotBytes: uint64(copied.TotalBytes), CopiedBytes: uint64(copied.CopiedBytes), MissingBytes: uint64(copied.MissingBytes)}
			progress.RemainingS = copyEstimator.addSample(now, float64(copied.TotalBytes-copied.CopiedBytes)).Seconds()
			lagEstimator = nil
		case lag > 0 && store.GetAppliedSlot() > 0:
			progress = &adminv1.CatchUpProgress{LagS: lag.Seconds(), RemainingS: lagEstimator.addSample(now, lag.Seconds()).Seconds()}
			copyEstimator = nil
		default:
			copyEstimator, lagEstimator = nil, nil
		}
		if d.catchUp.progress.Store(progress); progress != nil || d.receivingSnapshot.Load() || published.Stage != wire.Active {
			d.catchUp.markBehind()
		}
		leases.sendReports(d.ListGroupPeers(), *d.catchUp.behindAt.Load(), now, d.sendProgressReport)
	}
}

func (d *Driver) reportProgress(isCaughtUp bool) {
	var reports sync.WaitGroup
	for _, peer := range d.ListGroupPeers() {
		reports.Go(func() { _ = d.sendProgressReport(peer, isCaughtUp) }) // An unreleased lease expires.
	}
	reports.Wait()
}

func (d *Driver) sendProgressReport(peer topology.NodeID, isCaughtUp bool) error {
	ctx, cancel := context.WithTimeout(d.Context, progressReportTimeout)
	defer cancel()
	return d.UseStream(ctx, peer, host.SnapshotStream, func(stream net.Conn) error { return d.Storage.Store.ReportProgress(stream, isCaughtUp) })
}

// leaseTracker holds, in the order of ListGroupPeers, the time of the last release of its lease that each peer has acknowledged.
type leaseTracker [topology.MaxRegionCount]time.Time

// sendReports reports progress to peers until releaseDelay after behindAt. It then repeats the release of each lease until the peer
// acknowledges it, or the lease has expired.
func (t *leaseTracker) sendReports(peers []topology.NodeID, behindAt, now time.Time, report func(peer topology.NodeID, isCaughtUp bool) error) {
	isCaughtUp := now.Sub(behindAt) > releaseDelay
	var reports sync.WaitGroup
	for index, peer := range peers {
		if t[index].After(behindAt) || now.Sub(behindAt) > releaseDelay+snapshot.LeaseTimeout {
			continue
		}
		reports.Go(func() {
			if report(peer, isCaughtUp) == nil && isCaughtUp {
				t[index] = now
			}
		})
	}
	reports.Wait()
}

type workSample struct {
	at        time.Time
	remaining float64
}

// timeEstimator holds recent samples of an amount of work, oldest first.
type timeEstimator []workSample

// addSample returns the time until no work remains, or 0 if the amount is not falling.
func (e *timeEstimator) addSample(now time.Time, remaining float64) time.Duration {
	*e = append((*e)[max(len(*e)-maxRateSampleCount, 0):], workSample{now, remaining})
	oldest := (*e)[0]
	if oldest.remaining <= remaining {
		return 0
	}
	const maxEstimate = 365 * 24 * time.Hour
	return time.Duration(min(float64(now.Sub(oldest.at))*remaining/(oldest.remaining-remaining), float64(maxEstimate)))
}
