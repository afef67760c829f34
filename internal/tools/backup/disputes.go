package backup

import (
	"context"
	"slices"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// findDisputes adds to Group.DisputedShards those whose source and verifier may share an error, as after
// one has copied from the other. It asks every replica, because only a third one may know of the difference.
func (g *groupCopier) findDisputes(ctx context.Context) error {
	replicas := g.listReplicas(g.group.Index)
	statuses, _ := g.probeNodes(ctx, replicas) // A replica that does not answer reports no difference.
	for _, replica := range replicas {
		statuses = append(statuses, replica.Status) // From the start of the command.
	}
	g.group.addDisputedShards(admin.AddDisputedShards(nil, statuses...)...)

	// A dispute about effects names no shard, so the digests of all its replicas must locate it.
	contradicted, disputing := listDifferingReplicas(statuses)
	replicas = slices.DeleteFunc(replicas, func(replica *adminv1.Member) bool { return !disputing[replica.Name] })
	_ = g.collectDigests(ctx, replicas, func() []uint32 { return slices.Clone(g.shards) }) // An absent digest disputes its shard.
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	var shards []uint32
	for number, shard := range g.group.Shards {
		if contradicted[g.getPart(shard).Node] && contradicted[shard.VerifiedBy] ||
			slices.ContainsFunc(replicas, func(replica *adminv1.Member) bool { return g.votes[number][replica.Name] != shard.Digest }) {
			shards = append(shards, number)
		}
	}
	g.group.addDisputedShards(shards...)
	return nil
}

// listDifferingReplicas returns the names of those that a majority has contradicted, and of those whose effects differ without one.
// An element of statuses may be nil.
func listDifferingReplicas(statuses []*adminv1.NodeStatus) (contradicted, disputing map[string]bool) {
	contradicted, disputing = map[string]bool{}, map[string]bool{}
	for _, status := range statuses {
		if status.GetQuarantine() != nil {
			contradicted[status.Name] = true
		}
		for _, mismatch := range status.GetShardMismatches() {
			for _, name := range mismatch.Replicas {
				contradicted[name] = contradicted[name] || mismatch.HasMajority
				disputing[name] = disputing[name] || mismatch.InEffects && !mismatch.HasMajority
			}
		}
	}
	return contradicted, disputing
}
