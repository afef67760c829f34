package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	stallTimeout = 5 * time.Second
	// longDelay exceeds stallTimeout and the round that follows it.
	longDelay = stallTimeout + 2*time.Second
)

// requireCorrectBackup returns the notices of the backup.
func requireCorrectBackup(t *testing.T, cluster backup.Cluster, directory string) string {
	t.Helper()
	var log strings.Builder
	options := backup.Options{StallTimeout: stallTimeout}
	if cluster.Status.GroupCount == 1 { // The groups of a command write concurrently.
		options.Log = &log
	}
	_, err := cluster.Create(t.Context(), directory, options)
	require.NoError(t, err)
	manifest, err := verifyBackup(t, directory)
	require.NoError(t, err)
	require.NoError(t, manifest.CheckShards())
	expected := map[string]string{}
	for index := range mockKeyCount {
		expected[fmt.Sprint("key", index)] = correctValue
	}
	require.Equal(t, expected, readBackup(t, directory))
	return log.String()
}

// alterValues gives each replica the value of "key0" at its index. "" is the correct one.
func alterValues(replicas []*mockReplica, values []string) {
	for index, value := range values {
		replicas[index].alteredValues.Store(&map[string]string{"key0": value})
	}
}

func TestFurtherReplicasDecideBetweenTwoThatDiffer(t *testing.T) {
	for _, values := range [][]string{{"x", "", ""}, {"", "x", ""}, {"x", "", "x", "", ""}, {"", "x", "x", "", ""}, {"x", "y", "z", "", ""}} {
		cluster, replicas := startMockLayout(t, topology.Layout{RegionCount: len(values), GroupCount: 1, ShardCount: 12})
		alterValues(replicas, values)
		expected := "on node1 differs"
		if values[0] != "" {
			expected = "is copied again, because other replicas contradict its source node0"
		}
		require.Contains(t, requireCorrectBackup(t, cluster, t.TempDir()), expected)
	}
}

func TestBackupIsCorrectIfEachReplicaIsWrongInAnotherShard(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	shards := map[int]bool{}
	for index := 0; index < mockKeyCount && len(shards) < len(replicas); index++ {
		if key := fmt.Sprint("key", index); !shards[replicas[0].layout.GetShard(key)] {
			replicas[len(shards)].alteredValues.Store(&map[string]string{key: "x"})
			shards[replicas[0].layout.GetShard(key)] = true
		}
	}
	require.Len(t, shards, len(replicas))
	requireCorrectBackup(t, cluster, t.TempDir())
}

func TestShardIsUnverifiedIfNoDigestWins(t *testing.T) {
	for _, values := range [][]string{{"", "x", "y"}, {"", "x", "x", "", "y"}, {"", "x"}} {
		cluster, replicas := startMockLayout(t, topology.Layout{RegionCount: max(len(values), 3), GroupCount: 1, ShardCount: 12})
		alterValues(replicas, values)
		for _, replica := range replicas[len(values):] {
			replica.failExports(errCutNotHeld)
		}
		directory, shards := t.TempDir(), fmt.Sprintf("shards [%d]", replicas[0].layout.GetShard("key0"))
		_, err := cluster.Create(t.Context(), directory, backup.Options{})
		require.ErrorContains(t, err, "the replicas differ in "+shards)
		require.NoFileExists(t, filepath.Join(directory, "manifest.json"))
		output, err := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "restore", "--verify-only", directory).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "Verified a backup of 20 keys")
		require.Contains(t, string(output), "may hold wrong values in "+shards+" of group 0: no second replica has verified them")
	}
}

func TestLaterRunVerifiesTheShardsOfASourceThatHasStopped(t *testing.T) {
	for sourceValue, expectedCopyCount := range map[string]int64{"": 0, "x": 1} {
		cluster, replicas := startMockCluster(t, 1)
		alterValues(replicas, []string{sourceValue})
		directory := t.TempDir()
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		replicas[1].failExports(errUnreachable)
		replicas[2].beforeExport.Store(new(func() error {
			if _, err := backup.ReadManifest(t.Context(), directory); err == nil {
				interrupt()
			}
			return errUnreachable
		}))
		_, err := cluster.Create(ctx, directory, backup.Options{})
		require.ErrorContains(t, err, "and 2 more of group 0: no second replica has verified them")

		replicas[0].status.Store(nil)
		replicas[1].failExports(nil)
		replicas[2].failExports(nil)
		requireCorrectBackup(t, cluster, directory)
		require.Equal(t, expectedCopyCount, replicas[1].rowExportCount.Load())
	}
}

func TestBackupWithoutASecondHolderOfTheCutFails(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	replicas[1].failExports(errCutNotHeld)
	replicas[2].failExports(errCutNotHeld)
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.ErrorContains(t, err, "node node1: the cut is not held")
	require.ErrorContains(t, err, "no second replica has verified them")
}

