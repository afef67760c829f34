package admin

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxNamedShardCount bounds the differing shards of one group in an error.
const maxNamedShardCount = 20

// ChecksumReport is the progress and the result of a comparison of all replicas. Its JSON form loses nothing.
type ChecksumReport struct {
	Slot     state.Slot        `json:"slot"` // Of the last step.
	Replicas []ReplicaChecksum `json:"replicas"`
	Groups   []GroupChecksum   `json:"groups"`
	// StepCount is the number of slots at which shards were compared.
	StepCount int `json:"step_count"`
}

// ReplicaChecksum is the sum of the checksums of one replica's shards.
type ReplicaChecksum struct {
	Node     string   `json:"node"`
	Group    uint32   `json:"group"`
	Checksum Checksum `json:"checksum"`
	// MayHaveCopied is set if the replica was no evidence for a step in which its group differed. See Evidence.FirstCopiedSlot.
	MayHaveCopied bool `json:"may_have_copied,omitempty"`
}

// Checksum has 16 hexadecimal digits as its text.
type Checksum uint64

func (c Checksum) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// MarshalText implements encoding.TextMarshaler.
func (c Checksum) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Checksum) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*c = Checksum(value)
	return err
}

// GroupChecksum is the progress and the result of one group.
type GroupChecksum struct {
	Group           uint32 `json:"group"`
	NextShard       int    `json:"next_shard"` // The earlier shards are compared.
	IsComplete      bool   `json:"is_complete"`
	DifferingShards []int  `json:"differing_shards,omitempty"`
}

// checksumStep holds what the nodes have answered, in the order of ChecksumReport.Replicas.
type checksumStep struct {
	slot             state.Slot
	responses        []*adminv1.ComputeChecksumResponse // Nil in a complete group.
	firstCopiedSlots []state.Slot                       // Required only if shards differ.
}

// stepComparison describes the shards that all replicas of a group have hashed in one step.
type stepComparison struct {
	shardCount      int
	hasMore         bool
	differingShards []int
}

// setMembers starts an empty report, and checks that any other one has the same nodes.
func (r *ChecksumReport) setMembers(members []*adminv1.Member) error {
	if len(r.Replicas) == 0 {
		for _, member := range members {
			if r.Replicas = append(r.Replicas, ReplicaChecksum{Node: member.Name, Group: member.Group}); r.findGroup(member.Group) == nil {
				r.Groups = append(r.Groups, GroupChecksum{Group: member.Group})
			}
		}
	}
	if !slices.EqualFunc(r.Replicas, members, func(replica ReplicaChecksum, member *adminv1.Member) bool {
		return replica.Node == member.Name && replica.Group == member.Group && r.findGroup(member.Group) != nil
	}) {
		return errors.New("the nodes of the cluster are not those of the checkpoint; delete that to start over")
	}
	return nil
}

func (r *ChecksumReport) findGroup(id uint32) *GroupChecksum {
	if index := slices.IndexFunc(r.Groups, func(group GroupChecksum) bool { return group.Group == id }); index >= 0 {
		return &r.Groups[index]
	}
	return nil
}

// IsComplete reports whether all shards are compared.
func (r *ChecksumReport) IsComplete() bool {
	return len(r.Groups) > 0 && !slices.ContainsFunc(r.Groups, func(group GroupChecksum) bool { return !group.IsComplete })
}

func (r *ChecksumReport) compareStep(group GroupChecksum, step checksumStep) (comparison stepComparison) {
	if group.IsComplete {
		return comparison
	}
	var checksums [][]uint64
	comparison.shardCount = math.MaxInt
	for index, response := range step.responses {
		if r.Replicas[index].Group == group.Group {
			checksums = append(checksums, response.ShardChecksums)
			comparison.shardCount, comparison.hasMore = min(comparison.shardCount, len(response.ShardChecksums)), comparison.hasMore || response.HasMore
		}
	}
	for index := range comparison.shardCount {
		if slices.ContainsFunc(checksums, func(other []uint64) bool { return other[index] != checksums[0][index] }) {
			comparison.differingShards = append(comparison.differingShards, group.NextShard+index)
		}
	}
	return comparison
}

// addStep advances each group as far as its slowest replica has come.
func (r *ChecksumReport) addStep(step checksumStep) {
	r.Slot, r.StepCount = step.slot, r.StepCount+1
	for groupIndex := range r.Groups {
		group := &r.Groups[groupIndex]
		comparison := r.compareStep(*group, step)
		for index := range r.Replicas {
			if replica := &r.Replicas[index]; replica.Group == group.Group && !group.IsComplete {
				replica.Checksum += Checksum(storage.SumChecksums(step.responses[index].ShardChecksums[:comparison.shardCount]))
				replica.MayHaveCopied = replica.MayHaveCopied || len(comparison.differingShards) > 0 && step.firstCopiedSlots[index] <= step.slot
			}
		}
		group.NextShard, group.IsComplete = group.NextShard+comparison.shardCount, !comparison.hasMore
		group.DifferingShards = append(group.DifferingShards, comparison.differingShards...)
	}
}

// Compare returns an error that lists the shards and the replicas of each group that
// differs, and names the replicas that a majority of the group contradicts.
func (r *ChecksumReport) Compare() error {
	var lines []string
	for _, group := range r.Groups {
		if len(group.DifferingShards) > 0 {
			lines = append(lines, r.describeDifference(group)...)
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("replicas have different checksums at slot %d:\n%s", r.Slot, strings.Join(lines, "\n"))
}

// describeDifference blames by the sums, and so only if one majority has agreed on every shard.
func (r *ChecksumReport) describeDifference(group GroupChecksum) []string {
	replicas := slices.DeleteFunc(slices.Clone(r.Replicas), func(replica ReplicaChecksum) bool { return replica.Group != group.Group })
	evidence := make([]Evidence, len(replicas))
	for index, replica := range replicas {
		if evidence[index] = (Evidence{Node: replica.Node, Checksum: uint64(replica.Checksum)}); !replica.MayHaveCopied {
			evidence[index].FirstCopiedSlot = NoCopiedSlot
		}
	}
	contradicted, shards := ListContradicted(evidence, r.Slot, len(evidence)), group.DifferingShards
	lines := []string{fmt.Sprintf("group %d differs in shards %s", group.Group, strings.Trim(fmt.Sprint(shards[:min(len(shards), maxNamedShardCount)]), "[]"))}
	if len(shards) > maxNamedShardCount {
		lines[0] += fmt.Sprintf(" and %d more", len(shards)-maxNamedShardCount)
	}
	for _, replica := range replicas {
		line := fmt.Sprintf("group %d, node %s: %s", replica.Group, replica.Node, replica.Checksum)
		switch {
		case slices.Contains(contradicted, replica.Node):
			line += " (a majority contradicts it: stop it now, and rebuild it)"
		case len(contradicted) > 0:
		case replica.MayHaveCopied:
			line += " (no majority shows which replica is correct; this one may have copied from a peer, so it does not count)"
		default:
			line += " (no majority shows which replica is correct)"
		}
		lines = append(lines, line)
	}
	return lines
}
