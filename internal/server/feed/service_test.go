package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const currentSlot state.Slot = 1 << 30

// mockBackend has an idle replica of group 0 with appliedSlot, and a cluster time that stays at the end of currentSlot.
type mockBackend struct {
	store                    *cluster.Store
	appliedSlot              state.Slot
	isUnready                bool
	compactedSlot, firstSlot state.Slot
}

func (b *mockBackend) ReadChanges(request feed.Request) (*feed.Page, error) {
	if request.After < b.compactedSlot {
		return &feed.Page{IsCompacted: true, CompactedSlot: b.compactedSlot}, nil
	}
	return &feed.Page{After: request.After, Through: max(request.After, b.appliedSlot), AppliedSlot: b.appliedSlot, GroupCount: 1}, nil
}

func (*mockBackend) GetClusterID() string                 { return "id" }
func (*mockBackend) GetClusterTime() time.Duration        { return currentSlot.GetEndTime() }
func (*mockBackend) GetActiveVersion() int                { return wire.Version6 }
func (b *mockBackend) GetFirstSlot() state.Slot           { return b.firstSlot }
func (b *mockBackend) IsReady() bool                      { return !b.isUnready }
func (b *mockBackend) GetClusterStore() *cluster.Store    { return b.store }
func (*mockBackend) GetUndecidedSlots() (_, _ state.Slot) { return 0, 0 }
func (*mockBackend) GetRestore() *adminv1.Restore         { return nil }

func newMockService(h *host.Host, backend mockBackend) *Service {
	backend.store = cluster.NewStore(nil, h.Layout)
	return NewService(h, &backend, 1)
}

func newSingleNodeService(backend mockBackend) *Service {
	return newMockService(newHosts(1, 1)[0], backend)
}

// newHosts replaces package hosttest, which depends on this one.
func newHosts(regionCount, groupCount int) (hosts []*host.Host) {
	file := config.NewCluster()
	file.Regions = []string{"a", "b", "c"}[:regionCount]
	for index := range regionCount * groupCount {
		file.Nodes = append(file.Nodes, config.Node{Name: fmt.Sprint(index), Region: file.Regions[index%regionCount], Group: index / regionCount})
	}
	for index := range file.Nodes {
		hosts = append(hosts, host.New(file, topology.NodeID(index), "", slog.New(slog.DiscardHandler)))
	}
	return hosts
}

// connectHosts gives each of hosts a transport that passes its accepted streams to serve.
func connectHosts(t *testing.T, hosts []*host.Host, serve func(index int, stream net.Conn)) {
	var listeners []net.Listener
	var addresses []string
	for range hosts {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	for index, h := range hosts {
		var err error
		h.Transport, err = transport.New(transport.Config{
			Layout: h.Layout, Self: h.Self, Logger: h.Logger, Listener: listeners[index], Addresses: addresses,
			GetIdentity: func() []byte { return nil }, CheckIdentity: func(topology.NodeID, []byte) error { return nil }, HandleFrame: func(topology.NodeID, []byte) {},
			HandleStream: func(_ topology.NodeID, stream net.Conn) {
				if _, stream, err := host.AcceptStream(stream); err == nil {
					serve(index, stream)
				}
			},
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, h.Transport.Close()) })
	}
}

func TestDefaultStartIgnoresAStaleAndASilentReplica(t *testing.T) {
	hosts := newHosts(3, 1)
	services := []*Service{newMockService(hosts[0], mockBackend{appliedSlot: currentSlot / 2}), nil, newMockService(hosts[2], mockBackend{appliedSlot: currentSlot})}
	connectHosts(t, hosts, func(index int, stream net.Conn) {
		if services[index] == nil {
			<-t.Context().Done()
		} else {
			_ = services[index].ServeStream(stream) // The other end fails too.
		}
	})
	require.Eventually(t, func() bool {
		position, err := services[0].findCurrentPosition(t.Context())
		age := currentSlot.GetEndTime() - position.GetCommitTime()
		return err == nil && age >= startMargin && age < time.Minute
	}, time.Minute, time.Millisecond)

	_, err := newSingleNodeService(mockBackend{appliedSlot: currentSlot / 2}).findCurrentPosition(t.Context())
	require.ErrorContains(t, err, "no replica of group 0 that answers is up to date")
}

