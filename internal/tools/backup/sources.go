package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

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
func (g *groupCopier) discardUntrustedParts(ctx context.Context) (reason string, err error) {
	statuses, err := g.probeReplicas(ctx)
	if err != nil {
		return "", err
	}
	if reason = g.describeUntrustedSource(statuses); reason == "" {
		return "", nil
	}
	discarded := g.group.Parts
	*g.group, g.manifest.AppliedRequests = Group{Index: g.group.Index}, nil
	err = g.manifest.writeFile(getGroupPath(g.directory, g.group.Index, "json"))
	for index := 0; err == nil && index < len(discarded); index++ {
		g.meter.SkipBytes(-discarded[index].Bytes)
		err = os.RemoveAll(g.manifest.getPartPath(g.directory, g.group.Index, index))
	}
	return reason, err
}

// probeReplicas returns the statuses of the replicas that answer, at least one, and adds to g.corruptNodes.
func (g *groupCopier) probeReplicas(ctx context.Context) ([]*adminv1.NodeStatus, error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		statuses, err := g.probeNodes(ctx, g.listReplicas(g.group.Index))
		statuses = slices.DeleteFunc(statuses, func(node *adminv1.NodeStatus) bool { return node == nil })
		for _, node := range statuses {
			if node.Quarantine != nil {
				g.corruptNodes = append(g.corruptNodes, node.Name)
			}
			for _, mismatch := range node.ShardMismatches { // The peers still name a quarantined node that has stopped.
				if mismatch.HasMajority {
					g.corruptNodes = append(g.corruptNodes, mismatch.Replicas...)
				}
			}
		}
		if len(statuses) > 0 || ctx.Err() != nil {
			return statuses, ctx.Err()
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("no replica confirms that the sources of the copy are not quarantined:\n%w", err)
		}
	}
}

// describeUntrustedSource returns why the source of some part may have been corrupt, or "".
func (g *groupCopier) describeUntrustedSource(statuses []*adminv1.NodeStatus) string {
	for _, part := range g.group.Parts {
		if slices.Contains(g.corruptNodes, part.Node) {
			return fmt.Sprintf("its source %s is now quarantined", part.Node)
		}
		// Once a rebuilt replica agrees with its peers, no node records whether its earlier store was quarantined.
		if slices.ContainsFunc(statuses, func(node *adminv1.NodeStatus) bool {
			return node.Name == part.Node && node.StoreFirstSlot != part.StoreFirstSlot
		}) {
			return fmt.Sprintf("the store of its source %s was replaced, possibly after a quarantine", part.Node)
		}
	}
	return ""
}
