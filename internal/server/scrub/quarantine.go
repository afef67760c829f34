package scrub

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// A replica that a majority contradicts is quarantined: its roles stop, and do not start again
// with this data directory. To its peers it has crashed, which the fault model allows at any time.
// It keeps its rows and its ballots in undecided slots, because only an operator can keep
// the replicas with lost writes within their limit.

const quarantineNoticeTimeout = 2 * time.Second

var ErrQuarantined = &txn.Error{Code: txn.CodeUnavailable,
	Message: "the node is quarantined, because a majority of its group contradicts its data; see `forestamp status`"}

func (s *Scrubber) IsQuarantined() bool { return s.file.Load().Quarantine != nil }

// GetQuarantineSlot returns the slot in which this store was contradicted. It requires IsQuarantined.
func (s *Scrubber) GetQuarantineSlot() state.Slot { return s.file.Load().Quarantine.Slot }

// applyQuarantine quarantines this replica if one of mismatches blames its store.
func (s *Scrubber) applyQuarantine(mismatches []shardMismatch) error {
	firstSlot := s.file.Load().FirstSlot
	index := slices.IndexFunc(mismatches, func(m shardMismatch) bool { return m.contradictsStore(s.Name, firstSlot) })
	if index < 0 || s.IsQuarantined() {
		return nil
	}
	return s.updateScrubFile(func(file *scrubFile) { file.Quarantine = &mismatches[index] })
}

// sendQuarantineNotices returns when each peer that mismatches blame has durably applied them, or has not answered.
func (s *Scrubber) sendQuarantineNotices(mismatches []shardMismatch) {
	ctx, cancel := context.WithTimeout(s.Context, quarantineNoticeTimeout)
	defer cancel()
	var notices sync.WaitGroup
	for _, peer := range s.ListGroupPeers() {
		if !slices.ContainsFunc(mismatches, func(m shardMismatch) bool { return m.HasMajority && slices.Contains(m.Replicas, s.GetName(peer)) }) {
			continue
		}
		notices.Go(func() {
			// Run repeats a notice for as long as its mismatch lasts.
			_ = s.UseStream(ctx, peer, host.QuarantineStream, func(stream net.Conn) error {
				if err := json.NewEncoder(stream).Encode(mismatches); err != nil {
					return err
				}
				var firstSlot state.Slot
				if err := newScrubDecoder(stream).Decode(&firstSlot); err != nil {
					return err
				}
				return s.endContradictions(s.GetName(peer), firstSlot)
			})
		})
	}
	notices.Wait()
}

// receiveQuarantineNotice answers with the FirstSlot of the store, which shows whether that has been rebuilt.
func (s *Scrubber) receiveQuarantineNotice(stream net.Conn) error {
	var mismatches []shardMismatch
	if err := newScrubDecoder(stream).Decode(&mismatches); err != nil {
		return err
	}
	if err := s.applyQuarantine(mismatches); err != nil {
		return err
	}
	return json.NewEncoder(stream).Encode(s.file.Load().FirstSlot)
}

// GuardAdminStream is a gRPC interceptor that ends the exports that are running when the replica is quarantined.
func (s *Scrubber) GuardAdminStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if strings.HasPrefix(info.FullMethod, "/"+adminv1.Admin_ServiceDesc.ServiceName+"/") {
		stream = guardedAdminStream{stream, s}
	}
	return handler(service, stream)
}

type guardedAdminStream struct {
	grpc.ServerStream
	scrubber *Scrubber
}

func (g guardedAdminStream) SendMsg(message any) error {
	if g.scrubber.IsQuarantined() {
		return status.Error(codes.Unavailable, ErrQuarantined.Message)
	}
	return g.ServerStream.SendMsg(message)
}
