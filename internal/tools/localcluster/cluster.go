// Package localcluster runs a cluster of real server processes on loopback and
// injects faults into them. It serves `forestamp dev`, `forestamp bench` and tests.
package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// MaxNodeCount bounds the number of processes of a Cluster.
	MaxNodeCount = 200
	// startTimeout bounds the time from the start of the processes until they are healthy.
	startTimeout = 2 * time.Minute
)

// Options describes a Cluster.
type Options struct {
	RegionCount, GroupCount int
	// SpareGroupCount further groups have a cluster file of their own, for ApplyTopology. Start does not start their Nodes.
	SpareGroupCount int
	// RegionNames defaults to r0, r1, and so on.
	RegionNames []string
	// Binary is the forestamp executable. The default is this process's.
	Binary string
	// Directory receives the cluster file, the data and the logs, and must not
	// hold an earlier cluster. The default is a temporary directory that Close removes.
	Directory string
	// BasePort, if not 0, gives node i the client port BasePort+i and the HTTP port
	// BasePort+MaxNodeCount+i. All other ports are chosen among the free ones.
	BasePort  int
	Emulation emulation.Settings
	// DiskFaults holds unsynced writes in process memory, so that Node.Crash
	// discards them, and enables the disk faults of Node.
	DiskFaults bool
	// OmitsHostSyncs keeps syncs from the host's disk, which all replicas and
	// concurrent tests share. A crash loses the same writes. A benchmark must not set it.
	OmitsHostSyncs bool
	// DiskMiB, if not 0, gives each data directory an emulated disk of that size.
	DiskMiB int
	// MemoryLimitMiB, if not 0, limits each process, its page cache included.
	MemoryLimitMiB int
	// TLS enables mutual TLS on all addresses; see GetClientTLSConfig.
	TLS bool
	// Configure, if set, edits the cluster file before it is written.
	Configure func(*config.Cluster)
	// SkipInit leaves the nodes running with empty data directories.
	SkipInit bool
}

// Cluster is a set of server processes. It and its Nodes are safe for concurrent use.
type Cluster struct {
	options     Options
	layout      topology.Layout
	nodes       []*Node
	clientTLS   *tls.Config
	failure     context.Context // Canceled with the first unexpected exit as its cause.
	fail        context.CancelCauseFunc
	lifetime    context.Context // Canceled by Close.
	endLifetime context.CancelFunc
	hasFault    atomic.Bool // See HasFault.

	mutex sync.Mutex
	file  *config.Cluster // Replaced, never modified.
	// described holds every node, those of the spare and the removed groups too. It is replaced, never modified.
	described []config.Node
	settings  emulation.Settings // Replaced, never modified.
	cleanups  []func() error     // Run by Close in reverse order.
}

// Start starts the processes, initializes the cluster and waits until every
// node is healthy. ctx bounds only the start. The caller must Close the Cluster.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	c := &Cluster{options: options, settings: options.Emulation.Clone()}
	c.failure, c.fail = context.WithCancelCause(context.Background())
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Close())
		}
	}()
	if err := c.prepareCluster(); err != nil {
		return nil, err
	}
	if err := callNodes(c.nodes[:c.layout.NodeCount()], (*Node).Restart); err != nil {
		return nil, err
	}
	if options.SkipInit {
		return c, nil
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = c.useAdminClient(ctx, func(ctx context.Context, client *admin.ClusterClient) error {
		// On a slow disk, the syncs of a new data directory take longer than Init waits for a node.
		if err := client.WaitUntilRunning(ctx); err != nil {
			return err
		}
		_, err := client.Init(ctx, c.GetConfig())
		return err
	})
	if err != nil {
		return nil, err
	}
	c.hasFault.Store(false)
	return c, nil
}

// Close kills the processes and releases the ports and temporary files.
func (c *Cluster) Close() error {
	c.endLifetime()
	err := c.callNodes((*Node).closeNode)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := len(c.cleanups) - 1; index >= 0; index-- {
		err = errors.Join(err, c.cleanups[index]())
	}
	c.cleanups = nil
	return err
}

// Failed returns a channel that is closed when a process exits unexpectedly.
func (c *Cluster) Failed() <-chan struct{} { return c.failure.Done() }

// Err describes the first unexpected exit, with the end of that process's log, or is nil.
func (c *Cluster) Err() error { return context.Cause(c.failure) }

// GetLayout returns the layout of init.
func (c *Cluster) GetLayout() topology.Layout { return c.layout }

// GetConfig returns the content of the cluster file, or the target of the last ApplyTopology. It must not be modified.
func (c *Cluster) GetConfig() *config.Cluster {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.file
}

