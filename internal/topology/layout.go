// Package topology maps keys to partitions, shards, replica groups and nodes.
package topology

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Limits of a Layout.
const (
	DefaultShardCount = 4000
	MaxRegionCount    = 5
	MaxNodeCount      = 4096
)

// NodeID identifies a node: group*RegionCount + region.
type NodeID int

// Layout is the shape of a cluster. A replica group has one node in each region, so a region index is also a
// replica index. A literal is the layout of init, in which every group is Active; see WithChanges for later ones.
type Layout struct {
	RegionCount int
	// GroupCount is the number of group IDs in use, those of removed groups included. It never falls.
	GroupCount int
	ShardCount int

	changes *changes // Nil in the layout of init.
}

// Validate returns an error if no cluster can have this layout.
func (l Layout) Validate() error {
	switch {
	case l.RegionCount != 1 && l.RegionCount != 3 && l.RegionCount != 5:
		return fmt.Errorf("region count is %d, expected 1, 3 or 5", l.RegionCount)
	case l.GroupCount < 1 || l.NodeCount() > MaxNodeCount:
		return fmt.Errorf("node count is %d, expected 1 to %d", l.NodeCount(), MaxNodeCount)
	case l.ShardCount < l.CountActiveGroups():
		return fmt.Errorf("shard count %d is less than group count %d", l.ShardCount, l.CountActiveGroups())
	}
	return nil
}

// NodeCount returns the number of node IDs in use.
func (l Layout) NodeCount() int { return l.RegionCount * l.GroupCount }

// GetNode returns the replica of group in region.
func (l Layout) GetNode(region, group int) NodeID { return NodeID(group*l.RegionCount + region) }

// GetRegion returns the region index of node.
func (l Layout) GetRegion(node NodeID) int { return int(node) % l.RegionCount }

// GetGroup returns the replica group of node.
func (l Layout) GetGroup(node NodeID) int { return int(node) / l.RegionCount }

// GetStandby returns the node that receives a copy of the results addressed to
// the coordinator node, and that its clients therefore hedge to. It is the region's
// next node of an Active group, which is node itself if there is no other.
func (l Layout) GetStandby(node NodeID) NodeID {
	group := (l.GetGroup(node) + 1) % l.GroupCount
	for !l.IsGroupActive(group) {
		group = (group + 1) % l.GroupCount
	}
	return l.GetNode(l.GetRegion(node), group)
}

// GetShard returns the shard that stores key.
func (l Layout) GetShard(key string) int { return int(HashPartition(key) % uint64(l.ShardCount)) }

// GetKeyGroup returns the replica group that stores key.
func (l Layout) GetKeyGroup(key string) int { return l.GetHashedKeyGroup(key, HashPartition(key)) }

// GetHashedKeyGroup is GetKeyGroup for a caller that has the HashPartition of key.
func (l Layout) GetHashedKeyGroup(key string, hash uint64) int {
	if IsSystemKey(key) {
		if group, _, ok := ParseSystemKey(key); ok {
			return group
		}
	}
	return l.GetShardGroup(int(hash % uint64(l.ShardCount)))
}

// HashPartition returns the hash of the partition of key.
func HashPartition(key string) uint64 { return xxhash.Sum64String(GetPartition(key)) }

// GetPartition returns the hash tag of key if it has one, else the whole key.
func GetPartition(key string) string {
	if tag, ok := GetHashTag(key); ok {
		return tag
	}
	return key
}

// GetHashTag returns the text between the first "{" of key and the next "}",
// and whether that text exists and is not empty.
func GetHashTag(key string) (string, bool) {
	start := strings.IndexByte(key, '{') + 1
	if start == 0 {
		return "", false
	}
	length := strings.IndexByte(key[start:], '}')
	if length <= 0 {
		return "", false
	}
	return key[start : start+length], true
}
