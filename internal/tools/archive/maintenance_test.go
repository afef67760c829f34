package archive

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// newIdleArchiver returns one whose only node sends no changes and serves no backup.
func (h *history) newIdleArchiver(options Options) *Archiver {
	cluster := h.startMockNode(mockNode{listResponses: func(state.Slot) []*adminv1.ReadChangesResponse { return nil }})
	cluster.Status.Regions, cluster.Status.GroupCount, cluster.Status.ShardCount = []string{"region"}, 1, testShardCount
	options.Logger = slog.New(slog.DiscardHandler)
	archiver, err := NewArchiver(h.t.Context(), h.Location, cluster, options)
	require.NoError(h.t, err)
	return archiver
}

func TestArchiverPrunesBeforeItHasStoredAnything(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	ctx, cancel := context.WithCancel(t.Context())
	archiver, done := h.newIdleArchiver(Options{Retention: time.Nanosecond}), make(chan error, 1)
	go func() { done <- archiver.Run(ctx) }()
	assert.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoDirExists(t, h.getBasePath("old")) }, 2*time.Minute, 10*time.Millisecond)
	cancel()
	require.NoError(t, <-done)
}

func TestArchiverDoesNotResumeAPublishedUnverifiedBaseAgain(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeBase("unverified", firstSlot, 3)
	path := filepath.Join(h.getBasePath("unverified"), "manifest.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte("{"), []byte(`{"is_undivided":true,`), 1), 0o600))
	lostBases := map[string]bool{}
	require.ErrorIs(t, h.newIdleArchiver(Options{}).createBase(t.Context(), h.readCatalog(), nil, lostBases), backup.ErrDirectoryNotEmpty)
	require.True(t, lostBases["unverified"])
}

func TestArchiverRepeatsADisputedBaseOnlyOnceItsGroupIsComplete(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeBase("disputed", firstSlot, 1)
	catalog := h.readCatalog()
	catalog.bases[0].manifest.Groups[0].DisputedShards = []uint32{0}
	const expected = "the next one waits for node"
	archiver := h.newIdleArchiver(Options{BaseInterval: math.MaxInt64})
	require.ErrorContains(t, archiver.createBase(t.Context(), catalog, nil, map[string]bool{}), expected)

	archiver.cluster.Load().Status.Members[0].Status = &adminv1.NodeStatus{Ready: true}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The node serves no backup.
	require.NotContains(t, archiver.createBase(ctx, catalog, nil, map[string]bool{}).Error(), expected)
}