func TestBackupHoldsNoWrongValueOfASourceThatIsRebuiltAndStopped(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	alterValues(replicas, []string{"x"})
	replicas[0].onRelease.Store(new(func() {
		alterValues(replicas, []string{""})
		replicas[0].status.Store(nil)
	}))
	requireCorrectBackup(t, cluster, t.TempDir())
}

// In a rolling restart every replica loses the cut.
func TestVerifiedCopyOutlastsAllReplicas(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	var hasAnswered sync.WaitGroup
	hasAnswered.Add(1)
	replicas[1].beforeExport.Store(new(func() error {
		replicas[1].failExports(errCutNotHeld)
		hasAnswered.Done()
		return nil
	}))
	replicas[2].failExports(errCutNotHeld)
	replicas[0].afterRows.Store(new(func() {
		hasAnswered.Wait()
		replicas[0].status.Store(nil)
	}))
	requireCorrectBackup(t, cluster, t.TempDir())
}

func TestReplicaIsAskedAgainAfterALongComparisonFails(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[1].beforeExport.Store(new(func() error {
		time.Sleep(longDelay)
		replicas[1].failExports(errCutNotHeld)
		time.AfterFunc(3*time.Second, func() { replicas[2].failExports(nil) }) // After the two rounds that follow a timeout.
		return errCutNotHeld
	}))
	replicas[2].failExports(errUnreachable)
	requireCorrectBackup(t, cluster, t.TempDir())
}

// The only other holder of group 0's cut is unreachable for as long as group 1 uses the link.
func TestReplicaThatAnotherGroupDelaysStillVerifiesAPart(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[1].failExports(errUnreachable)
	replicas[2].failExports(errCutNotHeld)
	replicas[4].beforeExport.Store(new(func() error {
		time.Sleep(longDelay + 2*time.Second)
		replicas[1].failExports(nil)
		return nil
	}))
	requireCorrectBackup(t, cluster, t.TempDir())
}

func TestDefaultStallTimeoutOutlastsARestartOfTheVerifiers(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	replicas[1].failExports(errUnreachable)
	replicas[2].failExports(errUnreachable)
	time.AfterFunc(longDelay+2*time.Second, func() { replicas[1].failExports(nil) })
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.NoError(t, err)
}

func TestGroupsThatAllStallGiveUp(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	for _, id := range []int{1, 2, 4, 5} {
		replicas[id].failExports(errUnreachable)
	}
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{StallTimeout: stallTimeout})
	require.ErrorContains(t, err, "the same command resumes")
	require.ErrorContains(t, err, "of group 1: no second replica has verified them")
}

func TestResumedBackupKeepsThePartsOfAnUnreachableSource(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, 3, 1), filepath.Join(t.TempDir(), "backup")
	values := writeRows(source)
	command, output := startSlowBackup(source, directory, 2)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait(), output)
	deleteRows(source, values)

	cluster := getBackupCluster(source)
	unreachable := cluster.Status.Members[0]
	unreachable.ClientAddress = cluster.Status.Members[1].ClientAddress
	manifest, err := cluster.Create(source.NewTimeoutContext(), directory, backup.Options{})
	require.NoError(t, err)
	require.Equal(t, values, readBackup(t, directory))
	require.Equal(t, unreachable.Name, manifest.Groups[0].Parts[1].Node)
	require.Len(t, manifest.Groups[0].Shards, int(cluster.Status.ShardCount))
	for _, shard := range manifest.Groups[0].Shards {
		require.NotContains(t, []string{"", manifest.Groups[0].Parts[shard.PartNumber].Node}, shard.VerifiedBy)
	}
}

func TestBackupOutvotesAValueThatIsAlteredInTheStoreOfItsSource(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) { file.ScrubRateMiB = 0 }} // A scrub would quarantine the source.
	source, directory := &localclustertest.Cluster{Cluster: localclustertest.Start(t, options), T: t}, t.TempDir()
	version := source.RequireCommit(source.ConnectClient(0), client.NewTxn().Put("balance", []byte("100"))).Versions[0].After
	source.WaitUntil("equal replicas", func() bool { return source.CompareChecksums(source.NewTimeoutContext()) == nil })
	node := source.GetNode(0)
	require.NoError(t, node.Stop())
	disk, err := storage.Open(node.GetDataDirectory(), storage.Options{ShardCount: source.GetConfig().ShardCount})
	require.NoError(t, err)
	_, err = disk.Store.Apply(&state.WriteBatch{AppliedSlot: disk.Store.GetAppliedSlot(), Entries: []state.Entry{{Key: "balance", Value: []byte("900"), Version: version}}})
	require.NoError(t, errors.Join(err, disk.Close()))
	require.NoError(t, node.Restart())
	source.RequireReady()

	output, err := runCommand(t, source.Cluster, "backup", directory)
	require.NoError(t, err, output)
	require.Contains(t, output, "is copied again")
	require.Equal(t, map[string]string{"balance": "100"}, readBackup(t, directory))
}
