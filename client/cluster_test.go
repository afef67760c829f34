package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestOperationsOnACluster(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 2, TLS: true})
	c := connectClient(t, client.Options{
		Endpoints:      cluster.GetEndpoints(0),
		TLS:            cluster.GetClientTLSConfig(),
		Clock:          func() time.Time { return time.Now().Add(-1000 * time.Hour) },
		AttemptTimeout: 20 * time.Second,
	})

	t.Run("put, get and delete", func(t *testing.T) {
		key := strings.Repeat("k", txn.MaxKeyBytes)
		for _, value := range [][]byte{{}, []byte("text"), bytes.Repeat([]byte{0xff}, txn.MaxValueBytes)} {
			version, err := c.Put(t.Context(), key, value)
			require.NoError(t, err)
			row, err := c.Get(t.Context(), key)
			require.NoError(t, err)
			require.Equal(t, version, row.Version)
			require.True(t, bytes.Equal(value, row.Value))
		}
		for _, expected := range []bool{true, false} {
			existed, err := c.Delete(t.Context(), key)
			require.NoError(t, err)
			require.Equal(t, expected, existed)
		}
		row, err := c.Get(t.Context(), key)
		require.NoError(t, err)
		require.Zero(t, row.Version)
	})

	t.Run("size limits", func(t *testing.T) {
		var keys []string
		for i := range 9 {
			keys = append(keys, fmt.Sprint("large", i))
			_, err := c.Put(t.Context(), keys[i], make([]byte, txn.MaxValueBytes))
			require.NoError(t, err)
		}
		_, err := c.GetMany(t.Context(), keys[:7]...)
		require.NoError(t, err)
		_, err = c.GetMany(t.Context(), keys...)
		require.ErrorContains(t, err, "exceed the limit")

		largest := client.NewTxn()
		for i := range txn.MaxOperationCount {
			largest.Put(fmt.Sprintf("%04d", i), make([]byte, txn.MaxRequestBytes/txn.MaxOperationCount-4))
		}
		result, err := c.Commit(t.Context(), largest)
		require.NoError(t, err)
		require.Len(t, result.Versions, txn.MaxOperationCount)
		_, err = c.Commit(t.Context(), largest.IfAbsent("k"))
		require.ErrorIs(t, err, client.ErrNotCommitted)
	})

	t.Run("scan pages", func(t *testing.T) {
		transaction := client.NewTxn().Put("{s}/other", nil)
		var expected []string
		for i := range 25 {
			expected = append(expected, fmt.Sprintf("{s}/item/%02d", i))
			transaction.Put(expected[i], make([]byte, 100<<10))
		}
		_, err := c.Commit(t.Context(), transaction)
		require.NoError(t, err)
		for _, pageSize := range []int{0, 1, 4} { // The default page ends at its size limit.
			var keys []string
			for row, err := range c.Scan(t.Context(), "{s}/item/", expected[0], pageSize) {
				require.NoError(t, err)
				keys = append(keys, row.Key)
			}
			require.Equal(t, expected[1:], keys)
			for _, keysOnly := range []bool{false, true} {
				keys = nil
				descending := client.Range{Prefix: "{s}/", StartAfter: expected[0], EndBefore: expected[24], Limit: pageSize, Reverse: true, KeysOnly: keysOnly}
				for row, err := range c.ScanRange(t.Context(), descending) {
					require.NoError(t, err)
					require.Equal(t, []bool{keysOnly, keysOnly}, []bool{row.Value == nil, row.Version == 0})
					keys = append([]string{row.Key}, keys...)
				}
				require.Equal(t, expected[1:24], keys)
			}
		}
	})

	t.Run("repeated request ID", func(t *testing.T) {
		transaction := client.NewTxn().Add("once", 5)
		first, err := c.Commit(t.Context(), transaction)
		require.NoError(t, err)
		transaction.ID = first.RequestID
		second, err := c.Commit(t.Context(), transaction)
		require.NoError(t, err)
		require.Equal(t, clienttxn.GetResult(first), clienttxn.GetResult(second))

		_, err = c.Commit(t.Context(), transaction.Add("once", 1))
		require.Equal(t, client.CodeIDReused, err.(*client.Error).Code)
		transaction.ID = client.RequestID(txn.NewRequestID(time.Now().Add(-time.Hour), 1, 2))
		_, err = c.Commit(t.Context(), transaction)
		require.Equal(t, client.CodeExpired, err.(*client.Error).Code)
	})

	t.Run("stored request ID", func(t *testing.T) {
		transaction := client.NewTxn().Add("stored", 5)
		var err error
		transaction.ID, err = c.NewRequestID(t.Context())
		require.NoError(t, err)
		stored, err := json.Marshal(transaction)
		require.NoError(t, err)
		for _, process := range []*client.Client{c, connectClient(t, client.Options{Endpoints: cluster.GetEndpoints(0), TLS: cluster.GetClientTLSConfig()})} {
			var loaded client.Txn
			require.NoError(t, json.Unmarshal(stored, &loaded))
			result, err := process.Commit(t.Context(), &loaded)
			require.NoError(t, err)
			require.Equal(t, transaction.ID, result.RequestID)
			require.EqualValues(t, 5, result.Operations[0].Integer)
		}
	})

	t.Run("false conditions", func(t *testing.T) {
		version, err := c.Put(t.Context(), "k", []byte("20 gold"))
		require.NoError(t, err)
		_, err = c.Put(t.Context(), "name", []byte("long sword"))
		require.NoError(t, err)
		for expected, transaction := range map[string]*client.Txn{
			`"k" is 20, expected an integer of at least 30`:                      client.NewTxn().IfAtLeast("k", 30),
			`"name" begins with "long", expected an integer of at most 3`:        client.NewTxn().IfAtMost("name", 3),
			`"k" is "20 gold", expected "x"`:                                     client.NewTxn().IfValue("k", []byte("x")),
			`"none" is absent, expected it to exist`:                             client.NewTxn().IfExists("none"),
			fmt.Sprintf(`"k" has version %d, expected it to be absent`, version): client.NewTxn().IfVersion("k", 0),
			fmt.Sprintf(`"k" has version %d, expected version 1`, version):       client.NewTxn().IfVersion("k", 1),
		} {
			result, err := c.Commit(t.Context(), transaction.Delete("k"))
			require.NoError(t, err)
			require.Equal(t, "condition 0 is false: "+expected, transaction.DescribeFailure(result))
		}
	})

	t.Run("concurrent updates", func(t *testing.T) {
		const updateCount = 10
		var group errgroup.Group
		for range updateCount {
			group.Go(func() error {
				_, err := c.Update(t.Context(), []string{"text"}, func(rows []client.Row, transaction *client.Txn) error {
					transaction.Put("text", append(rows[0].Value, 'x'))
					return nil
				})
				return err
			})
		}
		require.NoError(t, group.Wait())
		row, err := c.Get(t.Context(), "text")
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("x", updateCount), string(row.Value))

		result, err := c.Update(t.Context(), []string{"text"}, func(_ []client.Row, transaction *client.Txn) error {
			transaction.IfAbsent("text")
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 1, result.FailedIndex, "the caller's false condition is not retried")
		_, err = c.Update(t.Context(), []string{"text"}, func([]client.Row, *client.Txn) error { return errors.ErrUnsupported })
		require.ErrorIs(t, err, errors.ErrUnsupported)
	})
}

