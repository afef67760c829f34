package server

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// A failed transfer resumes only from the same peer, so that peer is retried
	// first, unless it has stalled.
	snapshotAttemptsPerSource = 3
	snapshotRetryDelay        = 500 * time.Millisecond
)

// runReplicas runs one replica after another, with a snapshot installed between
// them, until ctx ends.
func (s *Server) runReplicas(ctx context.Context, trusted bool) error {
	for {
		r, err := newReplica(s, trusted)
		if err != nil {
			return err
		}
		s.replica.Store(r)
		err = r.runLoop(ctx)
		trusted = r.discardNode().Trusted
		r.stopWorkers()
		if err != nil || ctx.Err() != nil {
			return err
		}
		installed, err := s.storage.Store.InstallSnapshot()
		if err != nil {
			return s.describeStorageError(err)
		}
		if installed {
			s.metrics.installedSnapshots.Inc()
		}
		s.logger.Info("snapshot transfer finished", "installed", installed, "applied_slot", s.storage.Store.GetAppliedSlot())
		s.receivingSnapshot.Store(false)
	}
}

// startSnapshotFetch copies the store of one of sources in the background,
// unless a transfer is running, and then stops r so that the copy is installed.
func (s *Server) startSnapshotFetch(r *replica, sources []topology.NodeID) {
	if s.receivingSnapshot.Swap(true) {
		return
	}
	sources = slices.Clone(sources)
	s.background.Go(func() {
		for _, source := range sources {
			for range snapshotAttemptsPerSource {
				s.logger.Info("requesting snapshot", "peer", s.getName(source))
				err := s.receiveSnapshot(source)
				if err == nil {
					r.requestStop()
					return
				}
				s.logger.Warn("snapshot transfer failed", "peer", s.getName(source), "error", err)
				if !sleepContext(s.ctx, snapshotRetryDelay) {
					return
				}
				if errors.Is(err, os.ErrDeadlineExceeded) {
					break
				}
			}
		}
		s.receivingSnapshot.Store(false)
	})
}

func (s *Server) receiveSnapshot(source topology.NodeID) error {
	return s.useStream(s.ctx, source, snapshotStream, func(stream net.Conn) error {
		_, err := s.storage.Store.ReceiveSnapshot(s.ctx, stream)
		return err
	})
}

// sleepContext returns true after duration, or false as soon as ctx ends.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
