package backup

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func hashShardNumber(number uint32) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint32(nil, number))
}

// listShardSums returns the elements of adminv1.Restore.ShardSums for the groups of m.
func (m *Manifest) listShardSums() (sums []uint64) {
	for _, group := range m.Groups {
		var sum uint64
		for number := range group.Shards {
			sum += hashShardNumber(number)
		}
		sums = append(sums, sum)
	}
	return sums
}

// HasNoShards reports whether all groups of m were without a shard at the cut. A restore does not need those.
func (m *Manifest) HasNoShards() bool { return m.ShardCount > 0 && m.CountShards() == 0 }

// listRemainingGroups returns nothing once restore and the groups of m together hold each shard of the backup exactly
// once. Until then it returns the groups that are not loaded, or an error if there is none.
// Before format 3 no shard could move, so all groups hold all shards.
func (m *Manifest) listRemainingGroups(restore *adminv1.Restore) (remainingGroups []uint32, _ error) {
	var difference uint64
	for number := range uint32(m.ShardCount) {
		difference += hashShardNumber(number)
	}
	for _, sum := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(restore.ShardSums, m.listShardSums())))) {
		difference -= sum
	}
	if m.ShardCount > 0 && difference == 0 {
		return nil, nil
	}
	for group := range restore.GroupCount {
		if !slices.Contains(restore.LoadedGroups, group) {
			remainingGroups = append(remainingGroups, group)
		}
	}
	if m.ShardCount > 0 && len(remainingGroups) == 0 {
		return nil, fmt.Errorf("%w: groups 0 to %d are loaded, but do not hold each of its %d shards once; restore any further group, or another backup into a new cluster",
			ErrMissingShards, restore.GroupCount-1, m.ShardCount)
	}
	return remainingGroups, nil
}
