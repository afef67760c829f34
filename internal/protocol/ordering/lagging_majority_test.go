package ordering_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two of three remaining replicas vote for a batch. The third needs it for its next vote, but its memory is full until its execution advances.
func TestBareMajorityDecidesASplitVoteWhileOneExecutionLags(t *testing.T) {
	g := startGroup(t, 5)
	lagging := g.members[2]
	lagging.stalledSlot, lagging.context.QueueBytes = lagging.deliveredTo, g.newAttempt(0).GetMemorySize() // One batch exceeds the limit.
	g.sendAttempt(5)
	g.runFor(3 * time.Second) // The instances that execution needs next are exempt from the limit.
	g.stopMembers(3, 4)
	split := g.sendAttempt(2)
	g.runUntil("the decision", func() bool { return g.members[0].hasDecided(split) })
	lagging.stalledSlot = 0
	require.True(t, g.waitForDecision(split))
}
