package wire_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Format 1 had no bound on a response, and may have acknowledged the write that is replayed.
func TestWriteOfFormat1CommitsBeyondTheResponseBound(t *testing.T) {
	const getCount, refAndRegionsBytes = 5, 15
	key := protocoltest.FindGroupKey(layout, 0)
	request := txn.Request{ID: protocoltest.NewRequestID(protocoltest.StartTime, 1)}
	body := append(slices.Clone(request.ID[:]), 0, getCount+1)
	for _, kind := range append(slices.Repeat([]txn.OperationKind{txn.Get}, getCount), txn.Delete) {
		request.Operations = append(request.Operations, txn.Operation{Kind: kind, Key: key})
		body = codec.AppendBytes(append(body, byte(kind)), []byte(key))
	}
	chunk, err := hex.DecodeString(legacyChunk)
	require.NoError(t, err)
	header := chunk[:headerBytes+1]
	attempt := codec.AppendBytes(slices.Clone(chunk[len(header):][:refAndRegionsBytes]), body)

	isWritten := func(data []byte) bool {
		var program txn.Program
		var evaluation txn.Evaluation
		require.NoError(t, program.Decode(data))
		input := txn.ReportInput{WriteVersion: 2, Keys: []txn.KeyState{{Value: make([]byte, txn.MaxValueBytes), Version: 1}}}
		require.Equal(t, txn.VerdictEvaluated, evaluation.Run(&program, []txn.Report{evaluation.BuildReport(&program, &input)}, input.Keys))
		return evaluation.Written[0]
	}
	require.False(t, isWritten(protocoltest.NewPlan(layout, &request).AppendProgram(nil, 0)), "a new attempt has the bound")

	frame, err := wire.DecodeLogChunk(slices.Concat(header, attempt), layout, 0)
	require.NoError(t, err)
	var logged []bool
	for _, program := range frame.Messages[0].(*wire.Batch).ListAttempts() {
		logged = append(logged, isWritten(program))
	}
	require.Equal(t, []bool{true}, logged)

	entries, err := wire.DecodeRecord(nil, slices.Concat([]byte{1, 1}, attempt, []byte{0}), layout, 0)
	require.NoError(t, err)
	require.True(t, isWritten(entries[0].Program))
}

// The reports in a record of format 1 were built for such a program.
func TestMoveOfFormat1ReportsItsValue(t *testing.T) {
	const refAndRegionsBytes = 15
	id, key := protocoltest.NewRequestID(protocoltest.StartTime, 1), "{a}/1"
	body := codec.AppendBytes(codec.AppendBytes(append(id[:], 0, 1, byte(txn.Move)), key), "{a}/2")
	chunk, err := hex.DecodeString(legacyChunk)
	require.NoError(t, err)
	attempt := codec.AppendBytes(slices.Clone(chunk[headerBytes+1:][:refAndRegionsBytes]), body)
	entries, err := wire.DecodeRecord(nil, slices.Concat([]byte{1, 1}, attempt, []byte{0}), layout, layout.GetKeyGroup(key))
	require.NoError(t, err)
	var program txn.Program
	require.NoError(t, program.Decode(entries[0].Program))
	require.Equal(t, txn.NeedValue, program.Keys[0].Need)
}

func TestAttemptOfFormat1KeepsItsGroupAfterItsShardHasMoved(t *testing.T) {
	const refAndRegionsBytes = 15
	id, key := protocoltest.NewRequestID(protocoltest.StartTime, 1), protocoltest.FindGroupKey(layout, 0)
	chunk := decodeHex(t, legacyChunk)
	attempt := codec.AppendBytes(slices.Clone(chunk[headerBytes+1:][:refAndRegionsBytes]), codec.AppendBytes(append(id[:], 0, 1, byte(txn.Delete)), key))
	record := slices.Concat([]byte{1, 1}, attempt, []byte{0})
	expected, err := wire.DecodeRecord(nil, record, layout, 0)
	require.NoError(t, err)

	moved := layout.WithChanges(layout.GroupCount, make([]topology.GroupPhase, layout.GroupCount), map[uint32]uint32{uint32(layout.GetShard(key)): 1})
	require.Equal(t, 1, moved.GetKeyGroup(key))
	entries, err := wire.DecodeRecord(nil, record, moved, 0)
	require.NoError(t, err)
	require.Equal(t, expected, entries)
	_, err = wire.DecodeLogChunk(slices.Concat(chunk[:headerBytes+1], attempt), moved, 0)
	require.NoError(t, err)
}

func TestLogChunkOfFormat3IsDecoded(t *testing.T) {
	const chunk = "0300000000000000000180d0b8e1981a00080000000050000700014e004c0001a3185c500070008000000000000001c9f3fdf6960292d699f8ff01020001000202037b307d04010101000201030001760400120500010600020a0009000b000200ff0c010d00090e000103808080808020020300000102808080808020020300000300020105000203fdffffffffffff0f0101ac02060001030180808080808080100207f9cfb8e1981a"
	plan := newPlan(1)
	plan.OmitsFailedValue, plan.Digest = true, txn.Digest{}
	frame, err := wire.DecodeLogChunk(decodeHex(t, chunk), layout, 0)
	require.NoError(t, err)
	require.Equal(t, []wire.Message{protocoltest.NewBatch(layout, 0, ref, plan), &wire.LogHeader{Incarnations: generation, Complete: true}, newConsensus()}, frame.Messages)
}
