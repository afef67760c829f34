// Package etcdpeer provides the cluster of a scenario as one etcd member per
// region, behind TCP proxies with the delay emulation that Forestamp's
// processes use, so that both stores can run the same trades.
package etcdpeer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/events"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/emulation"
)

const (
	startTimeout = time.Minute
	// bulkTimeout is long, because a bulk write that times out cannot be retried safely.
	bulkTimeout = time.Minute
)

// Launcher starts the etcd clusters of one scenario. It ignores clock error,
// since etcd's reads and writes do not depend on clocks.
type Launcher struct {
	Scenario *scenario.Scenario
	// Binary is the etcd executable.
	Binary   string
	Progress *bench.Progress
}

// Validate returns an error if the scenario has a setting that etcd cannot be given.
func (l *Launcher) Validate() error {
	supported := []string{scenario.EventPause, scenario.EventClientPause, scenario.EventSetRTT, scenario.EventSetLoss, scenario.EventClockStep, scenario.EventSetDrift}
	for index, event := range l.Scenario.Events {
		if !slices.Contains(supported, event.Kind) {
			return fmt.Errorf("event[%d].kind is %q, but the comparison with etcd supports only %v", index, event.Kind, supported)
		}
	}
	if l.Scenario.Cluster.MemoryLimitMiB != 0 {
		return errors.New("the comparison with etcd does not support cluster.memory_limit_mib")
	}
	return nil
}

// cluster implements bench.Cluster and events.Injector.
type cluster struct {
	*Launcher
	members  []*member // By region.
	closed   chan struct{}
	cleanups []func() error

	mutex       sync.Mutex // Serializes events.
	environment *events.Environment
	settings    emulation.Settings
}

// StartCluster is a bench.LocalOptions.StartCluster.
func (l *Launcher) StartCluster(ctx context.Context, seed uint64, reportExit func(error)) (_ bench.Cluster, err error) {
	c := &cluster{Launcher: l, closed: make(chan struct{}), environment: events.NewEnvironment(l.Scenario)}
	c.settings = emulation.Settings{Seed: seed, Network: c.environment.GetNetwork()}
	directory, err := os.MkdirTemp("", "forestamp-etcd-")
	if err != nil {
		return nil, err
	}
	c.cleanups = append(c.cleanups, func() error { return os.RemoveAll(directory) })
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Close())
		}
	}()
	var farthestRTTs []time.Duration
	for region := range l.Scenario.GetRegionCount() {
		farthestRTTs = append(farthestRTTs, slices.Max(l.Scenario.Network.RTT[region]).ToDuration())
		if err := c.addMember(); err != nil {
			return nil, err
		}
	}
	for region, m := range c.members {
		go c.serveProxy(region)
		if err := c.startMember(m, directory, slices.Max(farthestRTTs), reportExit); err != nil {
			return nil, err
		}
	}
	return c, c.moveLeader(ctx, slices.Index(farthestRTTs, slices.Min(farthestRTTs)))
}

// moveLeader makes the member of region the leader. The most central region is
// etcd's best case.
func (c *cluster) moveLeader(ctx context.Context, region int) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		status, err := pb.NewMaintenanceClient(c.members[region].connection).Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return fmt.Errorf("make etcd member %s the leader: %w", c.members[region].name, err)
		}
		if status.Leader == status.Header.MemberId {
			c.Progress.Printf("etcd %s has its leader in region %d", status.Version, region)
			return nil
		}
		for _, m := range c.members { // All but the leader refuse.
			_, _ = pb.NewMaintenanceClient(m.connection).MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: status.Header.MemberId})
		}
		if err := load.SleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return err
		}
	}
}

func (c *cluster) GetCommitters() (measured, bulk []load.Committer) {
	settings := c.Scenario.Client
	for _, m := range c.members {
		store := pb.NewKVClient(m.connection)
		measured = append(measured, &committer{store: store, timeout: settings.Timeout.ToDuration() * time.Duration(settings.MaxAttempts)})
		bulk = append(bulk, &committer{store: store, timeout: bulkTimeout})
	}
	return measured, bulk
}

func (c *cluster) PrepareLoad(context.Context) error { return nil }

func (c *cluster) Supervise(ctx context.Context, start time.Time, loadEnded <-chan struct{}, _ *report.Measurements) error {
	return events.Run(ctx, c.Scenario, start, loadEnded, c)
}

func (c *cluster) GetEndpointGroups() map[string]int { return nil }

func (c *cluster) PrepareEvent(*scenario.Occurrence) error { return nil }

func (c *cluster) StartEvent(occurrence *scenario.Occurrence) error {
	return c.setActive(occurrence, true)
}

func (c *cluster) RevertEvent(occurrence *scenario.Occurrence) error {
	return c.setActive(occurrence, false)
}

// setActive applies a pause of any node of a region to that region's member.
func (c *cluster) setActive(occurrence *scenario.Occurrence, active bool) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if occurrence.Event.Link != nil {
		c.environment.SetActive(&c.settings, occurrence, active)
		for _, m := range c.members {
			err = errors.Join(err, m.emulator.Update(c.settings))
		}
	}
	if occurrence.Event.Kind != scenario.EventPause {
		return err
	}
	for _, node := range occurrence.Nodes {
		m := c.members[c.Scenario.GetLayout().GetRegion(node)]
		if active {
			m.pauseCount++
			err = errors.Join(err, m.sendSignal(syscall.SIGSTOP))
		} else if m.pauseCount--; m.pauseCount == 0 {
			err = errors.Join(err, m.sendSignal(syscall.SIGCONT))
		}
	}
	return err
}

func (c *cluster) CompareReplicas(_ context.Context, findings *audit.Findings) {
	findings.SetLimitation(audit.EqualReplicas, "not checked for etcd")
}

func (c *cluster) Close() (err error) {
	close(c.closed)
	for _, cleanup := range slices.Backward(c.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}
