package wire_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const headerBytes = 9

var (
	layout     = protocoltest.NewLayout(3, 2)
	ref        = wire.Ref{Slot: 900_000_000_000, ID: wire.NewAttemptID(5, 2*wire.MaxBatchLength)}
	generation = wire.Generation{1 << 40, 2, 3}
	ids        = []wire.AttemptID{3, 1 << 53}
)

// newPlan returns a request with every kind of condition and operation.
func newPlan(secondGroup int) *txn.Plan {
	first, second := protocoltest.FindGroupKey(layout, 0), protocoltest.FindGroupKey(layout, secondGroup)+"/b"
	return protocoltest.NewPlan(layout, &txn.Request{
		ID: protocoltest.NewRequestID(protocoltest.StartTime, 1),
		Conditions: []txn.Condition{
			{Kind: txn.Exists, Key: first}, {Kind: txn.Absent, Key: second}, {Kind: txn.ValueEquals, Key: first, Value: []byte("v")},
			{Kind: txn.VersionEquals, Key: first, Version: 9}, {Kind: txn.IntegerAtLeast, Key: first, Integer: -1}, {Kind: txn.IntegerAtMost, Key: first, Integer: 1},
		},
		Operations: []txn.Operation{
			{Kind: txn.Scan, Key: second, Target: "a", Limit: 3}, {Kind: txn.Get, Key: first}, {Kind: txn.Put, Key: first, Value: []byte{0, 0xff}},
			{Kind: txn.Delete, Key: second}, {Kind: txn.Add, Key: first, Delta: -5}, {Kind: txn.Move, Key: first, Target: second},
		},
	})
}

func newBatch() *wire.Batch { return protocoltest.NewBatch(layout, 0, ref, newPlan(1), newPlan(0)) }

func newConsensus() *wire.Consensus {
	return &wire.Consensus{Generation: generation, Ballots: []wire.Ballot{
		{Kind: wire.Vote, Replica: 2, Phase: 1, First: 5, Last: 5, IDs: ids},
		{Kind: wire.Confirm, Replica: 1, Phase: 300, First: 6, Last: 6, IDs: ids[:1], Unsure: ids[1:]},
		{Kind: wire.Decision, First: 7, Last: ref.Slot},
	}}
}

