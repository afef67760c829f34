package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// clusterSelection keeps the Clients for small and for large calls in one cluster. That changes only once no
// listed address has last led to it. If the addresses disagree before the first call, no cluster is selected.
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
}

func newClusterSelection(requiredID string) *clusterSelection {
	return &clusterSelection{requiredID: requiredID, reportedIDs: map[string]string{}, removedIDs: map[string]string{}}
}

// recordID notes the cluster ID of the node at a listed address.
func (s *clusterSelection) recordID(address, id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id == "" {
		s.standbyID.setID("")
		return
	}
	s.reportedIDs[address] = id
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

// recordRemovals notes the addresses of the nodes that the cluster id has removed.
func (s *clusterSelection) recordRemovals(id string, addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range addresses {
		s.removedIDs[address] = id
	}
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
