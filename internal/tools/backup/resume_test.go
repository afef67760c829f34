package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
)

// writeRows stores 12 MiB, which a backup at 1 MiB/s divides into several parts.
func writeRows(c *localclustertest.Cluster) map[string]string {
	values, writer := map[string]string{}, c.ConnectClient(0)
	for batch := range 12 {
		transaction := client.NewTxn()
		for index := range 64 {
			key := fmt.Sprintf("%03d/%04d", batch, index)
			values[key] = strings.Repeat(key, 2048)
			transaction.Put(key, []byte(values[key]))
		}
		c.RequireCommit(writer, transaction)
	}
	return values
}

func deleteRows(c *localclustertest.Cluster, values map[string]string) {
	transaction := client.NewTxn()
	for key := range values {
		transaction.Delete(key)
	}
	c.RequireCommit(c.ConnectClient(0), transaction)
}

func startCommand(c *localclustertest.Cluster, arguments ...string) (*exec.Cmd, *bytes.Buffer) {
	var output bytes.Buffer
	command := exec.CommandContext(c.NewTimeoutContext(), localclustertest.BuildBinary(c.T), append(arguments, "--endpoint", c.GetEndpoints(0)[0])...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(c.T, command.Start())
	return command, &output
}

// startSlowBackup returns once the backup has recorded partCount parts.
func startSlowBackup(c *localclustertest.Cluster, directory string, partCount int) (*exec.Cmd, *bytes.Buffer) {
	command, output := startCommand(c, "backup", directory, "--rate-mib-per-s", "1")
	c.WaitUntil("a part", func() bool {
		manifest, _ := os.ReadFile(filepath.Join(directory, "group-0000.json"))
		return bytes.Count(manifest, []byte("sha256")) >= partCount
	})
	return command, output
}

func TestBackupKeepsItsCutThroughCrashesOfTheCommandAndOfItsSource(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, 3, 1), filepath.Join(t.TempDir(), "backup")
	values := writeRows(source)
	command, _ := startSlowBackup(source, directory, 1)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	requireFailure(t, "group 0 is absent or unfinished", source.Cluster, "restore", "--verify-only", directory)
	deleteRows(source, values)

	command, output := startSlowBackup(source, directory, 2)
	require.NoError(t, source.GetNode(0).Crash())
	require.NoError(t, source.GetNode(0).Restart())
	require.NoError(t, command.Wait(), output)
	require.Equal(t, values, readBackup(t, directory))
	manifest, err := backup.ReadManifest(t.Context(), directory)
	require.NoError(t, err)
	parts := manifest.Groups[0].Parts
	require.NotEqual(t, parts[0].Node, parts[len(parts)-1].Node)

	// A restore resumes at any row without the files before it.
	keys := readKeys(t, manifest.ListFiles(directory, 0))
	require.Len(t, keys, len(values))
	require.NoError(t, os.Remove(filepath.Join(directory, "group-0000-000000.rows")))
	for _, skippedCount := range []int64{parts[0].RowCount, parts[0].RowCount + 1, int64(len(keys)) - 1, int64(len(keys))} {
		require.Equal(t, keys[skippedCount:], readKeys(t, manifest.ListFiles(directory, skippedCount)))
	}
}

func readKeys(t *testing.T, files backup.Files) []string {
	reader, keys := files.NewReader(t.Context(), io.Discard), []string{}
	defer reader.Close()
	for {
		record, err := reader.ReadRecord()
		if err == io.EOF {
			return keys
		}
		require.NoError(t, err)
		keys = append(keys, record.Key)
	}
}

func TestBackupWhoseCutIsLostFailsAndMixesNoStates(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, 1, 1), filepath.Join(t.TempDir(), "backup")
	writeRows(source)
	command, output := startSlowBackup(source, directory, 1)
	requireFailure(t, "another backup command may hold", source.Cluster, "backup", directory)
	require.NoError(t, source.GetNode(0).Crash())
	require.NoError(t, source.GetNode(0).Restart())
	require.Error(t, command.Wait())
	require.Contains(t, output.String(), "start a new backup")
	source.RequireReady()
	requireFailure(t, "start a new backup", source.Cluster, "backup", directory)
}

func TestHostsDivideBackupAndRestoreByGroup(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1, 3), startCluster(t, 1, 2)
	values, id := writeRows(source), newRequestID(time.Hour)
	require.NoError(t, incrementCounter(source, id))
	values[counterKey] = "1"
	requireFailure(t, "--groups needs the --slot", source.Cluster, "backup", t.TempDir(), "--groups", "0")
	requireFailure(t, "no node holds the state", source.Cluster, "backup", t.TempDir(), "--slot", "2")
	slot, err := runCommand(t, source.Cluster, "backup", "--prepare")
	require.NoError(t, err, slot)
	deleteRows(source, values)

	merged, directories := t.TempDir(), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for group, directory := range directories {
		requireSuccess(t, source.Cluster, "backup", directory, "--slot", strings.TrimSpace(slot), "--groups", fmt.Sprint(group))
		require.NoError(t, os.CopyFS(merged, os.DirFS(directory)))
	}
	require.Equal(t, values, readBackup(t, merged))
	source.WaitUntil("the release of the cut", func() bool {
		output, _ := runCommand(t, source.Cluster, "backup", t.TempDir(), "--slot", strings.TrimSpace(slot))
		return strings.Contains(output, "no node holds the state")
	})

	requireFailure(t, "group 1 is absent or unfinished", target.Cluster, "restore", directories[0])
	command, output := startCommand(target, "restore", directories[0], "--groups", "0")
	requireSuccess(t, target.Cluster, "restore", directories[1], "--groups", "1")
	require.NoError(t, command.Wait(), output)
	requireRefusals(target)
	requireFailure(t, "2 of its 3 groups are loaded", target.Cluster, "status")
	requireSuccess(t, target.Cluster, "restore", merged, "--groups", "1-2")
	requireExpired(target, id)
	copied := t.TempDir()
	requireSuccess(t, target.Cluster, "backup", copied)
	require.Equal(t, values, readBackup(t, copied))
}