// TestIncrementsApplyOnceThroughFaults keeps its coordinator paused, or crashed,
// until every increment sent before and during the fault has a result.
func TestIncrementsApplyOnceThroughFaults(t *testing.T) {
	options := localcluster.Options{RegionCount: 3, GroupCount: 2}
	options.Emulation.Network.SetRTT(0, 1, 40*time.Millisecond)
	options.Emulation.Network.SetRTT(0, 2, 40*time.Millisecond)
	cluster := localclustertest.Start(t, options)
	node := cluster.GetNode(0)

	const incrementCount = 200
	faults := []struct{ inject, revert func() error }{{node.Pause, node.Resume}, {node.Crash, node.Restart}}
	for index := 0; len(faults) > 0; index++ {
		require.Less(t, index, 30, "no call was hedged")
		fault := faults[0]
		c := connectClient(t, client.Options{Endpoints: cluster.GetEndpoints(0), AttemptTimeout: 20 * time.Second})
		keys := []string{fmt.Sprint("a", index), fmt.Sprint("b", index), fmt.Sprint("c", index)}
		var (
			pending                  sync.WaitGroup
			hedgedCount, failedCount atomic.Int32
		)
		pending.Add(incrementCount)
		for i := range incrementCount {
			c.CommitAsync(client.NewTxn().Add(keys[0], 1).Add(keys[1], 1).Add(keys[2], 1), func(result *client.Result, err error) {
				if err != nil {
					failedCount.Add(1)
				} else if result.HedgeDelay > 0 && result.FirstEndpoint == cluster.GetEndpoints(0)[0] {
					hedgedCount.Add(1)
				}
				pending.Done()
			})
			if time.Sleep(time.Millisecond); i == incrementCount/2 {
				require.NoError(t, fault.inject())
			}
		}
		pending.Wait()
		require.NoError(t, fault.revert())
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
		require.Zero(t, failedCount.Load())
		// A client avoids a node that answers slowly, and then has no call to hedge.
		if hedgedCount.Load() > 0 {
			faults = faults[1:]
		}
		rows, err := c.GetMany(t.Context(), keys...)
		require.NoError(t, err)
		for _, row := range rows {
			require.Equal(t, strconv.Itoa(incrementCount), string(row.Value))
		}
	}
}

