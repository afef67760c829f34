package wire_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

var (
	layout     = protocoltest.NewLayout(3, 2)
	ref        = wire.Ref{Slot: 900_000_000_000, ID: wire.NewAttemptID(5, 77)}
	generation = wire.Generation{1 << 40, 2, 3}
	ids        = []wire.AttemptID{3, 1 << 53}
)

// newAttempt returns an attempt with every kind of condition and operation.
func newAttempt(secondGroup int) *wire.Attempt {
	first, second := protocoltest.FindGroupKey(layout, 0), protocoltest.FindGroupKey(layout, secondGroup)+"/b"
	return protocoltest.NewAttempt(layout, ref, &txn.Request{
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

func newRecordEntries() []wire.RecordEntry {
	return []wire.RecordEntry{{Attempt: newAttempt(0)}, {Attempt: newAttempt(1), Reports: []txn.Report{{0, 1, 2}, txn.ExcludedReport}}}
}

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
		newAttempt(1), newConsensus(), &wire.LogHeader{Generation: generation, Complete: true},
		&wire.State{Generation: generation, Trusted: true, NeedsReply: true, Floor: 4, Decided: 5, History: []wire.Consensus{*newConsensus(), {}}},
		&wire.ResendRequest{After: 4}, &wire.BodyRequest{Slot: 5, IDs: ids},
		&wire.Report{Ref: ref, Group: 1, Route: wire.RouteDerived, Data: txn.Report{0, 1}},
		&wire.Pull{Slot: 5, IDs: ids, Results: true},
		&wire.Result{Ref: ref, Verdict: txn.VerdictExcluded},
		&wire.Result{Ref: ref, RequestID: txn.RequestID{1}, Digest: 2, Data: []byte{3}, Trace: txn.Trace{FastPath: true, Fsync: 4, VoteWait: -5, ExecutionQueue: 6, ReportWait: 7}},
		&wire.Heartbeat{
			Clock:    wire.ClockSample{Boot: 1, Monotonic: 2, Base: 3, PeerBoot: 4, MinTransit: -5, HasDelay: true, Delay: -6, Jitter: 7},
			Progress: wire.Progress{Delivered: 4, Executed: 3, Applied: 2, Durable: 1, Backlogged: true},
			Groups:   []wire.GroupStatus{{MajorityDurable: 1}, {Blocked: true}},
		},
		&wire.RecordRequest{After: 4}, &wire.Records{After: 4, Compacted: true},
		&wire.Records{
			After: 4, Through: ref.Slot, Records: []state.SlotRecord{{Slot: ref.Slot, Data: wire.AppendRecord(nil, newRecordEntries())}},
			Entries: [][]wire.RecordEntry{newRecordEntries()},
		},
		&wire.Dependency{
			Attempt: newAttempt(1), WriteVersion: 8, StoredResult: []byte{9}, Predecessors: []wire.Ref{ref}, Reported: true,
			Keys: []wire.KeySource{{Writer: ref}, {State: txn.KeyState{Value: []byte("v"), Version: 3}}},
		},
	}
}

func encodeFrame(sendTime time.Duration, messages ...wire.Message) []byte {
	var encoder wire.Encoder
	for _, message := range messages {
		encoder.Append(message)
	}
	return encoder.Finish(sendTime)
}

func TestEveryMessageRoundTrips(t *testing.T) {
	frame, err := wire.DecodeFrame(encodeFrame(protocoltest.StartTime, listMessages()...), layout)
	require.NoError(t, err)
	require.Equal(t, &wire.Frame{SendTime: protocoltest.StartTime, Messages: listMessages()}, frame)
}

func TestTruncatedMessageIsAnError(t *testing.T) {
	for _, message := range listMessages() {
		data := encodeFrame(0, message)
		for length := range data {
			frame, err := wire.DecodeFrame(data[:length], layout)
			require.True(t, err != nil || len(frame.Messages) == 0, "%T cut to %d bytes", message, length)
		}
	}
	record := wire.AppendRecord(nil, newRecordEntries())
	for length := range record {
		_, err := wire.DecodeRecord(record[:length], layout)
		require.Error(t, err)
	}
}

func TestValuesOutsideTheLayoutAreRejected(t *testing.T) {
	newBallot := func(ballot wire.Ballot) wire.Message { return &wire.Consensus{Ballots: []wire.Ballot{ballot}} }
	for i, message := range []wire.Message{
		&wire.Report{Ref: ref, Group: layout.GroupCount, Data: txn.ExcludedReport},
		&wire.Report{Ref: ref}, &wire.Report{Ref: ref, Data: txn.Report{99}},
		&wire.Result{Ref: wire.Ref{ID: wire.NewAttemptID(6, 1)}}, &wire.Result{Verdict: 99},
		&wire.Attempt{Ref: ref}, &wire.Attempt{Body: newAttempt(0).Body},
		&wire.Pull{Slot: 1 << 62}, &wire.Pull{IDs: []wire.AttemptID{2, 1}},
		&wire.Heartbeat{}, &wire.Records{Records: []state.SlotRecord{{Slot: 1, Data: []byte{wire.FormatVersion, 1}}}},
		newBallot(wire.Ballot{Phase: 1, Replica: layout.RegionCount}), newBallot(wire.Ballot{Phase: 0}),
		newBallot(wire.Ballot{Phase: 1, Kind: 9}), newBallot(wire.Ballot{Phase: 1, First: 2, Last: 1}),
	} {
		_, err := wire.DecodeFrame(encodeFrame(0, message), layout)
		require.Error(t, err, "message %d, a %T", i, message)
	}
}

func TestOtherFormatVersionOrKindIsNamed(t *testing.T) {
	data := encodeFrame(0, &wire.ResendRequest{})
	_, err := wire.DecodeFrame(append(slices.Clone(data), 200), layout)
	require.ErrorContains(t, err, "message 1 has unknown kind 200")
	data[0]++
	expected := fmt.Sprintf("format version is %d, expected %d", data[0], wire.FormatVersion)
	_, err = wire.DecodeFrame(data, layout)
	require.ErrorContains(t, err, expected)
	_, err = wire.DecodeRecord(data, layout)
	require.ErrorContains(t, err, expected)
}

// The vote log holds these messages, so their encoding changes only with FormatVersion.
func TestLogEncodingIsStable(t *testing.T) {
	require.Equal(t, "0100000000000000000180d0b8e1981a4d00000000005000076601a3185c5000700080000000000000010601037b307d02057b327d2f6203037b307d017604037b307d0905037b307d0106037b307d020602057b327d2f6201610301037b307d03037b307d0200ff04057b327d2f6205037b307d0906037b307d057b327d2f6203808080808020020300000102808080808020020300000300020105000203fdffffffffffff0f0101ac02060001030180808080808080100207f9cfb8e1981a",
		hex.EncodeToString(encodeFrame(0, newAttempt(1), &wire.LogHeader{Generation: generation, Complete: true}, newConsensus())))
}

func TestEncoderNeverModifiesAFinishedFrame(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		var encoder wire.Encoder
		encoder.Append(&wire.Report{Ref: ref, Data: make(txn.Report, size)})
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
		frame, err := wire.DecodeFrame(data, layout)
		if err != nil || len(frame.Messages) == 0 {
			return
		}
		decoded, err := wire.DecodeFrame(encodeFrame(frame.SendTime, frame.Messages...), layout)
		require.NoError(t, err)
		require.Equal(t, frame, decoded)
	})
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(wire.AppendRecord(nil, newRecordEntries()))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := wire.DecodeRecord(data, layout)
		if err != nil {
			return
		}
		decoded, err := wire.DecodeRecord(wire.AppendRecord(nil, entries), layout)
		require.NoError(t, err)
		require.Equal(t, entries, decoded)
	})
}
