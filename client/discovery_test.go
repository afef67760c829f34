package client_test

import (
	"context"
	"net"
	"slices"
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

// refusingNode refuses every call, so that its standby gets them.
type refusingNode struct {
	apitest.Backend
	server           *apitest.Server
	hasJoined        atomic.Bool
	standbyCallCount atomic.Int32
}

func (n *refusingNode) GetIdentity() api.Identity {
	identity := n.Identity
	if !n.hasJoined.Load() {
		identity.ClusterID = ""
	}
	return identity
}

func startRefusingNode(t *testing.T, clusterID string, hasJoined bool) *refusingNode {
	n := new(refusingNode)
	standby := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: api.Identity{Name: "b", ClusterID: clusterID}, Handle: func(call txn.Call) {
		n.standbyCallCount.Add(1)
		apitest.CommitCall(call)
	}})
	n.Identity = api.Identity{Name: "a", StandbyName: "b", StandbyAddress: standby.Address, ClusterID: clusterID}
	n.Refusal.Store(&txn.Error{Code: txn.CodeUnavailable, Message: "refused in " + clusterID})
	n.hasJoined.Store(hasJoined)
	n.server = apitest.StartServer(t, apitest.Listen(t), n)
	return n
}

func TestStandbyOfAnEarlierClusterGetsNoCalls(t *testing.T) {
	for name, hasJoined := range map[string]bool{"after init": true, "before init": false} {
		t.Run(name, func(t *testing.T) {
			const listedAddress = "listed:1"
			earlier, later := startRefusingNode(t, "earlier", true), startRefusingNode(t, "later", hasJoined)
			var listed atomic.Pointer[refusingNode]
			listed.Store(earlier)
			c := connectClient(t, client.Options{Endpoints: []string{listedAddress}, MaxAttempts: 1, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
				if address == listedAddress {
					address = listed.Load().server.Address
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}})
			writeUntil := func(condition func(error) bool) {
				require.Eventually(t, func() bool {
					_, err := c.Put(t.Context(), "key", nil)
					return condition(err)
				}, 30*time.Second, time.Millisecond)
			}
			writeUntil(func(err error) bool { return err == nil })

			listed.Store(later)
			earlier.server.Stop()
			writeUntil(func(err error) bool {
				return later.standbyCallCount.Load() > 0 || err != nil && err.(*client.Error).Message == "refused in later"
			})
			expectedCount := earlier.standbyCallCount.Load()
			later.hasJoined.Store(true)
			writeUntil(func(error) bool { return later.standbyCallCount.Load() >= 50 })
			require.Equal(t, expectedCount, earlier.standbyCallCount.Load())
		})
	}
}