// listMessages returns at least one message of each kind.
func listMessages() []wire.Message {
	return []wire.Message{
		&wire.Consensus{Ballots: []wire.Ballot{{Kind: wire.Vote, AbsentRegions: 0b101, Replica: 1, Phase: 1, First: 5, Last: 5, IDs: ids}}},
		newBatch(), newConsensus(), &wire.LogHeader{Incarnations: generation, Complete: true},
		&wire.State{Incarnations: wire.Generation{4: 1}, Generation: generation, Status: wire.StatusTrusted, NeedsReply: true, Floor: 4, Decided: 5, HighestDurable: 3, History: []wire.Consensus{*newConsensus(), {}}},
		&wire.Announcement{
			Incarnations: wire.Generation{4: 1}, Generation: generation, Status: wire.StatusAttestedRetired, IsParticipant: true, IsVoting: true,
			Reserved: 7, Horizon: 6, Acknowledged: 0b101, Decided: 5, Durable: 3, HighestDurable: 4,
		},
		&wire.LogHeader{Owners: generation, Retired: true, Attested: true},
		&wire.EffectDigests{Digests: []wire.EffectDigest{{Window: 3, DigestSums: wire.DigestSums{Effects: 1, UsedReports: 2, SentReports: 3, HasCopies: true}, EarlierEffects: 4, Origin: 1, Independence: 2}}},
		&wire.BoundRequest{Number: 1 << 60}, &wire.ReadBound{Number: 1, Voted: 2, Confirmed: 1, Membership: 3}, &wire.ReadRequests{SentAt: 6, Data: []byte{4}}, &wire.ReadAnswers{HasEcho: true, EchoedTime: 6, Data: []byte{5}},
		&wire.Padding{Data: []byte{0}}, &wire.ResendRequest{After: 4}, &wire.BodyRequest{Slot: 5, IDs: ids},
		&wire.Reports{Route: wire.RouteDerived, Data: []byte{1}, ShareCount: 3}, &wire.Pull{Slot: 5, IDs: ids, Results: true},
		&wire.Results{Coordinator: 1, Data: []byte{2}}, &wire.Dependencies{Data: []byte{3}},
		&wire.Heartbeat{
			Clock:    wire.ClockSample{Boot: 1, Monotonic: 2, Wall: 6, Base: 3, Reference: 7, Settled: true, PeerBoot: 4, MinTransit: -5},
			Progress: wire.Progress{Awaited: 5, Delivered: 4, Applied: 3, Resolved: 2, Durable: 1},
			Lag:      1, HearsReceiver: true, HasDelay: true, Delay: -6, Jitter: 7, RoundTrips: [5]time.Duration{1, 2, 3}, CloseDelay: 8,
			Evaluator: wire.EvaluatorChoice{Epoch: 9, Group: 1}, Health: []wire.Health{wire.Slow, wire.Silent},
			Groups: []wire.GroupStatus{{MajorityDurable: 1}, {Frontier: 2, Lag: 3, Load: 4}}, Stage: wire.CatchingUp,
		},
		&wire.RecordRequest{After: 4, Through: 6, MaxBytes: 5}, &wire.Records{After: 4, Compacted: true},
		&wire.Records{After: 4, Through: ref.Slot, Records: []state.SlotRecord{{Slot: ref.Slot, Data: wire.EncodeRecord(wire.MinVersion, newRecordEntries()...)}}, More: true},
		&wire.HandoverAck{Ref: ref, Group: 1}, &wire.BulkAck{Ref: ref, LoadPercent: 200}, &wire.Batch{Ref: ref, IsBulk: true, Count: 1, Data: []byte{1}},
		&wire.LateNotice{Ref: ref, Lateness: -1, Closed: 2}, &wire.Subscription{After: 3, EvaluatorGroup: 1},
		&wire.Probe{NeedsAnswer: true, Health: wire.Slow, Group: wire.GroupStatus{Frontier: 7, Lag: 3}},
		&wire.FrontierRequest{Groups: []int{0, 1}}, &wire.Frontier{Group: 1, Slot: 7},
		&wire.ClusterStateRequest{Epoch: 7}, &wire.ClusterState{Data: []byte{8, 9}},
		&wire.PathRequest{Regions: []uint8{0, 0b101}}, &wire.PathResponse{Path: wire.Path{4, 1}},
		&wire.Relay{Path: wire.Path{2, 3}, Forward: wire.Forward{From: 5, Column: 1, Group: 1, Regions: 1, Message: newBatch()}},
		&wire.Congestion{Partitions: []wire.PartitionDelay{{Partition: 1 << 63, Delay: 4}}},
		&wire.Congestion{Partitions: []wire.PartitionDelay{{Partition: 1, Delay: 4}}, IsRelayed: true, Group: 1},
		&wire.Forward{From: 5, Column: 1, Group: 1, Regions: 0b101, OnwardRegions: 0b10, NeedsSilent: true, Message: newBatch()},
	}
}

var encodeFrame = protocoltest.EncodeFrame

func encodeLogChunk(messages ...wire.Message) []byte {
	var encoder wire.LogEncoder
	for _, message := range messages {
		encoder.Append(message)
	}
	return encoder.Finish()
}

func TestEveryKindIsListed(t *testing.T) {
	listed := map[byte]bool{}
	for _, message := range listMessages() {
		listed[encodeFrame(0, message)[headerBytes]] = true
	}
	for kind := range byte(0x80) {
		_, err := wire.DecodeLogChunk(append(encodeLogChunk(&wire.LogHeader{})[:headerBytes], kind), layout, 0)
		require.Equal(t, !listed[kind], strings.Contains(err.Error(), fmt.Sprintf("unknown kind %d", kind)), "kind %d: %v", kind, err)
	}
}

