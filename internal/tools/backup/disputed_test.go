package backup_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localcluster/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestBackupFailsIfReplicasDifferWithoutAMajority(t *testing.T) {
	disputed := &adminv1.NodeStatus{ShardMismatches: []*adminv1.ShardMismatch{{Shard: 7, Replicas: []string{"node0", "node1"}}}}
	for name, addMismatch := range map[string]func(backup.Cluster, []*mockReplica){
		"overwritten during the copy": func(cluster backup.Cluster, _ []*mockReplica) { cluster.Status.Members[1].Status = disputed },
		"found during the copy": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].afterRows.Store(new(func() { replicas[1].updateStatus(disputed) }))
		},
		"found after the copy": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].onRelease.Store(new(func() { replicas[1].updateStatus(disputed) }))
		},
		"overwritten between the cut and the copy": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].disputedShards.Store(&[]uint32{7})
		},
		"one of the replicas is quarantined": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].updateStatus(disputed)
			replicas[1].updateStatus(&adminv1.NodeStatus{Quarantine: &adminv1.ShardMismatch{Shard: 8}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, replicas := startMockCluster(t, 1)
			addMismatch(cluster, replicas)
			directory := t.TempDir()
			_, err := cluster.Create(t.Context(), directory, backup.Options{Slot: 2})
			require.ErrorContains(t, err, "shards [7] of group 0")
			output, err := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "restore", "--verify-only", directory).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "Verified a backup of 20 keys")
			require.Contains(t, string(output), "shards [7] of group 0")
		})
	}
}

func TestBackupIgnoresADifferenceWithAQuarantinedReplica(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].updateStatus(&adminv1.NodeStatus{ShardMismatches: []*adminv1.ShardMismatch{{Shard: 8, Replicas: []string{"node1"}, HasMajority: true}}})
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{Slot: 2})
	require.NoError(t, err)
}
