package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// startDuringRebuildCase holds durations from the start on the replaced directory.
type startDuringRebuildCase struct {
	rebuildDelay, minorityIsolationDelay time.Duration
}

func TestStartOnTheReplacedDirectoryDuringTheRebuildCountsInNoQuorum(t *testing.T) {
	for name, test := range map[string]startDuringRebuildCase{
		"early start":                 {rebuildDelay: 5 * time.Second, minorityIsolationDelay: 8 * time.Second},
		"late start":                  {rebuildDelay: time.Second, minorityIsolationDelay: 3 * time.Second},
		"start at the end":            {rebuildDelay: millisecond, minorityIsolationDelay: 3 * time.Second},
		"minority is cut off at once": {rebuildDelay: 5 * time.Second},
	} {
		for _, regionCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s, %d regions", name, regionCount), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, checkStartDuringRebuild(t, regionCount, test))
			})
		}
	}
}

// checkStartDuringRebuild returns an error if a process that started on the replaced directory of region 0 completes a quorum without a commit.
func checkStartDuringRebuild(t *testing.T, regionCount int, test startDuringRebuildCase) error {
	c := newCluster(newScheduler(*scriptSeed), newScriptProfile(regionCount, 1), Options{})
	s := replacementScript{&script{c, t}, c.hosts[0], c.hosts[1 : regionCount/2+1], c.hosts[regionCount/2+1:]}
	h, writer := s.replaced, s.writers[0]
	require.NoError(t, c.catchFailure(func() {
		s.initializeCluster()
		writerDisk := writer.disk.cloneDurable()
		s.crashHost(h, 1)
		originalDisk := h.disk
		s.replaceDisk(h, newDisk(), emptyDisk)
		s.restartHost(h)
		s.waitForClaim(h.process)
		const startDelay = 3 * time.Second
		h.process.runners[protocol.RoleExecution].starvedUntil = s.now + startDelay + test.rebuildDelay
		s.runFor(startDelay)
		s.startReplacement(h, originalDisk, oldDisk)
		h.swapProcesses()
		require.False(t, isRebuilt(h))
		s.connectAllExcept(h.replaced)
		s.runFor(test.minorityIsolationDelay)
		s.connectProcesses(func(from, to *process) bool {
			return !from.isReplaced() && !to.isReplaced() && max(from.id, to.id) < s.minority[0].id
		})
		s.requireProgress("the rebuild", func() bool { return isRebuilt(h) })
		require.NotNil(t, s.commitWithRetries(s.newCounterRequest(txn.Add), writer, progressTimeout, false))
		s.replaceDisk(writer, writerDisk, oldDisk)
		for _, other := range s.writers[1:] {
			s.replaceDisk(other, newDisk(), emptyDisk)
		}
		s.connectAllExcept(h.process)
		s.runFor(time.Second) // The frames in flight find no process.
		s.healCluster()
		s.connectAllExcept(h.process)
	}))
	return c.catchFailure(func() {
		if s.commitWithRetries(s.newCounterRequest(txn.Get), s.minority[0], 15*time.Second, true) != nil {
			c.failf("replicas without the commit answer a read")
		}
	})
}
