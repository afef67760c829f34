// Command forestamp-sim runs the deterministic cluster simulator.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
	"github.com/forestamp/forestamp/internal/topology"
)

func main() {
	root := &cobra.Command{Use: "forestamp-sim", Short: "Run Forestamp on a simulated network, disk and clock", SilenceUsage: true}
	root.SetOut(os.Stdout)
	root.AddCommand(newRunCommand(), newReplayCommand(), newScaleCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a range of seeds in parallel", Args: cobra.NoArgs}
	firstSeed := command.Flags().Uint64("first", 1, "first seed")
	seedCount := command.Flags().Uint64("count", 1000, "number of seeds")
	workerCount := command.Flags().Int("workers", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	maxFailureCount := command.Flags().Int("max-failures", 10, "stop after this many failed seeds")
	timeLimit := command.Flags().Duration("time-limit", 0, "start no seed after this time; 0 is no limit")
	printsCounters := command.Flags().Bool("counters", false, "print the count of each event over all seeds")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *workerCount < 1 {
			return fmt.Errorf("--workers is %d, expected at least 1", *workerCount)
		}
		// The live heap is a few megabytes, so the default would collect constantly.
		debug.SetGCPercent(800)
		startTime, counters := time.Now(), map[string]uint64{}
		runCount, failureCount, simulatedTime := 0, 0, time.Duration(0)
		simulation.RunRange(*firstSeed, *seedCount, *workerCount, func(report simulation.Report) bool {
			runCount++
			simulatedTime += report.SimulatedTime
			for name, count := range report.Counters {
				counters[name] += count
			}
			if report.Err != nil {
				failureCount++
				command.Println(report.Err)
			}
			return failureCount < *maxFailureCount && (*timeLimit == 0 || time.Since(startTime) < *timeLimit)
		})
		if *printsCounters {
			for _, name := range slices.Sorted(maps.Keys(counters)) {
				command.Printf("%12d %s\n", counters[name], name)
			}
		}
		command.Printf("%d seeds from %d, %d failed, %v simulated in %v\n",
			runCount, *firstSeed, failureCount, simulatedTime.Round(time.Second), time.Since(startTime).Round(time.Millisecond))
		if failureCount > 0 {
			return fmt.Errorf("%d seeds failed", failureCount)
		}
		return nil
	}
	return command
}

func newReplayCommand() *cobra.Command {
	command := &cobra.Command{Use: "replay SEED", Short: "Run one seed and print its faults, calls and replies", Args: cobra.ExactArgs(1)}
	logsFrames := command.Flags().Bool("frames", false, "also print every delivered frame")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		seed, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return fmt.Errorf("seed is %q, expected an unsigned integer", arguments[0])
		}
		output := bufio.NewWriter(command.OutOrStdout())
		report := simulation.Run(seed, simulation.Options{Log: output, LogFrames: *logsFrames})
		_, _ = fmt.Fprintf(output, "trace hash %016x after %v\n", report.TraceHash, report.SimulatedTime)
		return errors.Join(report.Err, output.Flush())
	}
	return command
}

func newScaleCommand() *cobra.Command {
	command := &cobra.Command{Use: "scale", Short: "Measure traffic and memory per node in fault-free clusters", Args: cobra.NoArgs}
	nodeCounts := command.Flags().IntSlice("nodes", []int{15, 100, 200, 1000}, "cluster sizes, each a multiple of 5")
	tradeRate := command.Flags().Float64("rate", 200, "trades per second and node")
	duration := command.Flags().Duration("duration", time.Second, "simulated time of each measurement")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *tradeRate <= 0 || *duration <= 0 {
			return fmt.Errorf("--rate is %v and --duration is %v, expected positive values", *tradeRate, *duration)
		}
		command.Println("| nodes | load | frames/s | busiest node | kB/s | peers | most peers | heap MB | results/trades |")
		command.Println("| --- | --- | --- | --- | --- | --- | --- | --- | --- |")
		for _, nodeCount := range *nodeCounts {
			if nodeCount%topology.MaxRegionCount != 0 {
				return fmt.Errorf("--nodes has %d, expected a multiple of %d", nodeCount, topology.MaxRegionCount)
			}
			idle, loaded, err := simulation.RunScale(nodeCount/topology.MaxRegionCount, *tradeRate, *duration)
			if err != nil {
				return err
			}
			for i, report := range []simulation.ScaleReport{idle, loaded} {
				command.Printf("| %d | %s | %.0f | %.0f | %.0f | %.1f | %d | %.2f | %d/%d |\n",
					nodeCount, []string{"idle", "loaded"}[i], report.FramesPerSecond, report.MaxFramesPerSecond, report.BytesPerSecond/1e3,
					report.PeerCount, report.MaxPeerCount, report.HeapBytes/1e6, report.ResultCount, report.TradeCount)
			}
		}
		return nil
	}
	return command
}
