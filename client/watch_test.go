package client_test

import (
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
