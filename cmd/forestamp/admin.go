package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// clusterStatusTimeout exceeds the time for which a node waits for its peers' status.
const clusterStatusTimeout = 6 * time.Second

// clusterIDTimeout is how long a command waits for each of several endpoints to name its cluster.
const clusterIDTimeout = time.Second

// callAdmin runs call with a connection to the admin service at endpoint.
func (f *connectFlags) callAdmin(endpoint string, call func(*admin.Client) error) error {
	tlsConfig, err := f.loadTLSConfig()
	if err != nil {
		return err
	}
	client, err := admin.Dial(endpoint, tlsConfig)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := call(client); err != nil {
		return fmt.Errorf("endpoint %s: %s", endpoint, status.Convert(err).Message())
	}
	return nil
}

var errNoEndpointAnswers = errors.New(`check --endpoint and the TLS flags, or start a local cluster with "forestamp dev"`)

// getClusterStatus returns the status from the first endpoint that answers, if possible not one of a removed group.
func (f *connectFlags) getClusterStatus(ctx context.Context) (cluster *adminv1.ClusterStatus, err error) {
	var failures []error
	var removedStatus *adminv1.ClusterStatus
	for _, endpoint := range f.endpoints {
		err := f.callAdmin(endpoint, func(client *admin.Client) (err error) {
			admin.WaitForLookup(ctx, endpoint)
			ctx, cancel := context.WithTimeout(ctx, clusterStatusTimeout)
			defer cancel()
			cluster, err = client.GetClusterStatus(ctx, &adminv1.GetClusterStatusRequest{})
			return err
		})
		if err != nil {
			failures = append(failures, err)
		} else if admin.IsReporterRemoved(cluster) {
			removedStatus = cluster
		} else {
			return cluster, f.checkEndpointClusters(ctx, endpoint, cluster.ClusterId)
		}
	}
	if removedStatus != nil {
		return removedStatus, nil
	}
	return nil, errors.Join(append(failures, errNoEndpointAnswers)...)
}

// checkEndpointClusters returns an error if an endpoint answers from another cluster than clusterID, that of reporter.
func (f *connectFlags) checkEndpointClusters(ctx context.Context, reporter, clusterID string) error {
	var checks errgroup.Group
	for _, endpoint := range f.endpoints {
		if endpoint == reporter || clusterID == "" {
			continue
		}
		checks.Go(func() error {
			admin.WaitForLookup(ctx, endpoint)
			ctx, cancel := context.WithTimeout(ctx, clusterIDTimeout)
			defer cancel()
			var node *adminv1.NodeStatus
			_ = f.callAdmin(endpoint, func(client *admin.Client) (err error) { // A node may be down.
				node, err = client.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{})
				return err
			})
			if id := node.GetClusterId(); id != "" && id != clusterID {
				return fmt.Errorf("endpoint %s is in cluster %s, but %s is in cluster %s; correct --endpoint", reporter, clusterID, endpoint, id)
			}
			return nil
		})
	}
	return checks.Wait()
}

// dialMembers returns a client of the admin services of members.
func (f *connectFlags) dialMembers(clusterID string, members []*adminv1.Member) (*admin.ClusterClient, error) {
	tlsConfig, err := f.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	return admin.DialCluster(clusterID, members, tlsConfig)
}

// dialNode returns a client of the one node that has name.
func (f *connectFlags) dialNode(ctx context.Context, name string) (*admin.ClusterClient, error) {
	cluster, err := f.getClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	member, err := admin.FindMember(cluster, name)
	if err != nil {
		return nil, err
	}
	return f.dialMembers(cluster.ClusterId, []*adminv1.Member{member})
}

func formatCount[T int | int64](count T, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

func describeLayout(layout topology.Layout) string {
	return formatCount(layout.RegionCount, "region") + ", " + formatCount(layout.CountActiveGroups(), "group") + ", " + formatCount(layout.ShardCount, "shard")
}
