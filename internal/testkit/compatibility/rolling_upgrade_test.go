package compatibility

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/testkit/mutation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	currentVersion, laterVersion = wire.MaxVersion, wire.MaxVersion + 1
	// The later release has a feature: requests that write this key.
	laterFeatureKey = "later-feature"
)

// A process of the later release logs each of these once, when it first decodes such data in laterVersion.
var laterDataMarkers = []string{"later frame", "later log chunk", "later record"}

// buildLaterRelease returns an executable that also supports laterVersion. Its frames and log chunks of that version encode the time otherwise.
func buildLaterRelease(t *testing.T) string {
	const directory = "internal/format/wire/"
	insertAfter := func(file, text, addition string) mutation.Edit {
		return mutation.Edit{File: directory + file, Old: text, New: text + addition}
	}
	logDecoding := func(index int) string {
		return fmt.Sprintf("\nif len(data) > 0 && data[0] == MaxVersion { markers[%d].Do(func() { println(%q) }) }", index, laterDataMarkers[index])
	}
	const restoreTime = "\nif len(data) >= frameHeaderBytes && data[0] == MaxVersion { data = slices.Clone(data); data[8] ^= 0x40 }"
	return mutation.BuildExecutable(t, "./cmd/forestamp", []mutation.Edit{
		{File: directory + "version.go", Old: fmt.Sprint("MaxVersion = ", currentVersion), New: fmt.Sprint("MaxVersion = ", laterVersion)},
		insertAfter("version.go", "package wire\n", "import \"sync\"\n"),
		{File: directory + "version.go", Old: "// A version covers", New: "var markers [3]sync.Once\n\n// A version covers"},
		insertAfter("frame.go", "codec.Fixed64(&header, &sendTime)", "\nif data[0] == MaxVersion { data[8] ^= 0x40 }"),
		insertAfter("frame.go", "c, frame := &d.coder, &d.frame", logDecoding(0)+restoreTime),
		insertAfter("legacy.go", "\tversion, err := getFormatVersion(data)", logDecoding(1)+restoreTime),
		insertAfter("record_encoding.go", "d := recordDecoder{Coder: codec.NewDecoder(data[1:])}", logDecoding(2)),
		{File: "internal/txn/version.go", Old: "GetRequiredVersion() int {", New: fmt.Sprintf(
			"GetRequiredVersion() int {\nif len(r.Operations) > 0 && r.Operations[0].Key == %q { return %d }\n", laterFeatureKey, laterVersion)},
		{File: "internal/server/config/version.go", Old: "return info.Main.Version", New: `return info.Main.Version + "+later"`},
	})
}

// upgradeTest is a cluster under a load of payments, of which none may fail.
type upgradeTest struct {
	*localclustertest.Load
	currentBinary, laterBinary string
}

func (u *upgradeTest) startPayments() {
	const workersPerRegion = 8
	var firstFailure sync.Once
	for region, regionClient := range u.Clients {
		for range workersPerRegion {
			u.StartWorker(region, func() bool {
				payment := newPayment()
				_, err := u.RecordCall(payment, func() (*client.Result, error) { return regionClient.Commit(context.Background(), payment) })
				if err != nil {
					firstFailure.Do(func() { u.T.Errorf("a call in region %d failed: %v", region, err) })
				}
				return err == nil
			})
		}
	}
}

// restartNodes restarts nodes at the same time, while the others commit.
func (u *upgradeTest) restartNodes(binary string, nodes ...topology.NodeID) {
	u.T.Helper()
	var stops sync.WaitGroup
	for _, id := range nodes {
		stops.Go(func() { assert.NoError(u.T, u.GetNode(id).Stop()) })
	}
	stops.Wait()
	u.WaitForSuccesses(20)
	for _, id := range nodes {
		u.GetNode(id).SetBinary(binary)
		require.NoError(u.T, u.GetNode(id).Restart())
	}
	u.RequireReady()
}

// rollNodes makes steps of a rolling restart. Each restarts one replica of each group in different regions.
func (u *upgradeTest) rollNodes(binary string, steps ...int) {
	u.T.Helper()
	layout := u.GetLayout()
	for _, step := range steps {
		u.restartNodes(binary, layout.GetNode(step, 0), layout.GetNode((step+1)%layout.RegionCount, 1))
	}
}

func (u *upgradeTest) runCommand(binary string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(u.NewTimeoutContext(), binary, arguments...).CombinedOutput()
	return string(output), err
}

func (u *upgradeTest) requireOutput(isSuccess bool, expected string, arguments ...string) {
	u.T.Helper()
	output, err := u.runCommand(u.currentBinary, append(arguments, "--endpoint", u.GetEndpoints(0)[0])...)
	require.Equal(u.T, isSuccess, err == nil, output)
	require.Contains(u.T, output, expected)
}

