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
}

func newClusterSelection(requiredID string) *clusterSelection {
	return &clusterSelection{requiredID: requiredID, reportedIDs: map[string]string{}}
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
	if len(slices.Compact(slices.Sorted(maps.Values(s.reportedIDs)))) == 1 {
		s.selectedID.setID(id)
	} else if !s.hasRoutedCall.Load() {
		s.selectedID.setID("")
	}
	s.standbyID.setID(s.selectedID.getID())
}

// forgetAddress follows the removal of an endpoint. Its last ID would otherwise keep the client in that cluster for good.
func (s *clusterSelection) forgetAddress(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.reportedIDs, address)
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
