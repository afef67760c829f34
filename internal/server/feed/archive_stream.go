package feed

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// The changes of a restore are a gap in an archive. They pass through partial states, and lack the request IDs that it has expired.
var (
	errRestoring = errors.New("the cluster is being restored")
	errRestored  = errors.New("a backup has since been restored into the cluster")
)

// ServeChanges implements the ReadChanges RPC of the admin service. Beyond archiveWatchCount, it takes a watch of the clients.
func (s *Service) ServeChanges(request *adminv1.ReadChangesRequest, stream adminv1.Admin_ReadChangesServer) error {
	if maxSlot := uint64(state.GetEndedSlot(maxStartTime)); request.AfterSlot > maxSlot {
		return status.Errorf(codes.InvalidArgument, "after_slot is %d, expected at most %d", request.AfterSlot, maxSlot)
	}
	w, sentSlot := &watch{Service: s}, request.AfterSlot
	w.deliver = func(transactions []feed.Transaction) error {
		// Every node is restoring before the first row is loaded, so transactions that pass this check hold none.
		restore, slot := s.backend.GetRestore(), uint64(feed.GetCompleteSlot(w.merger.GetPosition()))
		if admin.IsRestoring(restore) || sentSlot == 0 && slot < restore.GetEndSlot() {
			return errRestoring
		} else if sentSlot != 0 && sentSlot < restore.GetEndSlot() {
			return errRestored
		}
		sentSlot = slot
		return w.sendEncoded(stream, transactions)
	}
	var after *txn.Position
	if request.AfterSlot != 0 {
		after = new(feed.GetSlotEnd(state.Slot(request.AfterSlot)))
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.host.Context, cancel)()
	selection := feed.Selection{IncludesIDsAhead: true}
	err := w.followFeed(ctx, s.archiveSemaphore, after, selection)
	if errors.Is(err, errWatchLimit) {
		err = w.followFeed(ctx, s.watchSemaphore, after, selection)
	}
	if _, isCompacted := errors.AsType[*CompactedError](err); isCompacted || errors.Is(err, errRestored) {
		return status.Error(codes.OutOfRange, err.Error())
	} else if s.host.Context.Err() != nil {
		err = errStopping
	}
	return status.Error(codes.Unavailable, err.Error())
}

// sendEncoded sends at least one response. The last has the merger's slot.
func (w *watch) sendEncoded(stream adminv1.Admin_ReadChangesServer, transactions []feed.Transaction) error {
	encoder := codec.NewEncoder(w.buffer[:0]) // Send has copied the earlier data.
	for index := range transactions {
		transactions[index].Code(&encoder)
	}
	if w.buffer = encoder.Data; cap(w.buffer) > 2*watchPageBytes {
		w.buffer = nil
	}
	for data := encoder.Data; ; {
		response := &adminv1.ReadChangesResponse{Data: data[:min(len(data), maxResponseBytes)], ClusterTimeNs: int64(w.backend.GetClusterTime())}
		if data, response.Checksum = data[len(response.Data):], xxhash.Sum64(response.Data); len(data) == 0 {
			response.ThroughSlot = uint64(feed.GetCompleteSlot(w.merger.GetPosition()))
		}
		if err := stream.Send(response); err != nil || len(data) == 0 {
			return err
		}
	}
}
