package distributed

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/history"
)

const (
	// DefaultLostTimeout is a suitable Options.LostTimeout.
	DefaultLostTimeout = 30 * time.Second
	// startDelay lets every generator learn time 0 before the warm-up begins.
	startDelay = 6 * heartbeatInterval
	// checkGCPercent keeps the heap close to the live data of a large history check.
	checkGCPercent = 20
)

// collector is generator 0.
type collector struct {
	*generator
	roster       *roster
	measurements *report.Measurements
}

// RunCollector generates the load of generator 0, collects the results of the
// others, audits them and returns the one report.
func RunCollector(ctx context.Context, description *scenario.Scenario, options Options) (*report.Report, error) {
	g, err := newGenerator(ctx, description, options)
	if err != nil {
		return nil, err
	}
	defer g.close()
	c := &collector{
		generator:    g,
		roster:       &roster{digest: getScenarioDigest(description), regionCount: description.GetRegionCount(), peers: make([]peer, options.Share.Count)},
		measurements: &report.Measurements{Summary: summary.New(description), GeneratorCount: options.Share.Count},
	}
	c.roster.peers[0].Region = options.Region
	if !options.CompareReplicas || options.Cluster == nil {
		c.measurements.Findings.SetLimitation(audit.EqualReplicas, "not checked on an existing cluster without --compare-replicas")
	}
	if options.Cluster == nil {
		c.measurements.Findings.SetLimitation(audit.NoProcessExit, "not checked on an existing cluster without --config")
	}
	if options.Listener != nil {
		server := &http.Server{Handler: c.roster.newHandler(), ReadHeaderTimeout: heartbeatTimeout}
		go func() { _ = server.Serve(options.Listener) }() // Generators that cannot join are reported.
		defer func() { _ = server.Close() }()
	}
	for repetition := range description.RepeatCount {
		if err := c.runRepetition(ctx, repetition); err != nil {
			c.updateRoster(func(r *roster) { r.failure = err })
			time.Sleep(startDelay) // The other generators learn of the failure.
			return nil, err
		}
	}
	return report.New(description, c.measurements), nil
}

func (c *collector) updateRoster(update func(*roster)) {
	c.roster.mutex.Lock()
	defer c.roster.mutex.Unlock()
	update(c.roster)
}

// waitForPeers waits until isReady holds for every other generator. It fails if
// one of them fails or falls silent.
func (c *collector) waitForPeers(ctx context.Context, isReady func(*peer) bool) error {
	started := time.Now()
	return waitUntil(ctx, func() (done bool, err error) {
		c.roster.mutex.Lock()
		defer c.roster.mutex.Unlock()
		done = true
		for index := 1; index < c.Share.Count; index++ {
			switch other := &c.roster.peers[index]; {
			case other.Error != "":
				return false, fmt.Errorf("generator %d failed: %s", index, other.Error)
			case other.lastSeen.IsZero() && time.Since(started) > joinTimeout:
				return false, fmt.Errorf("generator %d did not join within %v", index, joinTimeout)
			case !other.lastSeen.IsZero() && time.Since(other.lastSeen) > c.LostTimeout:
				return false, fmt.Errorf("generator %d has been silent for %v", index, c.LostTimeout)
			default:
				done = done && !other.lastSeen.IsZero() && other.Repetition == c.roster.repetition && isReady(other)
			}
		}
		return done, nil
	})
}

// agreeOnPlan waits for the other generators to join the repetition and publishes its plan.
func (c *collector) agreeOnPlan(ctx context.Context, seed uint64) (_ *plan, err error) {
	if c.Listener != nil {
		c.Progress.Printf("waiting on %s for %d generators", c.Listener.Addr(), c.Share.Count-1)
	}
	if err := c.waitForPeers(ctx, func(*peer) bool { return true }); err != nil {
		return nil, err
	}
	agreed := &plan{
		Namespace: strings.ToLower(rand.Text()[:workload.NamespaceLength]) + ".", Layout: c.Layout,
		GeneratorCounts: make([]int, len(c.Clients)), HistoryDuration: c.HistoryDuration, SkipVerification: c.SkipVerification,
	}
	if agreed.ReusesData = c.ReusesData; c.ReusesData {
		if agreed.Namespace, err = workload.GetReusableNamespace(c.scenario, seed, c.Layout); err != nil {
			return nil, err
		}
	}
	c.updateRoster(func(r *roster) {
		for index := range r.peers {
			agreed.GeneratorCounts[r.peers[index].Region]++
		}
	})
	for region, count := range agreed.GeneratorCounts {
		if count == 0 && slices.ContainsFunc(c.scenario.Load.RegionWeights, func(step []float64) bool { return step[1+region] > 0 }) {
			return nil, fmt.Errorf("region %d has a positive weight in load.region_weights but no generator", region)
		}
	}
	c.updateRoster(func(r *roster) { r.plan = agreed })
	c.Progress.Printf("all keys of this run start with {%s", agreed.Namespace)
	return agreed, nil
}

