package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestAnotherReplicaConfirmsThePartsOfAnUnreachableSource(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, 3, 1), filepath.Join(t.TempDir(), "backup")
	values := writeRows(source)
	command, output := startSlowBackup(source, directory, 2)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait(), output)
	deleteRows(source, values)

	// A wrong address fails the probes at once, whereas each probe of a stopped node takes its whole timeout.
	cluster := getBackupCluster(source)
	unreachable := cluster.Status.Members[0]
	unreachable.ClientAddress = cluster.Status.Members[1].ClientAddress
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	manifest, err := cluster.Create(source.NewTimeoutContext(), directory, backup.Options{Log: log})
	require.NoError(t, errors.Join(err, log.Close()))
	notices, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.NotContains(t, string(notices), "is copied again")
	require.Equal(t, values, readBackup(t, directory))
	for _, part := range manifest.Groups[0].Parts {
		require.NotEqual(t, unreachable.Name, part.Node)
	}
}

// Only a quarantined replica holds the cut while the source is down.
func TestUnconfirmedCopyIsKeptButUnfinishedUntilItsSourceReturns(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	directory, sourceStatus := t.TempDir(), replicas[0].status.Load()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var exportCount atomic.Int64
	refuseExport := func() error {
		if exportCount.Add(1) == 2 {
			interrupt()
		}
		return errors.New("the cut is not held")
	}
	replicas[0].afterRows.Store(new(func() {
		replicas[0].status.Store(nil)
		replicas[0].beforeExport.Store(&refuseExport)
	}))
	replicas[1].updateStatus(&adminv1.NodeStatus{Quarantine: &adminv1.ShardMismatch{}})
	replicas[2].beforeExport.Store(&refuseExport)
	_, err := cluster.Create(ctx, directory, backup.Options{})
	require.ErrorIs(t, err, context.Canceled)
	_, err = backup.ReadManifest(directory)
	require.ErrorContains(t, err, "group 0 is absent or unfinished")

	replicas[0].status.Store(sourceStatus)
	_, err = cluster.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	require.Equal(t, "node0", readBackup(t, directory)["key0"])
}

func TestOneReplicaThatDiffersFromAnUnreachableSourceDisputesItsShards(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[2].beforeExport.Store(new(func() error { return errors.New("the cut is not held") }))
	directory := t.TempDir()
	_, err := cluster.Create(t.Context(), directory, backup.Options{})
	require.ErrorContains(t, err, "may hold wrong values")
	manifest, err := backup.ReadManifest(directory)
	require.NoError(t, err)
	require.Len(t, manifest.Groups[0].DisputedShards, int(cluster.Status.ShardCount))
}

func TestSourceThatReturnsConfirmsAPartWhoseOtherReplicaIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	sourceStatus, otherStatus := replicas[0].status.Load(), replicas[1].status.Load()
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[1].beforeExport.Store(new(func() error {
		replicas[1].status.Store(sourceStatus) // It then exports the same rows.
		return nil
	}))
	var exportCount atomic.Int64
	replicas[1].afterRows.Store(new(func() {
		replicas[1].status.Store(otherStatus)
		replicas[1].updateStatus(&adminv1.NodeStatus{StoreFirstSlot: 5})
		replicas[0].status.Store(sourceStatus)
	}))
	replicas[0].beforeExport.Store(new(func() error {
		exportCount.Add(1)
		return nil
	}))
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.NoError(t, err)
	require.Nil(t, replicas[1].afterRows.Load(), "expected a comparison")
	require.EqualValues(t, 1, exportCount.Load())
}

