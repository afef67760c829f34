package admin

import (
	"context"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// cutLead is the time that a request for a cut has to reach every node.
const cutLead = 2 * time.Second

// CutTimeout is how long a replica may take to reach the slot of a cut.
const CutTimeout = time.Minute

// ChooseCutSlot returns a slot that no node will have executed when a request
// reaches it, given statuses that were just received. Nil elements are ignored.
func ChooseCutSlot(statuses ...*adminv1.NodeStatus) state.Slot {
	return GetCutSlot(GetMedianClusterTime(statuses...))
}

// GetCutSlot returns an even slot; the nodes use odd ones for their own cuts.
func GetCutSlot(clusterTime time.Duration) state.Slot {
	return state.GetEndedSlot(clusterTime+cutLead) &^ 1
}

// ChooseExportSlot returns a slot like ChooseCutSlot that also follows every transaction that the groups
// of c's nodes have acknowledged. Clocks cannot ensure that: a node may not have seen a step of cluster time.
func (c *ClusterClient) ChooseExportSlot(ctx context.Context) (state.Slot, error) {
	readSlot, err := c.GetMaxReadSlot(ctx)
	if err != nil {
		return 0, err
	}
	statuses, err := c.GetStatuses(ctx)
	return max(GetCutSlot(readSlot.GetEndTime()), ChooseCutSlot(statuses...)), err
}

// GetMaxReadSlot returns a decided slot that follows every transaction that the groups of c's nodes have acknowledged.
func (c *ClusterClient) GetMaxReadSlot(ctx context.Context) (state.Slot, error) {
	readSlots := make([]state.Slot, len(c.members))
	err := c.callNodes(func(index int, client *Client) error {
		response, err := client.GetReadSlot(ctx, &adminv1.GetReadSlotRequest{})
		readSlots[index] = state.Slot(response.GetSlot())
		return err
	})
	return slices.Max(readSlots), err
}

// GetMedianClusterTime returns the cluster time that statuses report, or 0 if
// none is of an initialized node.
func GetMedianClusterTime(statuses ...*adminv1.NodeStatus) time.Duration {
	var times []int64
	for _, nodeStatus := range statuses {
		if nodeStatus.GetClusterId() != "" {
			times = append(times, nodeStatus.ClusterTimeNs)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return time.Duration(times[len(times)/2])
}
