package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// runBinary runs the built binary and returns its combined output and exit code.
func runBinary(t *testing.T, arguments ...string) (string, int) {
	command := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), arguments...)
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, err)
	return string(output), command.ProcessState.ExitCode()
}

func requireBinaryOutput(t *testing.T, expectedCode int, expectedPattern string, arguments ...string) {
	t.Helper()
	output, code := runBinary(t, arguments...)
	require.Regexp(t, expectedPattern, output)
	require.Equal(t, expectedCode, code, output)
}

// waitUntilServersAnswer must precede init, which waits only 10 s for the syncs of their new data directories.
func waitUntilServersAnswer(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	nodes, err := admin.DialCluster("", admin.ListMembers(cluster.GetConfig()), nil)
	require.NoError(t, err)
	defer nodes.Close()
	ctx, cancel := context.WithTimeout(t.Context(), localclustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, nodes.WaitUntilRunning(ctx))
}

func TestOperatorRunsProductionServers(t *testing.T) {
	// The local cluster only provides the cluster file and reserves the ports.
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 3, GroupCount: 1, SkipInit: true})
	file, endpoint := cluster.GetClusterFile(), "--endpoint="+cluster.GetEndpoints(0)[0]
	listArguments := func(name string, node *localcluster.Node) []string {
		return []string{"server", "--config", file, "--node", name, "--data-dir", node.GetDataDirectory()}
	}
	var servers []*exec.Cmd
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Destroy())
		server := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), listArguments(node.GetName(), node)...)
		server.Stderr = new(bytes.Buffer)
		require.NoError(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() })
		servers = append(servers, server)
	}

	waitUntilServersAnswer(t, cluster)
	content, err := os.ReadFile(file)
	require.NoError(t, err)
	otherFile := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(otherFile, bytes.Replace(content, []byte("shard_count = 4000"), []byte("shard_count = 40"), 1), 0o600))
	requireBinaryOutput(t, 1, `init changed nothing(?s:.*)node r2n0 .*shard_count is 4000`, "init", "--config", otherFile)
	requireBinaryOutput(t, 1, "belongs to no cluster yet: run `forestamp init`", "status", endpoint)
	requireBinaryOutput(t, 0, "is ready: 3 regions, 1 group, 4000 shards", "init", "--config", file)
	requireBinaryOutput(t, 1, "already belongs to cluster", "init", "--config", file)

	requireBinaryOutput(t, 0, "", "put", endpoint, "key", "value")
	requireBinaryOutput(t, 0, `r2n0 +r2 +0 +healthy(?s:.*)All nodes and links are healthy`, "status", endpoint, "--wait=1m")
	requireBinaryOutput(t, 0, "The replicas of every group are equal at slot", "checksum", endpoint)
	requireBinaryOutput(t, 0, "Node r1n0 is drained", "drain", endpoint, "r1n0", "--wait=1m")
	require.EventuallyWithT(t, func(collector *assert.CollectT) { // A loaded host can add a slow node or a broken link.
		output, code := runBinary(t, "status", endpoint, "--json", "--allow-slow")
		assert.Contains(collector, output, `"problems":["node r1n0 is draining"]`)
		assert.Equal(collector, 1, code)
	}, time.Minute, 100*time.Millisecond)
	requireBinaryOutput(t, 0, "Node r1n0 admits requests", "drain", endpoint, "r1n0", "--cancel")
	requireBinaryOutput(t, 0, "value", "get", "--endpoint", cluster.GetEndpoints(1)[0], "key")
	requireBinaryOutput(t, 1, `^forestamp: lock data directory \S+: another process is using it\s*$`, listArguments("r0n0", cluster.GetNode(0))...)

	for _, server := range servers {
		require.NoError(t, server.Process.Signal(syscall.SIGTERM))
		require.NoError(t, server.Wait(), server.Stderr)
		require.Contains(t, fmt.Sprint(server.Stderr), `"msg":"server stopped"`)
	}
	requireBinaryOutput(t, 1, `expected node "r0n0", but this process is node "r1n0"`, listArguments("r1n0", cluster.GetNode(0))...)
	requireBinaryOutput(t, 1, "use `forestamp server`", localcluster.ChildCommand)
}

func TestDevRunsItsPrintedTradeAndStopsOnInterrupt(t *testing.T) {
	temporaryDirectory := t.TempDir()
	dev := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "dev", "--port=0")
	dev.Env, dev.Stderr = append(os.Environ(), "TMPDIR="+temporaryDirectory), new(bytes.Buffer)
	output, err := dev.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dev.Start())
	var script, endpoint string
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "Ctrl-C"); {
		if strings.HasPrefix(lines.Text(), "  ") {
			script += lines.Text() + "\n"
		}
		if _, address, ok := strings.Cut(lines.Text(), "FORESTAMP_ENDPOINT="); ok {
			endpoint = address
		}
	}
	transcript, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, string(transcript))
	require.Contains(t, string(transcript), "{alice}/balance\t70\n{alice}/item/7\tsword\n")

	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait(), dev.Stderr)
	_, err = net.Dial("tcp", endpoint)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	remaining, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
