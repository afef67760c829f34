package txn_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestStoredResultMatchesByTheStrongestCommonDigest(t *testing.T) {
	layout := protocoltest.NewLayout(1, 1)
	newPlan := func(delta int64) *txn.Plan {
		return protocoltest.NewPlan(layout, &txn.Request{Operations: []txn.Operation{newAdd("key", delta)}})
	}
	current, legacy, other, colliding := newPlan(1), newPlan(1), newPlan(2), newPlan(2)
	legacy.Digest, colliding.LegacyDigest = txn.Digest{}, current.LegacyDigest
	encodeResult := func(plan *txn.Plan) []byte {
		_, evaluation, err := plan.Evaluate(&txn.ReportInput{WriteVersion: newVersion, Keys: make([]txn.KeyState, 1)})
		require.NoError(t, err)
		return evaluation.EncodeStoredResult()
	}
	expectedResult := txn.GetResult(encodeResult(current))
	require.Equal(t, append(binary.LittleEndian.AppendUint64(nil, legacy.LegacyDigest), expectedResult...), encodeResult(legacy),
		"the replay of an earlier release's attempt stores the bytes of that release")

	for name, test := range map[string]struct {
		first, second *txn.Plan
		expected      txn.Verdict
	}{
		"retry":                          {current, current, txn.VerdictDuplicate},
		"retry after an upgrade":         {legacy, current, txn.VerdictDuplicate},
		"late attempt after an upgrade":  {current, legacy, txn.VerdictDuplicate},
		"other request after an upgrade": {legacy, other, txn.VerdictIDReused},
		"equal legacy digests":           {current, colliding, txn.VerdictIDReused},
	} {
		report := new(txn.Evaluation).BuildReport(protocoltest.NewProgram(layout, test.second, 0), &txn.ReportInput{StoredResult: encodeResult(test.first)})
		if require.Equal(t, test.expected, report.GetVerdict(), name); test.expected == txn.VerdictDuplicate {
			require.EqualValues(t, expectedResult, report[1:], name)
		}
	}
}
