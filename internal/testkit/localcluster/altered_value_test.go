package localcluster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/testkit/localcluster/localclustertest"
)

// The disabled scrubber stands for one that has days to go until it reaches the key.
func TestValueThatDiffersOnOneReplicaIsNeverServed(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ScrubRateMiB = 0
	}})
	reader := cluster.ConnectClient(1)
	version, err := reader.Put(cluster.NewTimeoutContext(), "balance", []byte("100"))
	require.NoError(t, err)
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
