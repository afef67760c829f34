package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/progress"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// visitLease is how long the replicas hold the cut of a VisitRows whose process has been killed.
const visitLease = 5 * time.Minute

func (m *Manifest) getToken() string { return feed.FormatToken(m.ClusterID, feed.GetSlotEnd(m.Slot)) }

// VisitBackupRows verifies the backup in directory, and passes its rows that match patterns to visit.
// It returns the token from which the change feed of the backup's source continues. With both a token and
// an error, it has visited all rows, but some shards are disputed or unverified.
func VisitBackupRows(ctx context.Context, directory string, patterns feed.Patterns, log io.Writer, visit func(txn.Row) error) (token string, _ error) {
	m, err := ReadManifest(ctx, directory)
	if err != nil {
		return "", err
	}
	files := m.ListFiles(directory, 0)
	meter := progress.Start(log, "exporting", 2*files.GetByteCount())
	defer meter.Stop()
	reader := files.NewReader(ctx, meter)
	defer reader.Close()
	for err = files.Verify(ctx, meter); err == nil; reader.rows = nil {
		if err = cmp.Or(context.Cause(ctx), reader.readBatch()); err == io.EOF {
			return m.getToken(), m.CheckShards()
		}
		for index := 0; index < len(reader.rows) && err == nil; index++ {
			if row := convertRow(reader.rows[index]); patterns.MatchKey(row.Key) {
				err = visit(row)
			}
		}
	}
	return "", err
}

// VisitRows passes the rows of a new cut that match patterns to visit, one at a time, and then has a second replica
// verify each shard. It returns the token from which the change feed continues. bytesPerSecond is as in Options.
// With both a token and an error, it has visited all rows, but some shards are disputed.
func (c Cluster) VisitRows(ctx context.Context, patterns feed.Patterns, bytesPerSecond uint64, log io.Writer, visit func(txn.Row) error) (token string, _ error) {
	slot, err := c.prepareCut(ctx, visitLease)
	if err != nil {
		return "", err
	}
	defer c.setLease(context.WithoutCancel(ctx), c.Status.Members, slot, 0)
	defer c.startLeaseRenewal(ctx, slot, visitLease)()
	meter := progress.Start(log, "exporting", 0)
	defer meter.Stop()
	m := &Manifest{ClusterID: c.Status.ClusterId, Slot: slot}
	layout := admin.GetLayout(c.Status)
	shardsByGroup, err := c.listShardsByGroup(ctx, slot)
	if err != nil {
		return "", err
	}
	var mutex sync.Mutex
	visitRows := func(rows []*adminv1.Row) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, message := range rows {
			_, _ = meter.Write(message.Value) // It only counts.
			if row := convertRow(message); patterns.MatchKey(row.Key) {
				if err := visit(row); err != nil {
					return err
				}
			}
		}
		return nil
	}
	var visitors []*groupVisitor
	workers, workerContext := errgroup.WithContext(ctx)
	for group := range layout.ListActiveGroups() {
		copier := &groupCopier{Cluster: c, options: Options{BytesPerSecond: bytesPerSecond}, manifest: m, group: &Group{Index: group, Shards: map[uint32]Shard{}}}
		copier.shards = slices.DeleteFunc(shardsByGroup[group], func(shard uint32) bool { return !patterns.MatchShard(layout, int(shard)) })
		visitor := &groupVisitor{groupCopier: copier, visitRows: visitRows, hasher: admin.NewShardHasher()}
		visitors = append(visitors, visitor)
		workers.Go(func() error {
			if err := visitor.visitGroup(workerContext); err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return "", err
	}
	// A difference may have been found while other groups were read.
	var checkers sync.WaitGroup
	failures := make([]error, len(visitors))
	for index, visitor := range visitors {
		checkers.Go(func() { failures[index] = visitor.checkDisputes(ctx) })
	}
	checkers.Wait()
	return m.getToken(), errors.Join(failures...)
}

// groupVisitor streams the shards of one group without storing them. Every replica sends a shard's rows
// in the same order, so after a failure it skips those that it has visited.
type groupVisitor struct {
	*groupCopier
	visitRows func([]*adminv1.Row) error
	// digests holds the digest of the visited rows of each finished element of shards.
	digests []string
	// These cover the visited rows of the next shard.
	hasher   *admin.ShardHasher
	rowCount int
}

func (g *groupVisitor) visitGroup(ctx context.Context) error {
	g.loadVotes()
	replicas := g.listReplicas(g.group.Index)
	listUnverifiedShards := func() (shards []uint32) {
		for index, digest := range g.digests {
			if len(g.votes[g.shards[index]].listVoters(digest)) < min(len(replicas), 2) {
				shards = append(shards, g.shards[index])
			}
		}
		return shards
	}
	for failingSince := time.Now(); ; time.Sleep(retryInterval) {
		var failures replicaErrors
		progressCount := g.progressCount
		for index := 0; index < len(replicas) && len(g.digests) < len(g.shards); index++ {
			err := g.exportShards(ctx, replicas[index], g.shards[len(g.digests):], false, func(shards []uint32, receiveBatch batchReceiver) error {
				return g.receiveShards(replicas[index].Name, shards, receiveBatch)
			})
			if failure, isOfReplica := errors.AsType[*replicaError](err); isOfReplica {
				failures = append(failures, failure)
			} else if err != nil {
				return err
			}
		}
		failures = append(failures, g.collectDigests(ctx, replicas, listUnverifiedShards)...)
		if g.progressCount > progressCount {
			failingSince = time.Now()
		}
		switch unverified := listUnverifiedShards(); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case len(g.digests) == len(g.shards) && len(unverified) == 0:
			return nil
		case failures.isTransient() && time.Since(failingSince) < retryTimeout:
		case len(g.digests) < len(g.shards):
			return failures
		default:
			return fmt.Errorf("no second replica confirms the rows of %s: %w", describeShards(unverified), failures)
		}
	}
}

