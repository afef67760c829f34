package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// newChecksumReport takes names whose second character is the group.
func newChecksumReport(t *testing.T, names ...string) *ChecksumReport {
	var members []*adminv1.Member
	for _, name := range names {
		members = append(members, &adminv1.Member{Name: name, Group: uint32(name[1] - '0')})
	}
	report := new(ChecksumReport)
	require.NoError(t, report.setMembers(members))
	require.Error(t, report.setMembers(members[1:]))
	return report
}

// newChecksumStep takes the checksums of each replica, and the number of shards that remain.
func newChecksumStep(slot state.Slot, remainingCount int, checksums ...[]uint64) checksumStep {
	step := checksumStep{slot: slot}
	for _, shardChecksums := range checksums {
		step.responses = append(step.responses, &adminv1.ComputeChecksumResponse{ShardChecksums: shardChecksums, HasMore: len(shardChecksums) < remainingCount})
		step.firstCopiedSlots = append(step.firstCopiedSlots, NoCopiedSlot)
	}
	return step
}

func TestCompareNamesOnlyTheGroupThatDiffers(t *testing.T) {
	compare := func(step checksumStep) error {
		report := newChecksumReport(t, []string{"a0", "b0", "a1", "b1", "c1"}[:len(step.responses)]...)
		report.addStep(step)
		require.True(t, report.IsComplete())
		return report.Compare()
	}
	first, second, wrong := []uint64{0x11, 0}, []uint64{0, 0x22}, []uint64{0, 0x23}
	require.NoError(t, compare(newChecksumStep(7, 2, first, first, second, second)))
	require.EqualError(t, compare(newChecksumStep(7, 2, first, first, second, wrong)), `replicas have different checksums at slot 7:
group 1 differs in shards 1
group 1, node a1: 0000000000000022 (no majority shows which replica is correct)
group 1, node b1: 0000000000000023 (no majority shows which replica is correct)`)
	step := newChecksumStep(7, 2, first, first, second, wrong, second)
	require.EqualError(t, compare(step), `replicas have different checksums at slot 7:
group 1 differs in shards 1
group 1, node a1: 0000000000000022
group 1, node b1: 0000000000000023 (a majority contradicts it: stop it now, and rebuild it)
group 1, node c1: 0000000000000022`)
	step.firstCopiedSlots[4] = 7
	require.EqualError(t, compare(step), `replicas have different checksums at slot 7:
group 1 differs in shards 1
group 1, node a1: 0000000000000022 (no majority shows which replica is correct)
group 1, node b1: 0000000000000023 (no majority shows which replica is correct)
group 1, node c1: 0000000000000022 (no majority shows which replica is correct; this one may have copied from a peer, so it does not count)`)
}

func TestStepsFollowTheSlowestReplicaAndKeepTheirEvidence(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		report := newChecksumReport(t, "a0", "b0", "c0")
		step := newChecksumStep(7, 4, []uint64{1, 2, 99, 99}, []uint64{1, 3}, []uint64{1, 2, 98})
		if isCopy {
			step.firstCopiedSlots[2] = 0
		}
		report.addStep(step)
		require.Equal(t, []GroupChecksum{{NextShard: 2, DifferingShards: []int{1}}}, report.Groups)

		data, err := json.Marshal(report)
		require.NoError(t, err)
		require.Contains(t, string(data), `{"slot":7,"replicas":[{"node":"a0","group":0,"checksum":"0000000000000003"}`)
		report = new(ChecksumReport)
		require.NoError(t, json.Unmarshal(data, report))
		report.addStep(newChecksumStep(9, 2, []uint64{4, 8}, []uint64{4, 8}, []uint64{4, 8}))
		require.True(t, report.IsComplete())
		if isCopy {
			require.NotContains(t, report.Compare().Error(), "contradicts")
		} else {
			require.ErrorContains(t, report.Compare(), "node b0: 0000000000000010 (a majority contradicts it")
		}
	}
}

func TestCompareBlamesNoReplicaIfTheMajoritiesOfTwoShardsDiffer(t *testing.T) {
	report := newChecksumReport(t, "a0", "b0", "c0")
	report.addStep(newChecksumStep(7, 2, []uint64{2, 16}, []uint64{1, 32}, []uint64{1, 16}))
	require.ErrorContains(t, report.Compare(), "group 0 differs in shards 0 1\n")
	require.NotContains(t, report.Compare().Error(), "contradicts")
}

func TestGroupIsIncompleteWhileAnyReplicaHasMoreShards(t *testing.T) {
	for slowIndex := range 3 {
		report, checksums := newChecksumReport(t, "a0", "b0", "c0"), [][]uint64{{1, 2}, {1, 2}, {1, 2}}
		checksums[slowIndex] = []uint64{1}
		report.addStep(newChecksumStep(7, 2, checksums...))
		require.Equal(t, []GroupChecksum{{NextShard: 1}}, report.Groups)
	}
}
