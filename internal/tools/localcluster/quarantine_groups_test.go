package localcluster_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// One scrub round covers all shards of twoGroupLayout.
var twoGroupLayout = topology.Layout{RegionCount: 3, GroupCount: 2, ShardCount: 64}

// startWithTwoGroups returns a cluster with a payer of group 0, whose balance of 100 is durable on
// every replica, a corrupt entry for that balance, and the key of a payee of group 1.
func startWithTwoGroups(t *testing.T) (_ *localclustertest.Cluster, corrupt state.Entry, payee string) {
	if testing.Short() {
		t.Skip("waits for several scrub rounds")
	}
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, Configure: func(file *config.Cluster) {
		file.ShardCount = twoGroupLayout.ShardCount
	}})
	payer := protocoltest.FindGroupKey(twoGroupLayout, 0)
	version := putValue(cluster, cluster.ConnectClient(0), payer, []byte("100"))
	waitForIndependentRows(cluster, version)
	return cluster, state.Entry{Key: payer, Value: []byte("900"), Version: version}, protocoltest.FindGroupKey(twoGroupLayout, 1)
}

// Region 2 takes the payer's balance from region 0 or 1, which differ, and so decides nothing about the payee.
func TestValueFromAnotherGroupOutvotesNoReplica(t *testing.T) {
	for name, isRebuilt := range map[string]bool{"report of another region": false, "report of a rebuilt node": true} {
		t.Run(name, func(t *testing.T) {
			cluster, corrupt, payee := startWithTwoGroups(t)
			absent := twoGroupLayout.GetNode(2, 0)
			// The restart of all nodes postpones the first scrub round by 30 s.
			alterEntry(cluster, cluster.GetNode(twoGroupLayout.GetNode(1, 0)), corrupt)
			crashAndRestartNodes(cluster)
			cluster.RequireReady()
			require.NoError(t, cluster.GetNode(absent).Stop())
			if isRebuilt {
				cluster.RequireCommit(cluster.ConnectClient(0), client.NewTxn().Add(corrupt.Key, 5))
				require.NoError(t, cluster.GetNode(absent).Destroy())
				require.NoError(t, cluster.GetNode(absent).Restart())
				cluster.RequireReady()
			}
			// A slow node can give every replica of group 1 the same report, so the transfer repeats after a round without a difference.
			committer, lastRoundCount := cluster.ConnectClient(0), -1.0
			cluster.WaitUntil("a difference in group 1", func() bool {
				if roundCount := cluster.GetMetric(twoGroupLayout.GetNode(0, 1), "forestamp_scrub_rounds_total"); roundCount != lastRoundCount {
					lastRoundCount = roundCount
					_, err := cluster.RetryCommit(committer, client.NewTxn().IfAtLeast(corrupt.Key, 500).Add(payee, 1))
					require.NoError(t, err)
				}
				return slices.ContainsFunc(getClusterStatus(cluster).Members, func(member *adminv1.Member) bool {
					return member.Group == 1 && len(member.Status.GetShardMismatches()) > 0
				})
			})
			require.NotRegexp(t, "group 1 is corrupt|n1 is quarantined", strings.Join(getClusterStatus(cluster).Problems, "\n"))
			if isRebuilt {
				output, err := runCommand(cluster, 0, "checksum")
				require.Error(t, err)
				require.Regexp(t, "node r2n1: .* so it does not count", output)
				require.NotRegexp(t, "group 1, .* a majority contradicts it", output)
			}
		})
	}
}

func TestAlteredReplicaIsQuarantinedDuringWritesToSeveralGroups(t *testing.T) {
	cluster, corrupt, payee := startWithTwoGroups(t)
	load, ctx := cluster.NewLoad(), cluster.NewTimeoutContext()
	for _, region := range []int{0, 2} {
		load.StartWorker(region, func() bool {
			_, err := load.Clients[region].Commit(ctx, client.NewTxn().Add("{"+corrupt.Key+"}fee", 1).Add(payee, 1))
			return err == nil
		})
	}
	altered := twoGroupLayout.GetNode(1, 0)
	alterEntry(cluster, cluster.GetNode(altered), corrupt)
	waitForProblem(cluster, "^node r1n0 is quarantined")
	load.WaitForSuccesses(10, 0, 2)
	load.StopWorkers()
}
