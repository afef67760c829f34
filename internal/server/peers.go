package server

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/topology"
)

// streamKind is the first byte that the dialing end writes to a peer stream.
type streamKind byte

const (
	// Kind 1 was the file transfer of storage format 1.
	statusStream     streamKind = 2
	snapshotStream   streamKind = 3
	scrubStream      streamKind = 4
	quarantineStream streamKind = 5
	mismatchStream   streamKind = 6
	copyStream       streamKind = 7
)

// streamIdleTimeout ends a stream whose other end is paused or has a stalled disk.
const streamIdleTimeout = 30 * time.Second

// idleTimeoutStream fails a read or write that makes no progress for streamIdleTimeout.
type idleTimeoutStream struct{ net.Conn }

func (s idleTimeoutStream) Read(buffer []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}

func (s idleTimeoutStream) Write(data []byte) (writtenBytes int, _ error) {
	const maxWriteBytes = 64 << 10 // A deadline covers a whole write.
	for piece := range slices.Chunk(data, maxWriteBytes) {
		if err := s.SetWriteDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
			return writtenBytes, err
		}
		byteCount, err := s.Conn.Write(piece)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// handleFrame queues a frame for the network role.
func (s *Server) handleFrame(from topology.NodeID, data []byte) {
	if r := s.replica.Load(); r != nil {
		r.receiveFrame(from, data)
	} else {
		s.metrics.droppedFrames.Inc()
	}
}

func (s *Server) handleStream(from topology.NodeID, stream net.Conn) {
	stream = idleTimeoutStream{stream}
	var kind [1]byte
	if _, err := io.ReadFull(stream, kind[:]); err != nil {
		return
	}
	// Every other kind carries data, which a quarantined replica must not serve.
	if !slices.Contains([]streamKind{statusStream, scrubStream, quarantineStream, mismatchStream, copyStream}, streamKind(kind[0])) {
		if s.replicaContext.Err() != nil {
			return
		}
		defer context.AfterFunc(s.replicaContext, func() { _ = stream.Close() })()
	}
	var err error
	switch streamKind(kind[0]) {
	case snapshotStream:
		err = s.serveSnapshot(from, stream)
	case scrubStream:
		err = s.followScrubRound(stream)
	case quarantineStream:
		err = s.receiveQuarantineNotice(stream)
	case mismatchStream:
		err = json.NewEncoder(stream).Encode(s.scrub.file.Load())
	case copyStream:
		err = s.answerCopyQuery(stream)
	case statusStream:
		_, err = protodelim.MarshalTo(stream, s.getMemberStatus())
	default:
		err = fmt.Errorf("unknown stream kind %d", kind[0])
	}
	if err != nil && s.ctx.Err() == nil {
		s.warnAboutPeer(from, "peer stream failed", err)
	}
}

// useStream passes a new stream to use, and closes it afterwards or when ctx ends.
func (s *Server) useStream(ctx context.Context, to topology.NodeID, kind streamKind, use func(net.Conn) error) error {
	stream, err := s.transport.OpenStream(ctx, to)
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

func (s *Server) warnAboutPeer(peer topology.NodeID, message string, err error) {
	now, next := s.clock.GetMonotonic(), s.nextPeerWarningAt[peer].Load()
	if int64(now) >= next && s.nextPeerWarningAt[peer].CompareAndSwap(next, int64(now+peerWarningInterval)) {
		s.logger.Warn(message, "peer", s.getName(peer), "error", err)
	}
}

func (s *Server) logDuplicateProcess(peer topology.NodeID, remoteAddresses [2]string) {
	s.logger.Error("two live processes have one node's identity; stop the one that is not at its peer_address",
		"peer", s.getName(peer), "peer_address", s.cluster.Load().Nodes[peer].PeerAddress, "remote_addresses", remoteAddresses)
}
