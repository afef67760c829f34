package execution_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestRecordOfAFailedRequestNamesItsParticipantsAndRequestID(t *testing.T) {
	layout := protocoltest.NewLayout(1, 3)
	r, key := newReplica(t, layout, 1), protocoltest.FindGroupKey(layout, 1)
	attempt := r.deliverOperations(txn.Operation{Kind: txn.Move, Key: key, Target: protocoltest.FindGroupKey(layout, 0)})
	r.receiveEmptyReport(attempt, 0)
	r.runFor(settlingTime)
	entries, err := wire.DecodeRecord(nil, r.records[0].Data, layout, 1)
	require.NoError(t, err)
	entry := entries[0]
	require.Equal(t, []any{[]uint16{1, 0}, attempt.plan.ID, topology.HashPartition(key), 0}, []any{entry.Groups, entry.RequestID, entry.HomePartition, len(entry.Writes)})
	position, failure, err := txn.DecodeOutcome(entry.RequestID, txn.GetResult(entry.StoredResult))
	require.NoError(t, err)
	require.Equal(t, []any{attempt.GetPosition(), txn.FailureSourceAbsent}, []any{position, failure})
}

func TestReplayOfAnInstallKeepsVersionsAndStoredResults(t *testing.T) {
	layout := protocoltest.NewLayout(3, 1)
	source, peer, r := newReplica(t, layout, 2), newReplica(t, layout, 1), newReplica(t, layout, 0)
	original := source.deliverOperations(txn.Operation{Kind: txn.Add, Key: "row", Delta: 5})
	source.runFor(settlingTime)
	resultKey := string(binary.BigEndian.AppendUint64(original.plan.ID[:], topology.HashPartition("row")))
	row, result := source.spaces[state.DataSpace]["row"], source.spaces[state.ResultSpace][resultKey]

	install := wire.RecordEntry{ID: 1, VersionIndex: 4, Groups: []uint16{0}, IsInstall: true, Writes: []wire.Write{
		{Key: resultKey, Value: result.Value, Version: result.Version, Space: state.ResultSpace},
		{Key: "row", Value: row.Value, Version: row.Version}, {Key: "cursor", Value: []byte("1")},
	}, StoredResult: []byte{1}, RequestID: protocoltest.NewRequestID(protocoltest.StartTime, 9), HomePartition: 7}
	slot := original.Slot + 5
	peer.records, peer.appliedSlot = []state.SlotRecord{{Slot: slot, Data: wire.EncodeRecord(wire.MinVersion, install)}}, slot
	peer.restartExecutor()
	for hasRecords, deadline := false, r.context.Now+2*settlingTime; !hasRecords; {
		require.Less(t, r.context.Now, deadline)
		r.context.View.Peers[peer.context.Region] = peer.GetProgress().Progress
		for _, m := range r.runTick() {
			peer.handleMessage(m.from, m.body)
		}
		for _, m := range peer.runTick() {
			r.handleMessage(m.from, m.body)
			_, hasRecords = m.body.(*wire.Records)
		}
	}
	// The retry is queued in the same step, so the store does not have the installed result yet.
	r.orderedSlot = slot
	r.deliverAgain(0, original)
	expectedPosition := original.GetPosition()
	original.Slot = r.orderedSlot
	require.Equal(t, expectedPosition, original.decodeResult(t, r.runFor(settlingTime).listResults()).Position)
	require.Equal(t, map[string]txn.Row{
		"row": row, "cursor": {Key: "cursor", Value: []byte("1"), Version: uint64(slot)<<wire.VersionIndexBits | 4},
	}, r.spaces[state.DataSpace])
	require.Equal(t, result, r.spaces[state.ResultSpace][resultKey])
	require.Equal(t, peer.records[0], r.records[0])
}