// connectToMovingAddress returns a client that has written through the standby of earlier, and a function
// that stops earlier. That function returns once the client has dialed again, which dialLater then handles.
func connectToMovingAddress(t *testing.T, earlier *refusingNode, dialLater func(context.Context) (net.Conn, error)) (c *client.Client, stopEarlier func()) {
	const listedAddress = "listed:1"
	var hasMoved, hasRedialed atomic.Bool
	c = connectClient(t, client.Options{Endpoints: []string{listedAddress}, AttemptTimeout: time.Minute, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if address == listedAddress && hasMoved.Load() {
			hasRedialed.Store(true)
			return dialLater(ctx)
		} else if address == listedAddress {
			address = earlier.server.Address
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	require.Eventually(t, func() bool {
		_, err := c.Put(t.Context(), "key", nil)
		return err == nil
	}, 30*time.Second, time.Millisecond)
	return c, func() {
		hasMoved.Store(true)
		earlier.server.Stop()
		require.Eventually(t, hasRedialed.Load, 30*time.Second, time.Millisecond)
	}
}

func TestStandbyGetsNoCallsWhileTheListedEndpointReconnects(t *testing.T) {
	earlier, isReachable := startRefusingNode(t, "earlier", true), make(chan struct{})
	later := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: api.Identity{Name: "a", ClusterID: "later"}, Handle: apitest.CommitCall})
	c, stopEarlier := connectToMovingAddress(t, earlier, func(ctx context.Context) (net.Conn, error) {
		<-isReachable
		return new(net.Dialer).DialContext(ctx, "tcp", later.Address)
	})
	expectedCount := earlier.standbyCallCount.Load()
	stopEarlier()
	time.AfterFunc(100*time.Millisecond, func() { close(isReachable) })
	_, err := c.Put(t.Context(), "key", nil)
	require.NoError(t, err)
	require.Equal(t, expectedCount, earlier.standbyCallCount.Load())
}

func TestStandbyGetsCallsOnceTheListedEndpointIsDown(t *testing.T) {
	c, stopEarlier := connectToMovingAddress(t, startRefusingNode(t, "earlier", true), func(context.Context) (net.Conn, error) {
		return nil, syscall.ECONNREFUSED
	})
	stopEarlier()
	for _, byteCount := range []int{0, txn.MaxValueBytes} {
		_, err := c.Put(t.Context(), "key", make([]byte, byteCount))
		require.NoError(t, err)
	}
}

// The listed address leads one set of connections to the later cluster. The other set cannot reconnect, or has no reason to.
func TestLargeAndSmallCallsUseTheSameCluster(t *testing.T) {
	for name, isEarlierStopped := range map[string]bool{"discovered node": true, "listed node": false} {
		t.Run(name, func(t *testing.T) {
			const listedAddress = "listed:1"
			var hasMoved, hasDialedLater, isLaterReachable atomic.Bool
			var laterCallCount atomic.Int32
			earlier := startRefusingNode(t, "earlier", true)
			later := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: api.Identity{Name: "a", ClusterID: "later"}, Handle: func(call txn.Call) {
				laterCallCount.Add(1)
				apitest.CommitCall(call)
			}})
			c := connectClient(t, client.Options{Endpoints: []string{listedAddress}, AttemptTimeout: time.Minute, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
				switch {
				case address != listedAddress:
				case !hasMoved.Load():
					address = earlier.server.Address
				case !hasDialedLater.Swap(true) || isLaterReachable.Load():
					address = later.Address
				default:
					return nil, syscall.ECONNREFUSED
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}})
			tryPut := func(byteCount int) bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := c.Put(ctx, "key", make([]byte, byteCount))
				return err == nil
			}
			const largeBytes = 64 << 10
			require.Eventually(t, func() bool { return tryPut(0) && (!isEarlierStopped || tryPut(largeBytes)) }, 30*time.Second, time.Millisecond)
			if hasMoved.Store(true); isEarlierStopped {
				earlier.server.Stop()
			}
			require.Eventually(t, func() bool {
				_, _ = tryPut(0), tryPut(largeBytes)
				return laterCallCount.Load() > 0
			}, 30*time.Second, time.Millisecond)

			for _, byteCount := range []int{0, largeBytes} {
				if previousCount := laterCallCount.Load(); tryPut(byteCount) {
					require.Greater(t, laterCallCount.Load(), previousCount, "the earlier cluster committed a put of %d bytes", byteCount)
				}
			}
			isLaterReachable.Store(true)
			require.Eventually(t, func() bool { return tryPut(0) && tryPut(largeBytes) }, 30*time.Second, time.Millisecond)
		})
	}
}

// growingNode names the nodes that a test adds to its cluster, or removes from it.
type growingNode struct {
	apitest.Backend
	added, removed atomic.Pointer[[]string]
}

func (n *growingNode) GetIdentity() api.Identity {
	return api.Identity{Name: "a", StandbyName: "a", ClusterID: "id", AddedAddresses: *n.added.Load(), RemovedAddresses: *n.removed.Load()}
}

