package server

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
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
	behindAt atomic.Pointer[time.Time] // Nil once the peers have been told to release their leases.
	progress atomic.Pointer[adminv1.CatchUpProgress]
	// hasRefusedSnapshot lasts until the store is no longer disputed, or the replica has caught up otherwise.
	hasRefusedSnapshot atomic.Bool
}

func (c *catchUpState) markBehind() { c.behindAt.Store(new(time.Now())) }

// monitorCatchUp publishes the progress of a replica that is behind, and reports
// it to the group's other replicas, which keep its snapshot and records in return.
func (s *Server) monitorCatchUp() {
	var copyEstimator, lagEstimator timeEstimator
	for sleepContext(s.replicaContext, catchUpInterval) {
		store, now := s.storage.Store, time.Now()
		if err := store.RemoveOvertakenSnapshot(); err != nil {
			return // The failure is fatal, and Run reports it.
		}
		var progress *adminv1.CatchUpProgress
		published := s.published.Load()
		copied, lag := store.GetSnapshotProgress(), published.CatchUpLag
		if !s.isStoreDisputed() || published.isCaughtUp() {
			s.catchUp.hasRefusedSnapshot.Store(false)
		}
		switch {
		case s.catchUp.hasRefusedSnapshot.Load():
			progress = &adminv1.CatchUpProgress{LagS: lag.Seconds(), KeepsDisputedStore: true}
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
		if s.catchUp.progress.Store(progress); progress != nil || s.receivingSnapshot.Load() || published.Stage != wire.Active {
			s.catchUp.markBehind()
		}
		if behindAt := s.catchUp.behindAt.Load(); behindAt != nil {
			s.reportProgress(now.Sub(*behindAt) > releaseDelay && s.catchUp.behindAt.CompareAndSwap(behindAt, nil))
		}
	}
}

func (s *Server) reportProgress(isCaughtUp bool) {
	ctx, cancel := context.WithTimeout(s.ctx, progressReportTimeout)
	defer cancel()
	var reports sync.WaitGroup
	for _, peer := range s.listGroupPeers() {
		reports.Go(func() {
			// The next report replaces a lost one, and an unreleased lease expires.
			_ = s.useStream(ctx, peer, snapshotStream, func(stream net.Conn) error { return s.storage.Store.ReportProgress(stream, isCaughtUp) })
		})
	}
	reports.Wait()
}

func (s *Server) listGroupPeers() (peers []topology.NodeID) {
	for region := range s.layout.RegionCount {
		if peer := s.layout.GetNode(region, s.layout.GetGroup(s.self)); peer != s.self {
			peers = append(peers, peer)
		}
	}
	return peers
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
