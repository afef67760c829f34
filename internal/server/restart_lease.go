package server

import (
	"context"
	"errors"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
)

var errNotRecovered = errors.New("the node is not healthy")

// CancelDrain implements admin.Backend.
func (b adminBackend) CancelDrain() {
	b.Driver.CancelDrain()
	b.isLeaseReleaseDue.Store(true)
}

// releaseRestartLeases ends the node's restart lease when the node is first healthy after its start or a canceled drain.
// A lease that is granted later stays, so that it outlasts the command that took it.
func (s *Server) releaseRestartLeases() {
	self := admin.NewMember(s.GetNode(s.Self))
	if !s.identity.IsFirstProcess() {
		s.isLeaseReleaseDue.Store(true)
	}
	for host.SleepContext(s.ReplicaContext, host.PollInterval) {
		if !s.isLeaseReleaseDue.Load() || !admin.IsFullyRecovered(s.GetNodeStatus()) {
			continue
		}
		s.isLeaseReleaseDue.Store(false)
		ctx, cancel := context.WithTimeout(s.ReplicaContext, admin.RestartLeaseTimeout)
		_, err := s.driver.GetClusterStore().UpdateState(ctx, func(state *cluster.State) error {
			if !admin.IsFullyRecovered(s.GetNodeStatus()) { // A drain may have renewed the lease meanwhile.
				return errNotRecovered
			}
			admin.ReleaseRestartLease(state, self)
			return nil
		})
		if cancel(); err != nil {
			s.isLeaseReleaseDue.Store(true)
		}
	}
}
