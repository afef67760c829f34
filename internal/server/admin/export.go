package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// While execution lags by more than maxExportLagMilliseconds, an export waits laggingExportDelay after each message.
const (
	maxExportLagMilliseconds = 50
	laggingExportDelay       = 100 * time.Millisecond
)

// progressInterval is the longest silence of an export that advances without sending rows.
const progressInterval = time.Second

// Export implements adminv1.AdminServer.
func (s *Service) Export(request *adminv1.ExportRequest, stream adminv1.Admin_ExportServer) error {
	ctx, slot := stream.Context(), state.Slot(request.GetSlot())
	e := &exporter{backend: s.backend, stream: stream, sentAt: time.Now()}
	if request.GetHeldShards() != nil {
		return convertError(s.exportHeldCut(ctx, e, request))
	}
	// A failed Send ends the stream and cancels ctx, which CutState reports.
	view, err := s.backend.CutState(ctx, slot, func() { _ = stream.Send(&adminv1.ExportResponse{}) })
	if err != nil {
		return convertError(err)
	}
	defer view.Close()
	e.flow = view.NewFlow(float64(request.GetBytesPerS()))
	owned, err := s.readOwnedShards(ctx, view)
	if err != nil {
		return convertError(err)
	}
	_, layout := s.backend.GetGroup()
	if err := view.VisitRows(ctx, func(rows []txn.Row) error {
		return e.sendRows(slices.DeleteFunc(rows, func(row txn.Row) bool {
			return !request.IncludesUnownedRows && !owned.HasShard(layout.GetShard(row.Key))
		}))
	}); err != nil {
		return convertError(err)
	}
	return convertError(e.sendAppliedRequests(ctx, view))
}

// exportHeldCut returns as soon as the cut is released. Only that ends a Send to a client that does not read.
func (s *Service) exportHeldCut(ctx context.Context, e *exporter, request *adminv1.ExportRequest) error {
	cut, err := s.cuts.updateCut(state.Slot(request.GetSlot()), func(cut *heldCut) { cut.exports.Add(1) })
	if err != nil {
		return err
	}
	e.flow = cut.view.NewFlow(float64(request.GetBytesPerS()))
	isDisputed := func(shard uint32) bool {
		s.cuts.mutex.Lock()
		defer s.cuts.mutex.Unlock()
		return slices.Contains(cut.disputedShards, shard)
	}
	finished := make(chan error, 1)
	go func() {
		defer cut.exports.Done()
		owned, err := s.readOwnedShards(ctx, cut.view)
		if err == nil {
			err = e.sendShards(ctx, cut.view, request.HeldShards, owned, isDisputed)
		}
		finished <- err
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
	backend Backend
	stream  adminv1.Admin_ExportServer
	flow    *pacing.Flow
	sentAt  time.Time // Of the last message.
	// hasher, if not nil, takes the rows in place of the stream.
	hasher *ShardHasher
	// rowCount counts the rows that were sent or hashed.
	rowCount int
	// emptyRun, if not nil, ends the latest shards, which are empty, and precedes the next message.
	emptyRun *adminv1.ShardEnd
}

func (e *exporter) sendShards(ctx context.Context, view *storage.View, request *adminv1.HeldShards, owned cluster.ShardSet, isDisputed func(shard uint32) bool) error {
	for _, shard := range request.Shards {
		if !owned.HasShard(int(shard)) {
			return fmt.Errorf("the node's group does not own shard %d in slot %d", shard, view.GetSlot())
		}
		if request.IsDigestOnly {
			e.hasher = NewShardHasher()
		}
		previousRowCount := e.rowCount
		if err := view.VisitShards(ctx, state.DataSpace, int(shard), int(shard)+1, e.sendRows); err != nil {
			return err
		}
		end := &adminv1.ShardEnd{Shard: shard, IsDisputed: isDisputed(shard)}
		if request.IsDigestOnly {
			end.Digest = e.hasher.GetDigest()
		}
		if request.AcceptsRepeats && e.rowCount == previousRowCount && !end.IsDisputed {
			e.extendEmptyRun(end)
		} else if err := e.sendMessage(&adminv1.ExportResponse{ShardEnd: end}); err != nil {
			return err
		}
	}
	if err := e.sendEmptyRun(); err != nil || request.IsDigestOnly {
		return err
	}
	return e.sendAppliedRequests(ctx, view)
}

func (e *exporter) extendEmptyRun(end *adminv1.ShardEnd) {
	if e.emptyRun == nil {
		e.emptyRun = end
	} else {
		e.emptyRun.RepeatCount++
	}
	e.reportProgress()
}

func (e *exporter) sendEmptyRun() error {
	if e.emptyRun == nil {
		return nil
	}
	response := &adminv1.ExportResponse{ShardEnd: e.emptyRun}
	e.emptyRun = nil
	return e.stream.Send(response)
}

func (e *exporter) sendMessage(response *adminv1.ExportResponse) error {
	if err := e.sendEmptyRun(); err != nil {
		return err
	}
	e.sentAt = time.Now()
	return e.stream.Send(response)
}

// reportProgress sends an empty message if one is due.
func (e *exporter) reportProgress() {
	if time.Since(e.sentAt) >= progressInterval {
		_ = e.sendMessage(&adminv1.ExportResponse{}) // A failed Send cancels the stream's context.
	}
}

// sendRows sends or hashes rows, and returns when the next may be read. It omits the system rows, which describe this cluster.
func (e *exporter) sendRows(rows []txn.Row) error {
	if rows = slices.DeleteFunc(rows, func(row txn.Row) bool { return topology.IsSystemKey(row.Key) }); len(rows) == 0 {
		return nil
	}
	e.rowCount += len(rows)
	byteCount := 0
	for _, row := range rows {
		byteCount += len(row.Key) + len(row.Value)
	}
	if e.hasher != nil {
		for _, row := range rows {
			e.hasher.AddRow(row)
		}
		e.reportProgress()
	} else if err := e.sendMessage(newRowsMessage(rows)); err != nil {
		return err
	}
	return e.waitForRate(byteCount)
}

func newRowsMessage(rows []txn.Row) *adminv1.ExportResponse {
	response, messages := &adminv1.ExportResponse{Rows: make([]*adminv1.Row, len(rows))}, make([]adminv1.Row, len(rows))
	for index, row := range rows {
		message := &messages[index]
		message.Key, message.Value, message.Version = []byte(row.Key), row.Value, row.Version
		response.Rows[index] = message
	}
	return response
}

// waitForRate follows the reading of byteCount bytes.
func (e *exporter) waitForRate(byteCount int) error {
	delay := e.flow.ReserveBytes(byteCount)
	if e.backend.GetNodeStatus().ExecutionLagMs > maxExportLagMilliseconds {
		delay = max(delay, laggingExportDelay)
	}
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
		AddRequestID(applied, id)
		e.reportProgress()
	}); err != nil {
		return err
	}
	return e.sendMessage(&adminv1.ExportResponse{AppliedRequests: applied})
}
