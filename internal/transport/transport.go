// Package transport carries frames between nodes over TCP.
package transport

import (
	"context"
	"errors"
	"net"

	"github.com/forestamp/forestamp/internal/topology"
)

// Transport is one node's set of peer connections. It is safe for concurrent use.
type Transport struct{}

// New starts accepting connections on config.Listener.
func New(config Config) (*Transport, error) { return nil, errors.ErrUnsupported }

// Send transmits or drops a frame and never blocks. data must not be modified afterwards.
func (t *Transport) Send(to topology.NodeID, data []byte, bulk bool) {}

// SetAddress changes the address of a peer.
func (t *Transport) SetAddress(node topology.NodeID, address string) {}

// Probe performs one handshake with a peer.
func (t *Transport) Probe(ctx context.Context, to topology.NodeID) error { return nil }

// OpenStream opens a byte stream to the peer's Config.HandleStream.
func (t *Transport) OpenStream(ctx context.Context, to topology.NodeID) (net.Conn, error) {
	return nil, nil
}

// GetStats returns the current counters.
func (t *Transport) GetStats() Stats { return Stats{} }

// Close closes the listener and all connections and waits for their goroutines.
func (t *Transport) Close() error { return nil }
