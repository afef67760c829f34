package txn_test

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

var slots = rapid.Uint64Range(1, 1<<42-1)

func TestPositionTextSortsInSerialOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slot, id, otherSlot, otherID := slots.Draw(t, "slot"), rapid.Uint64().Draw(t, "id"), slots.Draw(t, "otherSlot"), rapid.Uint64().Draw(t, "otherID")
		position, other := txn.NewPosition(slot, id), txn.NewPosition(otherSlot, otherID)
		expected := cmp.Or(cmp.Compare(slot, otherSlot), cmp.Compare(id, otherID))
		require.Equal(t, []int{expected, expected}, []int{position.Compare(other), strings.Compare(position.String(), other.String())})
		require.Len(t, position.String(), 28)
		parsed, err := txn.ParsePosition(position.String())
		require.NoError(t, err)
		require.Equal(t, []any{slot, id, time.Duration(slot) * 2 * time.Millisecond}, []any{parsed.GetSlot(), parsed.GetAttemptID(), parsed.GetCommitTime()})
	})
}

func TestInvalidPositionIsAnError(t *testing.T) {
	for _, text := range []string{"1", strings.Repeat("0", 30), strings.Repeat("0", 27) + "g", strings.Repeat("f", 28)} {
		_, err := txn.ParsePosition(text)
		require.ErrorContains(t, err, "expected the 28 hexadecimal digits", text)
	}
}

// encodeStoredResult evaluates program, a write of one key that has version 5.
func encodeStoredResult(t require.TestingT, data []byte, position txn.Position) []byte {
	var program txn.Program
	var evaluation txn.Evaluation
	require.NoError(t, program.Decode(data))
	input := txn.ReportInput{WriteVersion: position.GetSlot()<<txn.VersionIndexBits | 1, Keys: []txn.KeyState{{Value: []byte("1"), Version: 5}}}
	evaluation.Run(&program, []txn.Report{evaluation.BuildReport(&program, &input)}, input.Keys)
	return evaluation.EncodeStoredResult(position)
}

func newAddPlan(id txn.RequestID, conditions ...txn.Condition) *txn.Plan {
	return protocoltest.NewPlan(protocoltest.NewLayout(1, 1), &txn.Request{ID: id, Conditions: conditions, Operations: []txn.Operation{newAdd("key", 1)}})
}

func TestStoredResultKeepsThePositionAtAnyDistanceFromTheRequestID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id, position := rapid.Make[txn.RequestID]().Draw(t, "id"), txn.NewPosition(slots.Draw(t, "slot"), rapid.Uint64().Draw(t, "attempt"))
		plan, expected := newAddPlan(id), txn.KeyVersion{Key: "key", Before: 5, After: position.GetSlot()<<txn.VersionIndexBits | 1}
		if rapid.Bool().Draw(t, "fails") {
			plan, expected.After = newAddPlan(id, txn.Condition{Kind: txn.Absent, Key: "key"}), 5
		}
		encoded := txn.GetResult(encodeStoredResult(t, plan.AppendProgram(nil, 0), position))
		result, err := new(txn.ResultDecoder).DecodeResult(plan, encoded)
		require.NoError(t, err)
		require.Equal(t, []any{position, []txn.KeyVersion{expected}}, []any{result.Position, result.Versions})
		decodedPosition, failure, err := txn.DecodeOutcome(id, encoded)
		require.NoError(t, err)
		require.Equal(t, []any{position, result.Failure}, []any{decodedPosition, failure})
	})
}

// The release of format 4 produced both encodings. Another replica may have stored that result before the upgrade.
func TestProgramOfFormat4StoresTheResultOfThatRelease(t *testing.T) {
	const (
		programText = "02010000000000000000000000000000004b5c365b23d8503364b15a44f949b00dead2521122890a0c0c0ab3a42d86f53d32cac39e433caa3ecefbff010100000101036b6579000d0002"
		storedText  = "4b5c365b23d85033ff64b15a44f949b00dead2521122890a0c0c0ab3a42d86f53d32cac39e433caa3e00000cfaffff0804"
	)
	program, err := hex.DecodeString(programText)
	require.NoError(t, err)
	stored := encodeStoredResult(t, program, txn.NewPosition(9, 7))
	require.Equal(t, storedText, hex.EncodeToString(stored))
	result, err := new(txn.ResultDecoder).DecodeResult(newAddPlan(txn.RequestID{1}), txn.GetResult(stored))
	require.NoError(t, err)
	require.Equal(t, &txn.Result{
		Versions: []txn.KeyVersion{{Key: "key", Before: 5, After: 9<<txn.VersionIndexBits | 1}}, Operations: []txn.OperationResult{{Integer: 2}},
	}, result)
}

func TestProgramsAndResultsOfALaterFormatAreErrors(t *testing.T) {
	plan := newAddPlan(txn.RequestID{1})
	program := plan.AppendProgram(nil, 0)
	require.ErrorIs(t, new(txn.Program).Decode(slices.Concat([]byte{program[0] | 0x80, 32}, program[1:])), txn.ErrLaterFormat)
	result := txn.GetResult(encodeStoredResult(t, program, txn.NewPosition(9, 7)))
	result[0]--
	_, err := new(txn.ResultDecoder).DecodeResult(plan, result)
	require.ErrorIs(t, err, txn.ErrLaterFormat)
}
