package admin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestRenewalKeepsTheLongestLease(t *testing.T) {
	service, cut := NewService(nil), new(heldCut)
	service.cuts.addCut(2, cut)
	for _, leaseSeconds := range []uint32{3600, 10} {
		expected := time.Now().Add(time.Hour)
		_, err := service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: 2, LeaseS: leaseSeconds})
		require.NoError(t, err)
		require.GreaterOrEqual(t, cut.expiresAt, expected)
	}
}

// mismatchBackend lists each element of mismatches in one status.
type mismatchBackend struct {
	Backend
	store      *storage.Store
	mismatches chan *adminv1.ShardMismatch
}

func (b mismatchBackend) CutState(_ context.Context, slot state.Slot, _ func()) (*storage.View, error) {
	return b.store.Apply(&state.WriteBatch{AppliedSlot: slot, Cut: true})
}

func (b mismatchBackend) GetNodeStatus() *adminv1.NodeStatus {
	select {
	case mismatch := <-b.mismatches:
		return &adminv1.NodeStatus{ShardMismatches: []*adminv1.ShardMismatch{mismatch}}
	default:
		return &adminv1.NodeStatus{}
	}
}

func (mismatchBackend) GetGroup() (int, topology.Layout) {
	return 0, topology.Layout{RegionCount: 1, GroupCount: 1, ShardCount: 16}
}

func (mismatchBackend) GetExpiredRequests() *adminv1.RequestSet { return nil }

type recordingStream struct {
	adminv1.Admin_ExportServer
	responses []*adminv1.ExportResponse
}

func (*recordingStream) Context() context.Context { return context.Background() }

func (s *recordingStream) Send(response *adminv1.ExportResponse) error {
	s.responses = append(s.responses, response)
	return nil
}

func TestExportListsTheShardsThatWereDisputedSinceTheCut(t *testing.T) {
	disk, err := storage.Open(t.TempDir(), storage.Options{ShardCount: 16})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	backend := mismatchBackend{store: disk.Store, mismatches: make(chan *adminv1.ShardMismatch, 3)}
	for _, mismatch := range []*adminv1.ShardMismatch{{Shard: 7}, {Shard: 8}, {Shard: 9, HasMajority: true}} {
		backend.mismatches <- mismatch
	}
	service, stream := NewService(backend), new(recordingStream)
	_, err = service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: 2, LeaseS: 3600, IsNew: true})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(backend.mismatches) == 0 }, time.Minute, 10*time.Millisecond)

	require.NoError(t, service.Export(&adminv1.ExportRequest{Slot: 2, HeldShards: &adminv1.HeldShards{Shards: []uint32{6, 7, 8, 9}}}, stream))
	var disputedShards []uint32
	for _, response := range stream.responses {
		if response.ShardEnd.GetIsDisputed() {
			disputedShards = append(disputedShards, response.ShardEnd.Shard)
		}
	}
	require.Equal(t, []uint32{7, 8}, disputedShards)
	require.ErrorContains(t, service.Export(&adminv1.ExportRequest{Slot: 2, HeldShards: &adminv1.HeldShards{Shards: []uint32{1 << 31}}}, stream), "does not own shard 2147483648")
	_, err = service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: 2})
	require.NoError(t, err)
}

func TestAbandonedCutsAreReleasedBeforeARenewedOneWithAShorterLease(t *testing.T) {
	cuts := heldCuts{bySlot: map[state.Slot]*heldCut{}}
	addCut := func(slot state.Slot, age, lease time.Duration) *heldCut {
		cut := &heldCut{lease: lease, expiresAt: time.Now().Add(lease - age)}
		cut.ctx, cut.release = context.WithCancelCause(t.Context())
		cuts.addCut(slot, cut)
		return cut
	}
	oldest, running := addCut(1, 20*time.Minute, time.Hour), addCut(2, 0, 5*time.Minute)
	for slot := state.Slot(3); slot <= maxHeldCutCount+1; slot++ {
		addCut(slot, 10*time.Minute, time.Hour)
	}
	require.NoError(t, running.ctx.Err())
	require.Error(t, oldest.ctx.Err())
}
