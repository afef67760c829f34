package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// advanceTimeout bounds each call of AdvanceRestore, which waits for a node that restarts.
const advanceTimeout = 90 * time.Second

// IsRestoring reports whether a node refuses clients in state restore, which may be nil.
func IsRestoring(restore *adminv1.Restore) bool {
	phase := restore.GetPhase()
	return phase == adminv1.Restore_CHECKING || phase == adminv1.Restore_LOADING || phase == adminv1.Restore_FINISHING
}

// GetRestoreID returns the txn.Call.RestoreID of the calls of restore.
func GetRestoreID(restore *adminv1.Restore) string {
	return fmt.Sprint(restore.GetSequence(), ":", restore.GetBackupId())
}

// GetSourceClusterID returns the cluster ID in the BackupId of restore, which may be nil, or "" unless it is complete.
func GetSourceClusterID(restore *adminv1.Restore) string {
	if restore.GetPhase() != adminv1.Restore_COMPLETE {
		return ""
	}
	clusterID, _, _ := strings.Cut(restore.BackupId, "@")
	return clusterID
}

// GetRestoreEpoch returns the txn.Call.RestoreEpoch of the calls that a node admits in state restore, which
// may be nil. It rises with each later state.
func GetRestoreEpoch(restore *adminv1.Restore) uint64 {
	const phaseBits = 3
	return restore.GetSequence()<<phaseBits | uint64(restore.GetPhase())
}

// MergeRestores returns the later of two states, which may be nil, or current if
// neither is later. It modifies neither.
func MergeRestores(current, other *adminv1.Restore) *adminv1.Restore {
	if cmp.Or(cmp.Compare(other.GetSequence(), current.GetSequence()), cmp.Compare(other.GetPhase(), current.GetPhase())) > 0 {
		current, other = other, current
	}
	if current == nil || GetRestoreID(current) != GetRestoreID(other) {
		return current
	}
	merged := proto.CloneOf(current)
	merged.EndSlot, merged.GroupCount = max(merged.EndSlot, other.GetEndSlot()), max(merged.GroupCount, other.GetGroupCount())
	merged.LoadedGroups, merged.ShardSums = mergeSets(merged.LoadedGroups, other.GetLoadedGroups()), mergeSets(merged.ShardSums, other.GetShardSums())
	return merged
}

func mergeSets[T cmp.Ordered](first, second []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// CanAdvanceRestore reports whether a command may merge proposed into current. A command
// loads only after every node has accepted its LOADING, so no other can then replace or cancel that.
func CanAdvanceRestore(current, proposed *adminv1.Restore) bool {
	if GetRestoreID(current) == GetRestoreID(proposed) {
		return current.GetPhase() != adminv1.Restore_CANCELED
	}
	return proposed.GetSequence() > current.GetSequence() && (!IsRestoring(current) || current.Phase == adminv1.Restore_CHECKING)
}

// GetClusterRestore returns the latest state that a member of cluster has, or nil.
func GetClusterRestore(cluster *adminv1.ClusterStatus) (restore *adminv1.Restore) {
	for _, member := range cluster.Members {
		restore = MergeRestores(restore, member.Status.GetRestore())
	}
	return restore
}

// DescribeRestore explains why a cluster in state restore refuses clients.
func DescribeRestore(restore *adminv1.Restore) string {
	return fmt.Sprintf("clients are refused until the restore of backup %s is complete (%d of its %d groups are loaded); "+
		"if `forestamp restore` was interrupted, run it again", restore.GetBackupId(), len(restore.GetLoadedGroups()), restore.GetGroupCount())
}

func diagnoseRestore(cluster *adminv1.ClusterStatus) []*adminv1.Finding {
	if slices.ContainsFunc(cluster.Members, func(member *adminv1.Member) bool { return IsRestoring(member.Status.GetRestore()) }) {
		return []*adminv1.Finding{newFault(nil, "%s", DescribeRestore(GetClusterRestore(cluster)))}
	}
	return nil
}

// AdvanceRestore implements adminv1.AdminServer.
func (s *Service) AdvanceRestore(_ context.Context, request *adminv1.AdvanceRestoreRequest) (*adminv1.AdvanceRestoreResponse, error) {
	response, err := s.backend.AdvanceRestore(request)
	return response, convertError(err)
}

// FenceCalls implements adminv1.AdminServer.
func (s *Service) FenceCalls(ctx context.Context, request *adminv1.FenceCallsRequest) (*adminv1.FenceCallsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, gateTimeout)
	defer cancel()
	return &adminv1.FenceCallsResponse{}, convertError(s.backend.GetClusterStore().FenceCalls(ctx, GetRestoreEpoch(request.GetRestore())))
}

// AdvanceRestore proposes a state to every node of cluster clusterID, and returns the
// latest of their states. It fails unless all are then at that phase of that restore, or beyond. If that
// phase admits no call, it returns once no earlier call can still take effect.
//
// It repeats the proposal until that changes no phase. A node that returned with an old disk
// during an earlier round may have taken its state from peers that the round had not reached.
func (c *ClusterClient) AdvanceRestore(ctx context.Context, clusterID string, proposed *adminv1.Restore) (*adminv1.Restore, error) {
	responses := make([]*adminv1.AdvanceRestoreResponse, len(c.clients))
	for {
		if err := c.callNodes(func(index int, client *Client) (err error) {
			ctx, cancel := context.WithTimeout(ctx, advanceTimeout)
			defer cancel()
			responses[index], err = client.AdvanceRestore(ctx, &adminv1.AdvanceRestoreRequest{ClusterId: clusterID, Restore: proposed}, grpc.WaitForReady(true))
			if current := responses[index].GetCurrent(); err == nil && (GetRestoreID(current) != GetRestoreID(proposed) || current.GetPhase() < proposed.Phase) {
				return fmt.Errorf("another command has taken a restore of backup %s to phase %v", current.GetBackupId(), current.GetPhase())
			}
			return err
		}); err != nil {
			return nil, err
		}
		latest, isChanged := proposed, false
		for _, response := range responses {
			latest = MergeRestores(latest, response.Current)
			isChanged = isChanged || response.Previous.GetPhase() != response.Current.GetPhase()
		}
		if !isChanged {
			return latest, c.fenceCalls(ctx, proposed)
		}
	}
}

// fenceCalls tries one node after another, unless restore admits calls.
func (c *ClusterClient) fenceCalls(ctx context.Context, restore *adminv1.Restore) (err error) {
	if restore.Phase != adminv1.Restore_CHECKING && restore.Phase != adminv1.Restore_FINISHING {
		return nil
	}
	const maxNodeCount = 3
	for index, client := range c.clients[:min(len(c.clients), maxNodeCount)] {
		_, err = client.FenceCalls(ctx, &adminv1.FenceCallsRequest{Restore: restore})
		if err = c.describeError(index, err); err == nil {
			break
		}
	}
	return err
}
