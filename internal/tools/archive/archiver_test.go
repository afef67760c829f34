package archive

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// mockNode answers each ReadChanges with the responses of listResponses, and then fails.
type mockNode struct {
	adminv1.UnimplementedAdminServer
	listResponses func(after state.Slot) []*adminv1.ReadChangesResponse
}

func (n mockNode) ReadChanges(request *adminv1.ReadChangesRequest, stream adminv1.Admin_ReadChangesServer) error {
	for _, response := range n.listResponses(state.Slot(request.AfterSlot)) {
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return status.Error(codes.Unavailable, "the node stops")
}

func newResponse(data []byte, through state.Slot) *adminv1.ReadChangesResponse {
	return &adminv1.ReadChangesResponse{Data: data, Checksum: xxhash.Sum64(data), ThroughSlot: uint64(through)}
}

func (h *history) startMockNode(node mockNode) backup.Cluster {
	listener, err := new(net.ListenConfig).Listen(h.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(h.t, err)
	server := grpc.NewServer()
	adminv1.RegisterAdminServer(server, node)
	go func() { _ = server.Serve(listener) }() // The archiver logs any failure.
	h.t.Cleanup(server.Stop)
	return backup.Cluster{Status: &adminv1.ClusterStatus{ClusterId: h.ClusterID, Members: []*adminv1.Member{{ClientAddress: listener.Addr().String()}}}}
}

// runArchiver returns once the changes of node are stored up to last.
func (h *history) runArchiver(node mockNode, last state.Slot) *Archiver {
	archiver, err := NewArchiver(h.t.Context(), h.Location, h.startMockNode(node), Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(h.t, err)
	ctx, cancel := context.WithTimeout(h.t.Context(), 2*time.Minute)
	go func() {
		for archiver.GetArchivedTime().Before(getSlotTime(last)) && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	require.NoError(h.t, archiver.Run(ctx))
	require.Equal(h.t, []slotRange{{firstSlot, last}}, h.readCatalog().spans)
	return archiver
}

func TestArchiverDiscardsUnfinishedSlotsAndDamagedResponses(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeBase("base", firstSlot, 1)
	h.writeSegments(firstSlot, firstSlot+20, 20)
	h.runArchiver(mockNode{listResponses: func(after state.Slot) []*adminv1.ReadChangesResponse {
		if after == lastSlot {
			return nil
		}
		data, next := h.encodeTransactions(slotRange{after, after + 20}), h.encodeTransactions(slotRange{after + 20, after + 21})
		damaged := newResponse(next, after+21)
		damaged.Checksum++
		return []*adminv1.ReadChangesResponse{newResponse(nil, after), newResponse(data[:7], 0), newResponse(data[7:], after+20), newResponse(next[:len(next)/2], 0), damaged}
	}}, lastSlot)
	h.requireRows(feed.GetSlotEnd(lastSlot))
}

// BenchmarkArchive archives 10 s of 180,000 trades per second, with an item of 160 random bytes, and then reads
// them for a restore. The first figure includes the node's sending. Run it with -benchtime 1x, on one core and on several.
func BenchmarkArchive(b *testing.B) {
	const slotCount, tradesPerSlot = 5000, 360
	h, random, item := newHistory(b), rand.NewChaCha8([32]byte{}), make([]byte, 160)
	var responses []*adminv1.ReadChangesResponse
	for slot := firstSlot + 1; slot <= firstSlot+slotCount; slot++ {
		var encoder codec.Coder
		for index := range uint64(tradesPerSlot) {
			_, _ = random.Read(item) // It cannot fail.
			buyer, seller, itemID, version := random.Uint64()%1e8, random.Uint64()%1e8, random.Uint64()%1e10, uint64(slot)<<txn.VersionIndexBits|index
			(&feed.Transaction{Position: txn.NewPosition(uint64(slot), index), Changes: []txn.Row{
				{Key: fmt.Sprintf("{%d}/balance", buyer), Value: fmt.Append(nil, random.Uint64()%1e6), Version: version},
				{Key: fmt.Sprintf("{%d}/item/%d", buyer, itemID), Value: item, Version: version},
				{Key: fmt.Sprintf("{%d}/balance", seller), Value: fmt.Append(nil, random.Uint64()%1e6), Version: version},
				{Key: fmt.Sprintf("{%d}/item/%d", seller, itemID)},
			}}).Code(&encoder)
		}
		responses = append(responses, newResponse(encoder.Data, slot))
	}
	h.writeBase("base", firstSlot, 1)
	h.writeSegments(firstSlot, firstSlot+1, 1) // The archiver continues from it.
	b.Run("archive", func(b *testing.B) {
		archiver := h.runArchiver(mockNode{listResponses: func(after state.Slot) []*adminv1.ReadChangesResponse { return responses[after-firstSlot:] }}, firstSlot+slotCount)
		b.ReportMetric(slotCount*tradesPerSlot/b.Elapsed().Seconds(), "trades/s")
		b.ReportMetric(float64(archiver.metrics.writtenBytes.Load())/(slotCount*tradesPerSlot), "B/trade")
	})
	b.Run("restore", func(b *testing.B) {
		point, err := h.readCatalog().FindPoint(b.Context(), formatSlot(firstSlot+slotCount), "")
		require.NoError(b, err)
		defer point.Close()
		_, err = point.VisitRows(b.Context(), nil, io.Discard, func(txn.Row) error { return nil })
		require.NoError(b, err)
		b.ReportMetric(slotCount*tradesPerSlot/b.Elapsed().Seconds(), "trades/s")
	})
}
