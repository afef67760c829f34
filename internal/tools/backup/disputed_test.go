package backup_test

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestBackupFailsIfReplicasDifferWithoutAMajority(t *testing.T) {
	disputed := &adminv1.NodeStatus{ShardMismatches: []*adminv1.ShardMismatch{{Shard: 7, Replicas: []string{"node0", "node1"}}}}
	for name, addMismatch := range map[string]func(backup.Cluster, []*mockReplica){
		"overwritten during the copy": func(cluster backup.Cluster, _ []*mockReplica) { cluster.Status.Members[1].Status = disputed },
		"known to the source":         func(_ backup.Cluster, replicas []*mockReplica) { replicas[0].disputedShard.Store(new(uint32(7))) },
		"known to the verifier":       func(_ backup.Cluster, replicas []*mockReplica) { replicas[1].disputedShard.Store(new(uint32(7))) },
		"found during the copy by a third replica, and then overwritten": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].afterRows.Store(new(func() { replicas[2].reportMismatch(disputed.ShardMismatches[0]) }))
			replicas[2].onRelease.Store(new(func() { replicas[2].status.Store(nil) }))
		},
		"found after the copy": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].onRelease.Store(new(func() { replicas[1].reportMismatch(disputed.ShardMismatches[0]) }))
		},
		"one of the replicas is quarantined": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].reportMismatch(disputed.ShardMismatches[0])
			replicas[1].status.Store(&adminv1.NodeStatus{Name: "node1", Quarantine: &adminv1.ShardMismatch{Shard: 8}})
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
	replicas[0].reportMismatch(&adminv1.ShardMismatch{Shard: 8, Replicas: []string{"node1"}, HasMajority: true})
	cluster.Status.Members[0].Status = replicas[0].status.Load()
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{Slot: 2})
	require.NoError(t, err)
}

func TestBackupFailsIfAMajorityContradictsBothItsSourceAndItsVerifier(t *testing.T) {
	cluster, replicas := startMockLayout(t, topology.Layout{RegionCount: 5, GroupCount: 1, ShardCount: 12})
	alterValues(replicas, []string{"x", "x"})
	replicas[0].onRelease.Store(new(func() {
		replicas[1].status.Store(&adminv1.NodeStatus{Name: "node1", Quarantine: &adminv1.ShardMismatch{InEffects: true}})
		replicas[4].reportMismatch(&adminv1.ShardMismatch{InEffects: true, Replicas: []string{"node0"}, HasMajority: true})
	}))
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.ErrorContains(t, err, "may hold wrong values")
}

func TestDigestsOfAllReplicasLocateADisputeAboutEffects(t *testing.T) {
	startDisputingCluster := func(values ...string) (backup.Cluster, []*mockReplica) {
		cluster, replicas := startMockCluster(t, 1)
		alterValues(replicas, values)
		replicas[0].reportMismatch(&adminv1.ShardMismatch{InEffects: true, Replicas: []string{"node0", "node1", "node2"}})
		return cluster, replicas
	}
	t.Run("the source and the verifier share an error", func(t *testing.T) {
		cluster, replicas := startDisputingCluster("x", "x")
		_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
		require.ErrorContains(t, err, fmt.Sprintf("may hold wrong values in shards [%d] of", replicas[0].layout.GetShard("key0")))
	})
	t.Run("the third replica lacks the cut", func(t *testing.T) {
		cluster, replicas := startDisputingCluster("x", "x")
		replicas[2].failExports(errCutNotHeld)
		_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
		require.ErrorContains(t, err, "and 2 more of group 0: its replicas differed")
	})
	t.Run("the rows are equal, and the comparison is interrupted", func(t *testing.T) {
		cluster, replicas := startDisputingCluster()
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		replicas[2].beforeExport.Store(new(func() error { interrupt(); return errUnreachable }))
		directory := t.TempDir()
		_, err := cluster.Create(ctx, directory, backup.Options{})
		require.ErrorContains(t, err, "the same command resumes")
		replicas[2].failExports(nil)
		requireCorrectBackup(t, cluster, directory)
	})
}

