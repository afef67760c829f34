package topology

// NoGroup stands for an absent or unknown group in ShardGroups.
const NoGroup = -1

// ShardGroups names the groups that take part in an attempt on one shard.
type ShardGroups struct {
	Owner int16
	// Mirror is the destination of the shard while it moves. It repeats the owner's writes.
	Mirror int16
}

// Placement holds the groups of all shards for a range of slots. It is never modified once it is in use.
type Placement struct {
	Shards []ShardGroups
}

// GetGroups returns the groups of the partition with hash.
func (p *Placement) GetGroups(hash uint64) ShardGroups { return p.Shards[hash%uint64(len(p.Shards))] }
