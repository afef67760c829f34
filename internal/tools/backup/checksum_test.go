package backup_test

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// outdatedEndpoint has missed every change of the groups.
type outdatedEndpoint struct{ *modelNode }

func (e outdatedEndpoint) GetClusterStatus(context.Context, *adminv1.GetClusterStatusRequest) (*adminv1.ClusterStatus, error) {
	return e.model.getCluster(1 << 20).Status, nil
}

func (*modelNode) ComputeChecksum(context.Context, *adminv1.ComputeChecksumRequest) (*adminv1.ComputeChecksumResponse, error) {
	return &adminv1.ComputeChecksumResponse{ShardChecksums: make([]uint64, modelShardCount)}, nil
}

func TestChecksumComparesAGroupThatItsEndpointDoesNotKnow(t *testing.T) {
	t.Parallel()
	source := startModelCluster(t, 1)
	source.runLocked(func() {
		source.addGroup()
		source.activateGroup(1, 3)
	})
	endpoint := startAdminServer(t, outdatedEndpoint{source.nodes[0]})
	output, err := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "checksum", "--endpoint", endpoint).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), source.nodes[modelRegionCount].name)
}
