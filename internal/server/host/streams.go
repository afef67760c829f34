package host

import (
	"context"
	"io"
	"net"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// StreamKind is the first byte that the dialing end writes to a peer stream.
type StreamKind byte

const (
	// Kind 1 was the file transfer of storage format 1.
	StatusStream     StreamKind = 2
	SnapshotStream   StreamKind = 3
	ScrubStream      StreamKind = 4
	QuarantineStream StreamKind = 5
	MismatchStream   StreamKind = 6
	UpgradeStream    StreamKind = 8
	SampleStream     StreamKind = 20
	ChangeStream     StreamKind = 30
	KeyStream        StreamKind = 31
)

// StreamIdleTimeout ends a stream whose other end is paused or has a stalled disk.
const StreamIdleTimeout = 30 * time.Second

// idleTimeoutStream fails a read or write that makes no progress for StreamIdleTimeout.
type idleTimeoutStream struct{ net.Conn }

func (s idleTimeoutStream) Read(buffer []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(StreamIdleTimeout)); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}

func (s idleTimeoutStream) Write(data []byte) (writtenBytes int, _ error) {
	const maxWriteBytes = 64 << 10 // A deadline covers a whole write.
	for piece := range slices.Chunk(data, maxWriteBytes) {
		if err := s.SetWriteDeadline(time.Now().Add(StreamIdleTimeout)); err != nil {
			return writtenBytes, err
		}
		byteCount, err := s.Conn.Write(piece)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// UseStream passes a new stream to use, and closes it afterwards or when ctx ends.
func (h *Host) UseStream(ctx context.Context, to topology.NodeID, kind StreamKind, use func(net.Conn) error) error {
	stream, err := h.Transport.OpenStream(ctx, to)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	if _, err := stream.Write([]byte{byte(kind)}); err != nil {
		return err
	}
	return use(idleTimeoutStream{stream})
}

// peerWarningInterval limits the log records about one peer.
const peerWarningInterval = 10 * time.Second

func (h *Host) WarnAboutPeer(peer topology.NodeID, message string, err error) {
	now, next := h.Clock.GetMonotonic(), h.nextPeerWarningAt[peer].Load()
	if int64(now) >= next && h.nextPeerWarningAt[peer].CompareAndSwap(next, int64(now+peerWarningInterval)) {
		h.Logger.Warn(message, "peer", h.GetName(peer), "error", err)
	}
}

// AcceptStream reads the kind of a stream that a peer has opened, and returns the stream with its idle timeout.
func AcceptStream(stream net.Conn) (StreamKind, net.Conn, error) {
	stream = idleTimeoutStream{stream}
	var kind [1]byte
	_, err := io.ReadFull(stream, kind[:])
	return StreamKind(kind[0]), stream, err
}