func TestClientOutlivesTheServersOfItsRegion(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	var fallbackDialCount atomic.Int32
	c := connectClient(t, client.Options{
		Endpoints: cluster.GetEndpoints(0), FallbackEndpoints: cluster.GetEndpoints(1), AttemptTimeout: 20 * time.Second, MaxAttempts: 100,
		Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			if slices.Contains(cluster.GetEndpoints(0), address) {
				return emulation.NewDialer(0)(ctx, address)
			}
			fallbackDialCount.Add(1)
			return emulation.NewDialer(100*time.Millisecond)(ctx, address)
		},
	})
	incrementCount := 0
	// commitIncrements reports whether region got all of them. It calls fault while they are in flight.
	commitIncrements := func(region int, fault func()) bool {
		var (
			increments errgroup.Group
			otherCount atomic.Int32
		)
		for range 20 {
			incrementCount++
			increments.Go(func() error {
				result, err := c.Commit(t.Context(), client.NewTxn().Add("count", 1).Put("padding", make([]byte, 20_000)))
				if err == nil && !slices.Contains(cluster.GetEndpoints(region), result.FirstEndpoint) {
					otherCount.Add(1)
				}
				return err
			})
		}
		fault()
		require.NoError(t, increments.Wait())
		return otherCount.Load() == 0
	}
	cluster.WaitUntil("further connections to the fallback", func() bool { return commitIncrements(0, func() {}) && fallbackDialCount.Load() > 2 })
	for _, step := range []struct {
		apply          func(*localcluster.Node) error
		expectedRegion int
	}{{(*localcluster.Node).Stop, 1}, {(*localcluster.Node).Restart, 0}, {(*localcluster.Node).Crash, 1}, {(*localcluster.Node).Restart, 0}} {
		commitIncrements(0, func() {
			require.NoError(t, errors.Join(step.apply(cluster.GetNode(0)), step.apply(cluster.GetNode(cluster.GetLayout().GetNode(0, 1)))))
		})
		cluster.WaitUntil(fmt.Sprint("calls in region ", step.expectedRegion), func() bool { return commitIncrements(step.expectedRegion, func() {}) })
		if step.expectedRegion == 0 {
			cluster.RequireReady()
		}
	}
	row, err := c.Get(t.Context(), "count")
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(incrementCount), string(row.Value))
}