func TestClientUsesAddedNodesAndForgetsRemovedOnes(t *testing.T) {
	var addedCallCount atomic.Int32
	added := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: api.Identity{Name: "b", StandbyName: "b", ClusterID: "id"}, Handle: func(call txn.Call) {
		addedCallCount.Add(1)
		apitest.CommitCall(call)
	}})
	const removedAddress = "removed:1"
	first := &growingNode{Backend: apitest.Backend{Handle: apitest.CommitCall}}
	first.added.Store(new([]string))
	first.removed.Store(new([]string))
	listed := apitest.StartServer(t, apitest.Listen(t), first)
	c := connectClient(t, client.Options{Endpoints: []string{listed.Address, removedAddress}, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if address == removedAddress {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	commitUntil := func(description string, condition func() bool) {
		require.Eventually(t, func() bool {
			_, err := c.Put(t.Context(), "key", nil)
			return err == nil && condition()
		}, time.Minute, time.Millisecond, description)
	}
	first.removed.Store(&[]string{removedAddress})
	first.added.Store(&[]string{added.Address})
	commitUntil("a call to the added node", func() bool { return addedCallCount.Load() > 0 })
	commitUntil("the end of the removed endpoint", func() bool { return !slices.Contains(client.ListEndpointAddresses(c), removedAddress) })
}

func TestClientWithoutHedgingRedialsAListedAddressThatANewNodeHasReused(t *testing.T) {
	var table addressTable
	first := &growingNode{Backend: apitest.Backend{Handle: apitest.CommitCall}}
	first.added.Store(new([]string))
	first.removed.Store(&[]string{"reused:1"})
	table.nodes.Store("a:1", &countingNode{Server: apitest.StartServer(t, apitest.Listen(t), first)})
	table.assignAddress(t, "reused:1", "id").Stop()
	c := connectClient(t, client.Options{Endpoints: []string{"a:1", "reused:1"}, DisableHedging: true, Dialer: table.dialNode})
	commitUntil := func(description string, condition func() bool) {
		require.Eventually(t, func() bool {
			_, err := c.Put(t.Context(), "key", nil)
			return err == nil && condition()
		}, 30*time.Second, time.Millisecond, description)
	}
	commitUntil("the end of the removed endpoint", func() bool { return !slices.Contains(client.ListEndpointAddresses(c), "reused:1") })
	added := table.assignAddress(t, "reused:1", "id")
	first.removed.Store(new([]string))
	first.added.Store(&[]string{"reused:1", "unlisted:1"})
	commitUntil("a call to the added node", func() bool { return added.callCount.Load() > 0 })
	require.NotContains(t, client.ListEndpointAddresses(c), "unlisted:1")
}

func TestClientFollowsAMigrationAfterTheRemovalOfAListedNode(t *testing.T) {
	t.Run("stopped first", func(t *testing.T) { migrateAfterRemoval(t, true) })
	t.Run("stopped last", func(t *testing.T) { migrateAfterRemoval(t, false) })
}

func migrateAfterRemoval(t *testing.T, isRemovedNodeStoppedFirst bool) {
	var oldCallCount atomic.Int32
	startNode := func(identity api.Identity) *apitest.Server {
		return apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Identity: identity, Handle: func(call txn.Call) {
			if len(identity.RemovedAddresses) > 0 {
				oldCallCount.Add(1)
			}
			apitest.CommitCall(call)
		}})
	}
	removed := startNode(api.Identity{Name: "b", StandbyName: "b", ClusterID: "old"})
	old := startNode(api.Identity{Name: "a", StandbyName: "a", ClusterID: "old", RemovedAddresses: []string{removed.Address}})
	migrated := startNode(api.Identity{Name: "a", StandbyName: "a", ClusterID: "new"})
	var target atomic.Pointer[string]
	c := connectClient(t, client.Options{Endpoints: []string{"listed:1", removed.Address}, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if address == "listed:1" && target.Load() == nil {
			return nil, syscall.ECONNREFUSED
		} else if address == "listed:1" {
			address = *target.Load()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	commitUntil := func(description string, condition func() bool) {
		require.Eventually(t, func() bool {
			_, err := c.Put(t.Context(), "key", nil)
			return err == nil && condition()
		}, time.Minute, time.Millisecond, description)
	}
	commitUntil("a commit through the node to remove", func() bool { return true })
	target.Store(&old.Address)
	commitUntil("a commit through the remaining node", func() bool { return oldCallCount.Load() > 0 })
	if isRemovedNodeStoppedFirst {
		removed.Stop()
		commitUntil("the end of the removed endpoint", func() bool { return !slices.Contains(client.ListEndpointAddresses(c), removed.Address) })
	}
	target.Store(&migrated.Address)
	old.Stop()
	removed.Stop()
	commitUntil("a commit in the new cluster", func() bool { return true })
}
