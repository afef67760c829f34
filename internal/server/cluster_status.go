package server

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// memberStatusTimeout covers a TLS handshake and one exchange with the farthest region.
	memberStatusTimeout = 2 * time.Second
	// clusterStatusInterval bounds the rate at which a node queries all its peers.
	clusterStatusInterval = 250 * time.Millisecond
)

// getMemberStatus returns this node's part of a ClusterStatus.
func (s *Server) getMemberStatus() *adminv1.NodeStatus {
	status := s.GetNodeStatus()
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
func (s *Server) GetClusterStatus() *adminv1.ClusterStatus {
	calledAt, cache := time.Now(), &s.clusterStatus
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !cache.startedAt.After(calledAt) {
		time.Sleep(clusterStatusInterval - time.Since(cache.startedAt))
		cache.startedAt = time.Now()
		cache.status = s.collectClusterStatus()
		// A query outlasts its timeout only if this process was paused, which says nothing about the peers.
		if time.Since(cache.startedAt) > memberStatusTimeout+statusInterval {
			cache.status = s.collectClusterStatus()
		}
	}
	return cache.status
}

func (s *Server) collectClusterStatus() *adminv1.ClusterStatus {
	cluster := s.cluster.Load()
	status := &adminv1.ClusterStatus{
		ClusterId: s.getClusterID(), Reporter: s.options.NodeName, Members: admin.ListMembers(cluster),
		Regions: cluster.Regions, GroupCount: uint32(s.layout.GroupCount), ShardCount: uint32(cluster.ShardCount),
	}
	ctx, cancel := context.WithTimeout(s.ctx, memberStatusTimeout)
	defer cancel()
	var group sync.WaitGroup
	for id, member := range status.Members {
		if topology.NodeID(id) == s.self {
			continue
		}
		group.Go(func() {
			received := &adminv1.NodeStatus{}
			switch err := s.useStream(ctx, topology.NodeID(id), statusStream, func(stream net.Conn) error {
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
	status.Members[s.self].Status = s.getMemberStatus()
	admin.DiagnoseCluster(status)
	return status
}
