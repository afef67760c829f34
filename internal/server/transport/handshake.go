package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// dialTimeout covers one SYN retransmission. A new dial probes a black-holed
	// path sooner than the kernel's exponential backoff would.
	dialTimeout      = 1500 * time.Millisecond
	handshakeTimeout = 3 * time.Second
)

// ErrRejected means that the peer's Config.CheckIdentity returned an error.
var ErrRejected = errors.New("the peer rejected this node's cluster identity")

var errPartitioned = errors.New("the emulated network is partitioned")

// dialPeer returns a connection to peer whose handshake is complete.
func (t *Transport) dialPeer(ctx context.Context, peer *peer, kind connectionKind) (*socket, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	conn, err := dialer.DialContext(ctx, "tcp", peer.getAddress())
	if err != nil {
		return nil, fmt.Errorf("dial node %d: %w", peer.id, err)
	}
	socket := t.newSocket(conn)
	if credentials := t.config.Credentials; credentials != nil {
		socket.stream = tls.Client(socket, credentials.GetPeerClientConfig())
	}
	err = t.runHandshake(ctx, socket, func(ctx context.Context) error {
		if err := t.verifyCertificate(socket, peer.id); err != nil {
			return err
		}
		sentAt := hrtimer.Now()
		if err := t.writeHello(socket, kind, peer.id); err != nil {
			return err
		}
		reply, err := t.receiveHello(ctx, socket)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			return fmt.Errorf("no reply, as from a release whose peer protocol version is not %d; the peer's log has the reason: %w", wire.ProtocolVersion, err)
		} else if err != nil {
			return err
		}
		if reply.from != peer.id {
			return fmt.Errorf("the address belongs to node %d, expected node %d", reply.from, peer.id)
		}
		peer.roundTrip.Store(int64(hrtimer.Now() - sentAt))
		if err := t.config.CheckIdentity(peer.id, reply.identity); err != nil || reply.kind == kind {
			return err
		}
		return ErrRejected
	})
	if err != nil {
		return nil, fmt.Errorf("handshake with node %d: %w", peer.id, err)
	}
	socket.configureOptions(kind, true, peer.isRemote)
	return socket, nil
}

// acceptHandshake returns the hello of an accepted connection.
func (t *Transport) acceptHandshake(socket *socket) (request hello, err error) {
	if credentials := t.config.Credentials; credentials != nil {
		socket.stream = tls.Server(socket, credentials.GetPeerServerConfig())
	}
	err = t.runHandshake(t.ctx, socket, func(ctx context.Context) error {
		if request, err = t.receiveHello(ctx, socket); err != nil {
			return err
		}
		if err := t.verifyCertificate(socket, request.from); err != nil {
			return err
		}
		socket.peerProcessID = request.processID
		var rejection error
		if request.to != t.config.Self {
			rejection = fmt.Errorf("node %d dialed this address for node %d", request.from, request.to)
		} else if rejection = t.config.CheckIdentity(request.from, request.identity); rejection == nil {
			return t.writeHello(socket, request.kind, request.from)
		}
		return errors.Join(rejection, t.writeHello(socket, kindRejected, request.from))
	})
	return request, err
}

// runHandshake runs exchange under handshakeTimeout and closes socket on failure.
func (t *Transport) runHandshake(ctx context.Context, socket *socket, exchange func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, socket.close)
	err := exchange(ctx)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		socket.close()
		t.counters.failedHandshakes.Add(1)
		t.logWarning("peer handshake failed", socket, err)
	}
	return err
}

func (t *Transport) verifyCertificate(socket *socket, node topology.NodeID) error {
	conn, isEncrypted := socket.stream.(*tls.Conn)
	if !isEncrypted {
		return nil
	}
	if err := conn.Handshake(); err != nil {
		return err
	}
	return t.config.Credentials.VerifyPeer(conn.ConnectionState(), node)
}

func (t *Transport) writeHello(socket *socket, kind connectionKind, to topology.NodeID) error {
	identity := t.config.GetIdentity()
	if len(identity) > MaxIdentityBytes {
		return fmt.Errorf("identity has %d bytes, expected at most %d", len(identity), MaxIdentityBytes)
	}
	_, err := socket.stream.Write(hello{kind, t.config.Self, to, hrtimer.Now(), identity, t.processID}.encodePayload())
	return err
}

// receiveHello reads a hello and waits for its emulated arrival.
func (t *Transport) receiveHello(ctx context.Context, socket *socket) (hello, error) {
	received, err := readHello(socket.stream)
	if err != nil {
		return received, err
	}
	if err := t.validateNode(received.from); err != nil || t.config.Emulator == nil {
		return received, err
	}
	if t.config.Emulator.IsPartitioned(received.from) {
		return received, errPartitioned
	}
	arrived := make(chan struct{})
	t.config.Emulator.OpenLink(received.from, headerBytes, func(time.Duration, uint64, []byte) { close(arrived) })(received.sentAt, 0, nil)
	select {
	case <-arrived:
		return received, nil
	case <-ctx.Done():
		return received, ctx.Err()
	}
}
