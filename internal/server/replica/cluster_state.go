package replica

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// GetClusterStore implements admin.Backend.
func (d *Driver) GetClusterStore() *cluster.Store { return d.clusterStore }

// StartClusterStateCache must precede Run. It adopts the state that an earlier process has cached, so that a
// start needs no other node, and caches each later one in the background. initial is the layout of init.
func (d *Driver) StartClusterStateCache(clusterID string, initial topology.Layout) {
	d.clusterStore.SetInitialLayout(initial)
	if err := d.loadClusterState(clusterID); err != nil {
		d.Logger.Warn("ignoring the file CLUSTER_STATE; the peers supply the cluster state", "error", err)
	}
	d.SetLayout(cluster.GetLayout(d.clusterStore.GetCachedState(), initial).WithGroupCount(d.Layout.GetGroup(d.Self) + 1))
	cachedEpoch := d.clusterStore.GetCachedState().Epoch
	d.Background.Go(func() {
		for host.SleepContext(d.Context, host.PollInterval) {
			latest := d.clusterStore.GetCachedState()
			if latest.Epoch == cachedEpoch {
				continue
			}
			data, err := proto.Marshal(&clusterv1.CachedState{ClusterId: clusterID, State: latest})
			if err == nil {
				err = d.Storage.WriteClusterStateFile(data)
			}
			if cachedEpoch = latest.Epoch; err != nil {
				d.Logger.Warn("the cluster state is not cached", "epoch", latest.Epoch, "error", err)
			}
		}
	})
}

func (d *Driver) loadClusterState(clusterID string) error {
	data, err := d.Storage.ReadClusterStateFile()
	if data == nil {
		return err
	}
	var cached clusterv1.CachedState
	if err := proto.Unmarshal(data, &cached); err != nil {
		return err
	}
	if cached.ClusterId != clusterID {
		return fmt.Errorf("it belongs to cluster %s, expected %s", cached.ClusterId, clusterID)
	}
	d.clusterStore.AdoptState(cached.State)
	return nil
}

// adoptView publishes what view knows of the cluster.
func (d *Driver) adoptView(view *protocol.View) {
	if view.Layout != d.GetLayout() {
		d.SetLayout(view.Layout)
	}
	d.clusterStore.AdoptState(view.ClusterState)
	d.resolvedSlot.Store(uint64(view.GetResolvedSlot()))
	d.view.Store(view)
}

// GetView implements mover.Backend.
func (d *Driver) GetView() *protocol.View { return d.view.Load() }

// GetResolvedSlot returns a slot that a majority of every active group has durably resolved.
func (d *Driver) GetResolvedSlot() state.Slot { return state.Slot(d.resolvedSlot.Load()) }
