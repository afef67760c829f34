package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

func TestOnlyARunningReplicaServesChanges(t *testing.T) {
	d := NewDriver(hosttest.NewHost("", hosttest.NewCluster(), 0))
	var err error
	d.Storage, err = storage.Open(t.TempDir(), storage.Options{ShardCount: d.Layout.ShardCount})
	require.NoError(t, err)
	defer func() { require.NoError(t, d.Storage.Close()) }()
	_, err = d.Storage.Store.Apply(&state.WriteBatch{AppliedSlot: 5})
	require.NoError(t, err)

	_, err = d.ReadChanges(feed.Request{})
	require.ErrorIs(t, err, ErrNotRunning, "the store is unconfirmed")

	r := &replica{driver: d}
	r.stopping.Store(true) // It has no role to take an input.
	d.replica.Store(r)
	for confirmedSlot, expected := range map[state.Slot]state.Slot{3: 3, 9: 5} {
		d.published.Store(&Status{Status: node.Status{ConfirmedSlot: confirmedSlot}})
		page, err := d.ReadChanges(feed.Request{})
		require.NoError(t, err)
		require.Equal(t, expected, page.Through)
	}
	_, err = d.ReadChanges(feed.Request{After: 5})
	require.ErrorIs(t, err, ErrNotRunning, "the replica is behind")

	d.published.Store(&Status{Status: node.Status{Voting: true, Stage: wire.Active, ConfirmedSlot: 5, DecidedSlot: 900}})
	page, err := d.ReadChanges(feed.Request{After: feed.ProbeSlot})
	require.NoError(t, err)
	require.Equal(t, state.Slot(900), page.AppliedSlot, "the lag of execution makes a default start older")

	d.StopReplica()
	_, err = d.ReadChanges(feed.Request{})
	require.ErrorIs(t, err, ErrNotRunning, "the replica is quarantined")
}
