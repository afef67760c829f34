package client_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// feedNode sends heartbeats, each with a token that consists of the one that it resumes and its region.
type feedNode struct {
	apitest.Backend
	isDown atomic.Bool
}

func (n *feedNode) Watch(ctx context.Context, request *pb.WatchRequest, send func(*pb.WatchResponse) error) *pb.Error {
	for token := request.GetAfterToken(); ctx.Err() == nil && !n.isDown.Load(); time.Sleep(20 * time.Millisecond) {
		token = fmt.Sprint(token, n.Identity.Region)
		_ = send(&pb.WatchResponse{Token: token}) // ctx ends with the stream.
	}
	return &pb.Error{Code: pb.Error_UNAVAILABLE, Outcome: pb.Error_NOT_COMMITTED}
}

func TestWatchReturnsToItsRegion(t *testing.T) {
	startNode := func(region string) (*feedNode, []string) {
		node := &feedNode{Backend: apitest.Backend{Identity: api.Identity{Name: region, StandbyName: region, Region: region, ClusterID: "id"}}}
		return node, []string{apitest.StartServer(t, apitest.Listen(t), node).Address}
	}
	local, endpoints := startNode("L")
	_, fallbacks := startNode("R")
	local.isDown.Store(true)
	c := connectClient(t, client.Options{Endpoints: endpoints, FallbackEndpoints: fallbacks})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var token string
	for batch, err := range c.Watch(ctx, client.WatchOptions{}) {
		require.NoError(t, err)
		require.Equal(t, token, batch.Token[:len(batch.Token)-1], "a batch is repeated or missing")
		if token = batch.Token; strings.HasSuffix(token, "L") {
			break
		}
		local.isDown.Store(false)
	}
	require.Equal(t, "RL", string(slices.Compact([]byte(token))))
}

// busyFeedNode refuses its first watch after refusalDelay. It answers the others with one heartbeat, which has their start as its resolved time.
type busyFeedNode struct {
	apitest.Backend
	refusalDelay time.Duration
	watchCount   atomic.Int32
}

func (n *busyFeedNode) Watch(ctx context.Context, request *pb.WatchRequest, send func(*pb.WatchResponse) error) *pb.Error {
	if n.watchCount.Add(1) == 1 {
		time.Sleep(n.refusalDelay)
	} else {
		_ = send(&pb.WatchResponse{Token: n.Identity.Name, ResolvedTimeUs: cmp.Or(request.GetAfterTimeUs(), apitest.ClusterTime.Microseconds())}) // ctx ends with the stream.
		<-ctx.Done()
	}
	return &pb.Error{Code: pb.Error_OVERLOADED, Outcome: pb.Error_NOT_COMMITTED}
}

func startBusyFeedNode(t *testing.T, name string, refusalDelay time.Duration, isUnavailable bool) (address string) {
	node := &busyFeedNode{Backend: apitest.Backend{Identity: api.Identity{Name: name, StandbyName: name, Region: name[:1], ClusterID: "id"}}, refusalDelay: refusalDelay}
	node.Unavailable.Store(isUnavailable)
	return apitest.StartServer(t, apitest.Listen(t), node).Address
}

func TestDefaultStartPrecedesTheCallAfterARefusal(t *testing.T) {
	c := connectClient(t, client.Options{Endpoints: []string{startBusyFeedNode(t, "L", time.Second, false)}})
	for batch, err := range c.Watch(t.Context(), client.WatchOptions{}) {
		require.NoError(t, err)
		require.LessOrEqual(t, batch.ResolvedTime.UnixMicro(), (apitest.ClusterTime - time.Second).Microseconds())
		break
	}
}

func TestWatchSkipsUnavailableNodes(t *testing.T) {
	var endpoints []string
	for index := range 4 {
		endpoints = append(endpoints, startBusyFeedNode(t, fmt.Sprint("L", index), 0, true))
	}
	c := connectClient(t, client.Options{Endpoints: endpoints, FallbackEndpoints: []string{startBusyFeedNode(t, "R", 0, false)}})
	require.Eventually(t, func() bool { // The fallback may connect late.
		for batch, err := range c.Watch(t.Context(), client.WatchOptions{AfterToken: "token"}) {
			return err == nil && batch.Token == "R"
		}
		return false
	}, time.Minute, time.Millisecond)
}
