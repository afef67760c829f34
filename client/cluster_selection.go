package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// clusterSelection keeps the Clients for small and for large calls in one cluster. That changes only once no
// listed address has last led to it. If the addresses disagree before the first call, no cluster is selected.
//
// An unreachable address still counts, because its node may be restarting while another cluster has reused the other
// addresses. The exception is a migration: the selected cluster was last seen frozen, and the other was restored from it.
type clusterSelection struct {
	// selectedID is what a listed endpoint must have, and standbyID what a discovered one must have.
	// standbyID is empty after a listed node has reported no ID, since that node may join any cluster.
	selectedID, standbyID sharedClusterID
	hasRoutedCall         atomic.Bool
	requiredID            string // Options.ClusterID.

	mutex       sync.Mutex
	reportedIDs map[string]string // The last nonempty one, by listed address.
	// removedIDs holds the cluster from which the node of an address was removed. That address keeps no client there.
	removedIDs map[string]string
	// isUnreachable is set, by listed address, if a connection has failed to open since the address has last named a cluster.
	isUnreachable map[string]bool
	isFrozen      map[string]bool // What a node has last reported, by cluster ID.
}

func newClusterSelection(requiredID string) *clusterSelection {
	return &clusterSelection{
		requiredID: requiredID, reportedIDs: map[string]string{}, removedIDs: map[string]string{}, isUnreachable: map[string]bool{}, isFrozen: map[string]bool{},
	}
}

// recordID notes the cluster ID of the node at a listed address, and the ID from which that cluster was restored, if any.
func (s *clusterSelection) recordID(address, id, sourceID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id == "" {
		s.standbyID.setID("")
		return
	}
	s.reportedIDs[address], s.isUnreachable[address] = id, false
	if s.isFrozen[sourceID] {
		maps.DeleteFunc(s.reportedIDs, func(address, id string) bool { return id == sourceID && s.isUnreachable[address] })
	}
	memberIDs := maps.Clone(s.reportedIDs)
	maps.DeleteFunc(memberIDs, func(address, id string) bool { return s.removedIDs[address] == id })
	if len(memberIDs) == 0 {
		memberIDs = s.reportedIDs
	}
	if ids := slices.Compact(slices.Sorted(maps.Values(memberIDs))); len(ids) == 1 {
		s.selectedID.setID(ids[0])
	} else if !s.hasRoutedCall.Load() {
		s.selectedID.setID("")
	}
	s.standbyID.setID(s.selectedID.getID())
}

// recordClusterState notes whether the cluster of node is frozen, and which nodes it has removed.
func (s *clusterSelection) recordClusterState(node *apicodec.Node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFrozen[node.ClusterID] = node.IsFrozen && node.ClusterID != ""
	for _, address := range node.RemovedAddresses {
		s.removedIDs[address] = node.ClusterID
	}
}

func (s *clusterSelection) recordConnectionFailure(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUnreachable[address] = true
}

// describeConflict returns errOtherCluster with the cluster of each listed address.
func (s *clusterSelection) describeConflict() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var details strings.Builder
	if s.requiredID != "" {
		fmt.Fprintf(&details, "; an uninitialized node or one of an earlier release names none; expected cluster %s", s.requiredID)
	}
	for _, address := range slices.Sorted(maps.Keys(s.reportedIDs)) {
		fmt.Fprintf(&details, "; %s last led to cluster %s", address, s.reportedIDs[address])
	}
	return fmt.Errorf("%w%s", errOtherCluster, &details)
}