// GetDirectory returns the directory of the cluster file, the data and the logs.
func (c *Cluster) GetDirectory() string { return c.options.Directory }

// GetClusterFile returns the path of the cluster file.
func (c *Cluster) GetClusterFile() string { return filepath.Join(c.options.Directory, "cluster.toml") }

// GetClientTLSConfig returns the configuration of a client with the admin role,
// or nil without Options.TLS.
func (c *Cluster) GetClientTLSConfig() *tls.Config { return c.clientTLS }

// GetEndpoints returns the client addresses of a region, by group.
func (c *Cluster) GetEndpoints(region int) []string { return c.GetConfig().ListEndpoints(region) }

// GetNode returns one node.
func (c *Cluster) GetNode(id topology.NodeID) *Node { return c.nodes[id] }

// GetNodes returns all nodes, indexed by topology.NodeID.
func (c *Cluster) GetNodes() []*Node { return c.nodes }

// UpdateEmulation applies update to the settings and sends them to every process.
// A paused or stopped process receives them when it resumes or restarts.
func (c *Cluster) UpdateEmulation(update func(*emulation.Settings)) error {
	c.mutex.Lock()
	settings := c.settings.Clone()
	update(&settings)
	err := settings.Validate()
	if err == nil {
		c.settings = settings
	}
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	return c.callNodes(func(n *Node) error { return n.updateFaults(func(*Faults) {}) })
}

func (c *Cluster) getSettings() emulation.Settings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.settings
}

// WaitUntilReady waits until every node admits requests and has finished rebuilding.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	err := c.useAdminClient(ctx, func(ctx context.Context, client *admin.ClusterClient) error { return client.WaitUntilHealthy(ctx) })
	if err == nil {
		c.hasFault.Store(false)
	}
	return err
}

// HasFault reports whether a fault was injected or a process started since Start or WaitUntilReady last found every node healthy.
func (c *Cluster) HasFault() bool { return c.hasFault.Load() }

func (c *Cluster) recordFault() { c.hasFault.Store(true) }

// CompareChecksums returns an error unless the replicas of each group have the
// same state at one slot. Every node must be running.
func (c *Cluster) CompareChecksums(ctx context.Context) error {
	return c.useAdminClient(ctx, func(ctx context.Context, client *admin.ClusterClient) error {
		report, err := client.ComputeChecksums(ctx)
		if err != nil {
			return err
		}
		return report.Compare()
	})
}

// GetCounters returns the sums of the protocol counters of the processes that
// are running and not paused.
func (c *Cluster) GetCounters(context.Context) (map[string]uint64, error) {
	totals := map[string]uint64{}
	for _, n := range c.nodes {
		var counters map[string]uint64
		if err := n.callChild("GetCounters", struct{}{}, &counters); err != nil && !errors.Is(err, errNotRunning) {
			return nil, err
		}
		for name, count := range counters {
			totals[name] += count
		}
	}
	return totals, nil
}

// EvictPageCache removes the data files of all nodes from the page cache.
func (c *Cluster) EvictPageCache() error {
	return c.callNodes(func(n *Node) error { return evictDirectory(n.GetDataDirectory()) })
}

// useAdminClient runs use until it returns or a process exits unexpectedly.
func (c *Cluster) useAdminClient(ctx context.Context, use func(context.Context, *admin.ClusterClient) error) error {
	client, err := admin.DialCluster("", admin.ListMembers(c.GetConfig()), c.clientTLS)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.failure, cancel)()
	if err = use(ctx, client); c.Err() != nil {
		return c.Err()
	}
	return err
}

// callNodes runs call for all nodes concurrently and joins the errors.
func (c *Cluster) callNodes(call func(*Node) error) error { return callNodes(c.nodes, call) }

func callNodes(nodes []*Node, call func(*Node) error) error {
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for id, n := range nodes {
		group.Go(func() { failures[id] = call(n) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// availableCoreCount is read at start, because a load generator in this process
// lowers GOMAXPROCS later. Unlike runtime.NumCPU, it respects a container's limit.
var availableCoreCount = runtime.GOMAXPROCS(0)

// listChildEnvironment returns the environment of a process. Unless GOMAXPROCS
// is set, a process gets about twice its share of the cores: with all of them,
// the idle threads of every process would spin and collect garbage everywhere.
func (c *Cluster) listChildEnvironment() []string {
	processorCount := min(max(2*availableCoreCount/len(c.nodes), 2), availableCoreCount)
	return append([]string{fmt.Sprintf("GOMAXPROCS=%d", processorCount)}, os.Environ()...)
}