func TestEveryMessageRoundTrips(t *testing.T) {
	frame, err := wire.DecodeFrame(encodeFrame(protocoltest.StartTime, listMessages()...))
	require.NoError(t, err)
	require.Equal(t, &wire.Frame{SendTime: protocoltest.StartTime, Messages: listMessages()}, frame)
}

func TestOnlyDerivedReportsOfVersion6DescribeALoss(t *testing.T) {
	previous := wire.Reports{Route: wire.RouteDerived, Data: []byte{1}, ShareCount: 3}
	sent := previous
	sent.LostSlot, sent.IsFull = 5, true
	for version, expected := range map[int]*wire.Reports{wire.Version6 - 1: &previous, wire.Version6: &sent} {
		encoder := wire.Encoder{Version: version}
		encoder.Append(&sent)
		frame, err := wire.DecodeFrame(encoder.Finish(0))
		require.NoError(t, err)
		require.Equal(t, []wire.Message{expected}, frame.Messages, "version=%d", version)
	}
}

func TestTruncatedMessageIsAnError(t *testing.T) {
	for _, message := range listMessages() {
		data := encodeFrame(0, message)
		for length := range data {
			frame, err := wire.DecodeFrame(data[:length])
			require.True(t, err != nil || len(frame.Messages) == 0, "%T cut to %d bytes", message, length)
		}
	}
}

func TestDeferredKeysSortInSerialOrderAndHoldTheirSlot(t *testing.T) {
	refs := []wire.Ref{{Slot: 255, ID: 1 << 60}, {Slot: 256, ID: 255}, {Slot: 256, ID: 256}}
	for i := 1; i < len(refs); i++ {
		require.Less(t, wire.NewDeferredKey(refs[i-1]), wire.NewDeferredKey(refs[i]))
	}
	require.Equal(t, []state.SlotRecord{{Slot: ref.Slot, Data: []byte{1}}}, wire.ListDeferredRecords([]state.Entry{{Key: wire.NewDeferredKey(ref), Value: []byte{1}}}))
}

func TestOtherFormatVersionIsNamed(t *testing.T) {
	data := encodeFrame(0, &wire.ResendRequest{})
	data[0] = wire.MaxVersion + 1
	_, err := wire.DecodeFrame(data)
	require.ErrorContains(t, err, fmt.Sprintf("format version is %d, expected %d to %d", data[0], wire.MinVersion, wire.MaxVersion))
	expected := fmt.Sprintf("format version is %d, expected %d or less", data[0], wire.MaxVersion)
	_, err = wire.DecodeRecord(nil, data, layout, 0)
	require.ErrorContains(t, err, expected)
	_, err = wire.DecodeLogChunk(data, layout, 0)
	require.ErrorContains(t, err, expected)
}

// The disk holds these encodings, so they change only with MaxVersion.
func TestLogEncodingIsStable(t *testing.T) {
	plan := newPlan(1)
	plan.OmitsFailedValue, plan.Digest = true, txn.Digest{} // Those came with versions 3 and 4 of the data directory.
	require.Equal(t, "050000000000000000016000000080d0b8e1981a00080000000050000700014e004c0001a3185c500070008000000000000001c9f3fdf6960292d699f8ff01020001000202037b307d04010101000201030001760400120500010600020a0009000b000200ff0c010d00090e0001030b00000080808080802002030000010233000000808080808020020300000300020105000203fdffffffffffff0f0101ac02060001030180808080808080100207f9cfb8e1981a",
		hex.EncodeToString(encodeLogChunk(protocoltest.NewBatch(layout, 0, ref, plan), &wire.LogHeader{Incarnations: generation, Complete: true}, newConsensus())))
}

