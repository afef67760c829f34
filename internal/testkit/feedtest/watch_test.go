package feedtest

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// readTransactions follows the feed until it has passed the slot of last.
func readTransactions(c *localclustertest.Cluster, watcher *client.Client, options client.WatchOptions, last client.Position) (transactions []client.Transaction) {
	c.T.Helper()
	for batch, err := range watcher.Watch(c.NewTimeoutContext(), options) {
		require.NoError(c.T, err)
		if transactions = append(transactions, batch.Transactions...); !batch.ResolvedTime.Before(last.GetCommitTime()) {
			break
		}
	}
	return transactions
}

func getCurrentToken(c *localclustertest.Cluster, watcher *client.Client) (token string) {
	for batch, err := range watcher.Watch(c.NewTimeoutContext(), client.WatchOptions{}) {
		require.NoError(c.T, err)
		token = batch.Token
		break
	}
	return token
}

// getWatchError returns the error that ends the feed, which must have no transaction.
func getWatchError(c *localclustertest.Cluster, watcher *client.Client, options client.WatchOptions) (err error) {
	var batch *client.WatchBatch
	for batch, err = range watcher.Watch(c.NewTimeoutContext(), options) {
		require.True(c.T, err != nil || len(batch.Transactions) == 0)
	}
	return err
}

func TestWatchSelectsWholeTransactionsAndRefusesBadOptions(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 3, OmitsHostSyncs: true, TLS: true})
	watcher := c.ConnectClient(0)
	token := getCurrentToken(c, watcher)
	var last *client.Result
	for index := range 30 {
		transaction := client.NewTxn().Add(fmt.Sprintf("{%d}/balance", index), 1).Put(fmt.Sprint("other", index%3), nil)
		last = c.RequireCommit(watcher, transaction)
		transaction.ID = last.RequestID
		c.RequireCommit(watcher, transaction)
	}
	all := readTransactions(c, watcher, client.WatchOptions{AfterToken: token}, last.Position)
	require.Len(t, all, 30)
	require.Equal(t, client.Transaction{Position: last.Position, RequestID: last.RequestID, Token: all[29].Token, Changes: []client.Row{
		{Key: "other2", Value: []byte{}, Version: last.Versions[1].After}, {Key: "{29}/balance", Value: []byte("1"), Version: last.Versions[0].After},
	}}, all[29])
	require.Equal(t, all[11:], readTransactions(c, watcher, client.WatchOptions{AfterToken: all[10].Token}, last.Position))
	require.Equal(t, all[21:], readTransactions(c, watcher, client.WatchOptions{AfterTime: all[20].Position.GetCommitTime()}, last.Position))
	require.Equal(t, []client.Transaction{all[7], all[17], all[27]},
		readTransactions(c, watcher, client.WatchOptions{AfterToken: token, KeyPatterns: []string{"{*7}/balance", "other"}}, last.Position))
	var joined []client.Transaction
	for index := range uint32(2) {
		part := readTransactions(c, watcher, client.WatchOptions{AfterToken: token, SplitIndex: index, SplitCount: 2}, last.Position)
		require.NotEmpty(t, part)
		joined = append(joined, part...)
	}
	require.ElementsMatch(t, all, joined)

	for expected, options := range map[string]client.WatchOptions{
		"belongs to cluster":        {AfterToken: "0" + token},
		"expected one from the":     {AfterToken: token[:len(token)-1]},
		"split_index is 2":          {SplitIndex: 2, SplitCount: 2},
		"split_count is 5000":       {SplitCount: 5000},
		"key pattern 0 has 0 bytes": {KeyPatterns: []string{""}},
		"invalid UTF-8":             {KeyPatterns: []string{"\xff"}},
		"after_time_us is -1":       {AfterTime: time.UnixMicro(-1)},
	} {
		require.ErrorContains(t, getWatchError(c, watcher, options), expected)
	}
	output, _ := newCommand(c.NewTimeoutContext(), c, 0, "watch", "--after-time", "0001-01-01T00:00:00Z").CombinedOutput()
	require.Contains(t, string(output), "expected 1970 or later")

	anonymous := c.GetClientTLSConfig().Clone()
	anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
	channel, err := grpc.NewClient(c.GetEndpoints(0)[0], grpc.WithTransportCredentials(credentials.NewTLS(anonymous)))
	require.NoError(t, err)
	defer func() { require.NoError(t, channel.Close()) }()
	stream, err := pb.NewForestampClient(channel).Watch(c.NewTimeoutContext(), new(pb.WatchRequest))
	if err == nil {
		_, err = stream.Recv()
	}
	require.Error(t, err, "a client without a certificate")
}