func (c *collector) runRepetition(ctx context.Context, repetition int) (err error) {
	directory, origin, seed := c.Directory, time.Now(), c.scenario.Seed+uint64(repetition)
	if c.HistoryPath != "" {
		directory = bench.GetRunPath(c.HistoryPath, c.scenario, seed)
		if err := os.Mkdir(directory, 0o755); err != nil {
			return err
		}
	}
	c.updateRoster(func(r *roster) {
		r.repetition, r.origin, r.plan, r.start, r.directory = repetition, origin, nil, 0, directory
	})
	var servers *monitor.Monitor
	if c.Cluster != nil {
		if servers, err = monitor.New(c.scenario, c.Cluster, c.Clients[c.Region].TLS); err != nil {
			return err
		}
		defer servers.Close()
	}
	profiler, err := bench.NewProfiler(c.Profile, c.scenario, seed, servers)
	if err != nil {
		return err
	}
	agreed, err := c.agreeOnPlan(ctx, seed)
	if err != nil {
		return err
	}
	driver, closeHistory, err := c.newDriver(agreed, repetition, origin, directory)
	if err != nil {
		return err
	}
	defer func() { _ = closeHistory() }()
	if err := driver.LoadData(ctx); err != nil {
		return err
	}
	if err := c.waitForPeers(ctx, func(other *peer) bool { return other.Loaded }); err != nil {
		return err
	}
	if err := driver.BeginRun(ctx); err != nil {
		return err
	}
	start := time.Since(origin) + startDelay + scenario.WarmUp
	c.updateRoster(func(r *roster) { r.start = start })
	var observer sync.WaitGroup
	if servers != nil {
		observer.Go(func() {
			c.measurements.Servers = monitor.MergeObservations(c.measurements.Servers, servers.Observe(ctx, origin.Add(start)))
		})
	}
	generateLoad(ctx, driver, profiler, agreed, start)
	observer.Wait()
	loadEnd := time.Now()
	contributions := []*bench.Contribution{getContribution(ctx, driver)}

	others, err := c.waitForDeliveries(ctx, loadEnd)
	if err != nil {
		return err
	}
	for _, other := range others {
		if other.isLost {
			c.Progress.Printf("generator %d of region %d is lost", other.Index, other.Region)
			c.measurements.Summary.LostRegions = append(c.measurements.Summary.LostRegions, other.Region)
			contributions = append(contributions, nil)
		} else {
			contributions = append(contributions, other.delivery.Contribution)
		}
	}
	driver.Conclude(ctx, contributions, c.measurements)
	if servers != nil {
		if c.CompareReplicas {
			c.Progress.Printf("comparing the replicas")
			servers.CompareReplicas(ctx, &c.measurements.Findings)
		}
		servers.CheckProcesses(ctx, &c.measurements.Findings)
	}
	if ctx.Err() != nil || c.SkipVerification {
		return context.Cause(ctx)
	}
	if err := closeHistory(); err != nil {
		bench.AddHistoryResult(c.measurements, nil, err)
	} else {
		c.checkHistory(directory, others)
	}
	return nil
}

func (c *collector) checkHistory(directory string, others []peer) {
	if c.SaveReport != nil {
		preliminary := report.New(c.scenario, c.measurements)
		preliminary.SetNotVerified(audit.Serializable, "the history check has not finished")
		c.SaveReport(preliminary)
	}
	findings, inputs := &c.measurements.Findings, []history.Input{{Path: getHistoryPath(directory, 0)}}
	if c.HistoryDuration != 0 {
		findings.SetLimitation(audit.Serializable, "checked only for the first %v of the load", c.HistoryDuration)
	}
	for _, other := range others {
		switch {
		case other.isLost:
			findings.SetLimitation(audit.Serializable, "only necessary conditions checked, because the history of a lost generator is missing")
		case other.delivery.HistoryError != "":
			findings.SetNotVerified(audit.Serializable, "the history of generator %d could not be checked: %s", other.Index, other.delivery.HistoryError)
		default:
			inputs = append(inputs, history.Input{Path: getHistoryPath(directory, other.Index), ExtraUncertainty: other.delivery.ClockUncertainty})
		}
	}
	c.Progress.Printf("checking the history; the cluster and the other generators are no longer needed")
	defer debug.SetGCPercent(debug.SetGCPercent(checkGCPercent))
	result, err := history.CheckFiles(inputs, history.Options{AllowInitialData: c.ReusesData, AllowMissingCalls: len(inputs) < c.Share.Count, BufferBytes: c.HistoryBufferBytes})
	bench.AddHistoryResult(c.measurements, result, err)
}

// waitForDeliveries returns the other generators once each has delivered its results or is lost.
func (c *collector) waitForDeliveries(ctx context.Context, loadEnd time.Time) (others []peer, err error) {
	if c.Share.Count > 1 {
		c.Progress.Printf("waiting for the results of the other generators")
	}
	err = waitUntil(ctx, func() (bool, error) {
		c.roster.mutex.Lock()
		defer c.roster.mutex.Unlock()
		peers := c.roster.peers[1:]
		for i := range peers {
			isSilent := min(time.Since(peers[i].lastSeen), time.Since(loadEnd)) > c.LostTimeout
			peers[i].isLost = peers[i].isLost || peers[i].delivery == nil && (isSilent || peers[i].Error != "")
		}
		if slices.ContainsFunc(peers, func(other peer) bool { return other.delivery == nil && !other.isLost }) {
			return false, nil
		}
		others = slices.Clone(peers)
		for i := range peers {
			peers[i].delivery = nil
		}
		return true, nil
	})
	return others, err
}
