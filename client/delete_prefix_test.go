package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestDeletePrefixAtItsLimits(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(0), AttemptTimeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	commitTransaction := func(transaction *client.Txn) *client.Result {
		result, err := c.Commit(t.Context(), transaction)
		require.NoError(t, err)
		return result
	}
	putKeys := func(prefix string, keyCount int) {
		for first := 0; first < keyCount; first += 1000 {
			fill := client.NewTxn()
			for index := first; index < min(first+1000, keyCount); index++ {
				fill.Put(fmt.Sprintf("%s%05d", prefix, index), nil)
			}
			require.True(t, commitTransaction(fill).IsCommitted())
		}
	}
	longPrefix := "{b}/" + strings.Repeat("x", 4000)
	putKeys("{a}/", 10_001)
	putKeys(longPrefix, 300)

	// A refusal applies nothing: for the count of one operation, for that of all, and for the size of the keys.
	for _, refused := range []*client.Txn{
		client.NewTxn().Add("closed", 1).DeletePrefix("{a}/"),
		client.NewTxn().DeleteFirst("{b}/", 1).DeleteFirst("{a}/", 10_000),
		client.NewTxn().Add("closed", 1).DeletePrefix("{b}/"),
	} {
		result := commitTransaction(refused)
		require.Equal(t, client.FailureTooManyKeys, result.Failure)
		require.Regexp(t, `^operation 1 deletes the prefix .* limit of 10000 keys`, refused.DescribeFailure(result))
	}
	require.Equal(t, client.OperationResult{DeletedCount: 1, More: true, Key: "{a}/00000"}, commitTransaction(client.NewTxn().DeleteFirst("{a}/", 1)).Operations[0])
	first, rest := commitTransaction(client.NewTxn().DeleteFirst("{b}/", 300)).Operations[0], commitTransaction(client.NewTxn().DeletePrefix("{b}/")).Operations[0]
	require.Equal(t, []any{true, false, 300}, []any{first.More, rest.More, first.DeletedCount + rest.DeletedCount})

	closing := client.NewTxn().IfAbsent("closed").IfExists("{a}/00007").DeletePrefix("{a}/").Put("{a}/00009", nil).Add("closed", 1)
	closed := commitTransaction(closing)
	require.Equal(t, client.OperationResult{DeletedCount: 10_000}, closed.Operations[0])
	require.Zero(t, closed.Versions[1].After)

	// A retry returns the first result, and removes no later key.
	putKeys("{a}/", 1)
	closing.ID = closed.RequestID
	require.Equal(t, closed.Operations, commitTransaction(closing).Operations)
	remaining := commitTransaction(client.NewTxn().ScanRange(client.Range{Prefix: "{a}/", KeysOnly: true}).Scan("{b}/", "", 0))
	require.Equal(t, []client.Row{{Key: "{a}/00000"}, {Key: "{a}/00009"}}, remaining.Operations[0].Rows)
	require.Empty(t, remaining.Operations[1].Rows)
}
