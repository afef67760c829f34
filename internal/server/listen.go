package server

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
)

// listenOnAddress listens on every IP address of the host in address. net.Listen would take only one.
func listenOnAddress(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	hosts := []string{host}
	if err == nil && host != "" {
		hosts, err = net.DefaultResolver.LookupHost(context.Background(), host)
	}
	if err != nil {
		return nil, err
	}
	return listenOnHosts(hosts, port)
}

// listenOnHosts skips the IP addresses that this machine does not have, unless it has none.
func listenOnHosts(hosts []string, port string) (net.Listener, error) {
	merged := &mergedListener{accepted: make(chan acceptResult), closed: make(chan struct{})}
	var failures []error
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		switch listener, err := net.Listen("tcp", net.JoinHostPort(host, port)); {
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
