package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	"github.com/forestamp/forestamp/internal/tools/progress"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// A part ends with the first shard that ends after partDuration. A failure of a replica repeats only the current part.
const partDuration = 3 * time.Second

// copyParts consumes an export of shards from node.
func (g *groupCopier) copyParts(ctx context.Context, node string, shards []uint32, receiveBatch batchReceiver) error {
	for len(shards) > 0 {
		shardCount, err := g.copyPart(ctx, node, shards, receiveBatch)
		if err != nil {
			return err
		}
		shards = shards[shardCount:]
	}
	for {
		batch, err := receiveBatch()
		if err != nil {
			return describeEarlyEnd(node, err)
		} else if batch.AppliedRequests != nil {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.manifest.AppliedRequests = admin.MergeRequestSets(g.manifest.AppliedRequests, batch.AppliedRequests)
			return g.saveProgress(ctx)
		}
	}
}

// getNextPartNumber returns one above those of the group. Object storage has no locks, so there two commands may copy
// one group. A random step keeps them from replacing each other's parts, so the manifest of either is right.
func (g *groupCopier) getNextPartNumber() (number int) {
	if count := len(g.group.Parts); count > 0 {
		number = g.group.Parts[count-1].Number + 1
	}
	if !objectstore.IsLocal(g.directory) {
		number += rand.IntN(1 << 36)
	}
	return number
}

// copyPart makes a part with the first shardCount of shards durable, and then adds it to the manifest.
func (g *groupCopier) copyPart(ctx context.Context, node string, shards []uint32, receiveBatch batchReceiver) (shardCount int, err error) {
	part, digest, copied := Part{Node: node, Number: g.getNextPartNumber()}, sha256.New(), map[uint32]Shard{}
	path := g.manifest.getPartPath(g.directory, g.group.Index, part.Number)
	var counter progress.Meter
	if err := objectstore.StreamFile(ctx, path, func(file io.Writer) (err error) {
		compressor := s2.NewWriter(io.MultiWriter(file, digest, g.meter, &counter), s2.WriterConcurrency(2))
		defer func() { err = errors.Join(err, compressor.Close()) }()
		startedAt := time.Now()
		for _, number := range shards {
			shard, err := g.copyShard(node, number, receiveBatch, compressor)
			shard.PartNumber, part.RowCount = part.Number, part.RowCount+shard.RowCount
			if copied[number] = shard; err != nil || time.Since(startedAt) >= partDuration {
				return err
			}
		}
		return nil
	}); err != nil {
		return 0, err
	}
	part.Bytes, part.SHA256 = counter.GetByteCount(), hex.EncodeToString(digest.Sum(nil))

	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.group.Parts = append(g.group.Parts, part); g.group.Shards == nil {
		g.group.Shards = map[uint32]Shard{}
	}
	for number, shard := range copied {
		g.group.Shards[number] = shard
		g.addVote(number, node, shard.Digest)
	}
	g.updateEstimate()
	g.unsavedPartBytes += part.Bytes
	return len(copied), g.saveProgress(ctx)
}

// copyShard writes the rows of shard number to output. It hashes them itself, so that the verification covers their transfer too.
func (g *groupCopier) copyShard(node string, number uint32, receiveBatch batchReceiver, output io.Writer) (shard Shard, err error) {
	layout, hasher := topology.Layout{ShardCount: g.manifest.ShardCount}, admin.NewShardHasher()
	for {
		batch, err := receiveBatch()
		if err != nil {
			return shard, describeEarlyEnd(node, err)
		} else if batch.ShardEnd != nil {
			if shard.Digest = emptyDigest; shard.RowCount > 0 {
				shard.Digest = hex.EncodeToString(hasher.GetDigest())
			}
			return shard, g.acceptShardEnd(node, number, batch.ShardEnd)
		}
		for _, message := range batch.Rows {
			row := convertRow(message)
			if actual := layout.GetShard(row.Key); actual != int(number) {
				return shard, &replicaError{node, fmt.Sprintf("key %.100q belongs to shard %d, expected %d", row.Key, actual, number), true}
			}
			hasher.AddRow(row)
		}
		if shard.RowCount += int64(len(batch.Rows)); len(batch.Rows) > 0 {
			if _, err := protodelim.MarshalTo(output, batch); err != nil {
				return shard, err
			}
		}
	}
}

// acceptShardEnd checks that end is of shard expected, and records a dispute that it reports.
func (g *groupCopier) acceptShardEnd(node string, expected uint32, end *adminv1.ShardEnd) error {
	if end.Shard != expected {
		return &replicaError{node, fmt.Sprintf("it sent shard %d, expected %d", end.Shard, expected), true}
	}
	if end.IsDisputed {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.group.addDisputedShards(end.Shard)
	}
	return nil
}

// describeEarlyEnd replaces io.EOF, as the error of an export that must have a further message.
func describeEarlyEnd(node string, err error) error {
	if err == io.EOF {
		return &replicaError{node, "its export ended before its last message", true}
	}
	return err
}

// discardPart removes part and its shards from the manifest, and then deletes its file.
func (g *groupCopier) discardPart(ctx context.Context, part Part) error {
	g.group.Parts = slices.DeleteFunc(g.group.Parts, func(other Part) bool { return other.Number == part.Number })
	maps.DeleteFunc(g.group.Shards, func(_ uint32, shard Shard) bool { return shard.PartNumber == part.Number })
	g.meter.SkipBytes(-part.Bytes)
	if err := g.saveManifest(ctx); err != nil {
		return err
	}
	return objectstore.RemoveFile(ctx, g.manifest.getPartPath(g.directory, g.group.Index, part.Number))
}
