package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// drawCounterRequest returns a read or an increment of the counter of group 1, of another counter, or of both. Some have a false condition.
func (s *script) drawCounterRequest() (content txn.Request) {
	kind, other := drawElement(s.scheduler, txn.Get, txn.Add), drawElement(s.scheduler, 0, 2)
	for _, group := range drawElement(s.scheduler, []int{1}, []int{other}, []int{1, other}, []int{other, 1}) {
		content.Operations = append(content.Operations, txn.Operation{Kind: kind, Key: s.getGroupKey(group), Delta: 1})
	}
	if s.drawBool(0.3) {
		content.Conditions = []txn.Condition{{Kind: txn.Absent, Key: content.Operations[0].Key}}
	}
	return content
}

// A counter moves from group 1 to group 2. The execution of one group stalls while it still votes, from shortly before the
// slot of a phase until after it. The checks of every script then verify the history, the order of the reports and the replicas.
func TestMoveKeepsTheOrderWhileOneGroupsExecutionStalls(t *testing.T) {
	const leadTime, stall = 200 * millisecond, 700 * millisecond
	for _, phase := range []struct {
		name       string
		getSlot    func(*clusterstate.Move) uint64
		isCanceled bool
		// hasOnlyReads limits the requests before that slot to reads of the moving counter, so that nothing else orders the later ones.
		hasOnlyReads bool
	}{
		{"mirrored", (*clusterstate.Move).GetMirrorAfterSlot, false, false},
		{"ended", (*clusterstate.Move).GetEndAfterSlot, false, false},
		{"ended_after_reads", (*clusterstate.Move).GetEndAfterSlot, false, true},
		{"aborted", (*clusterstate.Move).GetEndAfterSlot, true, false},
	} {
		for stalledGroup := range 3 {
			t.Run(fmt.Sprintf("phase=%s,group=%d", phase.name, stalledGroup), func(t *testing.T) {
				t.Parallel()
				runMoveScript(t, func(s *script) {
					s.commitOnce(s.hosts[0], s.newIncrement())
					mover := s.startCounterMove()
					require.True(t, s.runUntil(progressTimeout, func() bool { return s.getMove() != nil }))
					if phase.isCanceled {
						mover.endTime = 0
						s.runFor(2 * placement.DefaultTuning.Lead)
						mover = s.moves.startMover(s.getHost(0, 0), placement.Goal{IsCanceled: true}, placement.DefaultTuning, never, func() {})
					}
					require.True(t, s.runUntil(progressTimeout, func() bool { return phase.getSlot(s.getMove()) != 0 }))
					require.Equal(t, phase.isCanceled, s.getMove().IsAborted)
					s.runFor(state.Slot(phase.getSlot(s.getMove())).GetEndTime() - s.hosts[0].process.getClusterTime() - 2*leadTime)
					phaseTime := s.now + 2*leadTime
					calls := s.startLoad(s.hosts, 200, 3*leadTime+stall, func() txn.Request {
						if phase.hasOnlyReads && s.now < phaseTime {
							return txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: s.getGroupKey(1)}}}
						}
						return s.drawCounterRequest()
					})
					s.runFor(leadTime)
					for _, h := range s.getReplicas(stalledGroup) {
						h.process.runners[protocol.RoleExecution].starvedUntil = s.now + stall
					}
					calls.summarizeCalls()
					require.True(t, s.runUntil(progressTimeout, func() bool { return mover.isEnded }))
				})
			})
		}
	}
}
