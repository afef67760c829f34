package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// startWithIdlePipe returns once the command has read most of text, which must exceed a pipe's buffer.
// terminate sends SIGTERM, and returns the command's output.
func startWithIdlePipe(cluster *localclustertest.Cluster, text string, arguments ...string) (terminate func() string) {
	t, output := cluster.T, new(strings.Builder)
	command := exec.CommandContext(cluster.NewTimeoutContext(), localclustertest.BuildBinary(t), arguments...)
	command.Stdout, command.Stderr = output, output
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.WriteString(input, text)
	require.NoError(t, err)
	return func() string {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, command.Wait(), "exit status 1", output.String())
		return output.String()
	}
}

func TestCommandsWithAnIdleInputPipe(t *testing.T) {
	const recordCount = 2000
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
	endpoint, path, c := "--endpoint="+cluster.GetEndpoints(0)[0], filepath.Join(t.TempDir(), "input.csv"), cluster.ConnectClient(0)
	records := []byte("key,value\n")
	for index := range recordCount {
		records = fmt.Appendf(records, "key%d,%s\n", index, strings.Repeat("v", 200))
	}
	require.NoError(t, os.WriteFile(path, fmt.Appendf(records, "last,1234\n"), 0o600))

	terminate := startWithIdlePipe(cluster, string(records)+"last,12", "import", "-", "--checkpoint", path+".checkpoint", endpoint)
	cluster.WaitUntil("the last complete record", func() bool {
		row, err := c.Get(t.Context(), fmt.Sprint("key", recordCount-1))
		return err == nil && row.Version != 0
	})
	requireBinaryOutput(t, exitError, "which another import may hold", "import", path, endpoint)
	require.Contains(t, terminate(), "2000 records written")
	requireBinaryOutput(t, exitRejected, "absent: last", "get", "last", "--timeout=20s", endpoint)
	requireBinaryOutput(t, 0, "Resuming after record 2000(?s:.*)Loaded 2001 records", "import", path, endpoint)

	require.Contains(t, startWithIdlePipe(cluster, string(records), "put", "key", "--file=-", endpoint)(), "terminated")
}

// TestInputFailsIfASignalPrecedesItsEnd runs this test binary once per trial, because a process handles only its first signal.
func TestInputFailsIfASignalPrecedesItsEnd(t *testing.T) {
	const childVariable, trialCount = "FORESTAMP_TEST_SIGNALED_INPUT", 10
	if os.Getenv(childVariable) != "" {
		command := new(cobra.Command)
		command.SetContext(newInterruptContext())
		command.SetIn(signalingReader{})
		_, err := io.ReadAll(openInput(command, "-"))
		require.ErrorContains(t, err, "interrupt")
		return
	}
	for trial := range trialCount {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "trial %d: %s", trial, output)
	}
}

// signalingReader is a pipe whose producer ends by a SIGINT to the process group.
type signalingReader struct{}

func (signalingReader) Read([]byte) (int, error) {
	return 0, cmp.Or(syscall.Kill(os.Getpid(), syscall.SIGINT), io.EOF)
}
