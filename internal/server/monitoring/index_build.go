package monitoring

import (
	"github.com/forestamp/forestamp/internal/server/host"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// isUnreadyForIndexBuild reports whether clients should use other nodes while this one builds its point index.
func (m *Monitor) isUnreadyForIndexBuild() bool {
	return m.isIndexRequired.Load() && !m.isIndexBuilt()
}

func (m *Monitor) isIndexBuilt() bool {
	_, isBuilt := m.Storage.Store.GetIndexBuildProgress()
	return isBuilt
}

// monitorIndexBuild queries the node's group while the point index is built, so that a group whose replicas all build theirs still serves.
func (m *Monitor) monitorIndexBuild() {
	for host.SleepContext(m.Context, host.PollInterval) {
		m.isIndexRequired.Store(m.isIndexBuilt() || !m.sources.Replica.GetStatus().Ready || hasIndexedMajority(m.getGroupMembers()))
	}
}

// hasIndexedMajority reports whether most replicas of a group are ready and have their point index.
func hasIndexedMajority(replicas []*adminv1.Member) bool {
	count := 0
	for _, replica := range replicas {
		if replica.Status.GetReady() && replica.Status.IndexedShare == nil {
			count++
		}
	}
	return count > len(replicas)/2
}
