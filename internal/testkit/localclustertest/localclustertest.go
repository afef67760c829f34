// Package localclustertest starts local clusters from Go tests and runs recorded
// workloads on them.
package localclustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// buildOnce builds into the checkout's bin directory. The Go tool leaves a
// current binary alone and replaces an old one without disturbing its processes.
var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	directory := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	// The test processes of several packages build concurrently.
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer func() { _ = lock.Close() }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	binary := filepath.Join(directory, "forestamp")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "./cmd/forestamp")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
})

// BuildBinary returns the path of the forestamp binary, built once per test process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildOnce()
	require.NoError(t, err)
	return binary
}

// Start starts a cluster that is closed when the test ends. An unexpected exit
// of a process fails the test, and a failed test prints the logs.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	startStallMonitor()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	_, options.OmitsHostSyncs = t.(*testing.T) // A benchmark syncs.
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := cluster.Err(); err != nil {
			t.Error(err)
		} else if t.Failed() {
			printLogs(t, cluster)
		}
		require.NoError(t, cluster.Close())
	})
	return cluster
}

func printLogs(t testing.TB, cluster *localcluster.Cluster) {
	const maxLogBytes = 3 << 10
	for _, n := range cluster.GetNodes() {
		log, _ := os.ReadFile(n.GetLogFile())
		t.Logf("end of the log of %s:\n%s", n.GetName(), log[max(len(log)-maxLogBytes, 0):])
	}
}
