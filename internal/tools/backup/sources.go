package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// A source that does not answer is probed maxSourceRetryCount more times, so that a brief failure starts no comparison.
const maxSourceRetryCount = 3

var errCopyDiscarded = errors.New("its copy is discarded")

// recheckSources fails if a source has become untrusted after copyGroup, which has released the cut.
func (g *groupCopier) recheckSources(ctx context.Context) error {
	reason, err := g.discardUntrustedParts(ctx)
	if err != nil || reason == "" {
		return err
	}
	return fmt.Errorf("group %d: %w, because %s; start a new backup in an empty directory", g.group.Index, errCopyDiscarded, reason)
}

// discardUntrustedParts resets the group to empty if one of its parts may be corrupt, and then returns the reason.
// Until the group is complete, each source must confirm its store, or another replica the rows of that source's parts.
func (g *groupCopier) discardUntrustedParts(ctx context.Context) (reason string, err error) {
	for retryCount, deadline := 0, time.Now().Add(retryTimeout); ; retryCount++ {
		statuses, err := g.probeReplicas(ctx)
		if err != nil {
			return "", err
		}
		g.restoreOriginalSources(statuses)
		if reason := g.describeUntrustedSource(statuses); reason != "" {
			return reason, g.discardParts()
		}
		source := g.findUnreachableSource(statuses)
		if err := g.recordDisputedShards(statuses); err != nil || source == "" || g.group.IsComplete {
			return "", err
		}
		if g.copyingGroupCount.Load() > 0 {
			if deadline = time.Now().Add(retryTimeout); !g.isRefusingCalls(ctx, source) {
				retryCount = 0
			}
		}
		if retryCount == maxSourceRetryCount {
			_, _ = fmt.Fprintf(g.options.Log, "Group %d is compared with another replica, because its source %s does not answer.\n", g.group.Index, source)
		}
		if retryCount >= maxSourceRetryCount {
			var difference rowDifferenceError
			switch err := g.confirmParts(ctx, statuses); {
			case err == nil:
				deadline = time.Now().Add(retryTimeout)
			case errors.As(err, &difference):
				g.group.addDisputedShards(difference.disputedShards)
				return err.Error(), g.discardParts()
			case !errors.Is(err, errPartUnconfirmed) || time.Now().After(deadline):
				return "", err
			}
		}
		time.Sleep(retryInterval)
	}
}

// isRefusingCalls reports whether a call of the replica name fails without a timeout, which no queue can cause.
func (g *groupCopier) isRefusingCalls(ctx context.Context, name string) bool {
	index := slices.IndexFunc(g.Status.Members, func(member *adminv1.Member) bool { return member.Name == name })
	if index < 0 {
		return true
	}
	client, err := admin.DialMember(g.Status.ClusterId, g.Status.Members[index], g.TLS)
	if err != nil {
		return true
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err = client.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{})
	return status.Code(err) == codes.Unavailable
}

func (g *groupCopier) discardParts() error {
	discarded := g.group.Parts
	*g.group, g.manifest.AppliedRequests = Group{Index: g.group.Index, DisputedShards: g.group.DisputedShards}, nil
	err := g.saveManifest()
	for index := 0; err == nil && index < len(discarded); index++ {
		g.meter.SkipBytes(-discarded[index].Bytes)
		err = os.RemoveAll(g.manifest.getPartPath(g.directory, g.group.Index, index))
	}
	return err
}

// probeReplicas returns the statuses of the replicas that answer, at least one, and adds to g.corruptNodes.
func (g *groupCopier) probeReplicas(ctx context.Context) ([]*adminv1.NodeStatus, error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		statuses, err := g.probeNodes(ctx, g.listReplicas(g.group.Index))
		statuses = slices.DeleteFunc(statuses, func(node *adminv1.NodeStatus) bool { return node == nil })
		g.corruptNodes = slices.Concat(g.corruptNodes, listCorruptNodes(statuses), g.listUnreachableCorruptSources(statuses))
		switch {
		case len(statuses) > 0 || ctx.Err() != nil:
			return statuses, ctx.Err()
		case g.copyingGroupCount.Load() > 0 || g.comparingGroupCount.Load() > 0:
			deadline = time.Now().Add(retryTimeout)
		case time.Now().After(deadline):
			return nil, fmt.Errorf("no replica confirms that the sources of the copy are not quarantined:\n%w", err)
		}
	}
}

