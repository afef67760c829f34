package topology

import (
	"iter"
	"slices"
)

// GroupPhase is the part of a group's life cycle that the roles distinguish.
type GroupPhase uint8

// The phases of a group, in their order.
const (
	// A Joining group owns no shard, as far as this layout knows. Its nodes may not run yet.
	Joining GroupPhase = iota
	// An Active group may own shards. Only its nodes are standbys, relays and evaluators.
	Active
	// A Removed group takes part in no further attempt. Its nodes may have stopped.
	Removed
)

// changes is what distinguishes a Layout from that of init. It is never modified.
type changes struct {
	initialGroupCount int
	phases            []GroupPhase // By group.
	activeGroupCount  int
	shardGroups       []uint16 // By shard; nil if none has moved.
}

// WithChanges returns the layout of a cluster that was initialized with initialGroupCount groups. Its groups have
// phases, and movedShards holds the group of each shard that has left its first one. No group of l is lost:
// those beyond phases are Joining.
func (l Layout) WithChanges(initialGroupCount int, phases []GroupPhase, movedShards map[uint32]uint32) Layout {
	l.GroupCount = max(l.GroupCount, len(phases))
	c := &changes{initialGroupCount: initialGroupCount, phases: ExtendSlice(slices.Clone(phases), l.GroupCount, Joining)}
	for _, phase := range phases {
		if phase == Active {
			c.activeGroupCount++
		}
	}
	if len(movedShards) > 0 {
		c.shardGroups = make([]uint16, l.ShardCount)
		for shard := range c.shardGroups {
			c.shardGroups[shard] = uint16(shard % initialGroupCount)
		}
		for shard, group := range movedShards {
			c.shardGroups[shard] = uint16(group)
		}
	}
	if l.changes = c; l.GroupCount == initialGroupCount && c.activeGroupCount == initialGroupCount && c.shardGroups == nil {
		l.changes = nil
	}
	return l
}

// WithGroupCount returns l with Joining groups appended until it has at least groupCount.
func (l Layout) WithGroupCount(groupCount int) Layout {
	if groupCount <= l.GroupCount {
		return l
	}
	c := changes{initialGroupCount: l.GroupCount, phases: slices.Repeat([]GroupPhase{Active}, l.GroupCount), activeGroupCount: l.GroupCount}
	if l.changes != nil {
		c = *l.changes
	}
	c.phases = ExtendSlice(slices.Clone(c.phases), groupCount, Joining)
	l.GroupCount, l.changes = groupCount, &c
	return l
}

// GetInitial returns the layout of init.
func (l Layout) GetInitial() Layout {
	return Layout{RegionCount: l.RegionCount, GroupCount: l.GetInitialGroupCount(), ShardCount: l.ShardCount}
}

// GetInitialGroupCount returns the GroupCount of init.
func (l Layout) GetInitialGroupCount() int {
	if l.changes == nil {
		return l.GroupCount
	}
	return l.changes.initialGroupCount
}

// GetShardGroup returns the group that owns shard, according to a map that may be outdated.
func (l Layout) GetShardGroup(shard int) int {
	if l.changes == nil || l.changes.shardGroups == nil {
		return shard % l.GetInitialGroupCount()
	}
	return int(l.changes.shardGroups[shard])
}

// IsGroupActive reports whether group, which is below GroupCount, is Active.
func (l Layout) IsGroupActive(group int) bool {
	return l.changes == nil || l.changes.phases[group] == Active
}

// IsGroupRemoved reports whether group, which is below GroupCount, is Removed.
func (l Layout) IsGroupRemoved(group int) bool {
	return l.changes != nil && l.changes.phases[group] == Removed
}

// CountActiveGroups returns the length of ListActiveGroups.
func (l Layout) CountActiveGroups() int {
	if l.changes == nil {
		return l.GroupCount
	}
	return l.changes.activeGroupCount
}

// ListActiveGroups yields the Active groups in ascending order. The first is always group 0.
func (l Layout) ListActiveGroups() iter.Seq[int] {
	return func(yield func(int) bool) {
		for group := range l.GroupCount {
			if l.IsGroupActive(group) && !yield(group) {
				return
			}
		}
	}
}

// ExtendSlice appends copies of element to a slice by group or by node until it has at least length elements.
func ExtendSlice[T any](elements []T, length int, element T) []T {
	for len(elements) < length {
		elements = append(elements, element)
	}
	return elements
}
