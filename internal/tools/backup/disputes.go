package backup

import (
	"context"
	"slices"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// findDisputes adds to Group.DisputedShards those whose source and verifier may share an error, as after
// one has copied from the other. It asks every replica, because only a third one may know of the difference.
// isRepeat states that it has run before, and that the replicas may since have released the cut.
func (g *groupCopier) findDisputes(ctx context.Context, isRepeat bool) error {
	replicas := g.listReplicas(g.group.Index)
	statuses, _ := g.probeNodes(ctx, replicas) // A replica that does not answer reports no difference.
	var responsive []*adminv1.Member
	for index, replica := range replicas {
		if statuses[index] != nil {
			responsive = append(responsive, replica)
		}
		statuses = append(statuses, replica.Status) // From the start of the command.
	}
	g.group.addDisputedShards(admin.AddDisputedShards(nil, statuses...)...)

	// A dispute about effects names no shard, so the digests of all its replicas must locate it.
	contradicted, disputing := listDifferingReplicas(statuses)
	// Without two independent replicas, none may differ, and each independent one must answer: it may hold the only correct copy.
	hasCopy := g.listCopyingReplicas(statuses)
	shards := slices.DeleteFunc(g.findUnconfirmedShards(ctx, responsive, hasCopy), func(number uint32) bool {
		return !slices.ContainsFunc(replicas, func(replica *adminv1.Member) bool {
			digest := g.votes[number][replica.Name]
			return digest != g.group.Shards[number].Digest && !contradicted[replica.Name] && (digest != "" || !isRepeat && !hasCopy[replica.Name])
		})
	})
	g.preferIndependentVerifiers(hasCopy)
	replicas = slices.DeleteFunc(replicas, func(replica *adminv1.Member) bool { return !disputing[replica.Name] })
	_ = g.collectDigests(ctx, replicas, func() []uint32 { return slices.Clone(g.shards) }) // An absent digest disputes its shard.
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for number, shard := range g.group.Shards {
		if contradicted[g.getPart(shard).Node] && contradicted[shard.VerifiedBy] ||
			slices.ContainsFunc(replicas, func(replica *adminv1.Member) bool { return g.votes[number][replica.Name] != shard.Digest }) {
			shards = append(shards, number)
		}
	}
	g.group.addDisputedShards(shards...)
	return nil
}

// listCopyingReplicas returns the names of those with an unverified copy of a peer's rows, which repeats that peer's errors; see admin.Evidence.
func (g *groupCopier) listCopyingReplicas(statuses []*adminv1.NodeStatus) map[string]bool {
	hasCopy := map[string]bool{}
	for _, status := range statuses {
		if status != nil && status.FirstCopiedSlot <= uint64(g.manifest.Slot) {
			hasCopy[status.Name] = true
		}
	}
	return hasCopy
}

// preferIndependentVerifiers serves a resumed backup, which has only the digests of the source and the verifier.
func (g *groupCopier) preferIndependentVerifiers(hasCopy map[string]bool) {
	for number, shard := range g.group.Shards {
		for node, digest := range g.votes[number] {
			if hasCopy[shard.VerifiedBy] && !hasCopy[node] && digest == shard.Digest && node != g.getPart(shard).Node {
				shard.VerifiedBy = node
				g.group.Shards[number] = shard
			}
		}
	}
}

// findUnconfirmedShards asks replicas for digests until two independent ones agree with each shard, and returns the shards that remain.
func (g *groupCopier) findUnconfirmedShards(ctx context.Context, replicas []*adminv1.Member, hasCopy map[string]bool) []uint32 {
	unconfirmed := slices.Clone(g.shards)
	listUnconfirmedShards := func() []uint32 {
		unconfirmed = slices.DeleteFunc(unconfirmed, func(number uint32) bool {
			return g.votes[number].countVoters(g.group.Shards[number].Digest, hasCopy) >= 2
		})
		return slices.Clone(unconfirmed)
	}
	_ = g.collectDigests(ctx, replicas, listUnconfirmedShards) // An absent digest confirms nothing.
	return listUnconfirmedShards()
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
