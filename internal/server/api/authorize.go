package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/security"
)

// authorizeConnection returns the role of a client, or an error if it may
// not even read. state is nil on a listener without TLS, which has no roles.
func authorizeConnection(state *tls.ConnectionState) (security.Role, error) {
	if state == nil {
		return security.RoleAdmin, nil
	}
	return security.GetRole(state)
}

// getTLSState returns nil for an RPC without TLS.
func getTLSState(ctx context.Context) *tls.ConnectionState {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok {
			return &info.State
		}
	}
	return nil
}

func authorizeCaller(state *tls.ConnectionState) (security.Role, error) {
	role, err := authorizeConnection(state)
	if err != nil {
		return 0, status.Error(codes.Unauthenticated, err.Error())
	}
	return role, nil
}

func authorizeHTTPCaller(r *http.Request) (security.Role, error) {
	if err := CheckOrigin(r); err != nil {
		return 0, err
	}
	return authorizeConnection(r.TLS)
}

// CheckOrigin refuses what a web page could make its visitor's browser send: a
// cross-origin request with side effects, and any request to a plaintext loopback
// listener under a host name that the page's author resolves to it (DNS rebinding).
func CheckOrigin(r *http.Request) error {
	if err := new(http.CrossOriginProtection).Check(r); err != nil {
		return err
	}
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if r.TLS != nil || local == nil || !local.IP.IsLoopback() {
		return nil
	}
	host := (&url.URL{Host: r.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") {
		return fmt.Errorf("header Host is %.100q, expected localhost or an IP address on a loopback connection without TLS", r.Host)
	}
	return nil
}
