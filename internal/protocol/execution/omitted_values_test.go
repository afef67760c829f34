package execution_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// The 2,048 values have 2^31 bytes, and the store omits all of them from the first load.
func TestRequestThatNeedsTheMaximumOfOmittedValuesIsTooLarge(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	value := make([]byte, txn.MaxValueBytes)
	attempt := r.newNextAttempt(txn.Operation{Kind: txn.Delete, Key: "key"})
	request := txn.Request{ID: attempt.plan.ID}
	for i := range txn.MaxOperationCount {
		tested, source := fmt.Sprint("{a}/tested/", i), fmt.Sprint("{a}/source/", i)
		for _, key := range []string{tested, source} {
			r.spaces[state.DataSpace][key] = txn.Row{Key: key, Value: value, Version: 1}
		}
		request.Conditions = append(request.Conditions, txn.Condition{Kind: txn.ValueEquals, Key: tested})
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Move, Key: source, Target: fmt.Sprint("{a}/target/", i)})
	}
	attempt.plan = protocoltest.NewPlan(r.context.Layout, &request)
	attempt.Batch = protocoltest.NewBatch(r.context.Layout, 0, attempt.Ref, attempt.plan)
	r.deliverBatches(attempt.Slot, protocol.Candidate{Batch: attempt.Batch})
	require.Equal(t, txn.FailureReadTooLarge, attempt.decodeResult(t, r.runFor(settlingTime).listResults()).Failure)
}
