package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

type countingNode struct {
	*apitest.Server
	callCount, dialCount atomic.Int32
}

// addressTable maps listed addresses to the nodes that currently have them.
type addressTable struct{ nodes sync.Map }

// assignAddress starts a node of clusterID at address, and stops the earlier node of that address.
func (a *addressTable) assignAddress(t *testing.T, address, clusterID string) *countingNode {
	return a.assignIdentity(t, api.Identity{Name: address, ClusterID: clusterID})
}

// assignIdentity is assignAddress for the address identity.Name.
func (a *addressTable) assignIdentity(t *testing.T, identity api.Identity) *countingNode {
	n := new(countingNode)
	n.Server = apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: identity, Handle: func(call txn.Call) {
		n.callCount.Add(1)
		apitest.CommitCall(call)
	}})
	if earlier, ok := a.nodes.Swap(identity.Name, n); ok {
		earlier.(*countingNode).Stop()
	}
	return n
}

func (a *addressTable) dialNode(ctx context.Context, address string) (net.Conn, error) {
	n, _ := a.nodes.Load(address)
	n.(*countingNode).dialCount.Add(1)
	return new(net.Dialer).DialContext(ctx, "tcp", n.(*countingNode).Address)
}

func (n *countingNode) waitUntilRejected(t *testing.T) {
	require.Eventually(t, func() bool { return n.dialCount.Load() >= 3 }, 30*time.Second, time.Millisecond)
}

func TestClientChangesItsClusterOnlyOnceAllListedAddressesHave(t *testing.T) {
	var table addressTable
	own := table.assignAddress(t, "a:1", "earlier")
	table.assignAddress(t, "b:1", "earlier")
	c := connectClient(t, client.Options{Endpoints: []string{"a:1", "b:1"}, AttemptTimeout: time.Minute, Dialer: table.dialNode})
	tryPut := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Put(ctx, "key", nil)
		return err == nil
	}
	require.Eventually(t, func() bool { return tryPut() && own.callCount.Load() > 0 }, 30*time.Second, time.Millisecond)

	foreign := table.assignAddress(t, "b:1", "later")
	foreign.waitUntilRejected(t)
	for index := range 40 {
		_, err := c.Put(t.Context(), "key", make([]byte, index%2<<16))
		require.NoError(t, err)
	}
	own.Stop()
	require.False(t, tryPut())
	require.Zero(t, foreign.callCount.Load())

	table.assignAddress(t, "a:1", "later")
	require.Eventually(t, func() bool { return tryPut() && foreign.callCount.Load() > 0 }, 30*time.Second, time.Millisecond)
}

func TestNewClientRefusesAddressesOfTwoClusters(t *testing.T) {
	var table addressTable
	first, second := table.assignAddress(t, "a:1", "first"), table.assignAddress(t, "b:1", "second")
	c, err := client.New(client.Options{Endpoints: []string{"a:1", "b:1"}, AttemptTimeout: 100 * time.Millisecond, MaxAttempts: 1, Dialer: table.dialNode})
	require.NoError(t, err)
	defer c.Close()
	first.waitUntilRejected(t)
	second.waitUntilRejected(t)
	_, err = c.Put(t.Context(), "key", nil)
	require.ErrorIs(t, err, client.ErrNotCommitted)
	require.ErrorContains(t, err, "a:1 last led to cluster first; b:1 last led to cluster second")
}

func TestFirstCallThroughAFallbackWaitsForTheOtherFallbacks(t *testing.T) {
	var table addressTable
	table.assignAddress(t, "fallback:1", "first")
	startedAt := time.Now()
	c := connectClient(t, client.Options{Endpoints: []string{"down:1"}, FallbackEndpoints: []string{"fallback:1", "silent:1"}, AttemptTimeout: time.Minute,
		Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "fallback:1":
				return table.dialNode(ctx, address)
			case "silent:1":
				<-ctx.Done()
			}
			return nil, syscall.ECONNREFUSED
		}})
	_, err := c.Put(t.Context(), "key", nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startedAt), 250*time.Millisecond)
}

// newStoppingClock returns a clock that stops after 1 s, so that no pause of the test ends the wait for fallbacks.
func newStoppingClock() func() time.Time {
	startedAt := time.Now()
	return func() time.Time { return startedAt.Add(min(time.Since(startedAt), time.Second)) }
}

func TestNewClientRefusesDistantFallbacksOfTwoClusters(t *testing.T) {
	var table addressTable
	foreign := table.assignAddress(t, "near:1", "second")
	own := table.assignAddress(t, "far:1", "first")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c, err := client.New(client.Options{Endpoints: []string{"down:1"}, FallbackEndpoints: []string{"near:1", "far:1"}, MaxAttempts: 1, Clock: newStoppingClock(),
		Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "down:1":
				return nil, syscall.ECONNREFUSED
			case "far:1":
				if time.Sleep(400 * time.Millisecond); own.dialCount.Load() > 0 { // The conflict has ended its first connection.
					cancel()
				}
			}
			return table.dialNode(ctx, address)
		}})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Put(ctx, "key", nil)
	require.ErrorIs(t, err, client.ErrNotCommitted)
	require.Zero(t, foreign.callCount.Load())
}

