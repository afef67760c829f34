// Package listener opens a server's listening sockets, and bounds the connections and requests of clients.
package listener

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/forestamp/forestamp/internal/dialer"
)

// resolver lets a node's three listeners share one slow lookup.
var resolver dialer.Dialer

// ListenOnAddress listens on every IP address of the host in address. net.Listen would take only one.
func ListenOnAddress(address string) (net.Listener, error) {
	addresses, err := resolver.ResolveAddress(context.Background(), address)
	if len(addresses) == 0 {
		return nil, err
	}
	return listenOnIPAddresses(addresses)
}

// listenOnIPAddresses skips the IP addresses that this machine does not have, unless it has none.
func listenOnIPAddresses(addresses []string) (net.Listener, error) {
	merged := &mergedListener{accepted: make(chan acceptResult), closed: make(chan struct{})}
	var failures []error
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		switch listener, err := net.Listen("tcp", address); {
		case err == nil:
			merged.listeners = append(merged.listeners, listener)
		case errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT):
			failures = append(failures, err)
		default:
			return nil, errors.Join(err, merged.Close())
		}
	}
	switch len(merged.listeners) {
	case 0:
		return nil, errors.Join(append(failures, errors.New("behind address translation, pass --listen-peer, --listen-client and --listen-http"))...)
	case 1:
		return merged.listeners[0], nil
	}
	for _, listener := range merged.listeners {
		go merged.forwardConnections(listener)
	}
	return merged, nil
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// mergedListener accepts the connections of several listeners.
type mergedListener struct {
	listeners []net.Listener
	accepted  chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
}

func (m *mergedListener) forwardConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		select {
		case m.accepted <- acceptResult{connection, err}:
		case <-m.closed:
			if err == nil {
				_ = connection.Close() // Nothing was written.
			}
			return
		}
	}
}

// Accept implements net.Listener.
func (m *mergedListener) Accept() (net.Conn, error) {
	select {
	case result := <-m.accepted:
		return result.connection, result.err
	case <-m.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (m *mergedListener) Close() (err error) {
	m.closeOnce.Do(func() { close(m.closed) })
	for _, listener := range m.listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}

// Addr implements net.Listener.
func (m *mergedListener) Addr() net.Addr { return m.listeners[0].Addr() }
