package server

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// A replica that a majority contradicts is quarantined: its roles stop, and do not start again
// with this data directory. To its peers it has crashed, which the fault model allows at any time.
// It keeps its rows and its ballots in undecided slots, because only an operator can keep
// the replicas with lost writes within their limit.

const quarantineNoticeTimeout = 2 * time.Second

var errQuarantined = &txn.Error{Code: txn.CodeUnavailable,
	Message: "the node is quarantined, because a majority of its group contradicts its data; see `forestamp status`"}

func (s *Server) isQuarantined() bool { return s.scrub.file.Load().Quarantine != nil }

// applyQuarantine quarantines this replica if one of mismatches blames its store.
func (s *Server) applyQuarantine(mismatches []shardMismatch) error {
	firstSlot := s.scrub.file.Load().FirstSlot
	index := slices.IndexFunc(mismatches, func(m shardMismatch) bool { return m.contradictsStore(s.options.NodeName, firstSlot) })
	if index < 0 || s.isQuarantined() {
		return nil
	}
	return s.updateScrubFile(func(file *scrubFile) { file.Quarantine = &mismatches[index] })
}

// sendQuarantineNotices returns when each peer that mismatches blame has durably applied them, or has not answered.
func (s *Server) sendQuarantineNotices(mismatches []shardMismatch) {
	ctx, cancel := context.WithTimeout(s.ctx, quarantineNoticeTimeout)
	defer cancel()
	var notices sync.WaitGroup
	for _, peer := range s.listGroupPeers() {
		if !slices.ContainsFunc(mismatches, func(m shardMismatch) bool { return m.HasMajority && slices.Contains(m.Replicas, s.getName(peer)) }) {
			continue
		}
		notices.Go(func() {
			// runScrubber repeats a notice for as long as its mismatch lasts.
			_ = s.useStream(ctx, peer, quarantineStream, func(stream net.Conn) error {
				if err := json.NewEncoder(stream).Encode(mismatches); err != nil {
					return err
				}
				_, err := io.Copy(io.Discard, stream)
				return err
			})
		})
	}
	notices.Wait()
}

func (s *Server) receiveQuarantineNotice(stream net.Conn) error {
	var mismatches []shardMismatch
	if err := newScrubDecoder(stream).Decode(&mismatches); err != nil {
		return err
	}
	return s.applyQuarantine(mismatches)
}

// guardAdminStream is a gRPC interceptor that ends the exports that are running when the replica is quarantined.
func (s *Server) guardAdminStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if strings.HasPrefix(info.FullMethod, "/"+adminv1.Admin_ServiceDesc.ServiceName+"/") {
		stream = guardedAdminStream{stream, s}
	}
	return handler(service, stream)
}

type guardedAdminStream struct {
	grpc.ServerStream
	server *Server
}

func (g guardedAdminStream) SendMsg(message any) error {
	if g.server.isQuarantined() {
		return status.Error(codes.Unavailable, errQuarantined.Message)
	}
	return g.ServerStream.SendMsg(message)
}
