package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func newBallot(ballot wire.Ballot) wire.Message {
	return &wire.Consensus{Ballots: []wire.Ballot{ballot}}
}

// listMessagesBeyond returns, for each field that a receiver must know, a message with the given value there.
func listMessagesBeyond(group int, node topology.NodeID, region int) []wire.Message {
	return []wire.Message{
		&wire.Results{Coordinator: group}, &wire.Subscription{EvaluatorGroup: group}, &wire.Frontier{Group: group}, &wire.Congestion{IsRelayed: true, Group: group},
		&wire.Forward{From: node, Message: newBatch()}, &wire.Forward{Column: group, Message: newBatch()}, &wire.Forward{Group: group, Message: newBatch()},
		&wire.Forward{Regions: 1 << region, Message: newBatch()}, &wire.Forward{OnwardRegions: 1 << region, Message: newBatch()},
		&wire.Forward{Message: &wire.Results{Coordinator: group}}, &wire.Relay{Path: wire.Path{node}, Forward: wire.Forward{Message: newBatch()}},
		&wire.PathResponse{Path: wire.Path{1, node}}, newBallot(wire.Ballot{Phase: 1, Replica: region}),
	}
}

func TestValuesOutsideEveryLayoutAreRejected(t *testing.T) {
	for i, message := range append(listMessagesBeyond(topology.MaxNodeCount, topology.MaxNodeCount, topology.MaxRegionCount),
		&wire.Batch{}, &wire.Pull{Slot: 1 << 62}, &wire.Pull{IDs: []wire.AttemptID{2, 1}},
		&wire.Heartbeat{Evaluator: wire.EvaluatorChoice{Group: topology.MaxNodeCount}},
		&wire.Records{Records: []state.SlotRecord{{Slot: 1 << 62, Data: wire.EncodeRecord(wire.MinVersion)}}},
		&wire.Forward{Message: &wire.Forward{Message: newBatch()}},
		&wire.Forward{Message: &wire.Relay{Path: wire.Path{1}, Forward: wire.Forward{Message: newBatch()}}},
		&wire.Relay{Forward: wire.Forward{Message: newBatch()}}, &wire.PathRequest{Regions: make([]uint8, topology.MaxNodeCount+1)},
		&wire.PathResponse{Path: make(wire.Path, wire.MaxPathLength+1)},
		newBallot(wire.Ballot{Phase: 0}), newBallot(wire.Ballot{Phase: 1, Kind: 9}), newBallot(wire.Ballot{Phase: 1, First: 2, Last: 1}),
	) {
		_, err := wire.DecodeFrame(encodeFrame(0, message))
		require.Error(t, err, "message %d, a %T", i, message)
	}
}

func TestMessageOutsideTheLayoutDecodesWithTheRestOfItsFrame(t *testing.T) {
	for i, message := range append(listMessagesBeyond(layout.GroupCount, topology.NodeID(layout.NodeCount()), layout.RegionCount), &wire.Records{GroupCount: 3}) {
		var decoder wire.Decoder
		frame, err := decoder.DecodeFrame(encodeFrame(0, newConsensus(), message, newConsensus()))
		require.NoError(t, err)
		require.Equal(t, []wire.Message{newConsensus(), message, newConsensus()}, frame.Messages)
		fits := []bool{decoder.FitsLayout(0, layout), decoder.FitsLayout(1, layout), decoder.FitsLayout(2, layout), decoder.FitsLayout(1, protocoltest.NewLayout(5, 3))}
		require.Equal(t, []bool{true, false, true, true}, fits, "message %d, a %T", i, message)
	}
}

func TestVoteLogThatNamesAnUnknownGroupDecodes(t *testing.T) {
	larger := protocoltest.NewLayout(3, 4)
	plan := protocoltest.NewPlan(larger, &txn.Request{Operations: []txn.Operation{
		{Kind: txn.Move, Key: protocoltest.FindGroupKey(larger, 0), Target: protocoltest.FindGroupKey(larger, 3)},
	}})
	batch := protocoltest.NewBatch(larger, 0, wire.Ref{Slot: 5, ID: wire.NewAttemptID(11, wire.MaxBatchLength)}, plan)
	frame, err := wire.DecodeLogChunk(encodeLogChunk(batch, newConsensus()), layout, 0)
	require.NoError(t, err)
	require.Equal(t, []wire.Message{batch, newConsensus()}, frame.Messages)
	marked, err := batch.Validate(layout, 0, new(txn.Program), nil)
	require.NoError(t, err)
	require.Equal(t, []int{4, 0}, []int{marked.NeededGroupCount, batch.NeededGroupCount})

	_, err = wire.DecodeLogChunk(encodeLogChunk(newBallot(wire.Ballot{Phase: 1, Replica: layout.RegionCount})), layout, 0)
	require.ErrorContains(t, err, "unknown region")
}
