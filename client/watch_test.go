package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// feedNode sends responses, each with a token that consists of the one that it resumes and its region,
// and with one transaction whose slot is the length of that token.
type feedNode struct {
	apitest.Backend
	isDown atomic.Bool
	// sendsHeartbeats omits the transactions.
	sendsHeartbeats bool
}

func (n *feedNode) Watch(ctx context.Context, request *pb.WatchRequest, send func(*pb.WatchResponse) error) *pb.Error {
	for token := request.GetAfterToken(); ctx.Err() == nil && !n.isDown.Load(); time.Sleep(20 * time.Millisecond) {
		token = fmt.Sprint(token, n.Identity.Region)
		if n.sendsHeartbeats {
			_ = send(&pb.WatchResponse{Token: token})
			continue
		}
		transaction := &pb.Transaction{Position: txn.NewPosition(uint64(len(token)), 0).String(), RequestId: txn.NewRequestID(time.Now(), 0, 0).String()}
		_ = send(&pb.WatchResponse{Token: token, Transactions: []*pb.Transaction{transaction}}) // ctx ends with the stream.
	}
	return &pb.Error{Code: pb.Error_UNAVAILABLE, Outcome: pb.Error_NOT_COMMITTED}
}

func TestWatchReturnsToItsRegion(t *testing.T) { requireReturnToRegion(t, false) }

func TestIdleWatchReturnsToItsRegion(t *testing.T) { requireReturnToRegion(t, true) }

func requireReturnToRegion(t *testing.T, sendsHeartbeats bool) {
	startNode := func(region string) (*feedNode, []string) {
		node := &feedNode{sendsHeartbeats: sendsHeartbeats, Backend: apitest.Backend{Identity: api.Identity{Name: region, StandbyName: region, Region: region, ClusterID: "id"}}}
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
		if sendsHeartbeats {
			require.True(t, len(batch.Token) > len(token) && strings.HasPrefix(batch.Token, token), "%q does not resume %q", batch.Token, token)
		} else {
			require.NotEmpty(t, batch.Transactions)
			require.Equal(t, token, batch.Token[:len(batch.Token)-len(batch.Transactions)], "a response is repeated or missing")
		}
		for index, transaction := range batch.Transactions {
			require.Equal(t, txn.NewPosition(uint64(len(token)+index+1), 0).String(), transaction.Position.String())
		}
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

// burstNode sends one transaction per response, as fast as the stream accepts them.
type burstNode struct{ apitest.Backend }

func (*burstNode) Watch(ctx context.Context, _ *pb.WatchRequest, send func(*pb.WatchResponse) error) *pb.Error {
	id := txn.NewRequestID(time.Now(), 0, 0).String()
	for slot := uint64(1); ctx.Err() == nil; slot++ {
		_ = send(&pb.WatchResponse{Token: "token", Transactions: []*pb.Transaction{{Position: txn.NewPosition(slot, 0).String(), RequestId: id}}}) // ctx ends with the stream.
	}
	return &pb.Error{Code: pb.Error_UNAVAILABLE, Outcome: pb.Error_NOT_COMMITTED}
}

func TestWatchMergesTheResponsesThatWaitForTheConsumer(t *testing.T) {
	node := &burstNode{apitest.Backend{Identity: api.Identity{Name: "L", StandbyName: "L", ClusterID: "id"}}}
	c := connectClient(t, client.Options{Endpoints: []string{apitest.StartServer(t, apitest.Listen(t), node).Address}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var slot uint64
	for batch, err := range c.Watch(ctx, client.WatchOptions{AfterToken: "token"}) {
		require.NoError(t, err)
		for _, transaction := range batch.Transactions {
			slot++
			require.Equal(t, txn.NewPosition(slot, 0).String(), transaction.Position.String())
		}
		if len(batch.Transactions) > 2 {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// movedNode is in another cluster from the time at which isMoved is set, which its open streams do not learn.
type movedNode struct {
	feedNode
	isMoved atomic.Bool
}

func (n *movedNode) GetIdentity() api.Identity {
	identity := n.Identity
	if n.isMoved.Load() {
		identity.ClusterID = "other"
	}
	return identity
}

func TestWatchRefusesAConnectionToAnotherCluster(t *testing.T) {
	node := &movedNode{feedNode: feedNode{Backend: apitest.Backend{Identity: api.Identity{Name: "L", StandbyName: "L", Region: "L", ClusterID: "id"}}}}
	c := connectClient(t, client.Options{Endpoints: []string{apitest.StartServer(t, apitest.Listen(t), node).Address}, ClusterID: "id"})
	require.NoError(t, c.WaitUntilConnected(t.Context()))
	node.isMoved.Store(true)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	for _, err := range c.Watch(ctx, client.WatchOptions{OnInterruption: cancel}) {
		require.ErrorContains(t, err, "cluster")
	}
}

func TestWatchKeepsTheClientInItsCluster(t *testing.T) {
	var table addressTable
	own := &feedNode{Backend: apitest.Backend{Identity: api.Identity{Name: "a:1", Region: "L", ClusterID: "id"}}}
	table.nodes.Store("a:1", &countingNode{Server: apitest.StartServer(t, apitest.Listen(t), own)})
	table.nodes.Store("b:1", &countingNode{Server: apitest.StartServer(t, apitest.Listen(t), own)})
	c := connectClient(t, client.Options{Endpoints: []string{"a:1", "b:1"}, Dialer: table.dialNode})
	requireBatch := func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, err := range c.Watch(ctx, client.WatchOptions{AfterToken: "token"}) {
			require.NoError(t, err)
			break
		}
	}
	requireBatch()
	table.assignAddress(t, "b:1", "other").waitUntilRejected(t)
	requireBatch()
}

func TestWatchEndsIfItsCertificateIsRefused(t *testing.T) {
	refusal := grpc.StreamInterceptor(func(any, grpc.ServerStream, *grpc.StreamServerInfo, grpc.StreamHandler) error {
		return status.Error(codes.Unauthenticated, "the role is unknown")
	})
	c, err := client.New(client.Options{Endpoints: []string{apitest.StartServer(t, apitest.Listen(t), new(feedNode), refusal).Address}})
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, err := range c.Watch(ctx, client.WatchOptions{}) {
		require.EqualError(t, err, "watch refused: the role is unknown")
	}
}

func TestWatchEndsIfACertificateIsOfAnotherAuthority(t *testing.T) {
	node := httptest.NewUnstartedServer(nil)
	node.EnableHTTP2, node.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	node.TLS = &tls.Config{ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	node.StartTLS()
	defer node.Close()
	authorities := x509.NewCertPool()
	authorities.AddCert(node.Certificate())
	for expectedError, config := range map[string]*tls.Config{
		"failed to verify certificate": {RootCAs: x509.NewCertPool()},
		"remote error: tls":            {RootCAs: authorities, Certificates: node.TLS.Certificates},
	} {
		c, err := client.New(client.Options{Endpoints: []string{node.Listener.Addr().String()}, TLS: config})
		require.NoError(t, err)
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for _, err := range c.Watch(ctx, client.WatchOptions{OnInterruption: func(error) {}}) {
			require.ErrorContains(t, err, "watch refused")
			require.ErrorContains(t, err, expectedError)
		}
	}
}
