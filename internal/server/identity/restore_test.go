package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestSnapshotReadsFollowTheEndOfARestore(t *testing.T) {
	m, err := openOffline(t, t.TempDir(), hosttest.NewCluster(), 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, m.Storage.Close()) }()
	identity := prepareIdentity(t, m)
	identity.Restore = &adminv1.Restore{Sequence: 1, Phase: adminv1.Restore_COMPLETE, EndSlot: 100}
	require.NoError(t, m.AdoptIdentity(identity))

	unbounded, later := &txn.Request{Snapshot: &txn.SnapshotRead{LocalOnly: true}}, txn.SnapshotRead{MinPosition: txn.NewPosition(100, 7)}
	calls := []txn.Call{{Request: unbounded}, {Request: &txn.Request{Snapshot: new(later)}}, {Request: new(txn.Request)}}
	require.Nil(t, m.AdmitCalls(calls))
	require.Equal(t, txn.SnapshotRead{MinPosition: txn.NewPosition(100, 0), LocalOnly: true}, *calls[0].Request.Snapshot)
	require.Zero(t, unbounded.Snapshot.MinPosition, "the caller's request is modified")
	require.Equal(t, later, *calls[1].Request.Snapshot)
	require.Nil(t, calls[2].Request.Snapshot)
}
