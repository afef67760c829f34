package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// After comparisonDuration, the sources are probed again, because the return of one makes further comparisons needless.
const comparisonDuration = retryTimeout / 2

var errPartUnconfirmed = errors.New("no other replica can confirm its rows")

// rowDifferenceError has the shards of the part, unless a majority of the replicas agrees on other rows.
type rowDifferenceError struct{ disputedShards []uint32 }

func (rowDifferenceError) Error() string { return "another replica has different rows" }

// confirmParts calls confirmPart for the parts whose sources are absent from statuses, until comparisonDuration has passed.
func (g *groupCopier) confirmParts(ctx context.Context, statuses []*adminv1.NodeStatus) error {
	replicas := slices.DeleteFunc(g.listReplicas(g.group.Index), func(replica *adminv1.Member) bool {
		return !containsNode(statuses, replica.Name) || slices.Contains(g.corruptNodes, replica.Name)
	})
	g.comparingGroupCount.Add(1)
	defer g.comparingGroupCount.Add(-1)
	startedAt := time.Now()
	for index, part := range g.group.Parts {
		if !containsNode(statuses, part.Node) && time.Since(startedAt) < comparisonDuration {
			if err := g.confirmPart(ctx, index, replicas); err != nil {
				return fmt.Errorf("its source %s does not answer, and %w", part.Node, err)
			}
		}
	}
	return nil
}

// confirmPart makes the first of replicas whose cut has the same rows the source of the part at index. It does not change the part's file.
func (g *groupCopier) confirmPart(ctx context.Context, index int, replicas []*adminv1.Member) error {
	expected, err := g.manifest.getPartFile(g.directory, *g.group, index).computeRowDigest()
	if err != nil {
		return err
	}
	part := &g.group.Parts[index]
	shards := &adminv1.ShardRange{End: part.EndShard}
	if index > 0 {
		shards.First = g.group.Parts[index-1].EndShard
	}
	failures, digestCounts, maxEqualCount := []error{errPartUnconfirmed}, map[string]int{}, 0
	for _, replica := range replicas {
		switch actual, last, err := g.computeExportDigest(ctx, replica, shards); {
		case err != nil:
			failures = append(failures, err)
		case !bytes.Equal(actual, expected):
			digestCounts[string(actual)]++
			maxEqualCount = max(maxEqualCount, digestCounts[string(actual)])
		default:
			if part.OriginalNode == "" {
				part.OriginalNode, part.OriginalFirstSlot = part.Node, part.StoreFirstSlot
			}
			part.Node, part.StoreFirstSlot = replica.Name, last.StoreFirstSlot
			if g.group.addDisputedShards(last.DisputedShards); index == len(g.group.Parts)-1 {
				g.manifest.AppliedRequests = last.AppliedRequests
			}
			return g.saveManifest()
		}
	}
	if maxEqualCount == 0 {
		return errors.Join(failures...)
	}
	var difference rowDifferenceError
	for shard := shards.First; shard < shards.End && maxEqualCount <= len(g.Status.Regions)/2; shard++ {
		difference.disputedShards = append(difference.disputedShards, shard)
	}
	return difference
}

// restoreOriginalSources exchanges the two sources of each confirmed part if only the other still answers with its store.
func (g *groupCopier) restoreOriginalSources(statuses []*adminv1.NodeStatus) {
	hasStore := func(name string, firstSlot uint64) bool {
		return !slices.Contains(g.corruptNodes, name) &&
			slices.ContainsFunc(statuses, func(node *adminv1.NodeStatus) bool { return node.Name == name && node.StoreFirstSlot == firstSlot })
	}
	for index := range g.group.Parts {
		if part := &g.group.Parts[index]; hasStore(part.OriginalNode, part.OriginalFirstSlot) && !hasStore(part.Node, part.StoreFirstSlot) {
			part.Node, part.OriginalNode = part.OriginalNode, part.Node
			part.StoreFirstSlot, part.OriginalFirstSlot = part.OriginalFirstSlot, part.StoreFirstSlot
		}
	}
}

// computeExportDigest also returns the message that follows the rows. After the last shard, that has AppliedRequests.
func (g *groupCopier) computeExportDigest(ctx context.Context, replica *adminv1.Member, shards *adminv1.ShardRange) (sum []byte, last *adminv1.ExportResponse, err error) {
	digest := sha256.New()
	err = g.exportShards(ctx, replica, shards, func(receiveBatch batchReceiver) (err error) {
		for err == nil {
			if last, err = receiveBatch(); err != nil || last.AppliedRequests != nil || last.NextShard != 0 && last.NextShard == shards.End && shards.End < g.Status.ShardCount {
				break
			}
			err = hashRows(digest, last.Rows)
		}
		return err
	})
	return digest.Sum(nil), last, err
}

func (p partFile) computeRowDigest() ([]byte, error) {
	reader, err := p.openReader(io.Discard)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.file.Close() }() // Read-only.
	digest := sha256.New()
	for err == nil {
		var rows []*adminv1.Row
		if rows, err = reader.readRows(); err == nil {
			err = hashRows(digest, rows)
		}
	}
	if err != io.EOF {
		return nil, err
	}
	return digest.Sum(nil), nil
}

// hashRows hashes each row by itself, because replicas may divide the same rows into different messages.
func hashRows(digest hash.Hash, rows []*adminv1.Row) (err error) {
	for index := 0; err == nil && index < len(rows); index++ {
		_, err = protodelim.MarshalTo(digest, rows[index])
	}
	return err
}