func TestClientOfAClusterSendsNoCallToAnUninitializedNode(t *testing.T) {
	var table addressTable
	own := table.assignAddress(t, "a:1", "first")
	uninitialized := &apitest.Backend{Handle: apitest.CommitCall} // It has joined another cluster when a call arrives.
	uninitialized.Unavailable.Store(true)
	table.nodes.Store("b:1", &countingNode{Server: apitest.StartServer(t, apitest.Listen(t), uninitialized)})
	c := connectClient(t, client.Options{Endpoints: []string{"a:1", "b:1"}, Dialer: table.dialNode, MaxAttempts: 1})
	require.Eventually(t, func() bool {
		_, err := c.Put(t.Context(), "key", nil)
		return err == nil && own.callCount.Load() > 0
	}, time.Minute, time.Millisecond)

	dialCount := own.dialCount.Load()
	own.Stop()
	require.Eventually(t, func() bool { return own.dialCount.Load() > dialCount+1 }, time.Minute, time.Millisecond)
	_, err := c.Put(t.Context(), "key", nil)
	require.ErrorIs(t, err, client.ErrNotCommitted)
	require.ErrorContains(t, err, "no connection within")
}

// Such a node runs an earlier release, or may join any cluster before a call arrives.
func TestClientWithAClusterIDUsesNoNodeWithoutOne(t *testing.T) {
	var table addressTable
	node := table.assignAddress(t, "a:1", "")
	c, err := client.New(client.Options{Endpoints: []string{"a:1"}, Dialer: table.dialNode, MaxAttempts: 1, ClusterID: "first"})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Put(t.Context(), "key", nil)
	require.ErrorIs(t, err, client.ErrNotCommitted)
	require.Zero(t, node.callCount.Load())

	isCommitted := func() bool {
		_, err := c.Put(t.Context(), "key", nil)
		return err == nil
	}
	table.assignAddress(t, "a:1", "first")
	require.Eventually(t, isCommitted, time.Minute, time.Millisecond)
	node = table.assignAddress(t, "a:1", "")
	require.Eventually(t, func() bool { return node.dialCount.Load() > 0 }, time.Minute, time.Millisecond)
	require.False(t, isCommitted())
	require.Zero(t, node.callCount.Load())
}

func TestFirstCallWaitsForAFallbackWhileTheRegionIsDrained(t *testing.T) {
	var table addressTable
	drained := new(apitest.Backend)
	drained.Unavailable.Store(true)
	drained.Refusal.Store(&txn.Error{Code: txn.CodeUnavailable, Message: "the node is draining"})
	table.nodes.Store("drained:1", &countingNode{Server: apitest.StartServer(t, apitest.Listen(t), drained)})
	table.assignAddress(t, "far:1", "first")
	c := connectClient(t, client.Options{Endpoints: []string{"drained:1"}, FallbackEndpoints: []string{"far:1"}, MaxAttempts: 1, Clock: newStoppingClock(),
		Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			if address == "far:1" {
				time.Sleep(300 * time.Millisecond)
			}
			return table.dialNode(ctx, address)
		}})
	_, err := c.Put(t.Context(), "key", nil)
	require.NoError(t, err)
}

func TestUnreachableAddressHoldsTheClientExceptInAMigration(t *testing.T) {
	for name, test := range map[string]struct {
		isFrozen        bool
		sourceClusterID string
		expectsMove     bool
	}{
		"migration":                 {true, "old", true},
		"copy of a running cluster": {false, "old", false},
		"unrelated cluster":         {true, "other", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var table addressTable
			for _, address := range []string{"a:1", "b:1"} {
				table.assignIdentity(t, api.Identity{Name: address, ClusterID: "old", IsFrozen: test.isFrozen})
			}
			c := connectClient(t, client.Options{Endpoints: []string{"a:1", "b:1"}, AttemptTimeout: time.Minute, Dialer: table.dialNode})
			tryPut := func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := c.Put(ctx, "key", nil)
				return err == nil
			}
			dropped, _ := table.nodes.Load("b:1")
			require.Eventually(t, func() bool { return tryPut() && dropped.(*countingNode).callCount.Load() > 0 }, 30*time.Second, time.Millisecond)

			moved := table.assignIdentity(t, api.Identity{Name: "a:1", ClusterID: "new", SourceClusterID: test.sourceClusterID})
			moved.waitUntilRejected(t) // The other address still answers.
			dropped.(*countingNode).Stop()
			if test.expectsMove {
				require.Eventually(t, func() bool { return tryPut() && moved.callCount.Load() > 0 }, 30*time.Second, time.Millisecond)
			} else {
				require.False(t, tryPut())
				require.Zero(t, moved.callCount.Load())
			}
		})
	}
}
