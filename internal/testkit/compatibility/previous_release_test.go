package compatibility

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestRollingUpgradeFromThePreviousReleaseAndRollbackFailNoCall(t *testing.T) {
	previousBinary := os.Getenv("FORESTAMP_PREVIOUS_RELEASE")
	if previousBinary == "" {
		t.Skip("FORESTAMP_PREVIOUS_RELEASE does not name an executable of the previous release; .ci/run builds one")
	}
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, Binary: previousBinary})
	u := &upgradeTest{currentBinary: localclustertest.BuildBinary(t), Load: cluster.NewLoad()}
	u.startPayments()

	u.rollNodes(u.currentBinary, 0, 1)
	u.requireOutput(false, fmt.Sprintf("supports versions up to %d, expected %d", wire.MinVersion, wire.MaxVersion), "upgrade", "finalize")
	// Each release rebuilds a replica from the snapshots of both, and the other one takes that directory over.
	for _, binaries := range [][]string{{u.currentBinary, previousBinary}, {previousBinary, u.currentBinary}} {
		require.NoError(t, u.GetNode(1).Destroy())
		for _, binary := range binaries {
			u.restartNodes(binary, 1)
		}
	}
	u.rollNodes(u.currentBinary, 2)
	require.NoError(t, u.CompareChecksums(u.NewTimeoutContext()))
	u.rollNodes(previousBinary, 0, 1, 2)
	require.NoError(t, u.CompareChecksums(u.NewTimeoutContext()))

	u.rollNodes(u.currentBinary, 2, 1, 0)
	u.requireOutput(true, fmt.Sprintf("Version %d is active; it was %d", wire.MaxVersion, wire.MinVersion), "upgrade", "finalize")
	u.WaitForSuccesses(100)
	u.rollNodes(u.currentBinary, 0)
	require.NoError(t, u.CompareChecksums(u.NewTimeoutContext()))
	u.StopWorkers()
	u.CheckHistory()
}
