// Package emulated provides the cluster of a scenario as Forestamp processes on
// this host, with emulated delay and clock error.
package emulated

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/events"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// Launcher starts the clusters of one scenario.
type Launcher struct {
	Scenario *scenario.Scenario
	// Binary is the forestamp executable; "" selects this process's.
	Binary string
	// DataDirectory, if not empty, receives a subdirectory with the data and logs
	// of each run, which is kept.
	DataDirectory string
	// ReusesData gives all runs with the same initial data one subdirectory of DataDirectory.
	ReusesData bool
	Profile    bench.ProfileOptions
	TLS        bool
	Progress   *bench.Progress
}

// cluster implements bench.Cluster.
type cluster struct {
	*Launcher
	processes   *localcluster.Cluster
	connections *bench.Connections
	servers     *monitor.Monitor
	profiler    *bench.Profiler
	injector    *injector
	// stopWatching ends the goroutine that reports an unexpected exit, and waits for it.
	stopWatching func()
}

// StartCluster is a bench.LocalOptions.StartCluster.
func (l *Launcher) StartCluster(ctx context.Context, seed uint64, reportExit func(error)) (_ bench.Cluster, err error) {
	layout, environment := l.Scenario.GetLayout(), events.NewEnvironment(l.Scenario)
	c := &cluster{Launcher: l}
	options := localcluster.Options{
		RegionCount: layout.RegionCount, GroupCount: layout.GroupCount, SpareGroupCount: l.Scenario.GetFinalLayout().GroupCount - layout.GroupCount,
		Binary: l.Binary, TLS: l.TLS,
		Emulation: environment.GetInitialSettings(seed), MemoryLimitMiB: l.Scenario.Cluster.MemoryLimitMiB,
	}
	for _, occurrence := range l.Scenario.GetOccurrences() {
		kind := occurrence.Event.Kind
		options.DiskFaults = options.DiskFaults || kind == scenario.EventCrash || kind == scenario.EventDiskStall
	}
	if l.DataDirectory != "" {
		if err := l.chooseDirectory(&options, seed); err != nil {
			return nil, err
		}
		l.Progress.Printf("data and logs are kept in %s", options.Directory)
	}
	if c.processes, err = localcluster.Start(ctx, options); err != nil {
		return nil, err
	}
	if options.SkipInit {
		if err := c.processes.WaitUntilReady(ctx); err != nil {
			return nil, errors.Join(err, c.processes.Close())
		}
	}
	if c.servers, err = monitor.New(l.Scenario, c.describeAllNodes(), c.processes.GetClientTLSConfig()); err != nil {
		return nil, errors.Join(err, c.processes.Close())
	}
	if c.profiler, err = bench.NewProfiler(l.Profile, l.Scenario, seed, c.servers); err == nil {
		c.connections, err = c.connectClients(ctx)
	}
	if err != nil {
		c.servers.Close()
		return nil, errors.Join(err, c.processes.Close())
	}
	c.injector = newInjector(c.processes, environment, l.Progress)
	c.watchProcesses(reportExit)
	return c, nil
}

// chooseDirectory sets options.Directory, and options.SkipInit if that holds the data of an earlier run.
func (l *Launcher) chooseDirectory(options *localcluster.Options, seed uint64) (err error) {
	prefix := fmt.Sprint("seed-", seed, "-")
	if !l.ReusesData {
		options.Directory, err = os.MkdirTemp(l.DataDirectory, prefix)
		return err
	}
	if slices.ContainsFunc(l.Scenario.Events, func(event scenario.Event) bool { return event.IsTopologyChange() }) {
		return errors.New("a scenario that adds or removes a group cannot reuse its data")
	}
	namespace, err := workload.GetReusableNamespace(l.Scenario, seed, l.Scenario.GetLayout())
	if err != nil {
		return err
	}
	options.Directory = filepath.Join(l.DataDirectory, prefix+namespace+"reused")
	options.SkipInit, err = localcluster.RemoveConfiguration(options.Directory)
	return err
}

func (c *cluster) connectClients(ctx context.Context) (*bench.Connections, error) {
	var options []client.Options
	var regions []int
	for region, offset := range c.Scenario.Clock.ClientOffset {
		regions = append(regions, region)
		options = append(options, client.Options{
			Endpoints: c.processes.GetEndpoints(region), TLS: c.processes.GetClientTLSConfig(),
			Dialer: c.newDialer(region),
			Clock:  func() time.Time { return time.Now().Add(offset.ToDuration()) },
		})
	}
	return bench.Connect(ctx, c.Scenario.Client, options, regions)
}

// newDialer returns a dialer that adds the base round trip from region to the region of each address.
func (c *cluster) newDialer(region int) func(context.Context, string) (net.Conn, error) {
	nodes := c.describeAllNodes()
	return func(ctx context.Context, address string) (net.Conn, error) {
		rtt := c.Scenario.Network.LocalRTT
		for other, otherRTT := range c.Scenario.Network.RTT[region] {
			if other != region && slices.Contains(nodes.ListEndpoints(other), address) {
				rtt = otherRTT
			}
		}
		return emulation.NewDialer(rtt.ToDuration())(ctx, address)
	}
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
			if !c.Scenario.IsDestroyed(layout.GetNode(region, group)) {
				bulk = append(bulk, committer)
				break
			}
		}
	}
	return c.connections.Measured, append(bulk, c.connections.Bulk...)
}

func (c *cluster) GetEndpointGroups() map[string]int {
	return monitor.GetEndpointGroups(c.describeAllNodes())
}

func (c *cluster) PrepareLoad(context.Context) error {
	if c.Scenario.Cluster.MemoryLimitMiB > 0 {
		if err := c.processes.EvictPageCache(); err != nil {
			return err
		}
	}
	return c.processes.UpdateEmulation(func(settings *emulation.Settings) { c.injector.environment.StartDrift(settings, time.Now()) })
}

func (c *cluster) CompareReplicas(ctx context.Context, findings *audit.Findings) {
	c.servers.CompareReplicas(ctx, findings)
}

func (c *cluster) Close() error {
	c.stopWatching()
	c.connections.Close()
	c.servers.Close()
	return c.processes.Close()
}