func TestTimesInALogHeaderOfFormat4AreSkipped(t *testing.T) {
	for name, encoded := range map[string]string{
		"slots":                      "0300000000000000000300000000000307000000000900000000",
		"slots, ages and wall clock": "03000000000000000003000000000007070000000009000000008080010000000080808001",
	} {
		data, err := hex.DecodeString(encoded)
		require.NoError(t, err)
		frame, err := wire.DecodeLogChunk(data, layout, 0)
		require.NoError(t, err, name)
		require.Equal(t, []wire.Message{&wire.LogHeader{Complete: true, Owners: wire.Generation{7}}}, frame.Messages, name)
	}
}

// legacyChunk is what format 1 logged for newPlan(1), a LogHeader and newConsensus.
const legacyChunk = "0100000000000000000180d0b8e1981a4d00000000005000076601a3185c5000700080000000000000010601037b307d02057b327d2f6203037b307d017604037b307d0905037b307d0106037b307d020602057b327d2f6201610301037b307d03037b307d0200ff04057b327d2f6205037b307d0906037b307d057b327d2f6203808080808020020300000102808080808020020300000300020105000203fdffffffffffff0f0101ac02060001030180808080808080100207f9cfb8e1981a"

func TestLogChunkOfFormat1IsConvertedForEachGroup(t *testing.T) {
	data, err := hex.DecodeString(legacyChunk)
	require.NoError(t, err)
	for group := range layout.GroupCount {
		plan := newPlan(1)
		plan.OutputBudget, plan.OmitsFailedValue, plan.Digest = txn.UnlimitedOutput, true, txn.Digest{}
		expected := protocoltest.NewBatch(layout, group, wire.Ref{Slot: ref.Slot, ID: wire.NewAttemptID(5, 77)}, plan)
		expected.ResultRegions, expected.Legacy = 0, true
		frame, err := wire.DecodeLogChunk(data, layout, group)
		require.NoError(t, err)
		require.Equal(t, []wire.Message{expected, &wire.LogHeader{Incarnations: generation, Complete: true}, newConsensus()}, frame.Messages)
		_, err = expected.Validate(layout, group, new(txn.Program), nil)
		require.NoError(t, err)
	}
	_, err = wire.DecodeFrame(data)
	require.ErrorContains(t, err, "format version is 1", "a peer's frame is never converted")
}

func TestEncoderNeverModifiesAFinishedFrame(t *testing.T) {
	for _, size := range []int{10, 100 << 10, 1 << 20} {
		var encoder wire.Encoder
		encoder.Append(&wire.Reports{Data: make([]byte, size)})
		finished := encoder.Finish(1)
		expected := slices.Clone(finished)
		require.Zero(t, encoder.GetSize())
		encoder.Append(newConsensus())
		require.Equal(t, encodeFrame(2, newConsensus()), encoder.Finish(2))
		require.Equal(t, expected, finished)
	}
}

func FuzzDecodeFrame(f *testing.F) {
	for _, message := range listMessages() {
		f.Add(encodeFrame(1, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := wire.DecodeFrame(data)
		if err != nil || len(frame.Messages) == 0 {
			return
		}
		decoded, err := wire.DecodeFrame(encodeFrame(frame.SendTime, frame.Messages...))
		require.NoError(t, err)
		require.Equal(t, frame, decoded)
	})
}

func FuzzDecodeLogChunk(f *testing.F) {
	data, _ := hex.DecodeString(legacyChunk)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := wire.DecodeLogChunk(data, layout, 1)
		if err != nil || len(frame.Messages) == 0 {
			return
		}
		decoded, err := wire.DecodeLogChunk(encodeLogChunk(frame.Messages...), layout, 1)
		require.NoError(t, err)
		require.Equal(t, frame.Messages, decoded.Messages)
	})
}
