package admin

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// The gRPC metadata of a Recipient.
const (
	clusterIDHeader = "forestamp-recipient-cluster-bin"
	nodeHeader      = "forestamp-recipient-node-bin"
	groupHeader     = "forestamp-recipient-group"
)

// Recipient identifies the node for which a call is meant. An address does not, because a
// stale DNS record or a reused IP address can lead to any other node.
type Recipient struct {
	ClusterID string // A caller that leaves it empty accepts any cluster, or none.
	Node      string
	Group     int
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (r Recipient) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return r.getHeaders(), nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (Recipient) RequireTransportSecurity() bool { return false }

func (r Recipient) getHeaders() map[string]string {
	return map[string]string{clusterIDHeader: r.ClusterID, nodeHeader: r.Node, groupHeader: strconv.Itoa(r.Group)}
}

// checkCall fails if the incoming call of ctx is meant for another node than r.
func (r Recipient) checkCall(ctx context.Context) error {
	for header, actual := range r.getHeaders() {
		if expected := metadata.ValueFromIncomingContext(ctx, header); len(expected) > 0 && expected[0] != "" && expected[0] != actual {
			cluster := fmt.Sprint("in cluster ", r.ClusterID)
			if r.ClusterID == "" {
				cluster = "which is not initialized"
			}
			return status.Errorf(codes.Unavailable, "the address leads to another node: %s of group %d, %s", r.Node, r.Group, cluster)
		}
	}
	return nil
}

// GetRecipientOptions returns the options that make a server refuse the admin calls for any other node than getSelf's.
func GetRecipientOptions(getSelf func() Recipient) []grpc.ServerOption {
	return getGuardOptions(func(ctx context.Context, _ string) error { return getSelf().checkCall(ctx) })
}
