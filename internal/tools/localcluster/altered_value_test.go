package localcluster_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

// The disabled scrubber stands for one that has days to go until it reaches the key.
func TestValueThatDiffersOnOneReplicaIsNeverServed(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ScrubRateMiB = 0
	}})
	reader := cluster.ConnectClient(1)
	version := putValue(cluster, reader, "balance", []byte("100"))
	cluster.WaitUntil("the flush of the value", func() bool {
		return getClusterStatus(cluster).Members[1].Status.GetDurableSlot() >= version>>wire.VersionIndexBits
	})
	alterEntry(cluster, cluster.GetNode(1), state.Entry{Key: "balance", Value: []byte("900"), Version: version})
	cluster.RequireReady()

	var violation error
	for readCount := 0; readCount < 100 && violation == nil; readCount++ { // Another region may answer first.
		if value := cluster.RequireCommit(reader, client.NewTxn().Get("balance")).Operations[0].Value; string(value) != "100" {
			violation = fmt.Errorf("the read returned %q, expected \"100\"", value)
		}
	}
	knownbug.ExpectFailure(t, "differing_value_is_served", violation)
}

// The scrubber is off, so only the digests of effects can find the difference.
func TestReplicaStopsAtItsFirstWrongEffect(t *testing.T) {
	for name, request := range map[string]*client.Txn{"write": client.NewTxn().Add("balance", 5), "read": client.NewTxn().Get("balance")} {
		t.Run(name, func(t *testing.T) {
			cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 5, GroupCount: 1, Configure: func(file *config.Cluster) {
				file.ScrubRateMiB = 0
			}})
			version := putValue(cluster, cluster.ConnectClient(0), "balance", []byte("100"))
			waitForIndependentRows(cluster, version)
			alterEntry(cluster, cluster.GetNode(1), state.Entry{Key: "balance", Value: []byte("900"), Version: version})
			cluster.RequireReady()
			// A stalled replica may take a peer's effects, or send no result.
			committer := cluster.ConnectClient(1)
			cluster.WaitUntil("the quarantine", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, _ = committer.Commit(ctx, request)
				return cluster.GetMetric(1, "forestamp_quarantined") == 1
			})
			waitForProblem(cluster, `^node r1n0 is quarantined: a majority contradicts its execution near slot \d+\. Stop it, move its data directory away`)
			waitForProblem(cluster, `^execution near slot \d+ of group 0 is corrupt: the checksum on r1n0 is not`)
			require.Contains(t, cluster.ReadLog(1), "effects of replicas differ")
			cluster.WaitUntil("the verdict of a peer", func() bool {
				return slices.ContainsFunc([]topology.NodeID{0, 2, 3, 4}, func(id topology.NodeID) bool { return cluster.GetMetric(id, "forestamp_mismatched_shards") == 1 })
			})

			require.NoError(t, cluster.GetNode(1).Crash())
			require.NoError(t, cluster.GetNode(1).Restart())
			waitForState(cluster, 1, admin.StateQuarantined)
			require.NoError(t, cluster.GetNode(1).Destroy())
			require.NoError(t, cluster.GetNode(1).Restart())
			cluster.RequireReady()
			require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
		})
	}
}
