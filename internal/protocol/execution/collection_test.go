package execution_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// deliverPutsBehindAStalledAttempt executes putCount slots with a put of freeKey each, after an attempt that lacks the report of group 1.
func (r *replica) deliverPutsBehindAStalledAttempt(putCount int) (stalled sentAttempt, freeKey string) {
	layout := r.context.Layout
	freeKey = "free"
	for layout.GetKeyGroup(freeKey) != 0 {
		freeKey += "x"
	}
	stalled = r.deliverOperations(newAdds(layout, 0, 1)...)
	for index := range putCount {
		r.deliverOperations(txn.Operation{Kind: txn.Put, Key: freeKey, Value: fmt.Append(nil, index)})
	}
	require.Len(r.t, r.runFor(time.Duration(max(putCount/r.tuning.StepAttempts+2, 20))*10*time.Millisecond).listResults(), putCount)
	return stalled, freeKey
}

func TestSlotsBehindAStalledAttemptAreCollectedOverSeveralSteps(t *testing.T) {
	const stepAttempts, putCount = 8, 30
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.tuning.StepAttempts = stepAttempts
	r.restartExecutor()
	stalled, freeKey := r.deliverPutsBehindAStalledAttempt(putCount)

	r.receiveEmptyReport(stalled, 1)
	require.Len(t, traffic(r.runOnce()).listResults(), 1)
	require.Len(t, r.write.Records, stepAttempts)
	require.LessOrEqual(t, r.wakeAt, r.context.Now, "the next step must follow without an input")

	r.runFor(settlingTime)
	require.Equal(t, r.orderedSlot, r.appliedSlot)
	require.Equal(t, fmt.Sprint(putCount-1), string(r.spaces[state.DataSpace][freeKey].Value))
}

func TestBacklogOfSlotsIsCollectedInFewSteps(t *testing.T) {
	const putCount, maxStepCount = 250, 50
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.tuning.StepAttempts = 1
	r.restartExecutor()
	stalled, _ := r.deliverPutsBehindAStalledAttempt(putCount)

	r.receiveEmptyReport(stalled, 1)
	stepCount := 1
	for r.runOnce(); r.wakeAt <= r.context.Now; r.runOnce() {
		stepCount++
		require.LessOrEqual(t, stepCount, maxStepCount, "the role spins")
	}
	require.Greater(t, stepCount, 1)
	r.runFor(settlingTime)
	require.Equal(t, r.orderedSlot, r.appliedSlot)
}
