package admin

import (
	"context"
	"crypto/tls"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/security"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// GetAuthorizationOptions returns the options that make a TLS server check the
// client's role on the methods of the admin services.
func GetAuthorizationOptions() []grpc.ServerOption { return getGuardOptions(authorizeCall) }

// getGuardOptions returns the options that make a server run check before each method of the admin services.
func getGuardOptions(check func(ctx context.Context, method string) error) []grpc.ServerOption {
	checkCall := func(ctx context.Context, method string) error {
		if !strings.HasPrefix(method, methodPrefix) {
			return nil
		}
		return check(ctx, method)
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := checkCall(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := checkCall(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handler(service, stream)
		}),
	}
}

const methodPrefix = "/forestamp.admin.v1."

func authorizeCall(ctx context.Context, method string) error {
	required := security.RoleAdmin
	if method == adminv1.Admin_GetNodeStatus_FullMethodName || method == adminv1.Admin_GetClusterStatus_FullMethodName || method == adminv1.Topology_GetTopologyStatus_FullMethodName {
		required = security.RoleReadOnly
	}
	var connection *tls.ConnectionState
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok {
			connection = &info.State
		}
	}
	role, err := security.GetRole(connection)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if !role.Allows(required) {
		return status.Errorf(codes.PermissionDenied, "the client certificate has role %s, and %s needs role %s",
			role, path.Base(method), required)
	}
	return nil
}
