package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
)

// loadClusterFile reads the cluster file and refuses addresses that need TLS.
func loadClusterFile(options Options) (*config.Cluster, topology.NodeID, error) {
	cluster, err := config.Load(options.ClusterFile)
	if err != nil {
		return nil, 0, err
	}
	if err := options.Listen.Validate(); err != nil {
		return nil, 0, err
	}
	if err := cmp.Or(cluster.RequireLoopback(), options.Listen.RequireLoopback()); err != nil {
		if options.Clock != nil || options.FS != nil || options.Emulator != nil {
			return nil, 0, fmt.Errorf("fault injection needs a cluster on loopback: %w", err)
		}
		if cluster.TLSDirectory == "" && !options.Insecure {
			return nil, 0, fmt.Errorf("%w: set tls_directory in the cluster file (see `forestamp cert`), "+
				"or pass --insecure to give everyone who reaches the node full access", err)
		}
	}
	self, err := cluster.FindNode(options.NodeName)
	if err == nil && cluster.HasDefaultMemoryBudget {
		cluster.MemoryBudgetMiB = budget.GetDefaultMiB(cluster, self, budget.GetContainerBytes())
	}
	return cluster, self, err
}

// ReloadClusterFile applies the peers' addresses from the cluster file. It
// changes nothing if the file is invalid or changes anything else.
func (s *Server) ReloadClusterFile() error {
	updated, self, err := loadClusterFile(s.options)
	if err != nil {
		return err
	}
	current := s.GetCluster()
	isRenamed := func(n config.Node) bool {
		name := s.GetName(s.Layout.GetNode(slices.Index(current.Regions, n.Region), n.Group))
		return name != "" && name != n.Name
	}
	if !slices.Equal(updated.Regions, current.Regions) || self != s.Self || slices.ContainsFunc(updated.ListNodes(), isRenamed) {
		return errors.New("the regions, names or groups of the nodes differ from those of the running cluster")
	}
	if updated.Settings != current.Settings || updated.Nodes[s.Self] != current.Nodes[s.Self] {
		return errors.New("a change of a setting or of this node's own addresses needs a restart")
	}
	if groups := s.listUndescribedGroups(updated); len(groups) > 0 {
		return fmt.Errorf("the file omits the groups %v, which are in the cluster; `forestamp topology apply` removes a group", groups)
	}
	s.applyTopology(updated)
	return nil
}
