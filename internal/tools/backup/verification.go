package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// digestVotes holds each replica's digest of one shard at the cut, by node name. Empty shards share theirs, so only setVote changes one.
type digestVotes map[string]string

// listVoters returns the replicas that have digest, in ascending order.
func (v digestVotes) listVoters(digest string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v)), func(node string) bool { return v[node] != digest })
}

// countVoters returns the number of replicas that have digest, other than those in isExcluded.
func (v digestVotes) countVoters(digest string, isExcluded map[string]bool) (count int) {
	for node, vote := range v {
		if vote == digest && !isExcluded[node] {
			count++
		}
	}
	return count
}

// findWinner returns the digest that at least two replicas have, and more than have any other, or "".
func (v digestVotes) findWinner() (winner string) {
	maxCount := 1
	for _, digest := range v {
		if count := v.countVoters(digest, nil); count > maxCount {
			winner, maxCount = digest, count
		} else if count == maxCount && digest != winner {
			winner = ""
		}
	}
	return winner
}

func (v digestVotes) isOutvoted(node string) bool {
	winner := v.findWinner()
	return winner != "" && v[node] != "" && v[node] != winner
}

func (g *groupCopier) getPart(shard Shard) Part {
	index, _ := slices.BinarySearchFunc(g.group.Parts, shard.PartNumber, func(part Part, number int) int { return cmp.Compare(part.Number, number) })
	return g.group.Parts[index]
}

// loadVotes begins with the digests that an earlier command has stored.
func (g *groupCopier) loadVotes() {
	g.votes = map[uint32]digestVotes{}
	for _, number := range g.shards {
		if shard, isCopied := g.group.Shards[number]; isCopied {
			if g.setVote(number, g.getPart(shard).Node, shard.Digest); shard.VerifiedBy != "" {
				g.setVote(number, shard.VerifiedBy, shard.Digest)
			}
		}
	}
}

// setVote returns the votes of shard number, after it has replaced that of node by digest.
func (g *groupCopier) setVote(number uint32, node, digest string) digestVotes {
	if g.nextVotes == nil {
		g.nextVotes = digestVotes{}
	}
	clear(g.nextVotes)
	maps.Copy(g.nextVotes, g.votes[number])
	g.nextVotes[node] = digest
	var votes digestVotes
	if g.nextVotes.countVoters(emptyDigest, nil) < len(g.nextVotes) {
		votes = maps.Clone(g.nextVotes)
	} else if index := slices.IndexFunc(g.emptyVotes, func(other digestVotes) bool { return maps.Equal(other, g.nextVotes) }); index >= 0 {
		votes = g.emptyVotes[index]
	} else {
		votes = maps.Clone(g.nextVotes)
		g.emptyVotes = append(g.emptyVotes, votes)
	}
	g.votes[number] = votes
	return votes
}

// addVote marks a copied shard as verified if all its votes are equal. Otherwise every replica is asked before resolveDifferences decides.
func (g *groupCopier) addVote(number uint32, node, digest string) {
	votes := g.setVote(number, node, digest)
	g.progressCount++
	if shard, isCopied := g.group.Shards[number]; isCopied && votes.countVoters(shard.Digest, nil) == len(votes) {
		g.markVerified(number)
	}
}

// markVerified names a second replica that has the digest of the copied shard, if there is one.
func (g *groupCopier) markVerified(number uint32) {
	shard := g.group.Shards[number]
	for node, digest := range g.votes[number] {
		if digest == shard.Digest && node != g.getPart(shard).Node {
			shard.VerifiedBy = max(shard.VerifiedBy, node)
		}
	}
	g.group.Shards[number] = shard
}

// collectDigests asks each of replicas in turn for its digests of the shards that listShards then returns.
func (g *groupCopier) collectDigests(ctx context.Context, replicas []*adminv1.Member, listShards func() []uint32) (failures replicaErrors) {
	for _, replica := range replicas {
		g.mutex.Lock()
		shards := slices.DeleteFunc(listShards(), func(shard uint32) bool { return g.votes[shard][replica.Name] != "" })
		g.mutex.Unlock()
		if len(shards) == 0 || ctx.Err() != nil {
			continue
		}
		err := g.exportShards(ctx, replica, shards, true, func(shards []uint32, receiveBatch batchReceiver) error {
			return g.receiveDigests(replica.Name, shards, receiveBatch)
		})
		if failure, isOfReplica := errors.AsType[*replicaError](err); isOfReplica {
			failures = append(failures, failure)
		} else if err != nil {
			failures = append(failures, &replicaError{replica.Name, err.Error(), true})
		}
	}
	return failures
}

func (g *groupCopier) receiveDigests(node string, shards []uint32, receiveBatch batchReceiver) error {
	for len(shards) > 0 {
		batch, err := receiveBatch()
		if err != nil {
			return describeEarlyEnd(node, err)
		} else if batch.ShardEnd == nil {
			continue
		}
		if err := g.acceptShardEnd(node, shards[0], batch.ShardEnd); err != nil {
			return err
		}
		g.mutex.Lock()
		g.addVote(shards[0], node, hex.EncodeToString(batch.ShardEnd.Digest))
		g.mutex.Unlock()
		shards = shards[1:]
	}
	return nil
}

// resolveDifferences marks each shard whose copy has won the vote as verified, and discards the part of each that has lost it.
func (g *groupCopier) resolveDifferences(ctx context.Context) error {
	for _, number := range g.manifest.listUnverifiedShards(g.group) {
		shard, isCopied := g.group.Shards[number]
		switch winner := g.votes[number].findWinner(); {
		case !isCopied || winner == "":
		case winner == shard.Digest:
			g.markVerified(number)
			g.reportOutvotedReplicas(number)
		default:
			part := g.getPart(shard)
			_, _ = fmt.Fprintf(g.options.Log, "Part %d of group %d is copied again, because other replicas contradict its source %s.\n", part.Number, g.group.Index, part.Node)
			if err := g.discardPart(ctx, part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *groupCopier) reportOutvotedReplicas(number uint32) {
	votes := g.votes[number]
	for _, node := range slices.Sorted(maps.Keys(votes)) {
		if votes.isOutvoted(node) {
			_, _ = fmt.Fprintf(g.options.Log, "Warning: shard %d on %s differs from that on %v, which the backup holds; run \"forestamp checksum\".\n", number, node, votes.listVoters(votes.findWinner()))
		}
	}
}

// describeDifferences returns an error for those of the unverified shards on which replicas differ, or nil.
func (g *groupCopier) describeDifferences(unverified []uint32) error {
	if differing := slices.DeleteFunc(unverified, func(shard uint32) bool { return len(g.votes[shard]) < 2 }); len(differing) > 0 {
		return fmt.Errorf("the replicas differ in %s, and no further replica decides between them", describeShards(differing))
	}
	return nil
}
