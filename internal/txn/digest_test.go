package txn_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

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
		return evaluation.EncodeStoredResult(txn.Position{})
	}
	legacyResult := []byte{0, 0, 0, 0xd2, 0x0f, 2}
	require.Equal(t, append(binary.LittleEndian.AppendUint64(nil, legacy.LegacyDigest), legacyResult...), encodeResult(legacy),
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
			require.EqualValues(t, txn.GetResult(encodeResult(test.first)), report[1:], name)
		}
	}
}

func TestEveryOptionChangesTheDigestAndNoneKeepsTheEncoding(t *testing.T) {
	plain := newRequest(txn.Operation{Kind: txn.Scan, Key: "{a}", Target: "b", Limit: 3}, newPut("{a}", "v"))
	plain.Conditions = []txn.Condition{{Kind: txn.IntegerAtMost, Key: "k", Integer: 2}}
	require.Equal(t, "\x01\x06\x01k\x04\x02\x02\x03{a}\x01b\x03\x03\x03{a}\x01v", string(txn.AppendRequest(nil, &plain)[len(plain.ID):]))
	digests := map[txn.Digest]int{}
	for index, change := range []func(c *txn.Condition, scan, put *txn.Operation){
		func(_ *txn.Condition, _, _ *txn.Operation) {},
		func(_ *txn.Condition, scan, _ *txn.Operation) { scan.Reverse = true },
		func(_ *txn.Condition, scan, _ *txn.Operation) { scan.KeysOnly = true },
		func(_ *txn.Condition, scan, _ *txn.Operation) { scan.EndBefore = "c" },
		func(_ *txn.Condition, scan, _ *txn.Operation) { scan.EndBefore = "d" },
		func(_ *txn.Condition, _, put *txn.Operation) { put.AppendPosition = true },
		func(c *txn.Condition, _, _ *txn.Operation) { *c = txn.Condition{Kind: txn.CommitBefore, Integer: 1} },
		func(c *txn.Condition, _, _ *txn.Operation) { *c = txn.Condition{Kind: txn.CommitBefore, Integer: 2} },
		func(c *txn.Condition, _, _ *txn.Operation) { *c = txn.Condition{Kind: txn.CommitNotBefore, Integer: 1} },
		func(c *txn.Condition, _, _ *txn.Operation) { *c = txn.Condition{Kind: txn.CommitNotBefore, Integer: 2} },
		func(c *txn.Condition, _, _ *txn.Operation) { *c = txn.Condition{Kind: txn.CountAtMost, Key: "{a}"} },
		func(c *txn.Condition, _, _ *txn.Operation) {
			*c = txn.Condition{Kind: txn.CountAtMost, Key: "{a}", Integer: 1}
		},
	} {
		request := txn.Request{Conditions: slices.Clone(plain.Conditions), Operations: slices.Clone(plain.Operations)}
		change(&request.Conditions[0], &request.Operations[0], &request.Operations[1])
		digest := protocoltest.NewPlan(layout, &request).Digest
		require.NotContains(t, digests, digest, "change %d", index)
		digests[digest] = index
	}
}

func TestOnlyTheHomeGroupGetsTheWholeRequestID(t *testing.T) {
	layout, request := protocoltest.NewLayout(1, 2), &txn.Request{ID: txn.NewRequestID(time.UnixMilli(1<<40+7), 1<<63-1, 1<<63-1)}
	for index := range 8 {
		request.Operations = append(request.Operations, newAdd(fmt.Sprint("key", index), 1))
	}
	var plan txn.Plan
	new(txn.Planner).BuildPlan(&plan, request, layout)
	var home, other txn.Program
	require.NoError(t, home.Decode(plan.AppendProgram(nil, 0)))
	require.NoError(t, other.Decode(plan.AppendProgram(nil, 1)))
	require.Equal(t, request.ID, home.ID)
	require.Equal(t, request.ID.GetCreationTime(), other.ID.GetCreationTime())
	require.NotEqual(t, request.ID, other.ID)

	plan.Digest = txn.Digest{} // As in the vote log of an earlier release.
	require.NoError(t, other.Decode(plan.AppendProgram(nil, 1)))
	require.Equal(t, request.ID, other.ID)
}
