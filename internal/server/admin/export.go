package admin

import (
	"context"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// While execution lags by more than maxExportLagMilliseconds, an export waits laggingExportDelay after each message.
const (
	maxExportLagMilliseconds = 50
	laggingExportDelay       = 100 * time.Millisecond
)

// progressInterval is the longest silence of an export that advances without finding rows.
const progressInterval = time.Second

// Export implements adminv1.AdminServer.
func (s *Service) Export(request *adminv1.ExportRequest, stream adminv1.Admin_ExportServer) error {
	ctx, slot := stream.Context(), state.Slot(request.GetSlot())
	e := &exporter{
		backend: s.backend, stream: stream, bytesPerSecond: float64(request.GetBytesPerS()),
		reportedAt: time.Now(), storeFirstSlot: s.backend.GetNodeStatus().StoreFirstSlot,
	}
	if request.GetHeldShards() != nil {
		return convertError(s.exportHeldCut(ctx, e, slot, request.HeldShards))
	}
	// A failed Send ends the stream and cancels ctx, which CutState reports.
	view, err := s.backend.CutState(ctx, slot, func() { _ = stream.Send(&adminv1.ExportResponse{}) })
	if err != nil {
		return convertError(err)
	}
	defer view.Close()
	if err := view.VisitRows(ctx, e.sendRows); err != nil {
		return convertError(err)
	}
	return convertError(e.sendAppliedRequests(ctx, view))
}

// exportHeldCut returns as soon as the cut is released. Only that ends a Send to a client that does not read.
func (s *Service) exportHeldCut(ctx context.Context, e *exporter, slot state.Slot, shards *adminv1.ShardRange) error {
	cut, err := s.cuts.updateCut(slot, func(cut *heldCut) { cut.exports.Add(1) })
	if err != nil {
		return err
	}
	e.listDisputedShards = func() []uint32 {
		s.cuts.mutex.Lock()
		defer s.cuts.mutex.Unlock()
		return cut.disputedShards
	}
	finished := make(chan error, 1)
	go func() {
		defer cut.exports.Done()
		finished <- e.sendShards(ctx, cut.view, shards)
	}()
	select {
	case err := <-finished:
		return err
	case <-cut.ctx.Done():
		return context.Cause(cut.ctx)
	}
}

// exporter sends the messages of one export.
type exporter struct {
	backend        Backend
	stream         adminv1.Admin_ExportServer
	bytesPerSecond float64 // 0 for no limit.
	nextReadAt     time.Time
	reportedAt     time.Time // Of the last message without rows.
	storeFirstSlot uint64    // As of the start of the export.
	// listDisputedShards is nil unless the cut is held.
	listDisputedShards func() []uint32
}

func (e *exporter) sendShards(ctx context.Context, view *storage.View, shards *adminv1.ShardRange) error {
	for shard := int(shards.First); shard < int(shards.End); shard++ {
		hasRows := false
		err := view.VisitShards(ctx, state.DataSpace, shard, shard+1, func(rows []txn.Row) error {
			hasRows = true
			return e.sendRows(rows)
		})
		if err == nil && (hasRows || time.Since(e.reportedAt) >= progressInterval) {
			err = e.sendProgress(&adminv1.ExportResponse{NextShard: uint32(shard + 1)})
		}
		if err != nil {
			return err
		}
	}
	return e.sendAppliedRequests(ctx, view)
}

// sendProgress sends a message without rows.
func (e *exporter) sendProgress(response *adminv1.ExportResponse) error {
	response.StoreFirstSlot, e.reportedAt = e.storeFirstSlot, time.Now()
	if e.listDisputedShards != nil {
		response.DisputedShards = e.listDisputedShards()
	}
	return e.stream.Send(response)
}

// sendRows sends rows, and returns when the next may be read.
func (e *exporter) sendRows(rows []txn.Row) error {
	response, messages, byteCount := &adminv1.ExportResponse{Rows: make([]*adminv1.Row, len(rows))}, make([]adminv1.Row, len(rows)), 0
	for index, row := range rows {
		message := &messages[index]
		message.Key, message.Value, message.Version = []byte(row.Key), row.Value, row.Version
		response.Rows[index], byteCount = message, byteCount+len(row.Key)+len(row.Value)
	}
	if err := e.stream.Send(response); err != nil {
		return err
	}
	if e.bytesPerSecond > 0 {
		e.nextReadAt = e.nextReadAt.Add(time.Duration(float64(byteCount) / e.bytesPerSecond * float64(time.Second)))
	}
	// A slow read is made up for only briefly, so the rate has no bursts.
	delay := max(time.Until(e.nextReadAt), -laggingExportDelay/2)
	if e.backend.GetNodeStatus().ExecutionLagMs > maxExportLagMilliseconds {
		delay = max(delay, laggingExportDelay)
	}
	e.nextReadAt = time.Now().Add(delay)
	select {
	case <-time.After(delay):
		return nil
	case <-e.stream.Context().Done():
		return e.stream.Context().Err()
	}
}

func (e *exporter) sendAppliedRequests(ctx context.Context, view *storage.View) error {
	// The results of earlier IDs may be deleted, so the set holds all of those.
	applied := MergeRequestSets(e.backend.GetExpiredRequests(), &adminv1.RequestSet{BeforeMs: view.GetSlot().GetEndTime().Milliseconds() + 1})
	if err := view.VisitRequestIDs(ctx, func(id txn.RequestID) {
		if addRequestID(applied, id); time.Since(e.reportedAt) >= progressInterval {
			_ = e.sendProgress(&adminv1.ExportResponse{}) // A failed Send cancels ctx.
		}
	}); err != nil {
		return err
	}
	return e.sendProgress(&adminv1.ExportResponse{AppliedRequests: applied})
}