func TestStalledConsumerDelaysNoCommitAndItsTokenExpires(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, OmitsHostSyncs: true, Configure: func(cluster *config.Cluster) {
		cluster.RecordRetentionMiB = 1
	}})
	committer := c.ConnectClient(0)
	next, stop := iter.Pull2(committer.Watch(c.NewTimeoutContext(), client.WatchOptions{}))
	defer stop()
	start, err, _ := next()
	require.NoError(t, err)

	var positions []client.Position
	random := rand.NewChaCha8([32]byte{})
	commitValue := func(byteCount int) {
		value := make([]byte, byteCount)
		_, _ = random.Read(value) // It cannot fail.
		positions = append(positions, c.RequireCommit(committer, client.NewTxn().Put("key", value)).Position)
	}
	for range 48 { // More than the buffers between the records and the consumer hold.
		commitValue(1 << 20)
	}
	var expired *client.TokenExpiredError
	c.WaitUntil("the expiry", func() bool {
		commitValue(64 << 10)
		for batch, err := range committer.Watch(c.NewTimeoutContext(), client.WatchOptions{AfterTime: positions[46].GetCommitTime()}) {
			if err != nil {
				require.ErrorAs(t, err, &expired)
			} else if len(batch.Transactions) > 0 {
				require.Equal(t, positions[47], batch.Transactions[0].Position)
				break
			}
		}
		return expired != nil
	})
	require.Greater(t, expired.OldestToken, start.Token)

	var received []client.Position
	for err == nil {
		var batch *client.WatchBatch
		if batch, err, _ = next(); err == nil {
			for _, transaction := range batch.Transactions {
				received = append(received, transaction.Position)
			}
		}
	}
	require.ErrorAs(t, err, &expired)
	require.True(t, slices.Equal(positions[:len(received)], received), "the feed has a gap")

	require.NoError(t, c.GetNode(c.GetLayout().GetNode(2, 0)).Pause())
	require.ErrorAs(t, getWatchError(c, committer, client.WatchOptions{AfterToken: start.Token}), &expired, "with a silent replica")
}

func TestWatchContinuesWhileAReplicaAndThenItsNodeIsPaused(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, OmitsHostSyncs: true})
	committer := c.ConnectClient(1)
	watcher, err := client.New(client.Options{Endpoints: c.GetEndpoints(0)[:1], FallbackEndpoints: c.GetEndpoints(2)})
	require.NoError(t, err)
	defer watcher.Close()
	token := getCurrentToken(c, c.ConnectClient(0))
	c.RequireCommit(watcher, client.NewTxn().Get("key"))
	next, stop := iter.Pull2(watcher.Watch(c.NewTimeoutContext(), client.WatchOptions{AfterToken: token}))
	defer stop()
	requireDelivery := func() {
		expected := c.RequireCommit(committer, client.NewTxn().Put("key", nil)).Position
		for batch := new(client.WatchBatch); len(batch.Transactions) == 0 || batch.Transactions[len(batch.Transactions)-1].Position != expected; {
			batch, err, _ = next()
			require.NoError(t, err)
		}
	}
	requireDelivery()
	for _, group := range []int{1, 0} {
		require.NoError(t, c.GetNode(c.GetLayout().GetNode(0, group)).Pause())
		requireDelivery()
	}
}

func TestNodeRefusesAWatchAboveItsLimitUntilAnotherEnds(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1, OmitsHostSyncs: true, Configure: func(cluster *config.Cluster) {
		cluster.MemoryBudgetMiB = 1024
	}})
	watcher := c.ConnectClient(0)
	var stopLastWatch func()
	for range 4 {
		next, stop := iter.Pull2(watcher.Watch(c.NewTimeoutContext(), client.WatchOptions{}))
		t.Cleanup(stop)
		_, err, _ := next()
		require.NoError(t, err)
		stopLastWatch = stop
	}
	var refusal error
	for _, err := range watcher.Watch(c.NewTimeoutContext(), client.WatchOptions{OnInterruption: func(err error) {
		refusal = err
		stopLastWatch()
	}}) {
		require.NoError(t, err)
		break
	}
	require.ErrorContains(t, refusal, "the node runs 4 watches")
}
