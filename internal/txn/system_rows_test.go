package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func TestOnlyBulkAccessPermitsOnlyTheImportFence(t *testing.T) {
	fence, receipt, other := NewImportFenceKey(1), NewImportReceiptKey(1, 2, 3), topology.NewSystemKey(1, "other")
	for name, test := range map[string]struct {
		request     Request
		isPermitted bool
	}{
		"get":                 {Request{Operations: []Operation{{Kind: Get, Key: fence}}}, true},
		"put":                 {Request{Operations: []Operation{{Kind: Put, Key: fence, Value: make([]byte, maxImportFenceBytes)}}}, true},
		"version":             {Request{Conditions: []Condition{{Kind: VersionEquals, Key: fence}}}, true},
		"long value":          {Request{Operations: []Operation{{Kind: Put, Key: fence, Value: make([]byte, maxImportFenceBytes+1)}}}, false},
		"append":              {Request{Operations: []Operation{{Kind: Put, Key: fence, AppendPosition: true}}}, false},
		"receipt":             {Request{Operations: []Operation{{Kind: Get, Key: receipt}, {Kind: Put, Key: receipt, Value: make([]byte, maxImportReceiptBytes)}, {Kind: Delete, Key: receipt}}}, true},
		"long receipt":        {Request{Operations: []Operation{{Kind: Put, Key: receipt, Value: make([]byte, maxImportReceiptBytes+1)}}}, false},
		"append to a receipt": {Request{Operations: []Operation{{Kind: Put, Key: receipt, AppendPosition: true}}}, false},
		"delete":              {Request{Operations: []Operation{{Kind: Delete, Key: fence}}}, false},
		"move target":         {Request{Operations: []Operation{{Kind: Move, Key: "key", Target: fence}}}, false},
		"other get":           {Request{Operations: []Operation{{Kind: Get, Key: other}}}, false},
		"other version":       {Request{Conditions: []Condition{{Kind: VersionEquals, Key: other}}}, false},
	} {
		require.NotNil(t, test.request.Validate(), name)
		require.Equal(t, test.isPermitted, test.request.ValidateFor(BulkAccess) == nil, name)
	}
}

func TestSystemRowAddsNoData(t *testing.T) {
	request := Request{Operations: []Operation{{Kind: Put, Key: NewImportFenceKey(0)}}}
	require.False(t, request.AddsData())
	request.Operations = append(request.Operations, Operation{Kind: Put, Key: "key"})
	require.True(t, request.AddsData())
	request.Operations = []Operation{{Kind: Put, Key: NewImportReceiptKey(0, 1, 0)}}
	require.True(t, request.AddsData(), "the number of receipts has no bound")
}

func TestOnlyTheFenceOfAnActiveGroupIsAdmitted(t *testing.T) {
	layout := topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: 4}.WithChanges(2, []topology.GroupPhase{topology.Active, topology.Removed, topology.Joining}, nil)
	refuseFence := func(group int) *Error {
		request := Request{Operations: []Operation{{Kind: Put, Key: "key"}, {Kind: Put, Key: NewImportFenceKey(group)}}}
		return request.RefuseInactiveGroups(layout)
	}
	require.Nil(t, refuseFence(0))
	for group, expected := range map[int]ErrorCode{1: CodeInvalid, 2: CodeUnavailable, 3: CodeInvalid} {
		require.NotNil(t, refuseFence(group), "group %d", group)
		require.Equal(t, expected, refuseFence(group).Code, "group %d", group)
	}
}
