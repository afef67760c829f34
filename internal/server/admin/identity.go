package admin

import (
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/forestamp/forestamp/internal/server/config"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const identityFormatVersion = 1

// NewIdentity returns the identity of a new cluster, with all nonces zero.
func NewIdentity(cluster *config.Cluster) *adminv1.Identity {
	return &adminv1.Identity{
		FormatVersion:  identityFormatVersion,
		ClusterId:      uuid.NewString(),
		Regions:        cluster.Regions,
		GroupCount:     uint32(cluster.GetLayout().GroupCount),
		ShardCount:     uint32(cluster.ShardCount),
		RequestWindowS: uint32(cluster.RequestWindowSeconds),
		Nonces:         make([]uint64, len(cluster.Nodes)),
	}
}

// CheckIdentity returns an error that names the first field of the cluster file
// that contradicts identity. Its groups cannot, because they change.
func CheckIdentity(identity *adminv1.Identity, cluster *config.Cluster) error {
	describeMismatch := func(field string, actual, expected any) error {
		return fmt.Errorf("%s is %v in this node's cluster file, but init fixes it at %v for cluster %s", field, actual, expected, identity.ClusterId)
	}
	switch nodeCount := int(identity.GetGroupCount()) * len(cluster.Regions); {
	case identity.GetFormatVersion() != identityFormatVersion:
		return fmt.Errorf("cluster identity has format version %d, expected %d", identity.GetFormatVersion(), identityFormatVersion)
	case !slices.Equal(identity.Regions, cluster.Regions):
		return describeMismatch("regions", cluster.Regions, identity.Regions)
	case int(identity.ShardCount) != cluster.ShardCount:
		return describeMismatch("shard_count", cluster.ShardCount, identity.ShardCount)
	case int(identity.RequestWindowS) != cluster.RequestWindowSeconds:
		return describeMismatch("request_window_s", cluster.RequestWindowSeconds, identity.RequestWindowS)
	case uuid.Validate(identity.ClusterId) != nil || nodeCount == 0 || len(identity.Nonces) < nodeCount:
		return fmt.Errorf("cluster identity has cluster ID %q and %d nonces, expected a UUID and at least %d",
			identity.ClusterId, len(identity.Nonces), max(nodeCount, 1))
	}
	return CheckRequestSet(identity.ExpiredRequests)
}
