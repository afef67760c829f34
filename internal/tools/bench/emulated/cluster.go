// Package emulated provides the cluster of a scenario as Forestamp processes on
// this host, with emulated delay and clock error.
package emulated

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/emulation"
	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/events"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

// The replicas get minCatchUpTimeout, plus the time to transfer the data at
// minCatchUpRate bytes per second, to become healthy and compute their checksums.
const (
	minCatchUpTimeout = time.Minute
	minCatchUpRate    = 10 << 20
)

// Launcher starts the clusters of one scenario.
type Launcher struct {
	Scenario *scenario.Scenario
	// Binary is the forestamp executable; "" selects this process's.
	Binary string
	// DataDirectory, if not empty, receives a subdirectory with the data and logs
	// of each run, which is kept.
	DataDirectory string
	// ProfileDirectory, if not empty, receives profiles of the measured load.
	ProfileDirectory string
	TLS              bool
	Progress         *bench.Progress
}

// cluster implements bench.Cluster.
type cluster struct {
	*Launcher
	seed        uint64
	processes   *localcluster.Cluster
	connections *bench.Connections
	admin       *admin.ClusterClient
	injector    *injector
	// destroyed is indexed by node and set for those that a permanent event destroys.
	destroyed []bool
	// stopWatching ends the goroutine that reports an unexpected exit, and waits for it.
	stopWatching func()
}

// StartCluster is a bench.LocalOptions.StartCluster.
func (l *Launcher) StartCluster(ctx context.Context, seed uint64, reportExit func(error)) (_ bench.Cluster, err error) {
	layout, environment := l.Scenario.GetLayout(), events.NewEnvironment(l.Scenario)
	c := &cluster{Launcher: l, seed: seed, destroyed: make([]bool, layout.NodeCount())}
	options := localcluster.Options{
		RegionCount: layout.RegionCount, GroupCount: layout.GroupCount, Binary: l.Binary, TLS: l.TLS,
		Emulation: environment.GetInitialSettings(seed), MemoryLimitMiB: l.Scenario.Cluster.MemoryLimitMiB,
	}
	for _, occurrence := range l.Scenario.GetOccurrences() {
		kind := occurrence.Event.Kind
		options.DiskFaults = options.DiskFaults || kind == scenario.EventCrash || kind == scenario.EventDiskStall
		for _, node := range occurrence.Nodes {
			c.destroyed[node] = c.destroyed[node] || kind == scenario.EventDestroy && occurrence.End == scenario.Never
		}
	}
	if l.DataDirectory != "" {
		if options.Directory, err = os.MkdirTemp(l.DataDirectory, fmt.Sprint("seed-", seed, "-")); err != nil {
			return nil, err
		}
		l.Progress.Printf("data and logs are kept in %s", options.Directory)
	}
	if c.processes, err = localcluster.Start(ctx, options); err != nil {
		return nil, err
	}
	if c.admin, err = admin.DialCluster(admin.ListMembers(c.processes.GetConfig()), c.processes.GetClientTLSConfig()); err != nil {
		return nil, errors.Join(err, c.processes.Close())
	}
	if c.connections, err = c.connectClients(ctx); err != nil {
		c.admin.Close()
		return nil, errors.Join(err, c.processes.Close())
	}
	c.injector = newInjector(c.processes, environment, l.Progress)
	c.watchProcesses(reportExit)
	return c, nil
}

func (c *cluster) connectClients(ctx context.Context) (*bench.Connections, error) {
	var options []client.Options
	var regions []int
	for region, offset := range c.Scenario.Clock.ClientOffset {
		regions = append(regions, region)
		options = append(options, client.Options{
			Endpoints: c.processes.GetEndpoints(region), TLS: c.processes.GetClientTLSConfig(),
			Dialer: emulation.NewDialer(c.Scenario.Network.LocalRTT.ToDuration()),
			Clock:  func() time.Time { return time.Now().Add(offset.ToDuration()) },
		})
	}
	return bench.Connect(ctx, c.Scenario.Client, options, regions)
}

func (c *cluster) watchProcesses(reportExit func(error)) {
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		select {
		case <-c.processes.Failed():
		case <-stop:
		}
		if err := c.processes.Err(); err != nil {
			reportExit(err)
		}
	}()
	c.stopWatching = func() {
		close(stop)
		<-stopped
	}
}

func (c *cluster) GetCommitters() (measured, bulk []load.Committer) {
	layout := c.processes.GetLayout()
	for region, committer := range c.connections.Bulk {
		for group := range layout.GroupCount {
			if !c.destroyed[layout.GetNode(region, group)] {
				bulk = append(bulk, committer)
				break
			}
		}
	}
	return c.connections.Measured, append(bulk, c.connections.Bulk...)
}

func (c *cluster) PrepareLoad(ctx context.Context) error {
	c.getCounters(ctx) // Opens the admin connections, whose handshakes must not fall on time 0.
	if c.Scenario.Cluster.MemoryLimitMiB > 0 {
		if err := c.processes.EvictPageCache(); err != nil {
			return err
		}
	}
	return c.processes.UpdateEmulation(func(settings *emulation.Settings) { c.injector.environment.StartDrift(settings, time.Now()) })
}

func (c *cluster) CompareReplicas(ctx context.Context, findings *audit.Findings) {
	if err := c.compareChecksums(ctx); err != nil {
		findings.AddViolation(audit.EqualReplicas, "%v", err)
	}
}

// compareChecksums compares the replicas that were not destroyed, once they have caught up.
func (c *cluster) compareChecksums(ctx context.Context) error {
	data := &c.Scenario.Data
	byteCount := float64(data.ItemCount) * slices.MaxFunc(data.ItemValueBytes, func(a, b []float64) int { return int(a[0] - b[0]) })[0]
	ctx, cancel := context.WithTimeout(ctx, minCatchUpTimeout+scenario.Seconds(min(byteCount/minCatchUpRate, 86400)).ToDuration())
	defer cancel()
	all := admin.ListMembers(c.processes.GetConfig())
	members := all[:0]
	for node, member := range all {
		if !c.destroyed[node] {
			members = append(members, member)
		}
	}
	nodes, err := admin.DialCluster(members, c.processes.GetClientTLSConfig())
	if err != nil {
		return err
	}
	defer nodes.Close()
	if err := nodes.WaitUntilHealthy(ctx); err != nil {
		return fmt.Errorf("a replica did not catch up: %w", err)
	}
	checksums, err := nodes.ComputeChecksums(ctx)
	if err != nil {
		return fmt.Errorf("compute checksums: %w", err)
	}
	return checksums.Compare()
}

func (c *cluster) Close() error {
	c.stopWatching()
	c.connections.Close()
	c.admin.Close()
	return c.processes.Close()
}
