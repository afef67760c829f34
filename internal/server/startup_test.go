package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

// blockingFS keeps storage.Open from returning, as a long migration does.
type blockingFS struct {
	vfs.FS
	blocked  chan struct{}
	released <-chan struct{}
}

func (f blockingFS) Lock(string) (io.Closer, error) {
	close(f.blocked)
	<-f.released
	return nil, errors.New("the test has ended")
}

// newStartupOptions also returns the URL of the node's http_address.
func newStartupOptions(t *testing.T, fileSystem vfs.FS) (Options, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options := Options{
		ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), NodeName: "a0", DataDirectory: "/data", FS: fileSystem, Logger: slog.New(slog.DiscardHandler),
	}
	require.NoError(t, os.WriteFile(options.ClusterFile, fmt.Appendf(nil, `regions = ["a"]
node = [{name = "a0", region = "a", group = 0, peer_address = "127.0.0.1:1", client_address = "127.0.0.1:2", http_address = "%s"}]`, listener.Addr()), 0o600))
	require.NoError(t, listener.Close())
	return options, "http://" + listener.Addr().String()
}

func TestStartingServerIsLiveAndStops(t *testing.T) {
	fileSystem := blockingFS{vfs.NewMem(), make(chan struct{}), t.Context().Done()}
	options, url := newStartupOptions(t, fileSystem)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stopped := make(chan error, 1)
	go func() { stopped <- RunProcess(ctx, options) }()
	select {
	case err := <-stopped:
		t.Fatalf("the server stopped before it opened storage: %v", err)
	case <-fileSystem.blocked:
	}
	for path, expectedStatus := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, path)
	}
	for headerBytes, expectedBody := range map[int]string{7 << 10: `"outcome":\s*"NOT_COMMITTED"`, 20 << 10: "431"} {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/commit", nil)
		require.NoError(t, err)
		request.Header.Set("Cookie", strings.Repeat("c", headerBytes))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Regexp(t, expectedBody, string(body))
	}
	cancel()
	require.NoError(t, <-stopped)
}

func TestStartWithoutAReserveReportsTheFullDiskAndStops(t *testing.T) {
	fileSystem, err := faultfs.NewLimited(vfs.NewMem(), "/data", 4<<10)
	require.NoError(t, err)
	options, url := newStartupOptions(t, fileSystem)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stopped := make(chan error, 1)
	go func() { stopped <- RunProcess(ctx, options) }()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, "starting: the disk is full\n", string(body))
	}, 30*time.Second, 50*time.Millisecond)
	cancel()
	require.NoError(t, <-stopped)
}

func TestBudgetThatCannotBeMappedIsAnErrorThatNamesIt(t *testing.T) {
	cluster := hosttest.NewCluster()
	cluster.MemoryBudgetMiB = 1 << 40 // It exceeds the address space, whatever the kernel's overcommit policy.
	s := newServer(Options{DataDirectory: "/data", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}, cluster, 0)
	require.ErrorContains(t, s.openStorage(cluster), "memory_budget_mib is 1099511627776")
}
