package admin

import (
	"context"
	"time"

	"google.golang.org/grpc/resolver"

	"github.com/forestamp/forestamp/internal/dialer"
)

// sharedDialer lets the successive Clients of a command share the result of a slow lookup.
var sharedDialer dialer.Dialer

// WaitForLookup returns once the host name in address is resolved, or has failed to be. A caller
// with a short timeout for the node's reply calls it first, since a lookup may take 5 s per name server.
func WaitForLookup(ctx context.Context, address string) {
	_, _ = sharedDialer.ResolveAddress(ctx, address) // The dial reports the error.
}

// resolverBuilder gives gRPC all IP addresses of a target from sharedDialer, and gRPC uses the first whose
// handshake succeeds. Its own resolver would repeat no successful lookup within 30 s.
type resolverBuilder struct{}

func (resolverBuilder) Scheme() string { return "forestamp" }

func (resolverBuilder) Build(target resolver.Target, channel resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	ctx, cancel := context.WithCancel(context.Background())
	r := &addressResolver{cancel: cancel, requests: make(chan struct{}, 1)}
	go r.runLookups(ctx, target.Endpoint(), channel)
	return r, nil
}

type addressResolver struct {
	cancel   context.CancelFunc
	requests chan struct{}
}

// ResolveNow follows each failed or broken connection.
func (r *addressResolver) ResolveNow(resolver.ResolveNowOptions) {
	select {
	case r.requests <- struct{}{}:
	default:
	}
}

func (r *addressResolver) Close() { r.cancel() }

func (r *addressResolver) runLookups(ctx context.Context, address string, channel resolver.ClientConn) {
	for ctx.Err() == nil {
		var isRetryDue <-chan time.Time
		if addresses, err := sharedDialer.ResolveAddress(ctx, address); len(addresses) == 0 {
			channel.ReportError(err)
			isRetryDue = time.After(pollInterval)
		} else {
			var state resolver.State
			for _, ipAddress := range addresses {
				state.Addresses = append(state.Addresses, resolver.Address{Addr: ipAddress})
			}
			_ = channel.UpdateState(state) // It refuses only an empty list.
		}
		select {
		case <-r.requests:
		case <-isRetryDue:
		case <-ctx.Done():
		}
	}
}
