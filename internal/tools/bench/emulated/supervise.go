package emulated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/events"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

const (
	// maxProfiledNodeCount is the number of servers that write profiles.
	maxProfiledNodeCount = 3
	// profileLead keeps the cost of starting the profilers out of the measured load.
	profileLead   = time.Second
	statusTimeout = 2 * time.Second
)

func (c *cluster) Supervise(ctx context.Context, start time.Time, loadEnded <-chan struct{}, measurements *report.Measurements) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return events.Run(ctx, c.Scenario, start, loadEnded, c.injector) })
	if c.ProfileDirectory != "" {
		group.Go(func() error { return c.writeProfiles(ctx, start, loadEnded) })
	}
	var initialCounters []map[string]uint64
	group.Go(func() error {
		if err := load.SleepUntil(ctx, start); err != nil {
			return err
		}
		initialCPUTime, initialHostTime := c.getUsage().CPUTime, getHostCPUTime()
		initialCounters = c.getCounters(ctx)
		_ = load.SleepUntil(ctx, start.Add(c.Scenario.Duration.ToDuration())) // An aborted run reports its usage so far.
		measurements.ServerCPUTime += c.getUsage().CPUTime - initialCPUTime
		measurements.HostCPUTime += getHostCPUTime() - initialHostTime
		return nil
	})
	err := group.Wait()
	measurements.ServerPeakRSSBytes = max(measurements.ServerPeakRSSBytes, c.getUsage().PeakRSSBytes)
	for node, counters := range c.getCounters(context.WithoutCancel(ctx)) { // The group has canceled ctx.
		for name, count := range counters {
			// The counters of a restarted process begin at 0, and its predecessor's are lost.
			if node < len(initialCounters) && !c.injector.nodes[node].wasKilled {
				count -= initialCounters[node][name]
			}
			measurements.ServerCounters[name] += count
		}
	}
	return err
}

// getCounters returns the counters of each node, or nil for one that does not answer.
func (c *cluster) getCounters(ctx context.Context) []map[string]uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses, _ := c.admin.GetStatuses(ctx) // Events stop some nodes.
	counters := make([]map[string]uint64, len(statuses))
	for node, status := range statuses {
		counters[node] = status.GetCounters()
	}
	return counters
}

// getUsage returns the CPU time of all servers and the peak RSS of the largest.
func (c *cluster) getUsage() (total localcluster.Usage) {
	for _, node := range c.processes.GetNodes() {
		usage := node.GetUsage()
		total.CPUTime += usage.CPUTime
		total.PeakRSSBytes = max(total.PeakRSSBytes, usage.PeakRSSBytes)
	}
	return total
}

// getHostCPUTime returns the busy time of all cores since boot, or 0 on a system without /proc.
func getHostCPUTime() time.Duration {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := files.Stat() // It is zero after an error.
	cpu := stat.CPUTotal
	return scenario.Seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal).ToDuration()
}

// writeProfiles profiles this process and servers of different regions and groups during the load.
func (c *cluster) writeProfiles(ctx context.Context, start time.Time, loadEnded <-chan struct{}) error {
	if err := load.SleepUntil(ctx, start.Add(-profileLead)); err != nil {
		return err
	}
	directory, err := filepath.Abs(c.ProfileDirectory)
	if err != nil {
		return err
	}
	getPath := func(name, kind string) string {
		return bench.GetRunPath(filepath.Join(directory, fmt.Sprintf("%s.%s.pprof", name, kind)), c.Scenario, c.seed)
	}
	layout := c.processes.GetLayout()
	var nodes []*localcluster.Node
	for index := range min(maxProfiledNodeCount, layout.RegionCount) {
		node := c.processes.GetNode(layout.GetNode(2*index%layout.RegionCount, index%layout.GroupCount))
		if err := node.StartCPUProfile(getPath(node.GetName(), "cpu")); err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	err = bench.WriteFile(getPath("generator", "cpu"), func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		<-loadEnded
		pprof.StopCPUProfile()
		return nil
	})
	for _, node := range nodes {
		if err := errors.Join(node.StopCPUProfile(), node.WriteHeapProfile(getPath(node.GetName(), "heap"))); err != nil {
			c.Progress.Printf("no profile of %s, which an event may have terminated: %v", node.GetName(), err)
			_ = os.Remove(getPath(node.GetName(), "cpu")) // It is incomplete.
		}
	}
	return err
}
