package transport

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/topology"
)

// OpenStream opens a bidirectional byte stream to the peer's Config.HandleStream.
// ctx covers only the handshake. The stream has no checksums of its own. The
// caller must close it.
func (t *Transport) OpenStream(ctx context.Context, to topology.NodeID) (net.Conn, error) {
	if err := t.validateNode(to); err != nil {
		return nil, err
	}
	socket, err := t.dialPeer(ctx, t.listPeers()[to], hello{kind: kindStream})
	if err != nil {
		return nil, err
	}
	return t.newStream(socket, to), nil
}

func (t *Transport) newStream(socket *socket, peer topology.NodeID) net.Conn {
	stream := socket.stream
	if t.listPeers()[peer].isRemote {
		stream = &countingStream{stream, &t.counters.remoteSentBytes}
	}
	if t.config.Emulator == nil {
		return stream
	}
	return &emulatedStream{stream, t.config.Emulator, peer}
}

// countingStream adds the bytes that it writes to sentBytes.
type countingStream struct {
	net.Conn
	sentBytes *atomic.Uint64
}

func (s *countingStream) Write(data []byte) (int, error) {
	byteCount, err := s.Conn.Write(data)
	s.sentBytes.Add(uint64(byteCount))
	return byteCount, err
}

// emulatedStream is a stream that fails during a partition. It has no delay.
type emulatedStream struct {
	net.Conn
	emulator Emulator
	peer     topology.NodeID
}

func (s *emulatedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if s.emulator.IsPartitioned(s.peer) {
		_ = s.Close()
		return 0, errPartitioned
	}
	return byteCount, err
}