func (u *upgradeTest) useLaterFeature(id topology.NodeID) error {
	nodeClient, err := client.New(client.Options{Endpoints: []string{u.GetConfig().Nodes[id].ClientAddress}})
	require.NoError(u.T, err)
	defer nodeClient.Close()
	_, err = nodeClient.Put(u.NewTimeoutContext(), laterFeatureKey, nil)
	return err
}

func (u *upgradeTest) readLogs() (logs string) {
	for id := range u.GetNodes() {
		logs += u.ReadLog(topology.NodeID(id))
	}
	return logs
}

// requireCurrentReleaseRefused runs the current release on dataDirectory as node id, which must be stopped.
func (u *upgradeTest) requireCurrentReleaseRefused(id topology.NodeID, dataDirectory, expected string) {
	u.T.Helper()
	output, err := u.runCommand(u.currentBinary, "server", "--config", u.GetClusterFile(), "--node", u.GetNode(id).GetName(), "--data-dir", dataDirectory)
	exit, isExit := errors.AsType[*exec.ExitError](err)
	require.True(u.T, isExit && exit.ExitCode() == 1, "%v\n%s", err, output)
	require.Contains(u.T, output, expected)
}

func TestRollingUpgradeAndRollbackFailNoCall(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	u := &upgradeTest{laterBinary: buildLaterRelease(t), currentBinary: localclustertest.BuildBinary(t), Load: cluster.NewLoad()}
	output, err := u.runCommand(u.laterBinary, "--version")
	require.NoError(t, err, output)
	require.Contains(t, output, fmt.Sprintf("versions %d to %d", wire.MinVersion, laterVersion))
	u.startPayments()
	u.requireOutput(true, fmt.Sprintf("Version %d is already active", currentVersion), "upgrade", "finalize")

	u.rollNodes(u.laterBinary, 0, 1)
	u.requireOutput(true, "needs the later release running on r2n0, r0n1", "upgrade", "status")
	u.requireOutput(false, fmt.Sprintf("node r2n0 supports versions up to %d, expected %d", currentVersion, laterVersion), "upgrade", "finalize")
	u.rollNodes(u.laterBinary, 2)
	require.ErrorContains(t, u.useLaterFeature(0), fmt.Sprintf("the request needs version %d", laterVersion))
	u.rollNodes(u.currentBinary, 0, 1, 2)
	require.NoError(t, u.CompareChecksums(u.NewTimeoutContext()))
	u.rollNodes(u.laterBinary, 2, 1, 0)
	u.requireOutput(true, "(devel)+later", "status", "--allow-slow", "--wait=2m")
	u.requireOutput(true, "can roll back until `forestamp upgrade finalize`", "status", "--allow-slow", "--wait=2m")

	require.NoError(t, u.GetNode(1).Stop())
	u.requireOutput(false, "node r1n0 does not answer", "upgrade", "finalize")
	// The earlier release takes over a directory that the later one has created and rebuilt.
	require.NoError(t, u.GetNode(1).Destroy())
	for _, binary := range []string{u.laterBinary, u.currentBinary, u.laterBinary} {
		u.restartNodes(binary, 1)
	}
	for _, marker := range laterDataMarkers {
		require.NotContains(t, u.readLogs(), marker)
	}

	u.requireOutput(true, fmt.Sprintf("Version %d is active; it was %d", laterVersion, currentVersion), "upgrade", "finalize")
	for id := range u.GetNodes() {
		require.NoError(t, u.useLaterFeature(topology.NodeID(id)))
	}
	u.WaitForSuccesses(100)
	require.NoError(t, u.CompareChecksums(u.NewTimeoutContext()))
	u.requireOutput(true, fmt.Sprintf("The active version is %d.\n", laterVersion), "upgrade", "status")

	node, refusal := u.GetNode(1), fmt.Sprintf("the cluster's active version is %d, but this release supports only", laterVersion)
	require.NoError(t, node.Stop())
	u.requireCurrentReleaseRefused(1, node.GetDataDirectory(), refusal)
	u.requireCurrentReleaseRefused(1, t.TempDir(), refusal)
	copyDirectory := t.TempDir()
	require.NoError(t, errors.Join(os.CopyFS(copyDirectory, os.DirFS(node.GetDataDirectory())), os.Remove(filepath.Join(copyDirectory, disk.VersionFileName))))
	u.requireCurrentReleaseRefused(1, copyDirectory, fmt.Sprintf("read store metadata: format version is %d", laterVersion))
	u.restartNodes(u.laterBinary, 1)
	for _, marker := range laterDataMarkers {
		require.True(t, strings.Contains(u.readLogs(), marker), "no node has decoded a %s", marker)
	}

	require.NoError(t, u.CompareChecksums(u.NewTimeoutContext()))
	u.StopWorkers()
	u.CheckHistory()

	newCluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 2, Binary: u.laterBinary})
	output, err = u.runCommand(u.laterBinary, "upgrade", "status", "--endpoint", newCluster.GetEndpoints(0)[0])
	require.NoError(t, err, output)
	require.Contains(t, output, fmt.Sprintf("The active version is %d.\n", laterVersion), "a new cluster needs no finalize")
}
