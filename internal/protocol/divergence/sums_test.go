package divergence_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// newTrade returns the part of the first of three groups: an account of 200 bytes, an item, and the result.
func newTrade() (*wire.RecordEntry, *txn.Program, []txn.Report) {
	reports := []txn.Report{txn.Report("\x00the home report 0123456"), txn.Report("\x00the second report 01234"), txn.Report("\x00the third report 012345")}
	entry := &wire.RecordEntry{
		ID: 7, VersionIndex: 1, Reports: []wire.GroupReport{{Group: 4, Data: reports[0]}}, StoredResult: bytes.Repeat([]byte{1}, 64),
		Writes: []wire.Write{{Key: "{account/12345}/balance", Value: bytes.Repeat([]byte{2}, 200)}, {Key: "{account/12345}/item/678", Deleted: true}},
	}
	return entry, &txn.Program{Groups: []uint16{4, 2, 9}}, reports
}

// Releases that run side by side must compute the same sums.
func TestSumsAreStable(t *testing.T) {
	entry, program, reports := newTrade()
	executed := divergence.SumExecuted(5, entry, program, reports)
	require.Equal(t, wire.DigestSums{Effects: 0xaf5c2741b8404457, UsedReports: 0x589039f8dadb4747, SentReports: 0x520e5ec80ef923ae}, executed)
	require.Equal(t, wire.DigestSums{Effects: executed.Effects, HasCopies: true}, divergence.SumCopied(5, entry, 4))
}

func TestEveryEffectChangesTheSum(t *testing.T) {
	seen := map[uint64]string{}
	for name, change := range map[string]func(*wire.RecordEntry, *state.Slot){
		"nothing":       func(*wire.RecordEntry, *state.Slot) {},
		"slot":          func(_ *wire.RecordEntry, slot *state.Slot) { *slot++ },
		"ID":            func(e *wire.RecordEntry, _ *state.Slot) { e.ID++ },
		"version":       func(e *wire.RecordEntry, _ *state.Slot) { e.VersionIndex++ },
		"report":        func(e *wire.RecordEntry, _ *state.Slot) { e.Reports[0].Data[5]++ },
		"result":        func(e *wire.RecordEntry, _ *state.Slot) { e.StoredResult[63]++ },
		"value":         func(e *wire.RecordEntry, _ *state.Slot) { e.Writes[0].Value[199]++ },
		"empty value":   func(e *wire.RecordEntry, _ *state.Slot) { e.Writes[1].Deleted = false },
		"lost deletion": func(e *wire.RecordEntry, _ *state.Slot) { e.Writes = e.Writes[:1] },
		"swapped keys": func(e *wire.RecordEntry, _ *state.Slot) {
			e.Writes[0].Key, e.Writes[1].Key = e.Writes[1].Key, e.Writes[0].Key
		},
	} {
		entry, _, _ := newTrade()
		slot := state.Slot(5)
		change(entry, &slot)
		effects := divergence.SumCopied(slot, entry, 4).Effects
		require.NotContains(t, seen, effects, name)
		seen[effects] = name
	}
}

func BenchmarkSumExecuted(b *testing.B) {
	entry, program, reports := newTrade()
	for b.Loop() {
		divergence.SumExecuted(5, entry, program, reports)
	}
}
