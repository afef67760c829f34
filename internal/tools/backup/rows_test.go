package backup_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func exportRows(t *testing.T, cluster backup.Cluster, patterns feed.Patterns) (token string, _ error) {
	return cluster.VisitRows(t.Context(), patterns, 0, io.Discard, func(txn.Row) error { return nil })
}

func TestExportFailsUnlessASecondReplicaConfirmsItsSource(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	alterValues(replicas, []string{"x"})
	token, err := exportRows(t, cluster, nil)
	require.ErrorContains(t, err, "no second replica confirms")
	require.Empty(t, token)

	alterValues(replicas, []string{"", "x"})
	_, err = exportRows(t, cluster, nil)
	require.NoError(t, err)
}

func TestExportFailsIfItsSourceAndItsVerifierMayShareAnError(t *testing.T) {
	disputed := &adminv1.ShardMismatch{Shard: 7, Replicas: []string{"node0", "node1"}}
	for name, addMismatch := range map[string]func(backup.Cluster, []*mockReplica){
		"known at the start": func(cluster backup.Cluster, _ []*mockReplica) {
			cluster.Status.Members[1].Status = &adminv1.NodeStatus{ShardMismatches: []*adminv1.ShardMismatch{disputed}}
		},
		"known to the source":   func(_ backup.Cluster, replicas []*mockReplica) { replicas[0].disputedShard.Store(new(uint32(7))) },
		"known to the verifier": func(_ backup.Cluster, replicas []*mockReplica) { replicas[1].disputedShard.Store(new(uint32(7))) },
		"found during the export": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[0].afterRows.Store(new(func() { replicas[2].reportMismatch(disputed) }))
		},
		"a dispute about effects": func(_ backup.Cluster, replicas []*mockReplica) {
			alterValues(replicas, []string{"x", "x"})
			replicas[0].reportMismatch(&adminv1.ShardMismatch{InEffects: true, Replicas: []string{"node0", "node1", "node2"}})
		},
		"a majority contradicts both": func(_ backup.Cluster, replicas []*mockReplica) {
			replicas[4].reportMismatch(&adminv1.ShardMismatch{InEffects: true, Replicas: []string{"node0", "node1"}, HasMajority: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, replicas := startMockLayout(t, topology.Layout{RegionCount: 5, GroupCount: 1, ShardCount: 12})
			addMismatch(cluster, replicas)
			token, err := exportRows(t, cluster, nil)
			require.ErrorContains(t, err, "may hold wrong values")
			require.NotEmpty(t, token)
		})
	}
}

func TestExportIgnoresADisputeOutsideItsPatterns(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	otherShard := uint32(replicas[0].layout.GetShard("key0")+1) % 12
	replicas[0].reportMismatch(&adminv1.ShardMismatch{Shard: otherShard, Replicas: []string{"node0", "node1"}})
	_, err := exportRows(t, cluster, feed.Patterns{{"key0"}})
	require.NoError(t, err)
}

func TestExportOfADisputedBackupWritesItsFileAndFails(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].disputedShard.Store(new(uint32(7)))
	directory, path := t.TempDir(), filepath.Join(t.TempDir(), "rows.jsonl")
	_, err := cluster.Create(t.Context(), directory, backup.Options{Slot: 2})
	require.Error(t, err)
	output, err := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "export", path, "--backup", directory).CombinedOutput()
	require.Error(t, err, string(output))
	require.Contains(t, string(output), "shards [7] of group 0")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, mockKeyCount, strings.Count(string(content), "\n"))
}
