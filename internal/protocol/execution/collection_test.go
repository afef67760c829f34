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

func TestSlotsBehindAStalledAttemptAreCollectedOverSeveralSteps(t *testing.T) {
	const stepAttempts, putCount = 8, 30
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.tuning.StepAttempts = stepAttempts
	r.restartExecutor()
	freeKey := "free"
	for layout.GetKeyGroup(freeKey) != 0 {
		freeKey += "x"
	}
	stalled := r.deliverOperations(newAdds(layout, 0, 1)...)
	for index := range putCount {
		r.deliverOperations(txn.Operation{Kind: txn.Put, Key: freeKey, Value: fmt.Append(nil, index)})
	}
	require.Len(t, r.runFor(200*time.Millisecond).listResults(), putCount)

	r.receiveEmptyReport(stalled, 1)
	require.Len(t, traffic(r.runOnce()).listResults(), 1)
	require.Len(t, r.write.Records, stepAttempts)
	require.LessOrEqual(t, r.wakeAt, r.context.Now, "the next step must follow without an input")

	r.runFor(settlingTime)
	require.Equal(t, r.orderedSlot, r.appliedSlot)
	require.Equal(t, fmt.Sprint(putCount-1), string(r.spaces[state.DataSpace][freeKey].Value))
}
