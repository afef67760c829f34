package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestDeletePrefix(t *testing.T) {
	load := buildCall(0, 1, withPut("{a}1", "x", 0, 1), withPut("{a}2", "x", 0, 1), withPut("{b}1", "x", 0, 1), withPosition(5, 1))
	withDeletion := func(limit, deletedCount int, lastKey string) callPart {
		return withOperation(txn.Operation{Kind: txn.DeletePrefix, Key: "{a}", Limit: limit}, txn.OperationResult{DeletedCount: deletedCount, More: lastKey != "", Key: lastKey})
	}
	newDeletion := func(parts ...callPart) Call { return buildCall(10, 11, append(parts, withPosition(7, 1))...) }
	newScan := func(keys ...string) Call {
		var rows []txn.Row
		for _, key := range keys {
			rows = append(rows, txn.Row{Key: key, Value: []byte("x"), Version: 1})
		}
		return buildCall(20, 21, withScan("{a}", rows...), withPosition(9, 1))
	}
	all, first, unknown := newDeletion(withDeletion(0, 2, "")), newDeletion(withDeletion(1, 1, "{a}1")), buildCall(10, 11, withDeletion(0, 0, ""), withUnknownOutcome)
	for name, test := range map[string]struct {
		calls   []Call
		isValid bool
	}{
		"all keys":                 {[]Call{all, newScan()}, true},
		"key that remains":         {[]Call{all, newScan("{a}2")}, false},
		"count that is too low":    {[]Call{newDeletion(withDeletion(0, 1, ""))}, false},
		"count that is too high":   {[]Call{newDeletion(withDeletion(0, 3, ""))}, false},
		"first key":                {[]Call{first, newScan("{a}2")}, true},
		"key beyond the limit":     {[]Call{first, newScan()}, false},
		"count above the limit":    {[]Call{newDeletion(withDeletion(1, 2, ""))}, false},
		"key outside the prefix":   {[]Call{all, buildCall(20, 21, withScan("{b}"), withPosition(9, 1))}, false},
		"later put in the request": {[]Call{newDeletion(withDeletion(0, 2, ""), withPut("{a}2", "y", 1, 2))}, true},
		"overwrite of a removal":   {[]Call{all, buildCall(20, 21, withPut("{a}1", "y", 1, 2), withPosition(9, 1))}, false},
		"missed in real time":      {[]Call{all, buildCall(2, 3, withPut("{a}3", "y", 0, 1), withPosition(8, 1))}, false},
		"scan in the request": {[]Call{
			newDeletion(withScan("{a}1", txn.Row{Key: "{a}1", Value: []byte("x"), Version: 1}), withDeletion(0, 2, "")), newScan(),
			buildCall(2, 3, withPut("{a}1", "y", 1, 2), withUnknownOutcome),
		}, true},
		"unknown and applied":     {[]Call{unknown, newScan()}, true},
		"unknown and not applied": {[]Call{unknown, newScan("{a}1", "{a}2")}, true},
		"key of an unknown put":   {[]Call{buildCall(2, 3, withPut("{a}3", "y", 0, 1), withUnknownOutcome), newDeletion(withDeletion(0, 3, "")), newScan()}, true},
	} {
		report := checkCalls(t, append(test.calls, load), Options{})
		require.Equal(t, test.isValid, report.Violation == nil, "%s: %v", name, report.Violation)
	}
}
