package distributed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/history"
	"github.com/forestamp/forestamp/internal/topology"
)

// MaxGeneratorCount bounds Share.Count.
const MaxGeneratorCount = 1000

// Options holds the parameters of one generator.
type Options struct {
	Share  workload.Share
	Region int
	// Clients holds, by region, the endpoints and TLS configuration. Only Region
	// must have endpoints; other regions serve the reads after commits, and the
	// final read if Region is lost.
	Clients []client.Options
	// Directory holds the history files during the run; "" selects the temporary directory.
	Directory string
	Progress  *bench.Progress
	// Cluster, if known, names the servers. Generator 0 then observes them.
	Cluster *config.Cluster
	// Profile applies to this process and, on generator 0, to the servers.
	Profile bench.ProfileOptions

	// CollectorAddress is the host:port at which the other generators reach generator 0.
	CollectorAddress string

	// The remaining fields apply to generator 0.

	// Listener accepts the other generators. It is nil if there are none.
	Listener net.Listener
	// Layout is used to choose keys on distinct shards and groups.
	Layout topology.Layout
	// HistoryPath, if not empty, is a directory that receives the histories; see bench.GetRunPath.
	HistoryPath string
	// HistoryDuration, if not 0, limits the history to this much of the load.
	HistoryDuration time.Duration
	// HistoryBufferBytes is history.Options.BufferBytes.
	HistoryBufferBytes int64
	// SkipVerification ends a run with its load, on all generators. Its report then fails.
	SkipVerification bool
	// ReusesData is bench.Driver.ReusesData, on all generators.
	ReusesData bool
	// CompareReplicas enables audit.EqualReplicas, for which every server of Cluster reads all its data.
	CompareReplicas bool
	// SaveReport, if set, receives the report before each history check, which may
	// run out of memory. That report fails, since its history is unchecked.
	SaveReport func(*report.Report)
	// LostTimeout is how long a generator may be silent before it is considered
	// lost, counted from the end of the load if that has started.
	LostTimeout time.Duration
}

// generator holds what the collector and the other generators have in common.
type generator struct {
	Options
	scenario    *scenario.Scenario
	connections *bench.Connections
}

func newGenerator(ctx context.Context, description *scenario.Scenario, options Options) (*generator, error) {
	for region := range options.Clients {
		// The client would mistake a wide-area round trip for a silent node.
		options.Clients[region].DisableHedging = region != options.Region
	}
	connections, err := bench.Connect(ctx, description.Client, options.Clients, []int{options.Region})
	if err != nil {
		return nil, err
	}
	if options.Directory, err = os.MkdirTemp(options.Directory, "forestamp-bench-"); err != nil {
		connections.Close()
		return nil, err
	}
	return &generator{Options: options, scenario: description, connections: connections}, nil
}

func (g *generator) close() {
	g.connections.Close()
	if err := os.RemoveAll(g.Directory); err != nil {
		g.Progress.Printf("%v", err)
	}
}

// generateLoad runs the load whose time 0 is start on the driver's timeline.
func generateLoad(ctx context.Context, driver *bench.Driver, profiler *bench.Profiler, agreed *plan, start time.Duration) {
	if agreed.HistoryDuration != 0 {
		driver.Timeline.Cutoff = start + agreed.HistoryDuration
	}
	var profiles sync.WaitGroup
	profiles.Go(func() { profiler.WriteProfiles(ctx, driver.Timeline.Origin.Add(start), driver.Progress) })
	driver.GenerateLoad(ctx, driver.Timeline.Origin.Add(start))
	profiles.Wait()
}

// getContribution returns the driver's contribution with the findings on its receipts.
func getContribution(ctx context.Context, driver *bench.Driver) *bench.Contribution {
	contribution := driver.GetContribution()
	contribution.Invariants = append(contribution.Invariants, driver.CheckReceipts(ctx)...)
	return contribution
}

func getHistoryPath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("generator-%d.history", index))
}

// newDriver returns the driver of a repetition, and a function that completes
// its history file in directory and may be called repeatedly.
func (g *generator) newDriver(agreed *plan, repetition int, origin time.Time, directory string) (*bench.Driver, func() error, error) {
	file, err := os.Create(getHistoryPath(directory, g.Share.Index))
	if err != nil {
		return nil, nil, err
	}
	recorder := history.NewStreamRecorder(history.Source{Name: fmt.Sprint("generator ", g.Share.Index)}, file)
	timeline := &load.Timeline{Origin: origin, Recorder: recorder}
	fractions := make([]float64, len(g.Clients))
	fractions[g.Region] = 1 / float64(agreed.GeneratorCounts[g.Region])
	var unmeasured []load.Committer
	for offset := range g.Clients {
		if committer := g.connections.Bulk[(g.Region+offset)%len(g.Clients)]; committer != nil {
			unmeasured = append(unmeasured, committer)
		}
	}
	driver := &bench.Driver{
		Config: load.Config{
			Dataset: workload.NewDataset(g.scenario, g.scenario.Seed+uint64(repetition), agreed.Layout, agreed.Namespace),
			Share:   g.Share, Fractions: fractions, Committers: g.connections.Measured, Timeline: timeline,
		},
		Session: bulk.NewSession(unmeasured, timeline), Progress: g.Progress, SkipVerification: agreed.SkipVerification, ReusesData: agreed.ReusesData,
	}
	if g.Cluster != nil {
		driver.EndpointGroups = monitor.GetEndpointGroups(g.Cluster)
	}
	return driver, sync.OnceValue(func() error { return errors.Join(recorder.Close(), file.Close()) }), nil
}
