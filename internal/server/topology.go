package server

import (
	"slices"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
)

// startFollowingTopology applies the groups and addresses of the cached cluster state, and in the background
// those of each later one.
func (s *Server) startFollowingTopology() {
	store := s.driver.GetClusterStore()
	applied := store.GetCachedState()
	s.isStateLoaded.Store(true)
	s.applyTopology(nil)
	s.Background.Go(s.resolveAddressConflicts)
	s.Background.Go(func() {
		for host.SleepContext(s.Context, host.PollInterval) {
			if latest := store.GetCachedState(); latest != applied {
				applied = latest
				s.applyTopology(nil)
			}
		}
	})
}

// applyTopology merges the cached cluster state into the cluster file, which file replaces unless it is nil, and
// passes the resulting nodes to all parts of the server.
func (s *Server) applyTopology(file *config.Cluster) {
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	if file != nil {
		s.file = file
	}
	previous, merged := s.GetCluster(), s.file
	if s.isStateLoaded.Load() {
		state := s.driver.GetClusterStore().GetCachedState()
		merged = s.file.MergeState(state, s.Self)
		for _, conflict := range s.file.ListAddressConflicts(state, s.Self) {
			if slices.Contains(s.alternativesInUse, conflict) {
				merged.Nodes[conflict.ID] = conflict.Alternative
			}
		}
		s.identity.AddNonces(state) // A new node takes the identity from its first handshake, so that must have its nonce.
	}
	if groups := s.listUndescribedGroups(s.file); len(groups) > 0 {
		s.Logger.Warn("the cluster file omits groups that the known cluster state has, so the node cannot reach them; only `forestamp topology apply` removes a group", "groups", groups)
	}
	s.updateDescriptors(merged)
	if s.SetCluster(merged); s.Credentials != nil {
		s.Credentials.SetNodeNames(merged.ListNodeNames())
	}
	for id, n := range merged.Nodes {
		s.Transport.SetAddress(topology.NodeID(id), n.PeerAddress)
		if !n.IsRemoved && n.Name != "" && (id >= len(previous.Nodes) || n.PeerAddress != previous.Nodes[id].PeerAddress) {
			s.Logger.Info("peer address changed", "peer", n.Name, "peer_address", n.PeerAddress)
		}
	}
}

// listUndescribedGroups returns the groups of the cached cluster state whose addresses neither that nor file has.
func (s *Server) listUndescribedGroups(file *config.Cluster) []int {
	state := s.driver.GetClusterStore().GetCachedState()
	return slices.DeleteFunc(cluster.ListGroups(state), func(group int) bool {
		return !s.isStateLoaded.Load() || len(state.Groups[group].Nodes) > 0 || slices.Contains(file.ListGroups(), group)
	})
}

// listChangedAddresses returns those fields of api.Identity.
func (s *Server) listChangedAddresses() (added, removed []string) {
	layout, inUse := s.GetLayout(), map[string]bool{}
	for group := range layout.GroupCount {
		address := s.GetNode(layout.GetNode(layout.GetRegion(s.Self), group)).ClientAddress
		inUse[address] = inUse[address] || !layout.IsGroupRemoved(group)
		if layout.IsGroupRemoved(group) {
			removed = append(removed, address)
		} else if layout.IsGroupActive(group) && group >= layout.GetInitialGroupCount() && address != "" {
			added = append(added, address)
		}
	}
	return added, slices.DeleteFunc(removed, func(address string) bool { return address == "" || inUse[address] })
}
