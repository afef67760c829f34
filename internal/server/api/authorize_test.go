package api_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

func TestRolesOnEveryInterface(t *testing.T) {
	directory := t.TempDir()
	authority, err := security.CreateAuthority(directory, security.DefaultAuthorityValidity)
	require.NoError(t, err)
	require.NoError(t, authority.IssueNode("n0", []string{"127.0.0.1"}, security.IssueOptions{}))
	node, err := security.LoadNode(directory, []string{"n0"}, 0)
	require.NoError(t, err)
	server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: apitest.CommitCall}, grpc.Creds(credentials.NewTLS(node.GetServerConfig())))
	httpServer := httptest.NewUnstartedServer(server.Service.NewHTTPHandler())
	httpServer.TLS = node.GetHTTPServerConfig()
	httpServer.StartTLS()
	defer httpServer.Close()
	getHTTPStatus := func(config *tls.Config, body string) int {
		response, _ := postCommit(t, &http.Client{Transport: &http.Transport{TLSClientConfig: config}}, httpServer.URL, body)
		return response.StatusCode
	}

	for role, canWrite := range map[security.Role]bool{security.RoleReadOnly: false, security.RoleReadWrite: true, security.RoleAdmin: true} {
		require.NoError(t, authority.IssueClient(role.String(), role, security.IssueOptions{}))
		config, err := security.LoadClientConfig(security.GetAuthorityFiles(directory).Certificate, security.GetClientFiles(directory, role.String()))
		require.NoError(t, err)
		expectedCode, expectedDetail, expectedStatus := codes.PermissionDenied, pb.Error_PERMISSION_DENIED, http.StatusForbidden
		if canWrite {
			expectedCode, expectedDetail, expectedStatus = codes.OK, pb.Error_CODE_UNSPECIFIED, http.StatusOK
		}

		client := pb.NewForestampClient(dialServer(t, server, credentials.NewTLS(config)))
		_, err = client.Commit(t.Context(), newRead("a"))
		require.NoError(t, err)
		_, err = client.Commit(t.Context(), newWrite("a"))
		require.Equal(t, expectedCode, status.Code(err))

		_, err = client.Commit(metadata.AppendToOutgoingContext(t.Context(), txn.RestoreIDHeader, "1:backup"), newRead("a"))
		require.Equal(t, role != security.RoleAdmin, status.Code(err) == codes.PermissionDenied, "restore ID with role %v", role)

		stream, initialLatencyCount := openStream(t, client), server.WriteLatencyCount.Load()
		require.NoError(t, stream.Send(&pb.CommitStreamRequest{LatenciesUs: []uint32{1}}))
		require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newRead("a")}, {Tag: 1, Request: newWrite("a")}}}))
		replies := receiveReplies(t, stream, 2)
		require.True(t, replies[0].GetResponse().GetCommitted())
		require.Equal(t, expectedDetail, replies[1].GetError().GetCode())
		require.Equal(t, canWrite, server.WriteLatencyCount.Load() > initialLatencyCount, "write latency from role %v", role)

		require.Equal(t, http.StatusOK, getHTTPStatus(config, readJSON))
		require.Equal(t, expectedStatus, getHTTPStatus(config, writeJSON))

		anonymous := config.Clone()
		anonymous.GetClientCertificate = nil
		require.Equal(t, http.StatusForbidden, getHTTPStatus(anonymous, readJSON))
		_, err = pb.NewForestampClient(dialServer(t, server, credentials.NewTLS(anonymous))).Commit(t.Context(), newRead("a"))
		require.Error(t, err)
	}
}

func TestOversizedMetadataIsRefused(t *testing.T) {
	client, _ := startClient(t, &apitest.Backend{Handle: apitest.CommitCall})
	_, err := client.Commit(metadata.AppendToOutgoingContext(t.Context(), "padding", strings.Repeat("p", 15<<10)), newRead("a"))
	require.NoError(t, err)
	_, err = client.Commit(metadata.AppendToOutgoingContext(t.Context(), "padding", strings.Repeat("p", 17<<10)), newRead("a"))
	require.Error(t, err)
}
