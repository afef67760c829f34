package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/progress"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

const (
	// Unreachable replicas are tried every retryInterval, by default until there has been no progress for retryTimeout.
	retryInterval = time.Second
	retryTimeout  = time.Minute
	// maxExportShardCount keeps a request, with up to 3 bytes for each shard, within a node's limit of 64 KiB.
	maxExportShardCount = 16 << 10
	// manifestBytesPerShard is about the size of a Shard in a manifest file.
	manifestBytesPerShard = 180
)

// ErrCutLost is an error of Create after which the backup cannot be resumed.
var ErrCutLost = errors.New("no further replica can serve the backup's state, which a restart, a full disk or the end of --hold releases; start a new backup in an empty directory")

// groupCopier copies one group from whichever of its replicas hold the cut. While one replica sends rows, another
// sends its digests of the same shards. A verified shard is final, whatever becomes of those replicas.
type groupCopier struct {
	Cluster
	options    Options
	directory  string
	meter      *progress.Meter
	releaseCut func(group int)
	// estimatedBytes is the group's share of the meter's total.
	estimatedBytes int64
	// shards lists those of the group, in ascending order. It is nil until a replica has named them.
	shards []uint32
	// activeGroupCount counts the command's groups that have neither ended nor stalled. Their exports can fill
	// the queue of a link, which fails new connections, so a stalled group gives up only once this is 0.
	activeGroupCount *atomic.Int32

	// While an export runs, mutex guards the remaining fields.
	mutex    sync.Mutex
	manifest *Manifest
	group    *Group // The only one of manifest.
	votes    map[uint32]digestVotes
	// emptyVotes holds the distinct votes that have only emptyDigest. nextVotes is scratch.
	emptyVotes []digestVotes
	nextVotes  digestVotes
	// progressCount counts the finished parts and the received digests.
	progressCount int
	// unsavedPartBytes is the size of the parts that the manifest file does not list yet.
	unsavedPartBytes int64
}

// copyGroup returns nil once all shards are copied and verified.
func (g *groupCopier) copyGroup(ctx context.Context) error {
	if g.isFinal() {
		return nil
	}
	if g.group.IsComplete { // Its replicas may have released the cut.
		g.shards = append([]uint32{}, slices.Sorted(maps.Keys(g.group.Shards))...)
	}
	if len(g.listReplicas(g.group.Index)) == 0 {
		return g.finishInactiveGroup(ctx)
	}
	for _, replica := range g.listReplicas(g.group.Index) {
		g.group.addDisputedShards(admin.AddDisputedShards(nil, replica.Status)...)
	}
	g.loadVotes()
	_, byteCount := g.manifest.GetTotals()
	g.meter.SkipBytes(byteCount)
	g.updateEstimate()

	err := g.retryRounds(ctx)
	if err == nil {
		err = g.findDisputes(ctx, false)
	}
	if err := g.saveManifest(ctx); err != nil {
		return fmt.Errorf("group %d: %w", g.group.Index, err)
	}
	if err == nil || g.group.IsComplete && errors.Is(err, ErrCutLost) {
		g.releaseCut(g.group.Index)
	}
	if err != nil {
		return fmt.Errorf("group %d: %w", g.group.Index, err)
	}
	return nil
}

// isFinal reports whether no replica can change the group's manifest. An empty group may have joined after the cut.
func (g *groupCopier) isFinal() bool {
	return g.manifest.isFinal || g.group.IsComplete && g.group.IsEmpty
}

// finishInactiveGroup handles a group that is joining or removed. It is empty only if it was so at the cut.
func (g *groupCopier) finishInactiveGroup(ctx context.Context) error {
	group := &adminv1.GroupStatus{Phase: clusterv1.Group_JOINING} // Only the reporter's cluster file has it yet.
	if g.group.Index < len(g.Status.Groups) {
		group = g.Status.Groups[g.group.Index]
	}
	switch {
	case group.Phase == clusterv1.Group_JOINING && g.staleStatusErr != nil:
		return fmt.Errorf("group %d may have joined before the cut: %w", g.group.Index, g.staleStatusErr)
	case g.group.IsComplete && len(g.manifest.listUnverifiedShards(g.group)) == 0:
		return nil
	case len(g.group.Shards) > 0 || state.Slot(group.LastSlot) >= g.manifest.Slot:
		return errors.Join(fmt.Errorf("group %d was removed after the cut at slot %d", g.group.Index, g.manifest.Slot), ErrCutLost)
	}
	g.group.IsComplete, g.group.IsEmpty = true, true
	return g.saveManifest(ctx)
}

// retryRounds repeats runRound while a replica that has failed may still hold the cut.
func (g *groupCopier) retryRounds(ctx context.Context) error {
	activeCount := int32(1) // This group's share of activeGroupCount.
	setActiveCount := func(count int32) {
		g.activeGroupCount.Add(count - activeCount)
		activeCount = count
	}
	defer setActiveCount(0)
	var failingSince time.Time
	for {
		progressCount, isLastRound := g.progressCount, g.activeGroupCount.Load() == 0
		err := g.runRound(ctx)
		failures, isOfReplicas := errors.AsType[replicaErrors](err)
		switch {
		case !isOfReplicas || ctx.Err() != nil:
			return err
		case !failures.isTransient():
			return errors.Join(err, ErrCutLost)
		case g.progressCount > progressCount || failingSince.IsZero():
			failingSince = time.Now()
			setActiveCount(1)
		case isLastRound:
			return err
		case time.Since(failingSince) > g.options.StallTimeout:
			setActiveCount(0)
		}
		time.Sleep(retryInterval)
	}
}

