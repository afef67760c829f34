package storage

import (
	"bytes"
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

// Equal reports whether s and other are the same position.
func (s SpanStart) Equal(other SpanStart) bool {
	return s.Shard == other.Shard && bytes.Equal(s.Key, other.Key)
}

// getKeyRange returns the keys from s to the end of its shard.
func (s SpanStart) getKeyRange() keyRange {
	return keyRange{append(getShardStart(s.Shard), s.Key...), getShardStart(s.Shard + 1)}
}

// SpanChecksum is the hash of consecutive rows of one shard. Where a span ends
// depends only on its start and its rows, and is part of the hash.
type SpanChecksum struct {
	SpanStart
	Checksum uint64 `json:"checksum"`
}

// ComputeSpanChecksums hashes about maxBytes of rows from start on, spread over duration,
// and returns where to continue. Unlike the other methods it waits for the next regular
// flush and does not request one. With an error it returns the spans that it has finished.
func (v *View) ComputeSpanChecksums(ctx context.Context, start SpanStart, maxBytes int64, duration time.Duration) (spans []SpanChecksum, next SpanStart, err error) {
	if err := v.engine.waitForJob(ctx, v.job); err != nil {
		return nil, start, err
	}
	limiter, shardCount := rate.NewLimiter(rate.Limit(float64(maxBytes)/duration.Seconds()), spanBytes), v.engine.keys.shardCount
	var chunk, nextKey []byte
	next = SpanStart{min(max(start.Shard, 0), shardCount-1), start.Key}
	for remainingCount := min(maxShardsPerScrub, shardCount); maxBytes > 0 && remainingCount > 0; maxBytes -= int64(len(chunk)) {
		if chunk, nextKey, err = v.readChunk(chunk[:0], next.getKeyRange(), spanBytes); err == nil {
			err = waitForBytes(ctx, limiter, len(chunk))
		}
		if err != nil {
			return spans, next, err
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
	copier := newValueCopier(viewBatchBytes / viewRowOverheadBytes)
	err = visitChunkRows(chunk, func(key, stored []byte) error {
		row, err := decodeRow(key, stored, copier)
		rows = append(rows, RowChecksum{[]byte(row.Key), row.Version, ComputeRowChecksum(row.Version, row.Value)})
		return err
	})
	return rows, err
}

func getShardStart(shard int) []byte { return appendShard([]byte{dataPrefix}, shard) }
