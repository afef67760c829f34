package storage

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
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

// SpanChecksum is the hash of consecutive rows of one shard. Where a span ends
// depends only on its start and its rows, and is part of the hash.
type SpanChecksum struct {
	SpanStart
	Checksum uint64 `json:"checksum"`
}

// ComputeSpanChecksums hashes about maxBytes of rows from start on, spread over duration,
// and returns where to continue. Unlike the other methods it waits for the next regular
// flush and does not request one.
func (v *View) ComputeSpanChecksums(ctx context.Context, start SpanStart, maxBytes int64, duration time.Duration) (spans []SpanChecksum, next SpanStart, err error) {
	if err := v.engine.waitForJob(ctx, v.job); err != nil {
		return nil, next, err
	}
	limiter, shardCount := rate.NewLimiter(rate.Limit(float64(maxBytes)/duration.Seconds()), spanBytes), v.engine.keys.shardCount
	var chunk, nextKey []byte
	next = SpanStart{min(max(start.Shard, 0), shardCount-1), start.Key}
	for remainingCount := min(maxShardsPerScrub, shardCount); maxBytes > 0 && remainingCount > 0; maxBytes -= int64(len(chunk)) {
		keys := keyRange{append(getShardStart(next.Shard), next.Key...), getShardStart(next.Shard + 1)}
		if chunk, nextKey, err = v.readChunk(chunk[:0], keys, spanBytes); err == nil {
			err = waitForBytes(ctx, limiter, len(chunk))
		}
		if err != nil {
			return nil, next, err
		}
		spans = append(spans, SpanChecksum{next, xxhash.Sum64(append(chunk, nextKey...))})
		if nextKey != nil {
			next.Key = getEntryKey(nextKey)
		} else {
			next, remainingCount = SpanStart{Shard: (next.Shard + 1) % shardCount}, remainingCount-1
		}
	}
	return spans, next, nil
}

func getShardStart(shard int) []byte { return appendShard([]byte{dataPrefix}, shard) }
