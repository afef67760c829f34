package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestDeletePrefixValidation(t *testing.T) {
	newDeletion := func(prefix string, limit int) txn.Operation {
		return txn.Operation{Kind: txn.DeletePrefix, Key: prefix, Limit: limit}
	}
	deletion, scan := newDeletion("{a}/i/", 0), txn.Operation{Kind: txn.Scan, Key: "{a}/"}
	for expected, operations := range map[string][]txn.Operation{
		"no complete {hash tag}":                    {newDeletion("{a", 0)},
		"limit is 10001, expected 1 to 10000":       {newDeletion("{a}", txn.MaxDeletedKeys+1)},
		"follows operation 0, which writes in":      {newMove("{a}/i/1", "b"), deletion},
		"precedes operation 1, which uses its":      {deletion, newGet("{a}/i/1")},
		"precedes operation 2, which uses its":      {deletion, newGet("b"), scan},
		`operation 0: delete_prefix of "{a}/i/" pr`: {deletion, newDeletion("{a}/", 1)},
	} {
		require.ErrorContains(t, (&txn.Request{Operations: operations}).Validate(), expected)
	}
	valid := txn.Request{Operations: []txn.Operation{scan, newGet("{a}/i/1"), deletion, newPut("{a}/i/1", ""), newDeletion("{a}/j/", txn.MaxDeletedKeys)}}
	require.Nil(t, valid.Validate())
	require.False(t, valid.IsReadOnly())
}
