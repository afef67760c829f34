package txn_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func newRequest(operations ...txn.Operation) txn.Request { return txn.Request{Operations: operations} }

func requireInvalid(t *testing.T, request txn.Request, expectedMessage string) {
	t.Helper()
	err := request.Validate()
	require.NotNil(t, err, expectedMessage)
	require.Equal(t, txn.CodeInvalid, err.Code)
	require.Contains(t, err.Message, expectedMessage)
}

func TestEachLimitIsInclusive(t *testing.T) {
	repeatByte := func(count int) string { return strings.Repeat("x", count) }
	for expectedMessage, buildRequest := range map[string]func(excess int) txn.Request{
		"operation 0: key has":   func(excess int) txn.Request { return newRequest(newGet(repeatByte(txn.MaxKeyBytes + excess))) },
		"move target: key has":   func(excess int) txn.Request { return newRequest(newMove("a", repeatByte(txn.MaxKeyBytes+excess))) },
		"operation 0: value has": func(excess int) txn.Request { return newRequest(newPut("a", repeatByte(txn.MaxValueBytes+excess))) },
		"condition 0: value has": func(excess int) txn.Request {
			return txn.Request{Conditions: []txn.Condition{{Kind: txn.ValueEquals, Key: "a", Value: make([]byte, txn.MaxValueBytes+excess)}}}
		},
		"operations, the limit is": func(excess int) txn.Request {
			return newRequest(slices.Repeat([]txn.Operation{newGet("a")}, txn.MaxOperationCount+excess)...)
		},
		"conditions, the limit is": func(excess int) txn.Request {
			return txn.Request{Conditions: slices.Repeat([]txn.Condition{{Kind: txn.Exists, Key: "a"}}, txn.MaxConditionCount+excess)}
		},
		"bytes of keys and values": func(excess int) txn.Request {
			operations := slices.Repeat([]txn.Operation{newPut("a", repeatByte(txn.MaxValueBytes-1))}, txn.MaxRequestBytes/txn.MaxValueBytes)
			operations[0].Key += repeatByte(excess)
			return newRequest(operations...)
		},
		"scan limit is": func(excess int) txn.Request {
			return newRequest(txn.Operation{Kind: txn.Scan, Key: "{a}", Limit: txn.MaxScanRows + excess})
		},
		"scan start key has": func(excess int) txn.Request {
			return newRequest(txn.Operation{Kind: txn.Scan, Key: "{a}", Target: repeatByte(txn.MaxKeyBytes + excess)})
		},
	} {
		largest := buildRequest(0)
		require.Nil(t, largest.Validate(), expectedMessage)
		requireInvalid(t, buildRequest(1), expectedMessage)
	}
}

func newAppend(prefix string) txn.Operation {
	return txn.Operation{Kind: txn.Put, Key: prefix, AppendPosition: true}
}

func TestMalformedRequestNamesItsError(t *testing.T) {
	scan := txn.Operation{Kind: txn.Scan, Key: "{a}/item/"}
	for expectedMessage, request := range map[string]txn.Request{
		"no conditions and no operations": {},
		"condition 0: kind 0":             {Conditions: []txn.Condition{{Key: "a"}}},
		"condition 0: key is empty":       {Conditions: []txn.Condition{{Kind: txn.Exists}}},
		"operation 1: kind 99":            newRequest(newGet("a"), txn.Operation{Kind: 99, Key: "a"}),
		"operation 0: key is empty":       newRequest(newGet("")),
		"same source and target":          newRequest(newMove("a", "a")),
		"move target: key is empty":       newRequest(newMove("a", "")),
		"no complete {hash tag}":          newRequest(txn.Operation{Kind: txn.Scan, Key: "{a"}),
		"scan limit is -1":                newRequest(txn.Operation{Kind: txn.Scan, Key: "{a}", Limit: -1}),
		"follows operation 0":             newRequest(newPut("{a}/item/1", ""), scan),
		"follows operation 1":             newRequest(newGet("{a}/item/1"), newMove("b", "{a}/item/1"), scan),

		"only conditions on its commit time": {Conditions: []txn.Condition{{Kind: txn.CommitBefore}, {Kind: txn.CommitNotBefore}}},
		`commit time has key "a"`:            {Conditions: []txn.Condition{{Kind: txn.CommitBefore, Key: "a"}}},
		"count_at_most reads one partition":  {Conditions: []txn.Condition{{Kind: txn.CountAtMost, Key: "a"}}},
		"count_at_most is -1":                {Conditions: []txn.Condition{{Kind: txn.CountAtMost, Key: "{a}", Integer: -1}}},
		"total 10002, the limit is 10000":    {Conditions: slices.Repeat([]txn.Condition{{Kind: txn.CountAtMost, Key: "{a}", Integer: 5001}}, 2)},
		"scan end key has 4097 bytes":        newRequest(txn.Operation{Kind: txn.Scan, Key: "{a}", EndBefore: strings.Repeat("x", 4097)}),
		"option of another kind":             newRequest(txn.Operation{Kind: txn.Get, Key: "a", Reverse: true}),
		"which append_position needs":        newRequest(newAppend("a")),
		"4097 bytes with its position":       newRequest(newAppend("{a}" + strings.Repeat("x", 4066))),
		`extends key "{a}", which`:           newRequest(newAppend("{a}"), newAppend("{a}")),
		`extends key "{b}", which`:           newRequest(newAppend("{b}"), newGet("{b}")),
		`extends key "{c}", which`:           newRequest(newMove("a", "{c}"+strings.Repeat("0", 28)), newAppend("{c}")),
		`scan of "{a}/00" follows`:           newRequest(newAppend("{a}/"), txn.Operation{Kind: txn.Scan, Key: "{a}/00"}),
	} {
		requireInvalid(t, request, expectedMessage)
	}
	valid := newRequest(newPut("{a}/balance", ""), scan, newPut("{a}/item/1", ""))
	require.Nil(t, valid.Validate())
}

func TestRequestIDIsAVersion7UUIDWithItsCreationTime(t *testing.T) {
	created := time.UnixMilli(1_800_000_000_123)
	id := txn.NewRequestID(created, 1<<64-1, 1<<64-1)
	parsed := uuid.MustParse(id.String())
	require.EqualValues(t, 7, parsed.Version())
	require.Equal(t, uuid.RFC4122, parsed.Variant())
	require.Equal(t, time.Duration(created.UnixNano()), id.GetCreationTime())
	require.Greater(t, txn.RequestID(uuid.Max).GetCreationTime(), id.GetCreationTime(), "the largest timestamp must not overflow")
	afterLastSlot := time.Date(2249, 1, 1, 0, 0, 0, 0, time.UTC)
	require.Equal(t, time.Duration(afterLastSlot.UnixNano()), txn.NewRequestID(afterLastSlot, 0, 0).GetCreationTime())
}
