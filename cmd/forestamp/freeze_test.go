package main

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// gateReadingServer fails every call but ReadGates.
type gateReadingServer struct {
	adminv1.UnimplementedAdminServer
}

func (gateReadingServer) ReadGates(context.Context, *adminv1.ReadGatesRequest) (*adminv1.ReadGatesResponse, error) {
	return &adminv1.ReadGatesResponse{}, nil
}

func TestFailedFreezeSaysWhetherAGroupMayHaveChanged(t *testing.T) {
	startServer := func(service adminv1.AdminServer) string {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		adminv1.RegisterAdminServer(server, service)
		go func() { _ = server.Serve(listener) }() // changeFreeze reports any failure.
		t.Cleanup(server.Stop)
		return listener.Addr().String()
	}
	refusing, reading := startServer(adminv1.UnimplementedAdminServer{}), startServer(gateReadingServer{})
	for expected, endpoints := range map[string][]string{"has changed no group": {refusing}, "some groups may have changed": {reading, refusing}} {
		require.ErrorContains(t, (&connectFlags{endpoints: endpoints}).changeFreeze(t.Context(), true), expected)
	}
}
