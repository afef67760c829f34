package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestIndexingReplicaHoldsBackRestartsAndServesOnlyWithoutAnIndexedMajority(t *testing.T) {
	var replicas []*adminv1.Member
	for _, name := range []string{"a0", "b0", "c0"} {
		replicas = append(replicas, &adminv1.Member{Name: name, Status: &adminv1.NodeStatus{ClusterId: "id", Voting: true, Ready: true}})
	}
	require.NoError(t, admin.CheckGroupRestartable(replicas))
	replicas[0].Status.IndexedShare = new(0.25)
	require.EqualError(t, admin.CheckGroupRestartable(replicas), "node a0 of group 0 is indexing (25% done)")
	require.True(t, hasIndexedMajority(replicas))
	replicas[1].Status.IndexedShare = new(0.0)
	require.False(t, hasIndexedMajority(replicas))
	replicas[1].Status = nil
	require.False(t, hasIndexedMajority(replicas))
}