// No replica reports a mismatch, since the scrubber has not reached the row.
func TestReplicaWithAnUnverifiedCopyConfirmsNoShard(t *testing.T) {
	for _, copier := range []int{0, 1} {
		for _, values := range [][]string{{"x", "x"}, nil} {
			cluster, replicas := startMockCluster(t, 1)
			alterValues(replicas, values)
			status := newMockStatus(fmt.Sprint("node", copier))
			status.FirstCopiedSlot = 0
			replicas[copier].status.Store(status)
			_, backupErr := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
			_, exportErr := cluster.VisitRows(t.Context(), nil, 0, io.Discard, func(txn.Row) error { return nil })
			for _, err := range []error{backupErr, exportErr} {
				if values == nil {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, fmt.Sprintf("may hold wrong values in shards [%d] of", replicas[0].layout.GetShard("key0")))
				}
			}
		}
	}
}

func TestCopyOfTheSourceVerifiesNoShardWhileTheThirdReplicaIsAbsent(t *testing.T) {
	for name, removeReplica := range map[string]func(*mockReplica){
		"down":            func(replica *mockReplica) { replica.status.Store(nil) },
		"without the cut": func(replica *mockReplica) { replica.failExports(errCutNotHeld) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, replicas := startMockCluster(t, 1)
			alterValues(replicas, []string{"x", "x"})
			status := newMockStatus("node1")
			status.FirstCopiedSlot = 0
			replicas[1].status.Store(status)
			removeReplica(replicas[2])
			_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
			require.ErrorContains(t, err, "the backup may hold wrong values")
			_, err = cluster.VisitRows(t.Context(), nil, 0, io.Discard, func(txn.Row) error { return nil })
			require.ErrorContains(t, err, "the export may hold wrong values")
		})
	}
}

// After an upgrade from format 3, every replica counts as an unverified copy.
func TestCopyNeedsNoDigestOfAnotherCopy(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	for index, replica := range replicas {
		status := newMockStatus(fmt.Sprint("node", index))
		status.FirstCopiedSlot = 0
		replica.status.Store(status)
	}
	replicas[2].failExports(errCutNotHeld)
	requireCorrectBackup(t, cluster, t.TempDir())
}

func TestResumedBackupKeepsTheIndependentVerifierOfAFinishedGroup(t *testing.T) {
	cluster, replicas := startMockCluster(t, 2)
	cluster.Status.Reporter = "node1" // The source, which node2 verifies first.
	status := newMockStatus("node2")
	status.FirstCopiedSlot = 0
	replicas[2].status.Store(status)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	replicas[0].onRelease.Store(new(func() { interrupt() }))
	for _, replica := range replicas[3:] {
		replica.failExports(errUnreachable)
	}
	directory := t.TempDir()
	_, err := cluster.Create(ctx, directory, backup.Options{})
	require.ErrorContains(t, err, "the same command resumes")
	for index := range 3 {
		replicas[index].failExports(errCutNotHeld)
		replicas[3+index].failExports(nil)
	}
	requireCorrectBackup(t, cluster, directory)
}

func TestCopyNeedsNoAbsentReplicaThatIsContradictedOrRedundant(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		cluster, replicas := startMockLayout(t, topology.Layout{RegionCount: regionCount, GroupCount: 1, ShardCount: 12})
		status := newMockStatus("node1")
		status.FirstCopiedSlot = 0
		replicas[1].status.Store(status)
		if replicas[2].status.Store(nil); regionCount == 3 {
			replicas[0].reportMismatch(&adminv1.ShardMismatch{Shard: 8, Replicas: []string{"node2"}, HasMajority: true})
		}
		requireCorrectBackup(t, cluster, t.TempDir())
	}
}
