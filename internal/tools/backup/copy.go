package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/tools/progress"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// A part ends with the first shard that ends after partDuration. A failure repeats only the current part.
	partDuration = 3 * time.Second
	// Unreachable replicas are tried every retryInterval, until no part has ended for retryTimeout.
	retryInterval = time.Second
	retryTimeout  = time.Minute
)

var errCutLost = errors.New("no replica can serve the backup's state, which a restart, a full disk or the end of --hold releases; start a new backup in an empty directory")

// groupCopier copies one group from whichever of its replicas hold the cut.
type groupCopier struct {
	Cluster
	options   Options
	directory string
	manifest  *Manifest
	group     *Group // The only one of manifest.
	meter     *progress.Meter
	// estimatedBytes is the group's share of the meter's total.
	estimatedBytes int64
	// corruptNodes names the replicas that a majority has contradicted.
	corruptNodes []string
	// copyingGroupCount counts the command's groups in copyParts. Their exports can fill the queue of a link,
	// which delays a probe beyond probeTimeout, so a failed probe counts only while this is 0.
	copyingGroupCount *atomic.Int32
	// comparingGroupCount counts those in confirmParts. They do not postpone each other's comparisons, which might never end.
	comparingGroupCount *atomic.Int32
}

func (g *groupCopier) copyGroup(ctx context.Context) error {
	_, byteCount := g.manifest.GetTotals()
	g.meter.SkipBytes(byteCount)
	g.updateEstimate()
	var statuses []*adminv1.NodeStatus
	for _, replica := range g.listReplicas(g.group.Index) {
		statuses = append(statuses, replica.Status)
	}
	if err := g.recordDisputedShards(statuses); err != nil {
		return err
	}
	for {
		var reason string
		err := g.copyParts(ctx)
		if err == nil {
			reason, err = g.discardUntrustedParts(ctx)
		}
		switch {
		case err != nil:
			return fmt.Errorf("group %d: %w", g.group.Index, err)
		case reason != "":
			_, _ = fmt.Fprintf(g.options.Log, "Group %d is copied again, because %s.\n", g.group.Index, reason)
		default:
			g.group.IsComplete = true
			if err = g.saveManifest(); err == nil {
				g.setLease(ctx, g.listReplicas(g.group.Index), g.manifest.Slot, 0)
			}
			return err
		}
	}
}

func (g *groupCopier) saveManifest() error {
	return g.manifest.writeFile(getGroupPath(g.directory, g.group.Index, "json"))
}

// copyParts copies the remaining shards. The last part sets Manifest.AppliedRequests.
func (g *groupCopier) copyParts(ctx context.Context) error {
	g.copyingGroupCount.Add(1)
	defer g.copyingGroupCount.Add(-1)
	for deadline := time.Now().Add(retryTimeout); g.manifest.AppliedRequests == nil; {
		partCount := len(g.group.Parts)
		isTransient, err := g.copyFromReplicas(ctx)
		if len(g.group.Parts) > partCount {
			deadline = time.Now().Add(retryTimeout)
		}
		if err != nil && (!isTransient || time.Now().After(deadline)) {
			return err
		} else if err != nil {
			time.Sleep(retryInterval)
		}
	}
	return nil
}

// copyFromReplicas tries each replica once. isTransient is set if one of them may still hold the cut.
func (g *groupCopier) copyFromReplicas(ctx context.Context) (isTransient bool, err error) {
	var failures []error
	for _, replica := range g.listReplicas(g.group.Index) {
		if slices.Contains(g.corruptNodes, replica.Name) {
			continue
		}
		hasStarted := false
		err := g.exportShards(ctx, replica, &adminv1.ShardRange{First: g.group.NextShard, End: g.Status.ShardCount}, func(receiveBatch batchReceiver) (err error) {
			for err == nil && g.manifest.AppliedRequests == nil {
				err = g.copyPart(replica.Name, func() (*adminv1.ExportResponse, error) {
					batch, err := receiveBatch()
					hasStarted = hasStarted || err == nil
					return batch, err
				})
			}
			return err
		})
		failure, isOfReplica := errors.AsType[*replicaError](err)
		if !isOfReplica || ctx.Err() != nil {
			return false, err
		}
		if failures, isTransient = append(failures, failure), isTransient || !failure.isPermanent; hasStarted {
			_, _ = fmt.Fprintf(g.options.Log, "Group %d continues from another replica, after this error of %v\n", g.group.Index, failure)
		}
	}
	if !isTransient {
		failures = append(failures, errCutLost)
	}
	return isTransient, errors.Join(failures...)
}