// The export of group 1 fills the queue of the link, so the source of group 0 answers no probe until that export ends.
func TestProbesThatFailDuringAnotherExportStartNoComparison(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	sourceStatus := replicas[0].status.Load()
	saturation, endSaturation := context.WithCancel(t.Context())
	defer endSaturation()
	var failedProbeCount, comparisonCount atomic.Int64
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[0].onFailedProbe.Store(new(func() {
		time.Sleep(5 * time.Second) // Exceeds the timeout of a probe.
		if failedProbeCount.Add(1) == 6 {
			endSaturation()
		}
	}))
	replicas[1].beforeExport.Store(new(func() error {
		comparisonCount.Add(1)
		endSaturation()
		return nil
	}))
	replicas[3].afterRows.Store(new(func() {
		<-saturation.Done()
		replicas[0].status.Store(sourceStatus)
	}))
	require.Equal(t, "node0", createFirstPart(t, cluster).Node)
	require.Zero(t, comparisonCount.Load())
}

func TestReplicasThatDifferFromEachOtherAreNoMajorityAgainstASource(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.ErrorContains(t, err, "may hold wrong values")
}

func TestDisputedShardsOutlastASecondCopyOfTheGroup(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[2].beforeExport.Store(new(func() error { return errors.New("the cut is not held") }))
	replicas[1].afterRows.Store(new(func() { // The first export is the comparison, and the second the copy.
		replicas[1].afterRows.Store(new(func() { replicas[1].updateStatus(&adminv1.NodeStatus{StoreFirstSlot: 5}) }))
	}))
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.ErrorContains(t, err, "may hold wrong values")
	require.EqualValues(t, 5, replicas[1].status.Load().StoreFirstSlot)
}

func TestConfirmedPartOutlastsTheRebuildOfItsReturnedSource(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	sourceStatus := replicas[0].status.Load()
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[1].exportedValue.Store(new("node0"))
	replicas[1].afterRows.Store(new(func() { replicas[0].status.Store(sourceStatus) }))
	replicas[0].onRelease.Store(new(func() { replicas[0].updateStatus(&adminv1.NodeStatus{StoreFirstSlot: 5}) }))
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 5, replicas[0].status.Load().StoreFirstSlot)
}

func TestRefusedProbeStartsAComparisonDuringAnotherExport(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	otherExport, endOtherExport := context.WithTimeout(t.Context(), time.Minute)
	defer endOtherExport()
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[1].exportedValue.Store(new("node0"))
	replicas[1].afterRows.Store(new(func() { endOtherExport() }))
	replicas[3].afterRows.Store(new(func() { <-otherExport.Done() }))
	require.Equal(t, "node1", createFirstPart(t, cluster).Node)
	require.ErrorIs(t, otherExport.Err(), context.Canceled)
}

// The comparison of group 1 fills the queue of the link for longer than the minute for which probes are repeated.
func TestProbesThatFailDuringAnotherComparisonDoNotFailTheBackup(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	var statuses [3]*adminv1.NodeStatus
	isSaturated := make(chan struct{})
	replicas[0].afterRows.Store(new(func() { <-isSaturated }))
	replicas[3].afterRows.Store(new(func() { replicas[3].status.Store(nil) }))
	replicas[4].exportedValue.Store(new("node3"))
	replicas[4].afterRows.Store(new(func() {
		for index := range statuses {
			statuses[index] = replicas[index].status.Swap(nil)
		}
		close(isSaturated)
		time.Sleep(63 * time.Second)
		for index, status := range statuses {
			replicas[index].status.Store(status)
		}
	}))
	require.Equal(t, "node0", createFirstPart(t, cluster).Node)
}

// The source is down for longer than the minute for which a comparison is repeated.
func TestBackupWaitsForASourceWhileAnotherGroupIsCopied(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	sourceStatus := replicas[0].status.Load()
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	for _, replica := range replicas[1:3] {
		replica.beforeExport.Store(new(func() error { return errors.New("the cut is not held") }))
	}
	replicas[3].afterRows.Store(new(func() {
		time.Sleep(63 * time.Second)
		replicas[0].status.Store(sourceStatus)
	}))
	require.Equal(t, "node0", createFirstPart(t, cluster).Node)
}
