package main

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestArchiverRepeatsItsFirstRequestWithFullLogSocket(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over 5 s")
	}
	const requestsBeforeWarning = 6
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
	var requestCount atomic.Int64
	storage := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer storage.Close()
	command := exec.CommandContext(cluster.NewTimeoutContext(), localclustertest.BuildBinary(t), "archive", "run", "s3://backups/archive", "--endpoint", cluster.GetEndpoints(0)[0])
	command.Env = []string{"AWS_ENDPOINT_URL_S3=" + storage.URL, "AWS_REGION=region", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret", "AWS_EC2_METADATA_DISABLED=true"}
	command.Stderr = openFullSocket(t)
	require.NoError(t, command.Start())
	cluster.WaitUntil("a request after the warning", func() bool { return requestCount.Load() > requestsBeforeWarning })
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}
