package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// topologyCallTimeout bounds a call to one node, which may be paused.
const topologyCallTimeout = 15 * time.Second

func (c *Cluster) getSpareFile() string { return filepath.Join(c.options.Directory, "spare.toml") }

// getDescription returns the current addresses of a node, whether or not its group is in the cluster.
func (c *Cluster) getDescription(id topology.NodeID) config.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if int(id) < len(c.file.Nodes) && c.file.Nodes[id].Name != "" {
		return c.file.Nodes[id]
	}
	return c.described[id]
}

// NewTarget returns a cluster file with exactly groups, which may include the spare and the removed ones.
func (c *Cluster) NewTarget(groups ...int) *config.Cluster {
	target := *c.GetConfig()
	target.Nodes = nil
	for id := range topology.NodeID(len(c.nodes)) {
		if slices.Contains(groups, c.layout.GetGroup(id)) {
			target.Nodes = append(target.Nodes, c.getDescription(id))
		}
	}
	return &target
}

// AdoptTarget writes target to a new file, whose path it returns, and makes it the result of GetConfig.
// The nodes keep their cluster files.
func (c *Cluster) AdoptTarget(target *config.Cluster) (path string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, err := os.CreateTemp(c.options.Directory, "target-*.toml")
	if err != nil {
		return "", err
	}
	if err := errors.Join(file.Close(), target.Save(file.Name())); err != nil {
		return "", err
	}
	loaded, err := config.Load(file.Name())
	if err == nil {
		c.file = loaded
	}
	return file.Name(), err
}

// ApplyTopology is `forestamp topology apply --wait` for the target with exactly groups.
func (c *Cluster) ApplyTopology(ctx context.Context, groups ...int) error {
	path, err := c.AdoptTarget(c.NewTarget(groups...))
	if err != nil {
		return err
	}
	document, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	status, err := c.callTopology(ctx, func(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
		return client.ApplyClusterFile(ctx, document, 0, c.clientTLS)
	})
	if err != nil || !admin.IsChangeUnfinished(status) {
		return err
	}
	for admin.IsChangeUnfinished(status) && host.SleepContext(ctx, 2*host.PollInterval) {
		if latest, err := c.GetTopologyStatus(ctx); err == nil {
			status = latest
		}
	}
	if status.Change.Phase != clusterv1.TopologyChange_COMPLETE {
		return fmt.Errorf("the target is not reached. %s", status.Summary)
	}
	return nil
}

// GetTopologyStatus is `forestamp topology status`.
func (c *Cluster) GetTopologyStatus(ctx context.Context) (*adminv1.TopologyStatus, error) {
	return c.callTopology(ctx, func(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
		return client.GetTopologyStatus(ctx, &adminv1.GetTopologyStatusRequest{})
	})
}

// callTopology tries the nodes of group 0 in turn.
func (c *Cluster) callTopology(ctx context.Context, call func(context.Context, *admin.Client) (*adminv1.TopologyStatus, error)) (*adminv1.TopologyStatus, error) {
	var failures []error
	for _, n := range c.GetConfig().Nodes[:c.layout.RegionCount] {
		client, err := admin.Dial(n.ClientAddress, c.clientTLS)
		if err != nil {
			return nil, err
		}
		callContext, cancel := context.WithTimeout(ctx, topologyCallTimeout)
		status, err := call(callContext, client)
		cancel()
		if client.Close(); err == nil {
			return status, nil
		}
		failures = append(failures, fmt.Errorf("node %s: %w", n.Name, err))
	}
	return nil, errors.Join(failures...)
}

// MoveToNewMachine gives a stopped node an empty data directory and new addresses, in GetConfig only. The node
// then needs SetClusterFile, and the others `forestamp topology apply`.
func (c *Cluster) MoveToNewMachine(id topology.NodeID) error {
	c.mutex.Lock()
	file := *c.file
	file.Nodes = slices.Clone(file.Nodes)
	err := c.reserveAddresses(&file.Nodes[id], 0, 0)
	c.file = &file
	c.mutex.Unlock()
	return errors.Join(err, c.nodes[id].Destroy())
}

// SetClusterFile selects the cluster file of the node's next processes.
func (n *Node) SetClusterFile(path string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.clusterFile = path
}
