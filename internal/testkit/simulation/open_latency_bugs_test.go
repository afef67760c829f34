package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// expectContractMiss marks a test whose slowest call, of maxRatio, exceeds contractRatio because of the open bug name.
func expectContractMiss(t *testing.T, name string, maxRatio float64) {
	t.Helper()
	var violation error
	if maxRatio > contractRatio {
		violation = fmt.Errorf("a call took %.2f round trips", maxRatio)
	}
	knownbug.ExpectFailure(t, name, violation)
}

// crashTwoRegions leaves a cluster of one group with three voters, and returns them.
func (s *script) crashTwoRegions() []*host {
	s.crashHost(s.hosts[0], 0)
	s.crashHost(s.hosts[2], 0)
	s.runFor(2 * time.Second)
	return s.getHostsOutsideRegions(0, 2)
}

func TestLateBatchAmongThreeVotersKeepsTheContract(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		splitRatio, _ := s.measureSplitVotes(s.crashTwoRegions(), 1, minSplitVoteLateness)
		expectContractMiss(t, "late_batch_among_three_voters", splitRatio)
	})
}

func TestSlowFsyncAmongThreeVotersKeepsTheContract(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		voters := s.crashTwoRegions()
		s.requireWithin(contractRatio, s.startLoad(voters, 300, 500*millisecond, s.drawTrade).summarizeCalls())
		trades := s.startLoad(voters, 300, 500*millisecond, s.drawTrade)
		s.runFor(250 * millisecond)
		voters[1].disk.stalledUntil = s.now + 150*millisecond
		summary := trades.summarizeCalls()
		require.Zero(t, summary.ErrorCount)
		expectContractMiss(t, "slow_fsync_among_three_voters", summary.MaxRatio)
	})
}
