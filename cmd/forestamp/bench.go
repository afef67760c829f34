package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/distributed"
	"github.com/forestamp/forestamp/internal/tools/bench/emulated"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/history"
)

const defaultCollectorAddress = "127.0.0.1:7390"

// benchFlags holds the flags of the bench command.
type benchFlags struct {
	jsonPath, htmlPath, historyPath string
	dataDirectory                   string
	profile                         bench.ProfileOptions
	useTLS, skipVerification        bool
	reusesData                      bool
	historyBufferMiB                uint32

	*connectFlags
	generator, clusterFile          string
	region                          int
	collectorAddress, listenAddress string
	compareReplicas                 bool
	historyDuration                 time.Duration
}

func newBenchCommand() *cobra.Command {
	f := new(benchFlags)
	command := &cobra.Command{
		Use:   "bench SCENARIO.toml",
		Short: "Run a benchmark scenario and check its invariants and latency limits",
		Long: `Start the scenario's cluster on this host, load its data, run its load and
events, check the history and the final state, and print a report. The exit code
is 0 only if every invariant and every check holds.

With --generator, drive an existing cluster instead: run one process on each load
machine. Generator 0 collects the results and prints the report. Nothing is
emulated or injected, and the keys that the run writes, under a random prefix,
stay in the cluster. docs/benchmarks.md describes both modes and the file format.`,
		Example: `  forestamp bench scenarios/first_trades.toml --json report.json --html report.html
  forestamp bench peak.toml --generator 0/5 --region 0 --config cluster.toml --listen 10.0.0.9:7390
  forestamp bench peak.toml --generator 1/5 --region 1 --config cluster.toml --collector 10.0.0.9:7390`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return f.runBench(command, arguments[0]) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.jsonPath, "json", "", "write the report as JSON to this `file`")
	flags.StringVar(&f.htmlPath, "html", "", "write the report with plots to this `file`")
	flags.StringVar(&f.historyPath, "history", "", "write the history to this `file` (with --generator 0/N: a new directory)")
	flags.StringVar(&f.dataDirectory, "data-directory", "", "keep the servers' data and logs in this `directory` (with --generator: temporary histories)")
	flags.StringVar(&f.profile.Directory, "profile-directory", "", "write profiles of the measured load, of servers and the generator, to this `directory`")
	flags.StringSliceVar(&f.profile.Servers, "profile-servers", nil, "`names` of the servers to profile, or \"all\" (default: three)")
	flags.Uint32Var(&f.historyBufferMiB, "history-buffer-mib", history.DefaultBufferBytes>>20, "memory for the key accesses of the history check; more needs fewer passes")
	flags.BoolVar(&f.skipVerification, "no-verify", false, "end with the load, to measure sooner; the invariants are then not verified and the exit code is 1")
	flags.BoolVar(&f.reusesData, "reuse-data", false, "with --generator 0/N or --data-directory: load the data only once, and start each later run where the last one ended")
	flags.BoolVar(&f.useTLS, "tls", false, "start the cluster with mutual TLS")
	flags.StringVar(&f.generator, "generator", "", "drive an existing cluster as generator `INDEX/COUNT`, counted from 0")
	flags.IntVar(&f.region, "region", 0, "`index` of this generator's region")
	flags.StringVar(&f.clusterFile, "config", "", "cluster `file` from which to take the endpoints of all regions")
	flags.StringVar(&f.listenAddress, "listen", defaultCollectorAddress, "`address` at which generator 0 accepts the others, without authentication")
	flags.StringVar(&f.collectorAddress, "collector", defaultCollectorAddress, "`address` of generator 0")
	flags.DurationVar(&f.historyDuration, "history-duration", 0, "with --generator 0/N: record only this `duration` of the load, to bound disk and memory (0: all)")
	flags.BoolVar(&f.compareReplicas, "compare-replicas", false, "with --generator 0/N and --config: compare checksums, for which every server reads all its data")
	f.connectFlags = addConnectFlags(command)
	command.MarkFlagsMutuallyExclusive("generator", "tls")
	command.MarkFlagsMutuallyExclusive("compare-replicas", "endpoint")
	command.MarkFlagsMutuallyExclusive("profile-servers", "endpoint")
	command.MarkFlagsMutuallyExclusive("no-verify", "history")
	command.MarkFlagsMutuallyExclusive("no-verify", "compare-replicas")
	command.MarkFlagsMutuallyExclusive("config", "endpoint")
	return command
}

func (f *benchFlags) runBench(command *cobra.Command, scenarioPath string) error {
	description, err := scenario.ReadFile(scenarioPath)
	if err != nil {
		return err
	}
	if err := f.prepareOutputs(); err != nil {
		return err
	}
	progress := bench.NewProgress(command.ErrOrStderr())
	var result *report.Report
	if f.generator != "" {
		if !command.Flags().Changed("endpoint") && f.clusterFile == "" {
			return errors.New("--generator needs --config or --endpoint")
		}
		result, err = f.driveExistingCluster(command.Context(), description, progress)
	} else {
		for _, name := range []string{"region", "config", "listen", "collector", "history-duration", "compare-replicas", "endpoint", "tls-ca", "tls-cert", "tls-key"} {
			if command.Flags().Changed(name) {
				return fmt.Errorf("--%s applies only to an existing cluster; add --generator 0/1 to drive one", name)
			}
		}
		if f.reusesData && f.dataDirectory == "" {
			return errors.New("--reuse-data needs --data-directory or --generator")
		}
		launcher := &emulated.Launcher{ReusesData: f.reusesData, Scenario: description, DataDirectory: f.dataDirectory, Profile: f.profile, TLS: f.useTLS, Progress: progress}
		result, err = bench.RunLocal(cancelOnHangup(command.Context()), description, bench.LocalOptions{
			StartCluster: launcher.StartCluster, HistoryPath: f.historyPath, HistoryBufferBytes: int64(f.historyBufferMiB) << 20,
			SkipVerification: f.skipVerification, ReusesData: f.reusesData, Progress: progress,
		})
	}
	if result == nil {
		return err
	}
	return f.writeReport(command.OutOrStdout(), result)
}

