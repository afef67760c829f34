package backup

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// emptyDigest is the Shard.Digest of a shard without rows.
var emptyDigest = hex.EncodeToString(admin.NewShardHasher().GetDigest())

// expandRepeats returns a batchReceiver of an export of shards that yields a message of its own for the end of each.
// The receiver of those checks their order.
func expandRepeats(shards []uint32, receiveBatch batchReceiver) batchReceiver {
	var repeated *adminv1.ShardEnd
	var repeatCount uint32
	return func() (batch *adminv1.ExportResponse, err error) {
		if repeatCount > 0 && len(shards) > 0 {
			batch = &adminv1.ExportResponse{ShardEnd: &adminv1.ShardEnd{Shard: shards[0], Digest: repeated.Digest}}
			repeatCount--
		} else if batch, err = receiveBatch(); err != nil || batch.ShardEnd == nil {
			return batch, err
		} else {
			repeated, repeatCount = batch.ShardEnd, batch.ShardEnd.RepeatCount
		}
		shards = shards[min(1, len(shards)):]
		return batch, nil
	}
}

// ShardRun stands for Count equal elements of Group.Shards, whose numbers are First, First+Step, and so on.
type ShardRun struct {
	First uint32 `json:"first"`
	Step  uint32 `json:"step"`
	Count uint32 `json:"count"`
	Shard
}

// compressShards returns a copy of g that has its empty shards in EmptyShards.
func (g Group) compressShards() Group {
	shards := g.Shards
	g.Shards = map[uint32]Shard{}
	for _, number := range slices.Sorted(maps.Keys(shards)) {
		if shard := shards[number]; shard.RowCount > 0 {
			g.Shards[number] = shard
		} else if count := len(g.EmptyShards); count == 0 || !g.EmptyShards[count-1].addShard(number, shard) {
			g.EmptyShards = append(g.EmptyShards, ShardRun{First: number, Count: 1, Shard: shard})
		}
	}
	return g
}

// addShard reports whether shard continues r. number is above those of r.
func (r *ShardRun) addShard(number uint32, shard Shard) bool {
	if shard != r.Shard || r.Count > 1 && number != r.First+r.Step*r.Count {
		return false
	}
	r.Step, r.Count = (number-r.First)/r.Count, r.Count+1
	return true
}

// expandShards is the inverse of compressShards.
func (g *Group) expandShards(shardCount int) error {
	for _, run := range g.EmptyShards {
		for index := range uint64(run.Count) {
			number := uint64(run.First) + index*uint64(run.Step)
			if _, isListed := g.Shards[uint32(number)]; isListed || number >= uint64(max(shardCount, 0)) {
				return fmt.Errorf("empty shard %d of group %d is listed twice or exceeds shard_count", number, g.Index)
			}
			if g.Shards == nil {
				g.Shards = map[uint32]Shard{}
			}
			g.Shards[uint32(number)] = run.Shard
		}
	}
	g.EmptyShards = nil
	return nil
}
