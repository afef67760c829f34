package monitoring

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// memberStatusTimeout covers a TLS handshake and one exchange with the farthest region.
	memberStatusTimeout = 2 * time.Second
	// clusterStatusInterval bounds the rate at which a node queries all its peers.
	clusterStatusInterval = 250 * time.Millisecond
)

// getMemberStatus returns this node's part of a ClusterStatus.
func (m *Monitor) getMemberStatus() *adminv1.NodeStatus {
	status := m.GetNodeStatus()
	status.Counters = nil
	return status
}

// clusterStatusCache lets concurrent callers share one query of all peers.
type clusterStatusCache struct {
	mutex     sync.Mutex
	status    *adminv1.ClusterStatus
	startedAt time.Time
}

// GetClusterStatus implements admin.Backend. The result must not be modified. It
// is never older than the call, since a rolling restart proceeds on it.
func (m *Monitor) GetClusterStatus() *adminv1.ClusterStatus {
	return m.clusterStatus.getStatus(func() *adminv1.ClusterStatus {
		status := m.collectStatus(func(*adminv1.Member) bool { return true })
		admin.DiagnoseCluster(status)
		return status
	})
}

// getGroupMembers returns the replicas of this node's group, with statuses that are no older than the call.
func (m *Monitor) getGroupMembers() []*adminv1.Member {
	return m.groupStatus.getStatus(func() *adminv1.ClusterStatus {
		return m.collectStatus(func(member *adminv1.Member) bool { return int(member.Group) == m.Layout.GetGroup(m.Self) })
	}).Members
}

func (cache *clusterStatusCache) getStatus(collect func() *adminv1.ClusterStatus) *adminv1.ClusterStatus {
	calledAt := time.Now()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !cache.startedAt.After(calledAt) {
		time.Sleep(clusterStatusInterval - time.Since(cache.startedAt))
		cache.startedAt = time.Now()
		cache.status = collect()
		// A query outlasts its timeout only if this process was paused, which says nothing about the peers.
		if time.Since(cache.startedAt) > memberStatusTimeout+host.PollInterval {
			cache.status = collect()
		}
	}
	return cache.status
}

// collectStatus lists only the selected members, which must include this node.
func (m *Monitor) collectStatus(isSelected func(*adminv1.Member) bool) *adminv1.ClusterStatus {
	cluster := m.GetCluster()
	status := &adminv1.ClusterStatus{
		ClusterId: m.sources.Identity.GetClusterID(), Reporter: m.Name, Members: admin.ListMembers(cluster),
		Regions: cluster.Regions, GroupCount: uint32(cluster.GetLayout().GroupCount), ShardCount: uint32(cluster.ShardCount),
	}
	if status.ClusterId != "" {
		admin.AddGroups(status, m.sources.Replica.GetClusterStore().GetCachedState(), m.sources.Replica.GetClusterTime())
	}
	ctx, cancel := context.WithTimeout(m.Context, memberStatusTimeout)
	defer cancel()
	var group sync.WaitGroup
	var self *adminv1.Member
	for _, member := range status.Members {
		id := m.Layout.GetNode(slices.Index(cluster.Regions, member.Region), int(member.Group))
		if id == m.Self {
			self = member
		}
		if id == m.Self || !isSelected(member) {
			continue
		}
		group.Go(func() {
			received := &adminv1.NodeStatus{}
			switch err := m.UseStream(ctx, id, host.StatusStream, func(stream net.Conn) error {
				return protodelim.UnmarshalFrom(bufio.NewReader(stream), received)
			}); {
			case err == nil:
				member.Status = received
			case ctx.Err() != nil:
				member.Error = "no answer within " + memberStatusTimeout.String()
			default:
				member.Error = err.Error()
			}
		})
	}
	group.Wait()
	self.Status = m.getMemberStatus()
	status.Members = slices.DeleteFunc(status.Members, func(member *adminv1.Member) bool { return !isSelected(member) })
	return status
}

// ServeStatus answers a peer's host.StatusStream.
func (m *Monitor) ServeStatus(stream net.Conn) error {
	_, err := protodelim.MarshalTo(stream, m.getMemberStatus())
	return err
}