// prepareOutputs detects an unusable path before the run rather than after it.
func (f *benchFlags) prepareOutputs() error {
	if f.profile.Servers != nil && f.profile.Directory == "" {
		return errors.New("--profile-servers needs --profile-directory")
	}
	for _, directory := range []string{f.dataDirectory, f.profile.Directory} {
		if directory != "" {
			if err := os.MkdirAll(directory, 0o755); err != nil {
				return err
			}
		}
	}
	for _, path := range []string{f.jsonPath, f.htmlPath, f.historyPath} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("cannot write %s: %w", path, err)
		}
	}
	return nil
}

func (f *benchFlags) saveReport(result *report.Report) (err error) {
	if f.jsonPath != "" {
		err = bench.WriteFile(f.jsonPath, result.WriteJSON)
	}
	if f.htmlPath != "" {
		err = errors.Join(err, bench.WriteFile(f.htmlPath, result.WriteHTML))
	}
	return err
}

func (f *benchFlags) writeReport(output io.Writer, result *report.Report) error {
	err := errors.Join(result.WriteText(output), f.saveReport(result))
	switch {
	case !result.InvariantsOK:
		return errors.Join(err, errors.New("an invariant is violated or not verified"))
	case !result.OK:
		return errors.Join(err, errors.New("a check failed"))
	}
	return err
}

// driveExistingCluster returns no report unless this is generator 0.
func (f *benchFlags) driveExistingCluster(ctx context.Context, description *scenario.Scenario, progress *bench.Progress) (*report.Report, error) {
	var share workload.Share
	_, err := fmt.Sscanf(f.generator+"\n", "%d/%d\n", &share.Index, &share.Count)
	if err != nil || share.Index < 0 || share.Index >= share.Count || share.Count > distributed.MaxGeneratorCount {
		return nil, fmt.Errorf("--generator is %q, expected INDEX/COUNT with 0 <= INDEX < COUNT <= %d", f.generator, distributed.MaxGeneratorCount)
	}
	if f.historyDuration < 0 {
		return nil, fmt.Errorf("--history-duration is %v, expected 0 or more", f.historyDuration)
	}
	options := distributed.Options{
		Share: share, Region: f.region, Directory: f.dataDirectory, Progress: progress, CollectorAddress: f.collectorAddress,
		Layout: description.GetLayout(), HistoryPath: f.historyPath, HistoryDuration: f.historyDuration, LostTimeout: distributed.DefaultLostTimeout,
		Profile: f.profile, CompareReplicas: f.compareReplicas, SkipVerification: f.skipVerification, ReusesData: f.reusesData, HistoryBufferBytes: int64(f.historyBufferMiB) << 20,
		SaveReport: func(preliminary *report.Report) { _ = f.saveReport(preliminary) }, // The final report repeats any error.
	}
	if err := f.setEndpoints(&options, description.Client.Fallback); err != nil {
		return nil, err
	}
	if share.Index > 0 {
		return nil, distributed.RunMember(ctx, description, options)
	}
	if len(description.Events) > 0 {
		progress.Printf("the scenario's events are marked in the report but not injected into an existing cluster")
	}
	if share.Count > 1 {
		if options.Listener, err = net.Listen("tcp", f.listenAddress); err != nil {
			return nil, err
		}
		defer func() { _ = options.Listener.Close() }() // The collector's server may have closed it.
	}
	return distributed.RunCollector(ctx, description, options)
}

// setEndpoints sets options.Clients, and options.Cluster and options.Layout if there is a cluster file.
func (f *benchFlags) setEndpoints(options *distributed.Options, needsFallback bool) error {
	regionCount := options.Layout.RegionCount
	if f.region < 0 || f.region >= regionCount {
		return fmt.Errorf("--region is %d, expected 0 to %d", f.region, regionCount-1)
	}
	tlsConfig, err := f.loadTLSConfig()
	if err != nil {
		return err
	}
	for range regionCount {
		options.Clients = append(options.Clients, client.Options{TLS: tlsConfig})
	}
	if f.clusterFile == "" {
		if needsFallback {
			return errors.New("the scenario sets client.fallback, which needs --config in place of --endpoint")
		}
		options.Clients[f.region].Endpoints = f.endpoints
		return nil
	}
	cluster, err := config.Load(f.clusterFile)
	if err != nil {
		return err
	}
	if options.Cluster, options.Layout = cluster, cluster.GetLayout(); options.Layout.RegionCount != regionCount {
		return fmt.Errorf("%s has %d regions, but the scenario's network.rtt_ms has %d", f.clusterFile, options.Layout.RegionCount, regionCount)
	}
	for region := range regionCount {
		options.Clients[region].Endpoints = cluster.ListEndpoints(region)
	}
	return nil
}
