package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

// startRecordingServer returns the address of a mock node, and a copy of the first request that it receives.
func startRecordingServer(t *testing.T) (string, <-chan txn.Request) {
	requests := make(chan txn.Request, 1)
	server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) {
		select {
		case requests <- txn.Request{Snapshot: call.Request.Snapshot, Conditions: append([]txn.Condition(nil), call.Request.Conditions...)}:
		default:
		}
		apitest.CommitCall(call)
	}})
	return server.Address, requests
}

func TestSnapshotFlagsKeepTheBoundsOfTheJSON(t *testing.T) {
	const lower, higher = "0100000000000000000000000000", "0200000000000000000000000000"
	for _, test := range []struct {
		snapshot string
		flags    []string
	}{
		{`{"minPosition": "` + higher + `", "maxStalenessMs": 5000}`, []string{"--local-only"}},
		{`{"localOnly": true, "maxStalenessMs": 5000, "minPosition": "` + lower + `"}`, []string{"--min-position", higher}},
		{`{"localOnly": true, "maxStalenessMs": 9000, "minPosition": "` + higher + `"}`, []string{"--max-staleness", "5s", "--min-position", lower}},
		{`{"localOnly": true, "maxStalenessMs": 5000, "minPosition": "` + higher + `"}`, []string{"--max-staleness", "9s"}},
	} {
		address, requests := startRecordingServer(t)
		output, exitCode := runDataCommand(t, `{"operations": [{"get": {"key": "a"}}], "snapshot": `+test.snapshot+`}`,
			append([]string{"txn", "--file", "-", "--endpoint", address}, test.flags...)...)
		require.Zero(t, exitCode, output)
		snapshot := (<-requests).Snapshot
		require.True(t, snapshot.LocalOnly, test)
		require.Equal(t, 5*time.Second, snapshot.MaxStaleness, test)
		require.Equal(t, higher, client.Position(snapshot.MinPosition).String(), test)
	}
}

func TestIntegerFlagWithLeadingZerosIsDecimal(t *testing.T) {
	address, requests := startRecordingServer(t)
	output, exitCode := runDataCommand(t, "", "put", "a", "1", "--if-version", "010", "--endpoint", address)
	require.Zero(t, exitCode, output)
	require.EqualValues(t, 10, (<-requests).Conditions[0].Version)
}

func TestTxnRefusesInputOfWhichItWouldDropAPart(t *testing.T) {
	address, requests := startRecordingServer(t)
	for _, test := range []struct {
		input     string
		arguments []string
		expected  string
	}{
		{"", []string{" ", "add a -30"}, "argument 1 is empty"},
		{`{"operations": [{"add": {"key": "a", "delta": -30}}, {"add": {"key": "b"}}]}`, []string{"--file", "-"}, "operation 1: delta is absent"},
		{`{"requestId": "01a2fe00-0000-7000-8000-000000000000", "operations": [{"delete": {"key": "a"}}]}`,
			[]string{"--file", "-", "--request-id", "01a2fe00-0000-7000-8000-000000000001"}, "expected one ID"},
	} {
		output, exitCode := runDataCommand(t, test.input, append([]string{"txn", "--endpoint", address}, test.arguments...)...)
		require.Equal(t, exitError, exitCode, output)
		require.Contains(t, output, test.expected)
	}
	require.Empty(t, requests)
}
