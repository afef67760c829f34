package archivetest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

// findFreePorts returns distinct ports below the ephemeral range, so no connection takes one before the server does.
func findFreePorts(count int) (ports []int) {
	for port := 10_000 + rand.IntN(20_000); len(ports) < count; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil && listener.Close() == nil {
			ports = append(ports, port)
		}
	}
	return ports
}

// startObjectServer runs SeaweedFS with the bucket "backups", and directs the fixture's commands to it.
func (f *fixture) startObjectServer() *os.Process {
	directory, ports := f.T.TempDir(), findFreePorts(8)
	address := fmt.Sprint("127.0.0.1:", ports[0])
	const accessKey, secretKey = "forestamp", "forestamp-secret"
	require.NoError(f.T, os.WriteFile(filepath.Join(directory, "s3.json"), fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, secretKey), 0o600))
	command := exec.CommandContext(f.T.Context(), "weed", "server", "-dir=.", "-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=256",
		"-volume.max=100", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-s3.config=s3.json")
	for index, component := range []string{"s3", "master", "volume", "filer"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", component, ports[2*index]), fmt.Sprintf("-%s.port.grpc=%d", component, ports[2*index+1]))
	}
	log, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(f.T, err)
	command.Dir, command.Env, command.Stderr = directory, []string{"TMPDIR=" + directory, "HOME=" + directory, "AWS_EC2_METADATA_DISABLED=true"}, log
	require.NoError(f.T, command.Start())
	f.T.Cleanup(func() {
		_ = command.Wait() // The test's context has killed it.
		if content, _ := os.ReadFile(log.Name()); log.Close() == nil && f.T.Failed() {
			f.T.Logf("end of the log of the object server:\n%s", content[max(len(content)-3000, 0):])
		}
	})
	storage, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(f.T, err)
	f.WaitUntil("the object server", func() bool {
		_ = storage.MakeBucket(f.T.Context(), "backups", minio.MakeBucketOptions{}) // The write needs the bucket.
		_, err := storage.PutObject(f.T.Context(), "backups", "probe", strings.NewReader("a"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	f.location, f.environment = "s3://backups/my cluster/", []string{"AWS_ENDPOINT_URL_S3=http://" + address, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey}
	return command.Process
}

// checkLargeFiles covers uploads in several parts, and one whose source fails with an error that the library takes for its end.
func (f *fixture) checkLargeFiles() {
	f.T.Helper()
	command := exec.CommandContext(f.NewTimeoutContext(), os.Args[0], "-test.run", "^TestLargeFilesInObjectStorage$", "-test.v")
	command.Env = append([]string{"FORESTAMP_TEST_BUCKET=s3://backups", "AWS_EC2_METADATA_DISABLED=true"}, f.environment...)
	output, err := command.CombinedOutput()
	require.NoError(f.T, err, "%s", output)
	require.Contains(f.T, string(output), "--- PASS")
}

// TestLargeFilesInObjectStorage runs in a process of its own, because the storage is selected by the environment.
func TestLargeFilesInObjectStorage(t *testing.T) {
	directory := os.Getenv("FORESTAMP_TEST_BUCKET")
	if directory == "" {
		t.Skip("TestArchiveAndBackupInObjectStorage runs it")
	}
	data, directory := make([]byte, 17<<20), objectstore.JoinPath(directory, "large")
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	require.NoError(t, objectstore.WriteFile(t.Context(), directory+"/file", data))
	for name, expected := range map[string]error{"stream": nil, "truncated": io.ErrUnexpectedEOF} {
		require.Equal(t, expected, objectstore.StreamFile(t.Context(), directory+"/"+name, func(file io.Writer) error {
			_, err := file.Write(data)
			return cmp.Or(err, expected)
		}))
	}
	names, err := objectstore.ListNames(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, []string{"file", "stream"}, names)
	for _, name := range names {
		content, err := objectstore.ReadFile(t.Context(), directory+"/"+name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, content))
	}
}

func TestArchiveAndBackupInObjectStorage(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("weed, from SeaweedFS, is not installed")
	}
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2}))
	server := f.startObjectServer()
	f.requireFailure("bucket does not exist", "archive", "run", "s3://absent/x")
	f.requireFailure("neither empty nor an archive", "archive", "run", "s3://backups")
	f.requireFailure("is not a complete backup", "restore", "s3://backups/absent")
	f.checkLargeFiles()
	load := f.NewLoad()
	model := startTrades(load)
	first, second := f.startArchiver(0, "--base-interval", "2s"), f.startArchiver(1, "--base-interval", "2s")
	start := f.waitUntilRestorable(time.Time{})
	second.killProcess()

	require.NoError(t, server.Signal(syscall.SIGSTOP))
	f.WaitUntil("the lag to grow", func() bool { return first.getMetric("forestamp_archive_lag_seconds") > 4 })
	require.NoError(t, server.Signal(syscall.SIGCONT))
	load.StopWorkers()
	trades := model.listTrades()
	last := trades[len(trades)-1].result.Position
	require.False(t, f.waitUntilRestorable(last.GetCommitTime()).After(start), "the archive has a gap")
	rules, err := os.ReadFile("../../../deploy/archive_alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`forestamp_\w+`).FindAllString(string(rules), -1) {
		first.getMetric(name)
	}
	f.requireRestoredTrades(t, last.String(), 1, trades)

	pruner := f.startArchiver(1, "--base-interval", "2s", "--retain", "1s")
	f.WaitUntil("the pruning of the first base", func() bool {
		time.Sleep(200 * time.Millisecond)
		output, _ := f.runCommand("restore", f.location, "--at", start.Format(time.RFC3339Nano), "--verify-only")
		return strings.Contains(output, "no complete base precedes it")
	})
	first.killProcess()
	last = f.RequireCommit(load.Clients[0], client.NewTxn().Delete("absent")).Position
	require.True(t, f.waitUntilRestorable(last.GetCommitTime()).After(start))
	pruner.killProcess()

	f.requireSuccess("backup", "s3://backups/single")
	require.Equal(t, computeRows(trades), f.exportRows("--backup", "s3://backups/single"))
	f.environment = append(f.environment, "AWS_SECRET_ACCESS_KEY=wrong")
	f.requireFailure("signature", "archive", "status", f.location)
}
