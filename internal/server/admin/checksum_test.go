package admin

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// stalledBackend never reaches a cut. It fails with cutErr at once if that is set.
type stalledBackend struct {
	Backend
	status *adminv1.NodeStatus
	cutErr error
}

func (b stalledBackend) GetNodeStatus() *adminv1.NodeStatus { return b.status }

func (b stalledBackend) CutState(ctx context.Context, _ state.Slot, _ func()) (*storage.View, error) {
	if b.cutErr != nil {
		return nil, b.cutErr
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestChecksumEndsIfTheReplicaDoesNotReachItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := NewService(stalledBackend{}).ComputeChecksum(ctx, &adminv1.ComputeChecksumRequest{Slot: 2})
		require.ErrorContains(t, err, "has not stored slot 2 within 1m0s")
	})
}

func TestChecksumsEndWithTheFirstFailure(t *testing.T) {
	for expected, failing := range map[string]stalledBackend{
		"needs 1 MiB more disk space": {status: &adminv1.NodeStatus{CatchUp: &adminv1.CatchUpProgress{SnapshotBytes: 9, MissingBytes: 1}}},
		// The progress of an installed snapshot is no reason to refuse a node.
		net.ErrClosed.Error(): {status: &adminv1.NodeStatus{Ready: true, CatchUp: &adminv1.CatchUpProgress{SnapshotBytes: 9}}, cutErr: net.ErrClosed},
	} {
		var members []*adminv1.Member
		for name, backend := range map[string]stalledBackend{"busy": {status: &adminv1.NodeStatus{}}, "failing": failing} {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := grpc.NewServer()
			NewService(backend).Register(server)
			go func() { _ = server.Serve(listener) }() // ComputeChecksums reports any failure.
			t.Cleanup(server.Stop)
			members = append(members, &adminv1.Member{Name: name, ClientAddress: listener.Addr().String()})
		}
		client, err := DialCluster("cluster", members, nil)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		t.Cleanup(cancel)
		_, err = client.ComputeChecksums(ctx)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "busy")
	}
}
