package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestNodeRefusesAdminCallsForAnotherRecipient(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 3, 2)
	values, cluster := writeRows(source), getBackupCluster(source)
	id, first := cluster.Status.ClusterId, cluster.Status.Members[0]
	for _, recipient := range []admin.Recipient{{ClusterID: "other", Node: first.Name}, {ClusterID: id, Node: "other"}, {ClusterID: id, Node: first.Name, Group: 1}} {
		c, err := admin.DialMember(recipient.ClusterID, &adminv1.Member{Name: recipient.Node, Group: uint32(recipient.Group), ClientAddress: first.ClientAddress}, nil)
		require.NoError(t, err)
		_, err = c.Drain(source.NewTimeoutContext(), &adminv1.DrainRequest{})
		c.Close()
		require.ErrorContains(t, err, "the address leads to another node: "+first.Name)
	}

	first.ClientAddress = cluster.Status.Members[source.GetLayout().GetNode(0, 1)].ClientAddress
	directory := t.TempDir()
	manifest, err := cluster.Create(source.NewTimeoutContext(), directory, backup.Options{})
	require.NoError(t, err)
	require.NotEqual(t, first.Name, manifest.Groups[0].Parts[0].Node)
	require.Equal(t, values, readBackup(t, directory))
}

func TestRestoreFailsIfAnAddressLeadsToAnotherNode(t *testing.T) {
	t.Parallel()
	directory, ids := createCounterBackup(t)
	manifest, err := backup.ReadManifest(t.Context(), directory)
	require.NoError(t, err)
	target := startCluster(t, 3, 1)
	cluster := getBackupCluster(target)
	members := cluster.Status.Members
	members[1].ClientAddress = members[0].ClientAddress
	_, err = cluster.BeginRestore(target.NewTimeoutContext(), manifest)
	require.ErrorContains(t, err, "node "+members[1].Name)
	require.ErrorContains(t, err, "the address leads to another node: "+members[0].Name)

	requireSuccess(t, target.Cluster, "restore", directory)
	requireExpired(target, ids...)
}