func TestRebuiltReplicasExpireNoRecentPositionWhileTheThirdIsDown(t *testing.T) {
	for name, test := range map[string]struct {
		firstSlot, after state.Slot
		isExpired        bool
	}{"rebuilt": {currentSlot, currentSlot - 9, false}, "deleted": {1, currentSlot - 9, true}, "old": {currentSlot, 1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts, backend := newHosts(3, 1), mockBackend{appliedSlot: currentSlot, compactedSlot: currentSlot - 1, firstSlot: test.firstSlot}
			services := []*Service{newMockService(hosts[0], backend), newMockService(hosts[1], backend), newMockService(hosts[2], mockBackend{appliedSlot: currentSlot})}
			var firstAskedAt atomic.Pointer[time.Time]
			connectHosts(t, hosts, func(index int, stream net.Conn) {
				if index == 2 {
					if firstAskedAt.CompareAndSwap(nil, new(time.Now())); test.isExpired || time.Since(*firstAskedAt.Load()) < compactionTimeout+time.Second {
						_ = stream.Close()
						return
					}
				}
				_ = services[index].ServeStream(stream) // The other end fails too.
			})
			reader := services[0].NewGroupReader(0)
			defer reader.Close()
			_, err := reader.ReadChanges(t.Context(), feed.Request{After: test.after})
			_, isExpired := errors.AsType[*CompactedError](err)
			require.Equal(t, test.isExpired, isExpired, err)
		})
	}
}

func TestOldestTokenNeedsNoNodeOfARemovedGroup(t *testing.T) {
	hosts := newHosts(1, 2)
	connectHosts(t, hosts, func(_ int, stream net.Conn) { _ = stream.Close() })
	s, known := newMockService(hosts[0], mockBackend{}), cluster.NewFirstState(hosts[0].Layout)
	known.Epoch, known.Groups[1] = known.Epoch+1, &clusterv1.Group{Phase: clusterv1.Group_REMOVED, LastSlot: 90}
	s.backend.GetClusterStore().AdoptState(known)
	token := (&watch{Service: s, clusterID: "id"}).findOldestToken(t.Context(), &CompactedError{After: 10, CompactedSlot: 20})
	require.Equal(t, feed.FormatToken("id", feed.GetSlotEnd(90)), token)
}

func TestWatchWaitsForAPageWhileItsBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newMockService(newHosts(1, 2)[0], mockBackend{})
		local, remote := net.Pipe()
		go func() {
			page := feed.Page{After: 1, Through: 2, Slots: []feed.SlotEntries{{Slot: 2, Entries: []wire.RecordEntry{
				{Groups: []uint16{0}, StoredResult: []byte{1}, Writes: []wire.Write{{Key: "key", Value: make([]byte, 1<<20)}}},
			}}}}
			var message bytes.Buffer
			_ = host.WriteMessage(&message, func(c *codec.Coder) { page.Code(c, wire.MinVersion) }) // It cannot fail.
			err := host.ReadMessage(remote, maxRequestBytes, new(feed.Request).Code)
			for piece := range slices.Chunk(message.Bytes(), 10<<10) {
				if err == nil {
					time.Sleep(minReadTimeout / 2)
					_, err = remote.Write(piece)
				}
			}
		}()
		w := &watch{Service: s, merger: feed.NewMerger(feed.GetSlotEnd(1), feed.Selection{}), pages: map[int]*pageSource{0: {results: make(chan pageResult)}}}
		go func() {
			page, err := (&GroupReader{service: s, group: 1, stream: local, transferCount: &w.transferCount}).readPage(t.Context(), feed.Request{After: 1}, minReadTimeout)
			select {
			case w.pages[0].results <- pageResult{page, err}:
			case <-t.Context().Done():
			}
		}()
		errDelivered := errors.New("delivered")
		w.deliver = func(transactions []feed.Transaction) error {
			if len(transactions) > 0 {
				return errDelivered
			}
			return nil
		}
		require.ErrorIs(t, w.streamChanges(t.Context()), errDelivered)
	})
}

func TestStalledWatchEndsSoonerOnANodeThatIsNotReady(t *testing.T) {
	for isUnready, expected := range map[bool]string{false: "has waited 10s for group 0", true: "has waited 4s for group 0"} {
		synctest.Test(t, func(t *testing.T) {
			request := &pb.WatchRequest{Start: &pb.WatchRequest_AfterTimeUs{AfterTimeUs: 1}}
			if isUnready { // Its clock may be behind.
				request.Start = &pb.WatchRequest_AfterTimeUs{AfterTimeUs: (currentSlot.GetEndTime() + time.Hour).Microseconds()}
			}
			failure := newSingleNodeService(mockBackend{isUnready: isUnready}).Watch(t.Context(), request, func(*pb.WatchResponse) error { return nil })
			require.Contains(t, failure.Message, expected)
		})
	}
}

// mockArchiveStream fails at the first response.
type mockArchiveStream struct {
	adminv1.Admin_ReadChangesServer
}

func (mockArchiveStream) Context() context.Context { return context.Background() }

func (mockArchiveStream) Send(*adminv1.ReadChangesResponse) error { return errors.New("delivered") }

func TestArchiverRunsWhileClientsHoldAllWatches(t *testing.T) {
	s := newSingleNodeService(mockBackend{appliedSlot: currentSlot})
	s.watchSemaphore <- struct{}{}
	require.Equal(t, pb.Error_OVERLOADED, s.Watch(t.Context(), &pb.WatchRequest{}, nil).Code)
	require.ErrorContains(t, s.ServeChanges(&adminv1.ReadChangesRequest{AfterSlot: 1}, mockArchiveStream{}), "delivered")
}
