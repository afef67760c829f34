package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/history"
)

// Cluster is a store that was started on this host for one run.
type Cluster interface {
	// GetCommitters returns the clients of the load, by region, and those of the
	// bulk requests, in order of preference.
	GetCommitters() (measured, bulk []load.Committer)
	// GetEndpointGroups returns load.Config.EndpointGroups.
	GetEndpointGroups() map[string]int
	// PrepareLoad is called between data loading and the warm-up.
	PrepareLoad(ctx context.Context) error
	// Supervise injects the events of the load whose time 0 is start, and adds the
	// servers' resource use to measurements. When loadEnded is closed, it reverts
	// the events that would prevent the final read, and returns.
	Supervise(ctx context.Context, start time.Time, loadEnded <-chan struct{}, measurements *report.Measurements) error
	// CompareReplicas adds the result for audit.EqualReplicas to findings.
	CompareReplicas(ctx context.Context, findings *audit.Findings)
	Close() error
}

// LocalOptions holds the parameters of RunLocal.
type LocalOptions struct {
	// StartCluster starts the cluster of one run. If one of its processes exits
	// without an event that terminates it, the cluster calls reportExit.
	StartCluster func(ctx context.Context, seed uint64, reportExit func(error)) (Cluster, error)
	// HistoryPath, if not empty, receives the history; see GetRunPath.
	HistoryPath string
	// HistoryBufferBytes is history.Options.BufferBytes.
	HistoryBufferBytes int64
	// SkipVerification ends a run with its load. Its report then fails.
	SkipVerification bool
	// ReusesData is Driver.ReusesData, for a cluster that keeps its data.
	ReusesData bool
	Progress   *Progress
}

// RunLocal runs each repetition of the scenario on a new cluster and returns
// the pooled report. A violated invariant or check is in the report; an error
// means that there is none.
func RunLocal(ctx context.Context, description *scenario.Scenario, options LocalOptions) (*report.Report, error) {
	measurements := &report.Measurements{Summary: summary.New(description)}
	for repetition := range description.RepeatCount {
		seed := description.Seed + uint64(repetition)
		if err := runOnce(ctx, description, seed, options, measurements); err != nil {
			return nil, err
		}
	}
	return report.New(description, measurements), nil
}

// GetRunPath returns path, followed by "." and seed if the scenario has several repetitions.
func GetRunPath(path string, description *scenario.Scenario, seed uint64) string {
	if description.RepeatCount == 1 {
		return path
	}
	return fmt.Sprint(path, ".", seed)
}

// WriteFile creates or replaces the file at path with the output of write.
func WriteFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func runOnce(parent context.Context, description *scenario.Scenario, seed uint64, options LocalOptions, measurements *report.Measurements) (err error) {
	ctx, abort := context.WithCancelCause(parent)
	defer abort(nil)
	datasets := make(chan *workload.Dataset, 1)
	go func() { datasets <- workload.NewDataset(description, seed, description.GetLayout(), "") }()
	options.Progress.Printf("starting the cluster for seed %d", seed)
	cluster, err := options.StartCluster(parent, seed, func(exit error) {
		options.Progress.Printf("%v", exit)
		measurements.Findings.AddViolation(audit.NoProcessExit, "%v", exit)
		abort(errors.New("a server process exited"))
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	measured, unmeasured := cluster.GetCommitters()
	timeline := &load.Timeline{Origin: time.Now(), Recorder: history.NewRecorder(history.Source{Name: "bench"})}
	driver := &Driver{
		Config: load.Config{
			Dataset: <-datasets, Share: workload.Share{Count: 1}, EndpointGroups: cluster.GetEndpointGroups(),
			Fractions: slices.Repeat([]float64{1}, len(measured)), Committers: measured, Timeline: timeline,
		},
		Session: bulk.NewSession(unmeasured, timeline), Progress: options.Progress, SkipVerification: options.SkipVerification, ReusesData: options.ReusesData,
	}
	if err := driver.LoadData(ctx); err != nil {
		return err
	}
	if err := driver.BeginRun(ctx); err != nil {
		return err
	}
	if err := cluster.PrepareLoad(ctx); err != nil {
		return err
	}
	start := time.Now().Add(StartDelay + scenario.WarmUp)
	loadEnded := make(chan struct{})
	go func() {
		defer close(loadEnded)
		driver.GenerateLoad(ctx, start)
	}()
	if err = cluster.Supervise(ctx, start, loadEnded, measurements); ctx.Err() != nil {
		err = nil // The cause is an exit, which is in the findings, or the end of parent.
	} else if err != nil {
		abort(err)
	}
	<-loadEnded
	if err != nil {
		return err
	}
	driver.Conclude(ctx, []*Contribution{driver.GetContribution()}, measurements)
	if parent.Err() != nil || options.SkipVerification {
		return context.Cause(parent)
	}
	// The history is complete, so its check overlaps the work that remains for the servers.
	var checks errgroup.Group
	checks.Go(func() error {
		if options.HistoryPath != "" {
			if err := WriteFile(GetRunPath(options.HistoryPath, description, seed), timeline.Recorder.Save); err != nil {
				return err
			}
		}
		result, err := timeline.Recorder.Check(history.Options{AllowInitialData: options.ReusesData, BufferBytes: options.HistoryBufferBytes})
		AddHistoryResult(measurements, result, err)
		options.Progress.Printf("checked the history")
		return nil
	})
	measurements.Findings.Merge(driver.CheckReceipts(ctx)...)
	if ctx.Err() == nil {
		options.Progress.Printf("comparing the replicas")
		cluster.CompareReplicas(ctx, &measurements.Findings)
	} else {
		measurements.Findings.SetNotVerified(audit.EqualReplicas, "the run was aborted")
	}
	return errors.Join(checks.Wait(), context.Cause(parent))
}

// StartDelay is the time that a process gets to start its generator before the warm-up.
const StartDelay = 100 * time.Millisecond
