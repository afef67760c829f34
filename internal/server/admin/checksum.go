package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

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
	return getCutSlot(GetMedianClusterTime(statuses...))
}

// getCutSlot returns an even slot; the nodes use odd ones for their own cuts.
func getCutSlot(clusterTime time.Duration) state.Slot {
	return state.GetEndedSlot(clusterTime+cutLead) &^ 1
}

// ChooseExportSlot returns a slot like ChooseCutSlot that also follows every transaction that the groups
// of c's nodes have acknowledged. Clocks cannot ensure that: a node may not have seen a step of cluster time.
func (c *ClusterClient) ChooseExportSlot(ctx context.Context) (state.Slot, error) {
	readSlots := make([]state.Slot, len(c.members))
	err := c.callNodes(func(index int, client *Client) error {
		response, err := client.GetReadSlot(ctx, &adminv1.GetReadSlotRequest{})
		readSlots[index] = state.Slot(response.GetSlot())
		return err
	})
	if err != nil {
		return 0, err
	}
	statuses, err := c.GetStatuses(ctx)
	return max(getCutSlot(slices.Max(readSlots).GetEndTime()), ChooseCutSlot(statuses...)), err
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

// ChecksumReport holds the checksums of all replicas at one slot.
type ChecksumReport struct {
	Slot     state.Slot        `json:"slot"`
	Replicas []ReplicaChecksum `json:"replicas"`
}

// ReplicaChecksum is the checksum of one replica's state.
type ReplicaChecksum struct {
	Node     string `json:"node"`
	Group    uint32 `json:"group"`
	Checksum string `json:"checksum"`

	evidence Evidence
}

func newReplicaChecksum(group uint32, evidence Evidence) ReplicaChecksum {
	return ReplicaChecksum{evidence.Node, group, fmt.Sprintf("%016x", evidence.Checksum), evidence}
}

// ComputeChecksums returns the checksum of every node at one future slot. It returns as soon as one node fails.
func (c *ClusterClient) ComputeChecksums(ctx context.Context) (*ChecksumReport, error) {
	statuses, err := c.GetStatuses(ctx)
	if err != nil {
		return nil, err
	}
	for index, status := range statuses {
		if !status.Ready && status.GetCatchUp().GetSnapshotBytes() > 0 { // The progress outlasts the installation by up to 2 s.
			return nil, fmt.Errorf("node %s has no current state until its snapshot is installed%s", c.members[index].Name, describeCatchUp(status.CatchUp))
		}
	}
	report := &ChecksumReport{Slot: ChooseCutSlot(statuses...), Replicas: make([]ReplicaChecksum, len(c.members))}
	calls, ctx := errgroup.WithContext(ctx)
	for index, client := range c.clients {
		calls.Go(func() error {
			response, err := client.ComputeChecksum(ctx, &adminv1.ComputeChecksumRequest{Slot: uint64(report.Slot)})
			if err != nil {
				return c.describeError(index, err)
			}
			// The replica may have copied from a peer since its earlier status.
			status, err := client.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{})
			member := c.members[index]
			report.Replicas[index] = newReplicaChecksum(member.Group, Evidence{member.Name, response.Checksum, state.Slot(status.GetFirstCopiedSlot())})
			return c.describeError(index, err)
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return report, nil
}

// Compare returns an error that lists the replicas of each group whose checksums differ,
// and names those that a majority of the group contradicts.
func (r *ChecksumReport) Compare() error {
	groups := map[uint32][]Evidence{}
	for _, replica := range r.Replicas {
		groups[replica.Group] = append(groups[replica.Group], replica.evidence)
	}
	var lines []string
	for _, replica := range r.Replicas {
		line, evidence := fmt.Sprintf("group %d, node %s: %s", replica.Group, replica.Node, replica.Checksum), groups[replica.Group]
		switch contradicted := ListContradicted(evidence, r.Slot, len(evidence)); {
		case !HasDifference(evidence):
			continue
		case slices.Contains(contradicted, replica.Node):
			line += " (a majority contradicts it: stop it now, and rebuild it)"
		case len(contradicted) > 0:
		case replica.evidence.FirstCopiedSlot <= r.Slot:
			line += " (no majority shows which replica is correct; this one has copied from a peer, or a node of its region may have, so it does not count)"
		default:
			line += " (no majority shows which replica is correct)"
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("replicas have different checksums at slot %d:\n%s", r.Slot, strings.Join(lines, "\n"))
}
