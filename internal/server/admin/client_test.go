package admin

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestUnimplementedMethodIsReportedAsReleaseMismatch(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	cluster, err := DialCluster("", []*adminv1.Member{{Name: "eu-0", ClientAddress: listener.Addr().String()}}, nil)
	require.NoError(t, err)
	defer cluster.Close()

	_, err = cluster.ChooseExportSlot(t.Context())
	require.ErrorContains(t, err, "node eu-0")
	require.ErrorContains(t, err, "runs another release")
}
