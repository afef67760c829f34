package txn_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestWriteWhoseResponseExceedsItsBoundHasNoEffect(t *testing.T) {
	request := newRequest(newPut("written", "x"), newGet("large"), newGet("large"), newGet("large"), newGet("last"))
	fittingBytes := request.GetOutputBudget() - 3*txn.GetValueCost(txn.MaxValueBytes) - txn.GetValueCost(0)
	for excess, expected := range []txn.Failure{txn.FailureNone, txn.FailureReadTooLarge} {
		before := values{"large": strings.Repeat("x", txn.MaxValueBytes), "last": strings.Repeat("x", fittingBytes+excess)}
		result, after := evaluateRequest(t, request, before)
		require.Equal(t, expected, result.Failure)
		require.Equal(t, result.IsCommitted(), after["written"] != "")
	}
}

func TestShortRowsCountTowardTheResponseBound(t *testing.T) {
	scan := txn.ScanResult{Rows: slices.Repeat([]txn.Row{{Key: "{a}/1", Version: 3}}, txn.MaxScanRows)}
	operation := txn.Operation{Kind: txn.Scan, Key: "{a}/", Limit: txn.MaxScanRows}
	for scanCount, expected := range map[int]txn.Failure{50: txn.FailureNone, 100: txn.FailureReadTooLarge} {
		result, _ := buildReports(t, newRequest(slices.Repeat([]txn.Operation{operation}, scanCount)...), nil, scan).evaluateReports(t)
		require.Equal(t, expected, result.Failure)
	}
}

func TestWriteWhoseKeysExceedTheResponseBoundIsInvalid(t *testing.T) {
	var request txn.Request
	for i := range txn.MaxOperationCount {
		request.Operations = append(request.Operations, newGet(fmt.Sprintf("%0*d", txn.MaxKeyBytes, i)))
	}
	require.Nil(t, request.Validate())
	request.Operations[0].Kind = txn.Delete
	requireInvalid(t, request, "make its response")
}
