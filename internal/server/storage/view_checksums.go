package storage

import (
	"bytes"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
)

const (
	// spanBytes is the size at which a span ends.
	spanBytes = 1 << 20
	// maxShardsPerScrub bounds the work on small and empty shards.
	maxShardsPerScrub = 256
)

// SpanStart is a position in DataSpace: Key, or the next key, of Shard.
type SpanStart struct {
	Shard int    `json:"shard"`
	Key   []byte `json:"key,omitzero"`
}

// Equal reports whether s and other are the same position.
func (s SpanStart) Equal(other SpanStart) bool {
	return s.Shard == other.Shard && bytes.Equal(s.Key, other.Key)
}

// getKeyRange returns the keys from s to the end of its shard.
func (s SpanStart) getKeyRange() schema.KeyRange {
	return schema.KeyRange{Start: append(schema.GetShardStart(s.Shard), s.Key...), End: schema.GetShardStart(s.Shard + 1)}
}

// SpanChecksum is the hash of consecutive rows of one shard. Where a span ends
// depends only on its start and its rows, and is part of the hash.
type SpanChecksum struct {
	SpanStart
	Checksum uint64 `json:"checksum"`
}

// ComputeSpanChecksums hashes about maxBytes of rows from start on, spread over duration or, on a congested
// disk, longer, and returns where to continue. Unlike the other methods it waits for the next regular
// flush, and neither requests nor hurries one. With an error it returns the spans that it has finished.
func (v *View) ComputeSpanChecksums(ctx context.Context, start SpanStart, maxBytes int64, duration time.Duration) (spans []SpanChecksum, next SpanStart, err error) {
	if err := v.engine.waitForPacedJob(ctx, v.job); err != nil {
		return nil, start, err
	}
	flow, shardCount := v.engine.disk.Pacer.NewFlow(pacing.GetBounds(float64(maxBytes)/duration.Seconds())), v.engine.keys.ShardCount
	var chunk, nextKey []byte
	next = SpanStart{min(max(start.Shard, 0), shardCount-1), start.Key}
	for remainingCount := min(maxShardsPerScrub, shardCount); maxBytes > 0 && remainingCount > 0; maxBytes -= int64(len(chunk)) {
		if chunk, nextKey, err = v.readChunk(chunk[:0], next.getKeyRange(), spanBytes); err != nil {
			return spans, next, err
		}
		spans = append(spans, SpanChecksum{next, xxhash.Sum64(append(chunk, nextKey...))})
		if nextKey != nil {
			next.Key = schema.GetEntryKey(nextKey)
		} else {
			next, remainingCount = SpanStart{Shard: (next.Shard + 1) % shardCount}, remainingCount-1
		}
		if err := flow.WaitForBytes(ctx, len(chunk)); err != nil {
			return spans, next, err
		}
	}
	return spans, next, nil
}

// RowChecksum describes one row of a span.
type RowChecksum struct {
	Key      []byte `json:"key"`
	Version  uint64 `json:"version"`
	Checksum uint64 `json:"checksum"` // See ComputeRowChecksum.
}

// ComputeRowChecksum hashes the version and the value of a row.
func ComputeRowChecksum(version uint64, value []byte) uint64 {
	digest := xxhash.NewWithSeed(version)
	_, _ = digest.Write(value) // It never fails.
	return digest.Sum64()
}

// ComputeRowChecksums returns the rows of a span that ComputeSpanChecksums has returned.
func (v *View) ComputeRowChecksums(start SpanStart) (rows []RowChecksum, err error) {
	chunk, _, err := v.readChunk(nil, start.getKeyRange(), spanBytes)
	if err != nil {
		return nil, err
	}
	copier := cache.NewValueCopier(viewBatchBytes / viewRowOverheadBytes)
	err = snapshot.VisitChunkRows(chunk, func(key, stored []byte) error {
		row, err := decodeRow(key, stored, copier)
		rows = append(rows, RowChecksum{[]byte(row.Key), row.Version, ComputeRowChecksum(row.Version, row.Value)})
		return err
	})
	return rows, err
}
