package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// scriptedTopologyNode reports first until a call has returned it, and then last.
type scriptedTopologyNode struct {
	adminv1.UnimplementedTopologyServer
	first, last *adminv1.TopologyStatus
	isStarted   atomic.Bool
}

func (n *scriptedTopologyNode) GetTopologyStatus(context.Context, *adminv1.GetTopologyStatusRequest) (*adminv1.TopologyStatus, error) {
	if n.isStarted.Load() {
		return n.last, nil
	}
	return n.first, nil
}

func (n *scriptedTopologyNode) PlanTopology(context.Context, *adminv1.PlanTopologyRequest) (*adminv1.TopologyPlan, error) {
	return new(adminv1.TopologyPlan), nil
}

func (n *scriptedTopologyNode) ApplyTopology(context.Context, *adminv1.ApplyTopologyRequest) (*adminv1.TopologyStatus, error) {
	n.isStarted.Store(true)
	return n.first, nil
}

func (n *scriptedTopologyNode) ResumeTopology(ctx context.Context, _ *adminv1.ResumeTopologyRequest) (*adminv1.TopologyStatus, error) {
	return n.ApplyTopology(ctx, nil)
}

func newTopologyStatus(change *clusterv1.TopologyChange, phases ...clusterv1.Group_Phase) *adminv1.TopologyStatus {
	status := &adminv1.TopologyStatus{Change: change}
	for _, phase := range phases {
		status.Groups = append(status.Groups, &adminv1.GroupStatus{Phase: phase})
	}
	return status
}

func TestWaitSucceedsOnlyIfItsOwnChangeIsComplete(t *testing.T) {
	const active, removed, complete = clusterv1.Group_ACTIVE, clusterv1.Group_REMOVED, clusterv1.TopologyChange_COMPLETE
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(path, []byte(`regions = ["us"]
[[node]]
name = "us-0"
region = "us"
group = 0
peer_address = "127.0.0.1:7500"
client_address = "127.0.0.1:7400"
http_address = "127.0.0.1:7600"
`), 0o600))
	newRemoval := func(phase clusterv1.TopologyChange_Phase) *clusterv1.TopologyChange {
		return &clusterv1.TopologyChange{Phase: phase, RemovedGroups: []uint32{1}}
	}
	for _, test := range []struct {
		name          string
		last          *adminv1.TopologyStatus
		expectedError string
	}{
		{"complete", newTopologyStatus(newRemoval(complete), active, removed), ""},
		{"canceled", newTopologyStatus(newRemoval(clusterv1.TopologyChange_CANCELED), active, active), "the change was canceled"},
		{"addition", newTopologyStatus(&clusterv1.TopologyChange{Phase: complete, AddedGroups: []uint32{2}}, active, active, active), "another change has followed"},
		{"removal after an addition", newTopologyStatus(newRemoval(complete), active, removed, active), "another change has followed"},
	} {
		for _, arguments := range [][]string{{"apply", path}, {"resume"}} {
			t.Run(test.name+"/"+arguments[0], func(t *testing.T) {
				t.Parallel()
				listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
				require.NoError(t, err)
				server := grpc.NewServer()
				first := newTopologyStatus(newRemoval(clusterv1.TopologyChange_RUNNING), active, clusterv1.Group_DRAINING)
				adminv1.RegisterTopologyServer(server, &scriptedTopologyNode{first: first, last: test.last})
				go func() { _ = server.Serve(listener) }() // The command reports any failure.
				defer server.Stop()
				output, exitCode := runDataCommand(t, "", slices.Concat([]string{"topology"}, arguments, []string{"--wait", "--endpoint", listener.Addr().String()})...)
				require.Equal(t, test.expectedError == "", exitCode == 0, output)
				require.Contains(t, output, test.expectedError)
			})
		}
	}
}
