package admin

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// startEmptyServer returns the address of a gRPC server that answers every call with codes.Unimplemented.
func startEmptyServer(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func dialOneNode(t *testing.T, address string) *ClusterClient {
	cluster, err := DialCluster("", []*adminv1.Member{{Name: "eu-0", ClientAddress: address}}, nil)
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

func TestNodeIsReachedOnceItsNameResolves(t *testing.T) {
	correct := mocknetwork.Answer{IPs: []string{"127.0.0.1"}}
	for name, firstAnswer := range map[string]mocknetwork.Answer{
		"absent": {}, "moved": {IPs: []string{"127.0.0.2"}}, "slow": {IPs: correct.IPs, Delay: connectTimeout + 100*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host := mocknetwork.AddHost(firstAnswer)
			time.AfterFunc(time.Second, func() { host.SetAnswer(correct) })
			_, err := dialOneNode(t, host.ReplaceHost(startEmptyServer(t))).GetStatuses(t.Context())
			require.ErrorContains(t, err, "runs another release")
		})
	}
}

func TestUnimplementedMethodIsReportedAsReleaseMismatch(t *testing.T) {
	_, err := dialOneNode(t, startEmptyServer(t)).ChooseExportSlot(t.Context())
	require.ErrorContains(t, err, "node eu-0")
	require.ErrorContains(t, err, "runs another release")
}

// expiredContext has passed its deadline, but the timer that ends it has not yet run.
type expiredContext struct{ context.Context }

func (expiredContext) Deadline() (time.Time, bool) { return time.Unix(0, 0), true }

// timingOutNode answers one call, fails the later ones as gRPC does after a deadline, and calls endContext in the third.
type timingOutNode struct {
	adminv1.AdminClient
	callCount  int
	endContext func()
}

func (n *timingOutNode) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest, ...grpc.CallOption) (*adminv1.NodeStatus, error) {
	if n.callCount++; n.callCount == 1 {
		return &adminv1.NodeStatus{}, nil
	} else if n.callCount == 3 {
		n.endContext()
	}
	return nil, status.FromContextError(context.DeadlineExceeded).Err()
}

func TestWaitReportsTheLastStateIfACallSeesTheDeadlineBeforeItsContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster := &ClusterClient{members: []*adminv1.Member{{Name: "eu-0"}}, clients: []*Client{{AdminClient: &timingOutNode{endContext: cancel}}}}
	require.ErrorContains(t, cluster.WaitUntilHealthy(expiredContext{ctx}), "state is uninitialized")
}
