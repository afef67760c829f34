package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

var errDeadlinePassed = errors.New("the deadline of the checksums has passed")

// ComputeChecksum returns the sum of the checksums of all shards.
func (v *View) ComputeChecksum(ctx context.Context) (uint64, error) {
	checksums, err := v.ComputeShardChecksums(ctx, 0, v.engine.keys.ShardCount, time.Time{})
	return SumChecksums(checksums), err
}

// SumChecksums returns the checksum of the union of the shards that have checksums.
func SumChecksums(checksums []uint64) (sum uint64) {
	for _, checksum := range checksums {
		sum += checksum
	}
	return sum
}

// ComputeShardChecksums returns the sum of the hashes of the entries of each shard in [firstShard, endShard), which is equal on all replicas
// of a group at the same slot. After deadline, unless that is zero, it ends with the current shard, but not before it has read a row.
func (v *View) ComputeShardChecksums(ctx context.Context, firstShard, endShard int, deadline time.Time) ([]uint64, error) {
	checksums, flow := make([]uint64, endShard-firstShard), v.NewFlow(0)
	var encoded []byte
	for _, space := range []state.Space{state.DataSpace, state.ResultSpace} {
		lastShard := endShard
		err := v.VisitShards(ctx, space, firstShard, endShard, func(rows []txn.Row) error {
			byteCount := 0
			for _, row := range rows {
				encoded = v.engine.keys.AppendKey(encoded[:0], space, row.Key)
				shard := schema.GetKeyShard(encoded)
				if space == state.DataSpace && shard > lastShard && !deadline.IsZero() && time.Now().After(deadline) {
					endShard = shard
					return errDeadlinePassed
				}
				encoded = binary.LittleEndian.AppendUint32(append(encoded, row.Value...), uint32(len(row.Value)))
				encoded = binary.LittleEndian.AppendUint64(encoded, row.Version)
				checksums[shard-firstShard] += xxhash.Sum64(encoded)
				lastShard, byteCount = shard, byteCount+len(encoded)
			}
			return flow.WaitForBytes(ctx, byteCount)
		})
		if err != nil && !errors.Is(err, errDeadlinePassed) {
			return nil, err
		}
	}
	return checksums[:endShard-firstShard], nil
}
