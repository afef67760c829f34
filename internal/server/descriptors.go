package server

import (
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
)

// splitDescriptors is budget.SplitDescriptors for the groups of cluster that are not removed, within its memory budget.
func (s *Server) splitDescriptors(cluster *config.Cluster) (budget.Descriptors, error) {
	shares, err := budget.SplitDescriptors(s.DescriptorLimit, topology.Layout{RegionCount: len(cluster.Regions), GroupCount: len(cluster.ListGroups())})
	shares.ClientCount = min(shares.ClientCount, budget.GetMaxConnectionCount(cluster))
	return shares, err
}

// updateDescriptors takes the descriptors of added peers from the clients and the rotating connections, and returns
// those of removed peers. It must precede the first connection to an added peer.
func (s *Server) updateDescriptors(cluster *config.Cluster) {
	shares, err := s.splitDescriptors(cluster)
	if shares == s.descriptors {
		return
	}
	s.descriptors = shares
	s.clients.SetMaxCount(shares.ClientCount)
	s.Transport.SetMaxConnectionCount(shares.RotationCount)
	s.Logger.Info("shares of open files changed", "max_client_connections", shares.ClientCount, "max_connections_per_peer", shares.RotationCount)
	if err != nil {
		s.Logger.Error("storage may run out of open files", "error", err)
	}
}