// runRound copies the missing shards, verifies all, and copies those again whose source the other replicas outvote.
func (g *groupCopier) runRound(ctx context.Context) (err error) {
	if g.shards == nil {
		if g.shards, err = g.listOwnedShards(ctx, g.group.Index, g.manifest.Slot); err != nil {
			return err
		}
		g.loadVotes()
		g.updateEstimate()
	}
	for {
		if err := g.copyMissingShards(ctx); err != nil {
			return err
		}
		failures := g.collectDigests(ctx, g.listReplicas(g.group.Index), func() []uint32 { return g.manifest.listUnverifiedShards(g.group) })
		if err := errors.Join(context.Cause(ctx), g.resolveDifferences(ctx)); err != nil {
			return err
		}
		if unverified := g.manifest.listUnverifiedShards(g.group); g.group.IsComplete && len(unverified) == 0 {
			return nil
		} else if g.group.IsComplete {
			return errors.Join(g.describeDifferences(unverified), failures)
		}
	}
}

// copyMissingShards tries each replica once. It returns replicaErrors if they leave the group incomplete.
func (g *groupCopier) copyMissingShards(ctx context.Context) error {
	var failures replicaErrors
	replicas := g.listReplicas(g.group.Index)
	for index, source := range replicas {
		if g.group.IsComplete {
			break
		}
		shards := slices.DeleteFunc(slices.Clone(g.shards), func(shard uint32) bool {
			_, isCopied := g.group.Shards[shard]
			return isCopied || g.votes[shard].isOutvoted(source.Name)
		})
		if len(shards) == 0 && len(g.group.Shards) < len(g.shards) {
			continue
		}
		err := g.copyFromReplica(ctx, source, slices.Concat(replicas[index+1:], replicas[:index]), shards)
		if failure, isOfReplica := errors.AsType[*replicaError](err); isOfReplica && ctx.Err() == nil {
			failures = append(failures, failure)
		} else if err != nil {
			return err
		}
	}
	if g.group.IsComplete {
		return nil
	}
	return failures
}

// copyFromReplica copies shards from source, and meanwhile collects one digest of each from peers.
func (g *groupCopier) copyFromReplica(ctx context.Context, source *adminv1.Member, peers []*adminv1.Member, shards []uint32) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var collector sync.WaitGroup
	defer collector.Wait()
	collector.Go(func() {
		_ = g.collectDigests(ctx, peers, func() []uint32 { // runRound asks again for the digests that remain.
			return slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool {
				return slices.ContainsFunc(peers, func(peer *adminv1.Member) bool { return g.votes[shard][peer.Name] != "" })
			})
		})
	})
	hasStarted := false
	err := g.exportShards(ctx, source, shards, false, func(shards []uint32, receiveBatch batchReceiver) error {
		return g.copyParts(ctx, source.Name, shards, func() (*adminv1.ExportResponse, error) {
			batch, err := receiveBatch()
			hasStarted = hasStarted || err == nil
			return batch, err
		})
	})
	if failure, isOfReplica := errors.AsType[*replicaError](err); isOfReplica && hasStarted && ctx.Err() == nil {
		_, _ = fmt.Fprintf(g.options.Log, "Group %d continues from another replica, after this error of %v\n", g.group.Index, failure)
	}
	if err != nil {
		cancel()
	}
	return err
}

// exportShards calls consume for each of the exports among which it divides shards.
// Without any shard there is still one, for the applied requests.
func (g *groupCopier) exportShards(ctx context.Context, replica *adminv1.Member, shards []uint32, isDigestOnly bool, consume func([]uint32, batchReceiver) error) error {
	for {
		held := &adminv1.HeldShards{Shards: shards[:min(len(shards), maxExportShardCount)], IsDigestOnly: isDigestOnly, AcceptsRepeats: true}
		request := &adminv1.ExportRequest{Slot: uint64(g.manifest.Slot), BytesPerS: g.options.BytesPerSecond, HeldShards: held}
		err := g.runExport(ctx, replica, request, func(receiveBatch batchReceiver) error {
			return consume(held.Shards, expandRepeats(held.Shards, receiveBatch))
		})
		if shards = shards[len(held.Shards):]; err != nil || len(shards) == 0 {
			return err
		}
	}
}

// saveProgress is saveManifest, but skips a rewrite of a large, incomplete manifest that exceeds the size of its new
// parts. The bytes written would otherwise be quadratic in the number of shards.
func (g *groupCopier) saveProgress(ctx context.Context) error {
	if count := len(g.group.Shards); maxExportShardCount < count && count < len(g.shards) && g.unsavedPartBytes < int64(count)*manifestBytesPerShard {
		return nil
	}
	return g.saveManifest(ctx)
}

func (g *groupCopier) saveManifest(ctx context.Context) error {
	g.unsavedPartBytes = 0
	if g.shards != nil {
		g.group.IsComplete, g.group.IsEmpty = len(g.group.Shards) == len(g.shards) && g.manifest.AppliedRequests != nil, len(g.shards) == 0
	}
	return g.manifest.writeFile(ctx, getGroupPath(g.directory, g.group.Index, "json"))
}

// updateEstimate extrapolates the group's size from the shards so far.
func (g *groupCopier) updateEstimate() {
	if _, byteCount := g.manifest.GetTotals(); len(g.group.Shards) > 0 && g.shards != nil {
		estimate := int64(float64(byteCount) * float64(len(g.shards)) / float64(len(g.group.Shards)))
		g.meter.AddTotalBytes(estimate - g.estimatedBytes)
		g.estimatedBytes = estimate
	}
}
