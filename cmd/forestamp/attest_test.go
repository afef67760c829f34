package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func waitForAttestationRequest(cluster *localclustertest.Cluster, id topology.NodeID, command string) {
	cluster.WaitUntil("the advice in the log", func() bool { return strings.Contains(cluster.ReadLog(id), command) })
	require.EqualValues(cluster.T, 1, cluster.GetMetric(id, "forestamp_needs_attestation"))
	requireBinaryOutput(cluster.T, 1, "Problem: group 0 .* waits for an operator: .*reconnect it.*"+command, "status", "--endpoint", cluster.GetEndpoints(0)[0])
}

func TestGroupWithAnEmptyDiskResumesAfterAPowerLossOnceItIsAttested(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskFaults: true})
	endpoint := "--endpoint=" + cluster.GetEndpoints(0)[0]
	cluster.RequireCommit(cluster.ConnectClient(2), client.NewTxn().Put("key", []byte("value")))
	requireBinaryOutput(t, 0, "Node r2n0 has a complete data directory, and needs no attestation", "attest", endpoint, "r2n0")
	requireBinaryOutput(t, 1, `no node with name "r9n0"`, "attest", endpoint, "r9n0")
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Crash())
	}
	require.NoError(t, cluster.GetNode(2).Destroy())
	require.NoError(t, cluster.GetNode(0).Restart())
	require.NoError(t, cluster.GetNode(2).Restart())
	cluster.WaitUntil("both nodes to listen", func() bool {
		output, _ := runBinary(t, "status", endpoint)
		return regexp.MustCompile(`r2n0 +r2 +0 +rebuilding`).MatchString(output)
	})
	requireBinaryOutput(t, 1, "node r2n0 .*has heard neither a majority", "attest", endpoint, "r2n0", "--timeout=5s")
	require.NoError(t, cluster.GetNode(1).Restart())
	waitForAttestationRequest(cluster, 2, "`forestamp attest r2n0`")

	// A call that was delayed from before the restart of the node has no effect.
	adminClient, err := admin.Dial(cluster.GetEndpoints(2)[0], nil)
	require.NoError(t, err)
	defer adminClient.Close()
	earlier, err := adminClient.GetNodeStatus(t.Context(), &adminv1.GetNodeStatusRequest{})
	require.NoError(t, err)
	require.NoError(t, cluster.GetNode(2).Crash())
	require.NoError(t, cluster.GetNode(2).Restart())
	cluster.WaitUntil("the next process", func() bool {
		current, err := adminClient.GetNodeStatus(t.Context(), &adminv1.GetNodeStatusRequest{})
		return err == nil && current.Membership.NeedsAttestation
	})
	_, err = adminClient.Attest(t.Context(), &adminv1.AttestRequest{Incarnation: earlier.Membership.Incarnation, Owner: earlier.Membership.Owner})
	require.Equal(t, codes.Aborted, status.Code(err), err)
	require.Zero(t, cluster.GetMetric(0, "forestamp_voting"))

	requireBinaryOutput(t, 0, "Node r2n0 is attested", "attest", endpoint, "r2n0")
	require.Contains(t, cluster.ReadLog(2), "an operator has attested")
	cluster.RequireReady()
	require.Zero(t, cluster.GetMetric(2, "forestamp_needs_attestation"))
	require.Equal(t, "value", string(cluster.RequireCommit(cluster.ConnectClient(2), client.NewTxn().Get("key")).Operations[0].Value))
}

func TestAttestationWithoutAMajorityOfCompleteDisksMustAcceptDataLoss(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	endpoint := "--endpoint=" + cluster.GetEndpoints(0)[0]
	oldData, err := cluster.GetNode(1).CopyData()
	require.NoError(t, err)
	require.NoError(t, cluster.GetNode(1).Crash())
	require.NoError(t, cluster.GetNode(1).Restart()) // Its claim will retire the copy.
	cluster.RequireReady()
	require.NoError(t, cluster.GetNode(1).Rollback(oldData))
	require.NoError(t, cluster.GetNode(2).Destroy())
	require.NoError(t, cluster.GetNode(1).Restart())
	require.NoError(t, cluster.GetNode(2).Restart())
	waitForAttestationRequest(cluster, 1, "`forestamp attest r1n0 --accept-data-loss`")
	require.Contains(t, cluster.ReadLog(1), "another data directory of this node has taken over")
	for _, name := range []string{"r1n0", "r2n0"} {
		requireBinaryOutput(t, 1, "fewer than a majority .* pass --accept-data-loss", "attest", endpoint, name)
		requireBinaryOutput(t, 0, "Node "+name+" is attested", "attest", endpoint, name, "--accept-data-loss")
	}
	cluster.RequireReady()
}

func TestStatusNamesAMajorityOfEmptyDisks(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	for _, node := range cluster.GetNodes()[1:] {
		require.NoError(t, node.Destroy())
	}
	for _, node := range cluster.GetNodes()[1:] {
		require.NoError(t, node.Restart())
	}
	cluster.WaitUntil("the advice in the status", func() bool {
		output, _ := runBinary(t, "status", "--endpoint", cluster.GetEndpoints(0)[0])
		return strings.Contains(output, "Problem: group 0 cannot resume, because the data directories of r1n0, r2n0 are empty: reconnect")
	})
}
