package admin

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// TopologyLeaseScope is that of the lease whose holder carries out a change of the topology.
const TopologyLeaseScope = "topology"

// DescribeTopology returns the progress of the latest change of state, at cluster time now.
func DescribeTopology(state *cluster.State, now time.Duration) *adminv1.TopologyStatus {
	change := state.TopologyChange
	status := &adminv1.TopologyStatus{Change: change, Groups: DescribeGroups(state), Summary: "The topology has never been changed."}
	if change == nil {
		return status
	}
	remainingCount := change.CanceledShardCount
	if cluster.IsChangeUnfinished(state) {
		remainingCount, status.DriverNode = uint32(cluster.CountMoves(state)), cluster.FindLease(state, TopologyLeaseScope, now).GetHolder()
		status.EstimatedRemainingS = uint64(cluster.CountMaxIncomingShards(state)) * change.ShardBytes / (uint64(max(change.RateMibPerS, 1)) << 20)
	}
	status.MovedShardCount = change.ShardCount - min(remainingCount, change.ShardCount)
	status.Summary = summarizeChange(status)
	return status
}

func summarizeChange(status *adminv1.TopologyStatus) string {
	change, subject := status.Change, "The change of the topology"
	if len(change.AddedGroups) > 0 {
		subject += ", which adds " + FormatGroupIDs(change.AddedGroups) + ","
	}
	if len(change.RemovedGroups) > 0 && len(change.AddedGroups) > 0 {
		subject = subject[:len(subject)-1] + " and removes " + FormatGroupIDs(change.RemovedGroups) + ","
	} else if len(change.RemovedGroups) > 0 {
		subject += ", which removes " + FormatGroupIDs(change.RemovedGroups) + ","
	}
	phase := map[clusterv1.TopologyChange_Phase]string{
		clusterv1.TopologyChange_RUNNING: "is running", clusterv1.TopologyChange_PAUSED: "is paused", clusterv1.TopologyChange_CANCELING: "is being canceled",
		clusterv1.TopologyChange_CANCELED: "was canceled", clusterv1.TopologyChange_COMPLETE: "is complete",
	}[change.Phase]
	text := fmt.Sprintf("%s %s: %d of %d shards have moved.", subject, phase, status.MovedShardCount, change.ShardCount)
	if change.WaitReason != "" {
		return text + " It waits, because " + change.WaitReason + "."
	} else if change.Phase == clusterv1.TopologyChange_RUNNING && status.EstimatedRemainingS > 0 {
		return fmt.Sprintf("%s The rest takes at least %v at %d MiB/s.", text, time.Duration(status.EstimatedRemainingS)*time.Second, change.RateMibPerS)
	}
	var lastSlot state.Slot
	for _, id := range change.RemovedGroups {
		lastSlot = max(lastSlot, state.Slot(status.Groups[id].LastSlot))
	}
	if lastSlot > 0 {
		text += fmt.Sprintf(" Only the removed nodes hold their changes: keep them running until earlier backups and exports have ended, and the archive and every consumer of the change feed have passed %s.",
			time.Unix(0, int64(lastSlot.GetEndTime()+time.Second)).UTC().Format(time.RFC3339))
	}
	return text
}

// FormatGroupIDs returns "group 1" or "groups 1, 2".
func FormatGroupIDs(ids []uint32) string {
	var names []string
	for _, id := range ids {
		names = append(names, fmt.Sprint(id))
	}
	return formatGroups(names)
}

// IsChangeUnfinished reports whether the change of status is running, paused or being canceled.
func IsChangeUnfinished(status *adminv1.TopologyStatus) bool {
	return cluster.IsChangeUnfinished(&cluster.State{TopologyChange: status.GetChange()})
}

// NewTarget returns the target of the cluster file document, for a cluster that has groupCount group IDs in use. It asks
// the nodes of further groups for their disk space and, if needsNonces is set, for their nonces. The target
// is complete unless the error is set, and usable for PlanTopology unless it is nil.
func NewTarget(ctx context.Context, document []byte, groupCount int, needsNonces bool, tlsConfig *tls.Config) (*adminv1.TargetTopology, error) {
	file, err := config.Parse(document)
	if err != nil {
		return nil, err
	}
	members := slices.DeleteFunc(ListMembers(file), func(member *adminv1.Member) bool { return int(member.Group) < groupCount })
	c, err := DialCluster("", members, tlsConfig)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	identity, nodes := NewIdentity(file), make([]*adminv1.TargetTopology_NewNode, len(members))
	identity.GroupCount = uint32(groupCount)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	err = c.callNodes(func(index int, client *Client) error {
		status, err := client.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{}, grpc.WaitForReady(needsNonces))
		if err != nil {
			return err
		} else if status.ClusterId != "" {
			return fmt.Errorf("already belongs to cluster %s", status.ClusterId)
		}
		node := &adminv1.TargetTopology_NewNode{Name: status.Name, DiskBytes: status.DiskBytes, AvailableBytes: status.AvailableBytes}
		if needsNonces {
			id, _ := file.FindNode(node.Name) // The recipient of the call is one of the file's nodes.
			response, err := client.PrepareInit(ctx, &adminv1.PrepareInitRequest{Proposal: &adminv1.StoredIdentity{Identity: identity, NodeName: node.Name, NodeId: uint32(id)}})
			if err != nil {
				return err
			}
			node.Nonce = &response.Nonce
		}
		nodes[index] = node
		return nil
	})
	return &adminv1.TargetTopology{ClusterFile: string(document), NewNodes: slices.DeleteFunc(nodes, func(node *adminv1.TargetTopology_NewNode) bool { return node == nil })}, err
}

// ApplyClusterFile makes the cluster file document the target of the cluster of c's node. It is idempotent.
func (c *Client) ApplyClusterFile(ctx context.Context, document []byte, rateMiB uint32, tlsConfig *tls.Config) (*adminv1.TopologyStatus, error) {
	status, err := c.GetTopologyStatus(ctx, &adminv1.GetTopologyStatusRequest{})
	if err != nil {
		return nil, err
	}
	// A bad plan must be refused before the wait for its nodes.
	if _, err := c.PlanTopology(ctx, &adminv1.PlanTopologyRequest{Target: &adminv1.TargetTopology{ClusterFile: string(document)}}); err != nil {
		return nil, err
	}
	target, nodeError := NewTarget(ctx, document, len(status.Groups), true, tlsConfig)
	if target == nil {
		return nil, convertError(nodeError)
	}
	target.RateMibPerS = rateMiB
	// After a concurrent call the nodes are no longer empty, but not needed either.
	if status, err = c.ApplyTopology(ctx, &adminv1.ApplyTopologyRequest{Target: target}); err != nil && nodeError != nil {
		err = convertError(fmt.Errorf("each new node must run with the target's cluster file and an empty data directory:\n%s", nodeError))
	}
	return status, err
}
