package server

import (
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/identity"
	"github.com/forestamp/forestamp/internal/server/monitoring"
	"github.com/forestamp/forestamp/internal/server/mover"
	"github.com/forestamp/forestamp/internal/server/replica"
	"github.com/forestamp/forestamp/internal/server/scrub"
	"github.com/forestamp/forestamp/internal/server/versioning"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// GetIdentity implements api.Backend.
func (s *Server) GetIdentity() api.Identity {
	standby := s.GetNode(s.GetLayout().GetStandby(s.Self))
	described := api.Identity{
		Name: s.Name, StandbyName: standby.Name, StandbyAddress: standby.ClientAddress, Region: standby.Region,
		ClusterID: s.identity.GetClusterID(), Group: s.Layout.GetGroup(s.Self),
		IsFrozen: s.driver.GetStatus().IsFrozen, SourceClusterID: admin.GetSourceClusterID(s.identity.GetRestore()),
	}
	for region := range s.Layout.RegionCount {
		if replica := s.Layout.GetNode(region, described.Group); replica != s.Self {
			described.ReplicaAddresses = append(described.ReplicaAddresses, s.GetNode(replica).ClientAddress)
		}
	}
	described.AddedAddresses, described.RemovedAddresses = s.listChangedAddresses()
	return described
}

// adminBackend implements admin.Backend.
type adminBackend struct {
	*identity.Manager
	*replica.Driver
	*scrub.Scrubber
	*monitoring.Monitor
	*versioning.Tracker
	isLeaseReleaseDue *atomic.Bool
}

// feedBackend implements feed.Backend.
type feedBackend struct {
	scrubber *scrub.Scrubber
	*identity.Manager
	*replica.Driver
	*versioning.Tracker
}

// GetFirstSlot implements feed.Backend.
func (b feedBackend) GetFirstSlot() state.Slot { return b.scrubber.GetFirstSlot() }

// GetUndecidedSlots implements feed.Backend.
func (b feedBackend) GetUndecidedSlots() (first, last state.Slot) {
	return b.scrubber.GetUndecidedSlots()
}

// IsReady implements feed.Backend.
func (b feedBackend) IsReady() bool { return b.GetStatus().Ready }

// reshardingBackend implements resharding.Backend.
type reshardingBackend struct {
	*identity.Manager
	*replica.Driver
	*monitoring.Monitor
	*mover.Service
}

// Submit implements api.Backend.
func (s *Server) Submit(calls []txn.Call) *txn.Error {
	err := scrub.ErrQuarantined
	if !s.scrubber.IsQuarantined() {
		err = s.identity.AdmitCalls(calls)
	}
	if err == nil {
		err = s.driver.Submit(calls)
	}
	if err != nil {
		s.Metrics.ErrorCounts[err.Code].Add(float64(len(calls)))
	}
	return err
}

// GetClusterTime implements api.Backend.
func (s *Server) GetClusterTime() time.Duration { return s.driver.GetClusterTime() }

// GetHealth implements api.Backend.
func (s *Server) GetHealth() api.Health {
	health, groups := s.monitor.GetHealth(), s.driver.GetClusterStore().GetCachedState().Groups
	if group := s.Layout.GetGroup(s.Self); group < len(groups) && groups[group].Phase >= clusterv1.Group_CLOSING {
		health.IsLagging = true // Its clients leave before it refuses them.
	}
	return health
}

// GetNodeStatus returns the node's status, which must not be modified.
func (s *Server) GetNodeStatus() *adminv1.NodeStatus { return s.monitor.GetNodeStatus() }
