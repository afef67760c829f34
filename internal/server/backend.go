package server

import (
	"context"
	"errors"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/txn"
)

// Submit implements api.Backend.
func (s *Server) Submit(calls []txn.Call) *txn.Error {
	s.callBarrier.addCalls(len(calls)) // Before the check, so that AdvanceRestore sees every call that passes it.
	err := s.checkRestore(calls)
	if r := s.replica.Load(); s.isQuarantined() {
		err = errQuarantined
	} else if r == nil {
		err = errNotRunning
	} else if err == nil {
		err = r.submitCalls(calls)
	}
	if err != nil {
		s.callBarrier.removeCalls(len(calls))
		s.metrics.errorCounts[err.Code].Add(float64(len(calls)))
	}
	return err
}

// GetClusterTime implements api.Backend.
func (s *Server) GetClusterTime() time.Duration {
	if status := s.published.Load(); status.ClusterTime != 0 {
		return status.ClusterTime + s.clock.GetMonotonic() - status.publishedAt
	}
	return s.clock.GetWall()
}

// GetHealth implements api.Backend.
func (s *Server) GetHealth() api.Health {
	r := s.replica.Load()
	if r == nil || !s.isReady() {
		return api.Health{IsLagging: true, IsUnavailable: true}
	}
	return api.Health{IsLagging: r.isLagging.Load(), CommitLatency: time.Duration(r.commitLatency.Load())}
}

// GetIdentity implements api.Backend.
func (s *Server) GetIdentity() api.Identity {
	standby := s.cluster.Load().Nodes[s.layout.GetStandby(s.self)]
	return api.Identity{Name: s.options.NodeName, StandbyName: standby.Name, StandbyAddress: standby.ClientAddress, Region: standby.Region, ClusterID: s.getClusterID()}
}

// reportMemoryShortages tells the coordinator when calls of service wait for memory, until the server stops.
func (s *Server) reportMemoryShortages(service *api.Service) {
	for sleepContext(s.ctx, statusInterval) {
		if r, byteCount := s.replica.Load(), service.TakeMemoryShortage(); r != nil && byteCount > 0 {
			r.postInput(protocol.RoleCoordinator, protocol.MemoryShortage(byteCount))
		}
	}
}

// Drain implements admin.Backend.
func (s *Server) Drain(ctx context.Context) error {
	if !s.draining.Swap(true) {
		s.logger.Info("draining")
	}
	for status := s.published.Load(); status.running && (!status.Draining || status.InFlightCount > 0); status = s.published.Load() {
		if !s.draining.Load() {
			return errors.New("the drain was canceled")
		}
		if !sleepContext(ctx, statusInterval/4) {
			return ctx.Err()
		}
	}
	return nil
}

// CancelDrain implements admin.Backend.
func (s *Server) CancelDrain() {
	if s.draining.Swap(false) {
		s.logger.Info("drain canceled")
	}
}
