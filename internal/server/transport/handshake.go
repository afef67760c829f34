package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// dialTimeout covers one SYN retransmission. A new dial probes a black-holed
	// path sooner than the kernel's exponential backoff would.
	dialTimeout      = 1500 * time.Millisecond
	handshakeTimeout = 3 * time.Second
)

// ErrRejected means that the peer has refused the handshake. The error that wraps it has the reason.
var ErrRejected = errors.New("the peer rejected this node")

var errPartitioned = errors.New("the emulated network is partitioned")

// dialPeer returns a connection to peer whose handshake is complete. It uses the fields kind and isDuplex of request.
func (t *Transport) dialPeer(ctx context.Context, peer *peer, request hello) (*socket, error) {
	kind, address := request.kind, peer.getAddress()
	if address == "" {
		return nil, fmt.Errorf("dial node %d: neither the cluster file nor the known cluster state has its address", peer.id)
	}
	conn, err := t.dialer.DialAddress(ctx, address, dialTimeout)
	if ctx.Err() == nil {
		peer.recordDial(err, hrtimer.Now())
	}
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
		if err := t.writeHello(socket, hello{kind: kind, to: peer.id, isDuplex: request.isDuplex}); err != nil {
			return err
		}
		reply, err := t.receiveHello(ctx, socket)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			return fmt.Errorf("no reply, as from a release whose peer protocol version is below %d; the peer's log has the reason: %w", helloVersion, err)
		} else if err != nil {
			return err
		}
		if reply.from != peer.id {
			return fmt.Errorf("the cluster files differ, or an address is wrong: it belongs to node %d, expected node %d", reply.from, peer.id)
		}
		peer.roundTrip.Store(int64(hrtimer.Now() - sentAt))
		socket.peerProcessID, socket.isDuplex = reply.processID, request.isDuplex
		rejection := fmt.Errorf("%w, and logs: %s", ErrRejected, reply.rejection)
		if reply.kind != kind && len(reply.identity) == 0 {
			return rejection
		}
		if err := t.checkPeer(reply); err != nil || reply.kind == kind {
			return err
		}
		return rejection
	})
	if err != nil {
		t.dialer.RecordHandshakeFailure(address, conn)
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
		if t.validateNode(request.from) != nil { // No certificate can be that node's, so it does not get the identity.
			rejection := fmt.Errorf("the cluster files differ: that of the dialing node makes it node %d, of group %d, but that of the accepting node has only %d nodes in %d groups; `forestamp topology apply` adds a group",
				request.from, t.config.Layout.GetGroup(request.from), len(t.listPeers()), len(t.listPeers())/t.config.Layout.RegionCount)
			_, err := socket.stream.Write(hello{kind: kindRejected, from: t.config.Self, sentAt: hrtimer.Now(), rejection: rejection.Error()}.encodePayload())
			return errors.Join(rejection, err)
		}
		if err := t.verifyCertificate(socket, request.from); err != nil {
			return err
		}
		socket.peerProcessID, socket.isDuplex = request.processID, request.isDuplex && request.kind == kindFrames
		var rejection error
		if request.to != t.config.Self {
			rejection = fmt.Errorf("the cluster files differ, or an address is wrong: node %d dialed this address for node %d", request.from, request.to)
		} else if rejection = t.checkPeer(request); rejection == nil {
			return t.writeHello(socket, hello{kind: request.kind, to: request.from})
		}
		return errors.Join(rejection, t.writeHello(socket, hello{kind: kindRejected, to: request.from, rejection: rejection.Error()}))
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

func (t *Transport) checkPeer(received hello) error {
	if err := t.config.CheckIdentity(received.from, received.identity); err != nil || t.config.CheckVersions == nil {
		return err
	}
	return t.config.CheckVersions(received.from, received.versions)
}

// writeHello adds to sent the fields that describe this node.
func (t *Transport) writeHello(socket *socket, sent hello) error {
	if sent.identity = t.config.GetIdentity(); len(sent.identity) > MaxIdentityBytes {
		return fmt.Errorf("identity has %d bytes, expected at most %d", len(sent.identity), MaxIdentityBytes)
	}
	if t.config.GetVersions != nil {
		sent.versions = t.config.GetVersions()
	}
	sent.from, sent.sentAt, sent.processID = t.config.Self, hrtimer.Now(), t.processID
	_, err := socket.stream.Write(sent.encodePayload())
	return err
}

// receiveHello reads a hello and waits for its emulated arrival.
func (t *Transport) receiveHello(ctx context.Context, socket *socket) (hello, error) {
	received, err := readHello(socket.stream)
	if err != nil || t.config.Emulator == nil || t.validateNode(received.from) != nil { // The caller refuses an unknown node.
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
