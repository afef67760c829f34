package execution_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// mirror is the replica of group 1, which mirrors the shard of key from group 0 and then owns it.
type mirror struct {
	*replica
	key   string
	state *cluster.State
}

// newMirror returns a mirror whose move ends after mirroredCount further slots.
func newMirror(t *testing.T, mirroredCount uint64) mirror {
	layout := protocoltest.NewLayout(1, 2)
	m := mirror{newReplica(t, layout, 1), protocoltest.FindGroupKey(layout, 0), cluster.NewFirstState(layout)}
	adoptedSlot := uint64(m.orderedSlot + 1)
	m.state.ShardMap.Revision++
	m.state.ShardMap.Move = &cluster.Move{
		Routes:          []*clusterv1.Route{{Source: 0, Destination: 1, Shards: []uint32{uint32(layout.GetShard(m.key))}}},
		MirrorAfterSlot: adoptedSlot, CopiedSlot: adoptedSlot, EndAfterSlot: adoptedSlot + mirroredCount,
	}
	m.deliverOperations(cluster.NewOwnershipRequest(m.state, 1).Operations...)
	require.Len(t, m.runFor(settlingTime).listResults(), 1)
	return m
}

// deliverOperation delivers an attempt on m.key that follows the move.
func (m mirror) deliverOperation(kind txn.OperationKind) sentAttempt {
	attempt := m.newNextAttempt(txn.Operation{Kind: kind, Key: m.key})
	attempt.plan.SetPlacement(cluster.NewSchedule(m.state).GetPlacement(attempt.Slot))
	attempt.Batch = protocoltest.NewBatch(m.context.Layout, 1, attempt.Ref, attempt.plan)
	m.deliverBatches(attempt.Slot, protocol.Candidate{Batch: attempt.Batch})
	return attempt
}

func TestMirrorReportsOnceAndWithoutWaitingForTheOwner(t *testing.T) {
	m := newMirror(t, 3)
	attempts := []sentAttempt{m.deliverOperation(txn.Put), m.deliverOperation(txn.Get), m.deliverOperation(txn.Put)}
	reports := m.runFor(settlingTime).listReports()
	require.Len(t, reports, len(attempts))
	for index, attempt := range attempts {
		require.Equal(t, txn.VerdictEvaluated, reports[index].Data.GetVerdict())
		m.receiveEmptyReport(attempt, 0)
	}
	require.Empty(t, m.runFor(settlingTime).listReports())
	require.Equal(t, m.orderedSlot, m.GetProgress().Resolved)
}

func TestNewOwnerWaitsForAReadThatItHasMirrored(t *testing.T) {
	m := newMirror(t, 1)
	read, write := m.deliverOperation(txn.Get), m.deliverOperation(txn.Put)
	require.Empty(t, m.runFor(time.Second).listResults(), "the write precedes the resolution of the read")
	m.receiveEmptyReport(read, 0)
	require.True(t, write.decodeResult(t, m.runFor(time.Second).listResults()).IsCommitted())
}