// describeUntrustedSource returns why the source of some part may have been corrupt, or "".
func (g *groupCopier) describeUntrustedSource(statuses []*adminv1.NodeStatus) string {
	for _, part := range g.group.Parts {
		if slices.Contains(g.corruptNodes, part.Node) {
			return fmt.Sprintf("its source %s is now quarantined, or was before a rebuild", part.Node)
		}
		// The peers that have recorded a quarantine of the earlier store may not answer.
		if slices.ContainsFunc(statuses, func(node *adminv1.NodeStatus) bool {
			return node.Name == part.Node && node.StoreFirstSlot != part.StoreFirstSlot
		}) {
			return fmt.Sprintf("the store of its source %s was replaced, possibly after a quarantine", part.Node)
		}
	}
	return ""
}

// findUnreachableSource returns the name of a source that is absent from statuses, or "".
func (g *groupCopier) findUnreachableSource(statuses []*adminv1.NodeStatus) string {
	for _, part := range g.group.Parts {
		if !containsNode(statuses, part.Node) {
			return part.Node
		}
	}
	return ""
}

func containsNode(statuses []*adminv1.NodeStatus, name string) bool {
	return slices.ContainsFunc(statuses, func(node *adminv1.NodeStatus) bool { return node.Name == name })
}

// listUnreachableCorruptSources returns the sources that are absent from statuses, and
// that a majority has contradicted since they have had the store of their part.
func (g *groupCopier) listUnreachableCorruptSources(statuses []*adminv1.NodeStatus) (names []string) {
	for _, part := range g.group.Parts {
		contradictsSource := func(node *adminv1.NodeStatus) bool {
			slot, ok := node.LastContradictedSlots[part.Node]
			return ok && slot >= part.StoreFirstSlot
		}
		if !containsNode(statuses, part.Node) && slices.ContainsFunc(statuses, contradictsSource) {
			names = append(names, part.Node)
		}
	}
	return slices.Compact(names)
}

// listCorruptNodes returns the replicas that a majority has contradicted. An element of statuses may be nil.
func listCorruptNodes(statuses []*adminv1.NodeStatus) (names []string) {
	for _, node := range statuses {
		if node.GetQuarantine() != nil {
			names = append(names, node.Name)
		}
		for _, mismatch := range node.GetShardMismatches() { // The peers still name a quarantined node that has stopped.
			if mismatch.HasMajority {
				names = append(names, mismatch.Replicas...)
			}
		}
	}
	return names
}

// recordDisputedShards durably adds to Group.DisputedShards. The replicas forget a mismatch
// once the differing row is overwritten, but the cut still holds that row.
func (g *groupCopier) recordDisputedShards(statuses []*adminv1.NodeStatus) error {
	shardCount := len(g.group.DisputedShards)
	if g.group.DisputedShards = admin.AddDisputedShards(g.group.DisputedShards, statuses...); len(g.group.DisputedShards) == shardCount {
		return nil
	}
	return g.saveManifest()
}

// CheckDisputedShards returns an error that lists the Group.DisputedShards, if there are any.
func (m *Manifest) CheckDisputedShards() error {
	var failures []error
	for _, group := range m.Groups {
		if len(group.DisputedShards) > 0 {
			failures = append(failures, fmt.Errorf("the backup may hold wrong values in shards %v of group %d: its replicas differed, and no majority showed which is correct",
				group.DisputedShards, group.Index))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return errors.Join(append(failures, errors.New(`the backup can be restored, but replace it once "forestamp status" reports no difference`))...)
}
