package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

const defaultDevPort = 7400

var (
	devRegions = []string{"us-east", "us-west", "eu", "sa", "ap"}

	devRoundTripMilliseconds = [][]int{
		{0, 70, 80, 120, 150},
		{70, 0, 130, 170, 100},
		{80, 130, 0, 180, 190},
		{120, 170, 180, 0, 190},
		{150, 100, 190, 190, 0},
	}
)

func newDevCommand() *cobra.Command {
	options := localcluster.Options{RegionCount: len(devRegions), RegionNames: devRegions}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a five-region cluster on this machine until Ctrl-C",
		Long: `Run a five-region cluster on loopback, one process per node, with emulated round
trips of 70 to 190 ms. It stops, and its data is deleted, on Ctrl-C or when any
node exits. To try an outage, pause nodes with SIGSTOP and resume them with SIGCONT.`,
		Args: cobra.NoArgs,
	}
	command.Flags().IntVar(&options.GroupCount, "nodes-per-region", 1, "number of nodes in each region")
	command.Flags().IntVar(&options.BasePort, "port", defaultDevPort, "client port of the first node; 0 selects free ports")
	noDelay := command.Flags().Bool("no-delay", false, "do not emulate the delay between regions")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if maxPort := 1<<16 - 2*localcluster.MaxNodeCount; options.BasePort < 0 || options.BasePort > maxPort {
			return fmt.Errorf("--port is %d, expected 0 to %d", options.BasePort, maxPort)
		}
		if maxCount := localcluster.MaxNodeCount / len(devRegions); options.GroupCount < 1 || options.GroupCount > maxCount {
			return fmt.Errorf("--nodes-per-region is %d, expected 1 to %d", options.GroupCount, maxCount)
		}
		for first, row := range devRoundTripMilliseconds {
			for second, milliseconds := range row {
				if !*noDelay {
					options.Emulation.Network.SetRTT(first, second, time.Duration(milliseconds)*time.Millisecond)
				}
			}
		}
		ctx := cancelOnHangup(command.Context())
		command.PrintErrf("Starting %d nodes...\n", options.RegionCount*options.GroupCount)
		cluster, err := localcluster.Start(ctx, options)
		switch {
		case err != nil && ctx.Err() != nil:
			return nil
		case errors.Is(err, syscall.EADDRINUSE):
			return fmt.Errorf("%w; stop the program that uses it, or pass another --port", err)
		case err != nil:
			return err
		}
		if err = printDevCluster(command.OutOrStdout(), cluster, options.Emulation.Network.RTT); err == nil {
			select {
			case <-ctx.Done():
			case <-cluster.Failed():
			}
		}
		return errors.Join(err, cluster.Err(), cluster.Close())
	}
	return command
}

func printDevCluster(output io.Writer, cluster *localcluster.Cluster, roundTrips [topology.MaxRegionCount][topology.MaxRegionCount]time.Duration) error {
	text := bytes.NewBufferString("The cluster is ready.\n\nREGION\tFARTHEST ROUND TRIP\tENDPOINTS\n")
	for region, name := range devRegions {
		fmt.Fprintf(text, "%s\t%d ms\t%s\n", name, slices.Max(roundTrips[region][:]).Milliseconds(), strings.Join(cluster.GetEndpoints(region), ","))
	}
	first := cluster.GetConfig().Nodes[0]
	fmt.Fprintf(text, "\nStatus page: http://%s/\nData and logs: %s\n\nTry a trade in another terminal:\n\n", first.HTTPAddress, cluster.GetDirectory())
	if first.ClientAddress != defaultEndpoint {
		fmt.Fprintf(text, "  export FORESTAMP_ENDPOINT=%s\n", first.ClientAddress)
	}
	// "go run" builds into a temporary directory that is not on the PATH.
	program := os.Args[0]
	if strings.Contains(program, "go-build") {
		program = "go run ./cmd/forestamp"
	}
	fmt.Fprintf(text, `  %[1]s txn 'put {alice}/balance 100' 'put {bob}/item/7 sword'
  %[1]s txn 'if {alice}/balance >= 30' 'add {alice}/balance -30' 'add {bob}/balance 30' 'move {bob}/item/7 {alice}/item/7'
  %[1]s scan '{alice}/' --endpoint %[2]s
  %[1]s status --allow-slow --wait 30s

Ctrl-C stops the cluster and deletes its data.
`, program, cluster.GetEndpoints(2)[0])
	return printColumns(output, text)
}
