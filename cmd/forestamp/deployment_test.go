package main

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// startServerOnOtherAddresses runs node name of cluster on three further reserved ports, which it returns.
func startServerOnOtherAddresses(t *testing.T, cluster *localcluster.Cluster, name string) config.Node {
	reservation := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1, SkipInit: true})
	require.NoError(t, reservation.GetNode(0).Destroy())
	local := reservation.GetConfig().Nodes[0]
	server := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "server", "--config", cluster.GetClusterFile(), "--node", name,
		"--data-dir", t.TempDir(), "--listen-peer", local.PeerAddress, "--listen-client", local.ClientAddress, "--listen-http", local.HTTPAddress)
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return local
}

// translateAddress forwards the connections to advertised to local.
func translateAddress(t *testing.T, advertised, local string) {
	listener, err := net.Listen("tcp", advertised)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for {
			outer, err := listener.Accept()
			if err != nil {
				return
			}
			if inner, err := net.Dial("tcp", local); err != nil {
				_ = outer.Close()
			} else {
				go copyAndClose(inner, outer)
				go copyAndClose(outer, inner)
			}
		}
	}()
}

func TestNodesServeBehindAddressTranslation(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, SkipInit: true})
	for id, advertised := range cluster.GetConfig().Nodes {
		require.NoError(t, cluster.GetNodes()[id].Destroy())
		local := startServerOnOtherAddresses(t, cluster.Cluster, advertised.Name)
		translateAddress(t, advertised.PeerAddress, local.PeerAddress)
		translateAddress(t, advertised.ClientAddress, local.ClientAddress)
		translateAddress(t, advertised.HTTPAddress, local.HTTPAddress)
	}
	waitUntilServersAnswer(t, cluster.Cluster)
	requireBinaryOutput(t, 0, "is ready", "init", "--config", cluster.GetClusterFile())
	requireBinaryOutput(t, 0, "", "put", "--endpoint", cluster.GetEndpoints(0)[0], "key", "value")
	requireBinaryOutput(t, 0, "value", "get", "--endpoint", cluster.GetEndpoints(2)[0], "key")
	statusCode, _ := cluster.GetPage(1, nil, "/healthz")
	require.Equal(t, http.StatusOK, statusCode)
}

func TestPeersLogTwoLiveProcessesOfOneNode(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	require.NoError(t, cluster.GetNode(1).Crash())
	require.NoError(t, cluster.GetNode(1).Restart())
	startServerOnOtherAddresses(t, cluster.Cluster, "r2n0")
	cluster.WaitUntil("the log record", func() bool { return strings.Contains(cluster.ReadLog(0), "two live processes") })
	require.Regexp(t, `two live processes .*"peer":"r2n0".*"remote_addresses":\["127.0.0.1:\d+","127.0.0.1:\d+"\]`, cluster.ReadLog(0))
	require.NotRegexp(t, `two live processes .*"peer":"r1n0"`, cluster.ReadLog(0), "a restart is no duplicate")
}

func TestGRPCHealthFollowsReadiness(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1, TLS: true})
	connection, err := grpc.NewClient(cluster.GetEndpoints(0)[0], grpc.WithTransportCredentials(credentials.NewTLS(cluster.GetClientTLSConfig())))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	ctx, health := cluster.NewTimeoutContext(), healthv1.NewHealthClient(connection)
	waitForStatus := func(service string, expected healthv1.HealthCheckResponse_ServingStatus) {
		cluster.WaitUntil(expected.String(), func() bool {
			response, err := health.Check(ctx, &healthv1.HealthCheckRequest{Service: service})
			require.NoError(t, err)
			return response.Status == expected
		})
	}
	waitForStatus("", healthv1.HealthCheckResponse_SERVING)
	watch, err := health.Watch(ctx, &healthv1.HealthCheckRequest{})
	require.NoError(t, err)
	requireUpdate := func(expected healthv1.HealthCheckResponse_ServingStatus) {
		response, err := watch.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.Status)
	}
	requireUpdate(healthv1.HealthCheckResponse_SERVING)

	_, err = adminv1.NewAdminClient(connection).Drain(ctx, &adminv1.DrainRequest{})
	require.NoError(t, err)
	requireUpdate(healthv1.HealthCheckResponse_NOT_SERVING)
	waitForStatus("forestamp.v1.Forestamp", healthv1.HealthCheckResponse_NOT_SERVING)
	waitForStatus("liveness", healthv1.HealthCheckResponse_SERVING)

	require.NoError(t, cluster.GetNode(0).Stop())
	_, err = watch.Recv()
	require.Equal(t, codes.Canceled, status.Code(err), "the server ends the stream, and need not close its connection")
}

func TestCrossOriginRequestGetsNoProfile(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
	for _, test := range []struct {
		path, site string
		expected   int
	}{
		{"/debug/pprof/profile?seconds=1", "cross-site", http.StatusForbidden}, {"/debug/pprof/heap?gc=1", "same-site", http.StatusForbidden},
		{"/debug/pprof/heap", "none", http.StatusOK}, {"/debug/pprof/heap", "", http.StatusOK}, {"/", "same-site", http.StatusOK},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.GetConfig().Nodes[0].HTTPAddress+test.path, nil)
		require.NoError(t, err)
		request.Header.Set("Sec-Fetch-Site", test.site)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expected, response.StatusCode, test)
	}
}

// Go exempts loopback addresses and "localhost" from proxies, but not that name in capitals.
func TestOperatorCommandsIgnoreTheProxyVariable(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	command := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t),
		"status", "--allow-slow", "--endpoint", strings.Replace(cluster.GetEndpoints(0)[0], "127.0.0.1", "LOCALHOST", 1))
	command.Env = append(os.Environ(), "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
	output, err := command.CombinedOutput()
	require.Zero(t, requestCount.Load())
	require.NoError(t, err, "%s", output)
}
