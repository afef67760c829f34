package localcluster_test

import (
	"crypto/tls"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// getClusterStatus returns the status page's data, as node 0 serves it.
func getClusterStatus(cluster *localclustertest.Cluster) *adminv1.ClusterStatus {
	_, body := cluster.GetPage(0, cluster.GetClientTLSConfig(), "/status.json")
	clusterStatus := &adminv1.ClusterStatus{}
	require.NoError(cluster.T, protojson.Unmarshal([]byte(body), clusterStatus))
	return clusterStatus
}

func TestMonitoringShowsLatencyAndBrokenLinks(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, TLS: true})
	load := startLoad(cluster, 128)
	require.Positive(t, cluster.GetMetric(0, "forestamp_request_duration_seconds_count"))
	require.Zero(t, cluster.GetMetric(0, `forestamp_request_duration_seconds_bucket{le="0.008"}`), "a commit needs a round trip")
	require.Positive(t, cluster.GetMetric(0, "forestamp_log_sync_duration_seconds_count"))
	cluster.WaitUntil("live latency", func() bool { return getClusterStatus(cluster).Members[1].Status.GetLatency().GetP50Ms() >= 20 })

	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	_, metrics := cluster.GetPage(0, cluster.GetClientTLSConfig(), "/metrics")
	for _, name := range regexp.MustCompile(`[^:](forestamp_\w+)`).FindAllStringSubmatch(string(rules), -1) {
		require.Regexp(t, "\n"+name[1]+"[ {]", metrics, "an alert rule uses a metric that does not exist")
	}

	require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.AddPartition([]int{1}, []int{2}, true) }))
	cluster.WaitUntil("the broken link", func() bool {
		return slices.Contains(getClusterStatus(cluster).Problems, "node r2n0 has broken links to r1n0")
	})
	load.waitForProgress()
}

func TestRolesGuardAdminCallsAndMonitoring(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1, TLS: true})
	ctx, file := cluster.NewTimeoutContext(), cluster.GetConfig()
	authority, err := security.LoadAuthority(file.TLSDirectory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueClient("game", security.RoleReadWrite, security.IssueOptions{}))
	gameTLS, err := security.LoadClientConfig(security.GetAuthorityFiles(file.TLSDirectory).Certificate, security.GetClientFiles(file.TLSDirectory, "game"))
	require.NoError(t, err)
	dialAdmin := func(tlsConfig *tls.Config) *admin.Client {
		client, err := admin.Dial(file.Nodes[0].ClientAddress, tlsConfig)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		return client
	}

	game := dialAdmin(gameTLS)
	_, err = game.GetClusterStatus(ctx, &adminv1.GetClusterStatusRequest{})
	require.NoError(t, err)
	_, err = game.Drain(ctx, &adminv1.DrainRequest{})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	export, err := game.Export(ctx, &adminv1.ExportRequest{})
	require.NoError(t, err)
	_, err = export.Recv()
	require.Equal(t, codes.PermissionDenied, status.Code(err))

	anonymousTLS := &tls.Config{RootCAs: gameTLS.RootCAs}
	for _, tlsConfig := range []*tls.Config{nil, anonymousTLS} {
		_, err = dialAdmin(tlsConfig).GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{})
		require.Equal(t, codes.Unavailable, status.Code(err))
	}
	for path, expected := range map[string]int{"/healthz": 200, "/readyz": 200, "/metrics": 401, "/status.json": 401, "/": 401} {
		statusCode, _ := cluster.GetPage(0, anonymousTLS, path)
		require.Equal(t, expected, statusCode, path)
	}
	for path, expected := range map[string]int{"/": 200, "/status.js": 200, "/metrics": 200, "/debug/pprof/": 403} {
		statusCode, _ := cluster.GetPage(0, gameTLS, path)
		require.Equal(t, expected, statusCode, path)
	}

	_, err = dialAdmin(cluster.GetClientTLSConfig()).Drain(ctx, &adminv1.DrainRequest{})
	require.NoError(t, err)
	statusCode, body := cluster.GetPage(0, cluster.GetClientTLSConfig(), "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Equal(t, "draining\n", body)
}
