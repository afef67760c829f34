package server

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
)

func (s *Server) handleStream(from topology.NodeID, stream net.Conn) {
	kind, stream, err := host.AcceptStream(stream)
	if err != nil {
		return
	}
	// Every other kind carries data, which a quarantined replica must not serve.
	if !slices.Contains([]host.StreamKind{host.StatusStream, host.UpgradeStream, host.ScrubStream, host.QuarantineStream, host.MismatchStream}, kind) {
		if s.ReplicaContext.Err() != nil {
			return
		}
		defer context.AfterFunc(s.ReplicaContext, func() { _ = stream.Close() })()
	}
	switch kind {
	case host.SnapshotStream:
		err = s.driver.ServeSnapshot(from, stream)
	case host.ScrubStream, host.QuarantineStream, host.MismatchStream:
		err = s.scrubber.ServeStream(kind, stream)
	case host.SampleStream:
		err = s.driver.ServeSample(stream)
	case host.ChangeStream:
		err = s.feed.ServeStream(stream)
	case host.KeyStream:
		err = s.mover.ServeStream(stream)
	case host.StatusStream:
		err = s.monitor.ServeStatus(stream)
	case host.UpgradeStream:
		err = s.versions.ServeStream(stream)
	default:
		err = fmt.Errorf("unknown stream kind %d", kind)
	}
	if err != nil && s.Context.Err() == nil {
		s.WarnAboutPeer(from, "peer stream failed", err)
	}
}

func (s *Server) logDuplicateProcess(peer topology.NodeID, remoteAddresses [2]string) {
	s.Logger.Error("two live processes have one node's identity; stop the one that is not at its peer_address",
		"peer", s.GetName(peer), "peer_address", s.GetNode(peer).PeerAddress, "remote_addresses", remoteAddresses)
}
