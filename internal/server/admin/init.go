package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/config"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Init makes a cluster of the empty nodes of the cluster file, from which c was
// dialed, and returns its ID once every node is healthy.
func (c *ClusterClient) Init(ctx context.Context, cluster *config.Cluster) (string, error) {
	if groups := cluster.ListGroups(); len(groups) != cluster.GetLayout().GroupCount {
		message := fmt.Sprintf("the cluster file has the groups %v, but those of a new cluster are numbered from 0 without a gap", groups)
		return "", &nodeError{message, status.Error(codes.FailedPrecondition, message)}
	}
	identity := NewIdentity(cluster)
	nonces := make([]uint64, len(c.clients))
	prepareContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	err := c.callNodes(func(index int, client *Client) error {
		proposal := &adminv1.StoredIdentity{Identity: identity, NodeName: c.members[index].Name, NodeId: uint32(index)}
		response, err := client.PrepareInit(prepareContext, &adminv1.PrepareInitRequest{Proposal: proposal}, grpc.WaitForReady(true))
		nonces[index] = response.GetNonce()
		return err
	})
	if err != nil {
		return "", fmt.Errorf("init changed nothing, because it needs every node running with an empty data directory:\n%w", err)
	}
	identity.Nonces = nonces

	// Node 0 accepts one identity, so concurrent inits cannot split the nodes.
	request := &adminv1.InitRequest{Identity: identity}
	if _, err := c.clients[0].Init(ctx, request); err != nil {
		return "", fmt.Errorf("init was not confirmed; `forestamp status` shows whether the cluster exists: %w", c.describeError(0, err))
	}
	err = c.callNodes(func(_ int, client *Client) error {
		_, err := client.Init(ctx, request)
		return err
	})
	if err == nil {
		err = c.WaitUntilHealthy(ctx)
	}
	if err == nil {
		err = c.activateSupportedVersion(ctx)
	}
	if err != nil {
		return "", fmt.Errorf("cluster %s exists, and its nodes join once they reach a peer; do not repeat init:\n%w", identity.ClusterId, err)
	}
	return identity.ClusterId, nil
}

// InitIfNeeded is Init, except that it changes nothing and succeeds if any node belongs to a cluster. It waits for
// nodes that do not answer while none does. isCreated is false if another call has made the cluster.
func (c *ClusterClient) InitIfNeeded(ctx context.Context, cluster *config.Cluster) (clusterID string, isCreated bool, err error) {
	var initError, unansweredError error
	for {
		statuses, statusError := c.GetStatuses(ctx)
		switch clusterID, err := findClusterID(statuses); {
		case err != nil:
			return "", false, err
		case clusterID != "" && initError != nil: // A concurrent call may have made it.
			return clusterID, false, c.WaitUntilHealthy(ctx)
		case clusterID != "":
			return clusterID, false, nil
		case initError != nil && (ctx.Err() != nil || status.Code(initError) == codes.FailedPrecondition):
			return "", false, initError
		case statusError == nil:
			if clusterID, initError = c.Init(ctx, cluster); initError == nil {
				return clusterID, true, nil
			}
		default:
			unansweredError = statusError
		}
		if time.Sleep(pollInterval); ctx.Err() != nil && initError == nil {
			return "", false, fmt.Errorf("init changed nothing, because a node that does not answer may belong to a cluster:\n%w", unansweredError)
		}
	}
}

// findClusterID returns the cluster of those nodes that have one, or "".
func findClusterID(statuses []*adminv1.NodeStatus) (string, error) {
	var first *adminv1.NodeStatus
	for _, node := range statuses {
		if node.GetClusterId() == "" {
			continue
		}
		if first = cmp.Or(first, node); first.ClusterId != node.ClusterId {
			return "", fmt.Errorf("node %s belongs to cluster %s, but node %s to cluster %s", first.Name, first.ClusterId, node.Name, node.ClusterId)
		}
	}
	return first.GetClusterId(), nil
}
