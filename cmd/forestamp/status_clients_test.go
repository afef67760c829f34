package main

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestStatusAndMetricsShowTheLoadOfEachCertificate(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1, TLS: true})
	directory := cluster.GetConfig().TLSDirectory
	requireBinaryOutput(t, 0, "", "cert", "client", "game", "--role=read-write", "--directory", directory)
	addFlags := func(name string, arguments ...string) []string {
		files := security.GetClientFiles(directory, name)
		return append(arguments, "--endpoint", cluster.GetEndpoints(0)[0],
			"--tls-ca", security.GetAuthorityFiles(directory).Certificate, "--tls-cert", files.Certificate, "--tls-key", files.Key)
	}
	postOperation := func(operation string) int {
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.GetClientTLSConfig(), DisableKeepAlives: true}}
		response, err := httpClient.Post("https://"+cluster.GetConfig().Nodes[0].HTTPAddress+"/v1/commit", "application/json", strings.NewReader(`{"operations": [`+operation+`]}`))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	requireBinaryOutput(t, 0, "", addFlags("game", "put", "key", "value", "--timeout=1m")...)
	requireBinaryOutput(t, 0, "value", addFlags("game", "get", "key", "--timeout=1m")...)
	requireBinaryOutput(t, 1, "^forestamp: .*needs role admin", addFlags("game", "drain", "r0n0", "--wait=10s")...)
	requireBinaryOutput(t, 0, "is drained", addFlags("admin", "drain", "r0n0", "--force")...)
	require.Equal(t, http.StatusServiceUnavailable, postOperation(`{"get": {"key": "key"}}`))
	_, metrics := cluster.GetPage(0, cluster.GetClientTLSConfig(), "/metrics")
	for _, series := range []string{`"game",outcome="write"} 1`, `"game",outcome="read"} 1`, `"game",outcome="refusal"} 0`, `"admin",outcome="refusal"} 1`} {
		require.Contains(t, metrics, "forestamp_client_calls_total{client="+series+"\n")
	}

	expected := regexp.MustCompile(`REFUSALS/S(?s:.*)\nr0n0 .* no result (?s:.*)\nadmin +0 +0 +\d+\.?\d*\n`)
	cluster.WaitUntil("the refusals in the status", func() bool {
		postOperation(`{"put": {"key": "key", "value": "value"}}`)
		output, _ := runBinary(t, addFlags("admin", "status")...)
		return expected.MatchString(output)
	})
}
