package localcluster_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forestamp/forestamp/internal/admin"
	"github.com/forestamp/forestamp/internal/emulation"
	"github.com/forestamp/forestamp/internal/localcluster"
	"github.com/forestamp/forestamp/internal/security"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func getURL(t *testing.T, tlsConfig *tls.Config, address, path string) (statusCode int, body string) {
	scheme := "http://"
	if tlsConfig != nil {
		scheme = "https://"
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := httpClient.Get(scheme + address + path)
	require.NoError(t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode, string(content)
}

func getPage(t *testing.T, cluster *localcluster.Cluster, nodeID int, path string) (statusCode int, body string) {
	return getURL(t, cluster.GetClientTLSConfig(), cluster.GetConfig().Nodes[nodeID].HTTPAddress, path)
}

func getMetric(t *testing.T, cluster *localcluster.Cluster, nodeID int, series string) float64 {
	_, body := getPage(t, cluster, nodeID, "/metrics")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindStringSubmatch(body)
	require.NotNil(t, match, "series %s is absent", series)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return value
}

func getClusterStatus(t *testing.T, cluster *localcluster.Cluster, nodeID int) *adminv1.ClusterStatus {
	_, body := getPage(t, cluster, nodeID, "/status.json")
	clusterStatus := &adminv1.ClusterStatus{}
	require.NoError(t, protojson.Unmarshal([]byte(body), clusterStatus))
	return clusterStatus
}

func TestMonitoringShowsLatencyAndBrokenLinks(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 1, TLS: true})
	load := startLoad(t, cluster, 128)
	require.Positive(t, getMetric(t, cluster, 0, "forestamp_request_duration_seconds_count"))
	require.Zero(t, getMetric(t, cluster, 0, `forestamp_request_duration_seconds_bucket{le="0.008"}`), "a commit needs a round trip")
	require.Positive(t, getMetric(t, cluster, 0, "forestamp_log_sync_duration_seconds_count"))
	waitUntil(t, "live latency", func() bool { return getClusterStatus(t, cluster, 0).Members[1].Status.GetLatency().GetP50Ms() >= 20 })

	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	_, metrics := getPage(t, cluster, 0, "/metrics")
	for _, name := range regexp.MustCompile(`forestamp_\w+`).FindAllString(string(rules), -1) {
		require.Regexp(t, "\n"+name+"[ {]", metrics, "an alert rule uses a metric that does not exist")
	}

	require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.AddPartition([]int{1}, []int{2}, true) }))
	waitUntil(t, "the broken link", func() bool {
		return slices.Contains(getClusterStatus(t, cluster, 0).Problems, "node r2n0 has broken links to r1n0")
	})
	load.waitForProgress()
}

func TestRolesGuardAdminCallsAndMonitoring(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 1, GroupCount: 1, TLS: true})
	ctx, file := newTimeoutContext(t), cluster.GetConfig()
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
		statusCode, _ := getURL(t, anonymousTLS, file.Nodes[0].HTTPAddress, path)
		require.Equal(t, expected, statusCode, path)
	}
	for path, expected := range map[string]int{"/": 200, "/status.js": 200, "/metrics": 200, "/debug/pprof/": 403} {
		statusCode, _ := getURL(t, gameTLS, file.Nodes[0].HTTPAddress, path)
		require.Equal(t, expected, statusCode, path)
	}

	_, err = dialAdmin(cluster.GetClientTLSConfig()).Drain(ctx, &adminv1.DrainRequest{})
	require.NoError(t, err)
	statusCode, body := getPage(t, cluster, 0, "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Equal(t, "draining\n", body)
}
