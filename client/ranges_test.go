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

func TestTimeCountsAndAppendedKeys(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(0), AttemptTimeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	commitTransaction := func(transaction *client.Txn) *client.Result {
		result, err := c.Commit(t.Context(), transaction)
		require.NoError(t, err)
		return result
	}

	// Each outcome agrees with its commit time, and a retry after the deadline returns the original one.
	deadline := commitTransaction(client.NewTxn().Get("a")).Position.GetCommitTime().Add(200 * time.Millisecond)
	commitTransaction(client.NewTxn().Put("{auction}/end", fmt.Append(nil, deadline.UnixMicro())))
	newBid := func() *client.Txn {
		return client.NewTxn().IfBefore(deadline).IfBeforeValue("{auction}/end").Append("{log}/", nil)
	}
	var accepted []*client.Result
	for {
		result := commitTransaction(newBid())
		require.Equal(t, result.Position.GetCommitTime().Before(deadline), result.IsCommitted())
		if !result.IsCommitted() {
			require.Regexp(t, `^condition 0 is false: the commit time is \S+Z, expected one before \S+Z$`, newBid().DescribeFailure(result))
			break
		}
		accepted = append(accepted, result)
	}
	settlement := commitTransaction(client.NewTxn().IfNotBefore(deadline).IfNotBeforeValue("{auction}/end").Scan("{log}/", "", 0))
	require.Len(t, settlement.Operations[0].Rows, len(accepted))
	for i, original := range accepted {
		bid := newBid()
		bid.ID = original.RequestID
		key := "{log}/" + original.Position.String()
		retried := commitTransaction(bid)
		require.Equal(t, []string{key, key, key, key},
			[]string{original.Operations[0].Key, retried.Operations[0].Key, retried.Versions[1].Key, settlement.Operations[0].Rows[i].Key})
	}

	// A count is exact, although its keys exceed the size limit of a scan.
	fill := client.NewTxn()
	for i := range 500 {
		fill.Put(fmt.Sprint("{bag}/", i, strings.Repeat("x", 4000)), nil)
	}
	require.True(t, commitTransaction(fill).IsCommitted())
	require.True(t, commitTransaction(client.NewTxn().IfCountAtMost("{bag}/", 500).IfCountAtMost("{bag}/none", 0).Put("other", nil)).IsCommitted())
	bounded := client.NewTxn().IfCountAtMost("{bag}/", 499).Put("other", nil)
	require.Equal(t, `condition 0 is false: more than 499 keys have the prefix "{bag}/"`, bounded.DescribeFailure(commitTransaction(bounded)))
}

func TestTimeBoundIsRoundedUp(t *testing.T) {
	bounds := client.NewTxn().IfBefore(time.Unix(0, 2001)).IfNotBefore(time.Unix(0, 2000)).Conditions
	require.Equal(t, []int64{3, 2}, []int64{bounds[0].Integer, bounds[1].Integer})
}