// checkDisputes follows visitGroup, and fails if the two replicas that agree on a visited shard may share an error.
func (g *groupVisitor) checkDisputes(ctx context.Context) error {
	if len(g.shards) == 0 {
		return nil
	}
	for index, shard := range g.shards {
		voters := g.votes[shard].listVoters(g.digests[index])
		g.group.Parts = append(g.group.Parts, Part{Number: index, Node: voters[0]})
		g.group.Shards[shard] = Shard{PartNumber: index, Digest: g.digests[index], VerifiedBy: voters[len(voters)-1]}
	}
	if err := g.findDisputes(ctx, false); err != nil {
		return err
	}
	disputed := slices.DeleteFunc(g.group.DisputedShards, func(shard uint32) bool { return !slices.Contains(g.shards, shard) })
	if len(disputed) == 0 {
		return nil
	}
	return fmt.Errorf(`the export may hold wrong values in %s of group %d, whose replicas differ or may have copied an error; repeat it once "forestamp status" reports no problem`,
		describeShards(disputed), g.group.Index)
}

func (g *groupVisitor) receiveShards(node string, shards []uint32, receiveBatch batchReceiver) error {
	for skipCount, isResumed := g.rowCount, g.rowCount > 0; len(shards) > 0; {
		batch, err := receiveBatch()
		if err != nil {
			return describeEarlyEnd(node, err)
		}
		rows := batch.Rows[min(skipCount, len(batch.Rows)):]
		skipCount, g.rowCount, g.progressCount = skipCount-(len(batch.Rows)-len(rows)), g.rowCount+len(rows), g.progressCount+len(rows)
		for _, row := range rows {
			g.hasher.AddRow(convertRow(row))
		}
		if err := g.visitRows(rows); err != nil {
			return err
		}
		if batch.ShardEnd == nil {
			continue
		}
		if err := g.acceptShardEnd(node, shards[0], batch.ShardEnd); err != nil {
			return err
		}
		digest := hex.EncodeToString(g.hasher.GetDigest())
		if !isResumed { // Otherwise the rows are from several replicas, and two must confirm the digest.
			g.addVote(shards[0], node, digest)
		}
		g.digests, g.hasher, g.rowCount, shards, skipCount, isResumed = append(g.digests, digest), admin.NewShardHasher(), 0, shards[1:], 0, false
	}
	return nil
}