// exportShards runs an export of the cut, and refuses the messages of a replica that cannot be a source.
func (g *groupCopier) exportShards(ctx context.Context, replica *adminv1.Member, shards *adminv1.ShardRange, consume func(batchReceiver) error) error {
	layout := topology.Layout{GroupCount: g.manifest.GroupCount, ShardCount: int(g.Status.ShardCount)}
	request := &adminv1.ExportRequest{Slot: uint64(g.manifest.Slot), BytesPerS: g.options.BytesPerSecond, HeldShards: shards}
	return g.runExport(ctx, replica, request, func(receiveBatch batchReceiver) error {
		return consume(func() (*adminv1.ExportResponse, error) {
			batch, err := receiveBatch()
			if err := checkRowGroups(batch.GetRows(), layout, g.group.Index); err != nil {
				return nil, &replicaError{replica.Name, err.Error(), true}
			}
			// The store's identity would change after the copy, which recheckSources takes for a rebuild.
			if err == nil && len(batch.Rows) == 0 && batch.StoreFirstSlot == 0 && len(g.Status.Regions) > 1 {
				return nil, &replicaError{replica.Name, "its store has not finished rebuilding", false}
			}
			return batch, err
		})
	})
}

// copyPart makes the next part durable, and then the manifest that lists it.
func (g *groupCopier) copyPart(node string, receiveBatch batchReceiver) error {
	path, part, digest := g.manifest.getPartPath(g.directory, g.group.Index, len(g.group.Parts)), Part{Node: node}, sha256.New()
	var last *adminv1.ExportResponse
	if err := storage.ReplaceFile(path, func(file io.Writer) (err error) {
		compressor := s2.NewWriter(io.MultiWriter(file, digest, g.meter), s2.WriterConcurrency(2))
		defer func() { err = errors.Join(err, compressor.Close()) }()
		for started := time.Now(); err == nil; {
			if last, err = receiveBatch(); err != nil || last.AppliedRequests != nil || last.NextShard != 0 && time.Since(started) >= partDuration {
				break
			}
			if part.RowCount += int64(len(last.Rows)); len(last.Rows) > 0 {
				_, err = protodelim.MarshalTo(compressor, last)
			}
		}
		return err
	}); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	part.Bytes, part.SHA256, part.StoreFirstSlot = info.Size(), hex.EncodeToString(digest.Sum(nil)), last.StoreFirstSlot
	if part.EndShard = last.NextShard; last.AppliedRequests != nil {
		part.EndShard = g.Status.ShardCount
	}
	g.group.Parts, g.group.NextShard, g.manifest.AppliedRequests = append(g.group.Parts, part), part.EndShard, last.AppliedRequests
	g.group.addDisputedShards(last.DisputedShards)
	g.updateEstimate()
	return g.saveManifest()
}

// updateEstimate extrapolates the group's size from the shards so far.
func (g *groupCopier) updateEstimate() {
	if _, byteCount := g.manifest.GetTotals(); g.group.NextShard > 0 {
		estimate := int64(float64(byteCount) * float64(g.Status.ShardCount) / float64(g.group.NextShard))
		g.meter.AddTotalBytes(estimate - g.estimatedBytes)
		g.estimatedBytes = estimate
	}
}
