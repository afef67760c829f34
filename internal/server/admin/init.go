package admin

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/server/config"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Init makes a cluster of the empty nodes of the cluster file, from which c was
// dialed, and returns its ID once every node is healthy.
func (c *ClusterClient) Init(ctx context.Context, cluster *config.Cluster) (string, error) {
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
	if err != nil {
		return "", fmt.Errorf("cluster %s exists, and its nodes join once they reach a peer; do not repeat init:\n%w", identity.ClusterId, err)
	}
	return identity.ClusterId, nil
}
