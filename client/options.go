package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"
)

// Defaults of the Options fields.
const (
	DefaultAttemptTimeout   = 2 * time.Second
	DefaultMaxAttempts      = 5
	DefaultMinBackoff       = 10 * time.Millisecond
	DefaultMaxBackoff       = 200 * time.Millisecond
	DefaultMaxInFlight      = 1 << 18
	DefaultMaxInFlightBytes = 256 << 20
)

// Options configures a Client. Only Endpoints is required.
type Options struct {
	// Endpoints holds the host:port client addresses of the nodes of one region,
	// normally the nearest. Requests are spread over them.
	Endpoints []string
	// FallbackEndpoints holds client addresses in other regions. They get requests only
	// while none of Endpoints can meet the latency contract, and then the region does
	// with the least sum of round trip and commit latency. Any of Endpoints among them
	// is ignored, so all clients can list the whole cluster.
	FallbackEndpoints []string
	// ClusterID, if set, is the only cluster that the client uses, wherever its endpoints come to lead.
	// It then uses no node of an earlier release, which names no cluster.
	ClusterID string
	// TLS secures the connections; nil selects plaintext.
	TLS *tls.Config
	// Dialer opens the connection to an address; nil selects TCP.
	Dialer func(ctx context.Context, address string) (net.Conn, error)
	// Metadata is sent as gRPC metadata on every stream.
	Metadata map[string]string
	// Clock is the local clock; nil selects time.Now. Only differences between
	// its readings are used, so its offset is irrelevant.
	Clock func() time.Time
	// AttemptTimeout bounds the wait for one node's reply, and the wait for a
	// connection while no node is reachable. An attempt that an overloaded node has
	// not accepted within half of it is not sent, and ends with CodeOverloaded.
	AttemptTimeout time.Duration
	// MaxAttempts bounds the attempts of one request, the first included. Hedges
	// and redirections from an unavailable node do not count.
	MaxAttempts int
	// MinBackoff and MaxBackoff bound the uniformly random delay before a retry.
	// A longer retry-after from the server shifts that range up.
	MinBackoff, MaxBackoff time.Duration
	// MaxInFlight bounds the unfinished requests. Further ones fail at once with
	// CodeOverloaded.
	MaxInFlight int
	// MaxInFlightBytes likewise bounds their encoded size, since the client keeps a copy
	// of each. The request that reaches the bound may exceed it.
	MaxInFlightBytes int
	// DisableHedging makes requests wait for an overdue node until AttemptTimeout.
	// That saves duplicate work, but a pause of that node reaches their latency;
	// see journal/hedging.md. Set it for bulk jobs, whose latency is irrelevant.
	DisableHedging bool
}

// applyDefaults replaces the zero fields and validates the result.
func (o *Options) applyDefaults() error {
	o.AttemptTimeout = min(cmp.Or(o.AttemptTimeout, DefaultAttemptTimeout), math.MaxInt32*time.Millisecond) // The limit of a socket's timeout.
	o.MaxAttempts = cmp.Or(o.MaxAttempts, DefaultMaxAttempts)
	o.MaxInFlight = cmp.Or(o.MaxInFlight, DefaultMaxInFlight)
	o.MaxInFlightBytes = cmp.Or(o.MaxInFlightBytes, DefaultMaxInFlightBytes)
	if o.MaxBackoff == 0 {
		o.MinBackoff = cmp.Or(o.MinBackoff, DefaultMinBackoff)
		o.MaxBackoff = max(o.MinBackoff, DefaultMaxBackoff)
	}
	if o.Clock == nil {
		o.Clock = time.Now
	}
	switch {
	case len(o.Endpoints) == 0:
		return errors.New("option Endpoints is empty")
	case o.AttemptTimeout < time.Millisecond:
		return fmt.Errorf("option AttemptTimeout is %v, expected at least 1ms", o.AttemptTimeout)
	case o.MaxAttempts < 0:
		return fmt.Errorf("option MaxAttempts is %d, expected a positive count", o.MaxAttempts)
	case o.MaxInFlight < 0:
		return fmt.Errorf("option MaxInFlight is %d, expected a positive count", o.MaxInFlight)
	case o.MaxInFlightBytes < 0:
		return fmt.Errorf("option MaxInFlightBytes is %d, expected a positive size", o.MaxInFlightBytes)
	case o.MinBackoff < 0 || o.MinBackoff > o.MaxBackoff:
		return fmt.Errorf("option MinBackoff is %v, expected 0 to MaxBackoff (%v)", o.MinBackoff, o.MaxBackoff)
	}
	for _, endpoint := range slices.Concat(o.Endpoints, o.FallbackEndpoints) {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("endpoint %q is not host:port: %w", endpoint, err)
		}
	}
	return nil
}
