package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const maxPrintedHotPartitions = 5

var errUnhealthy = errors.New("the cluster is not healthy")

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every node and link",
		Long: `Show the state of every node and link, as seen from one endpoint.
The exit code is 0 only if all of them are healthy.

LAG is the age of the last executed slot; up to one round trip is normal. The
latency columns cover the results that the node returned in the last 10 seconds.`,
		Args: cobra.NoArgs,
	}
	connect := addConnectFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	wait := command.Flags().Duration("wait", 0, "wait up to this long for the cluster to be healthy")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, deadline := command.Context(), time.Now().Add(*wait)
		cluster, err := connect.getClusterStatus(ctx)
		for (err != nil || len(cluster.Problems) > 0) && time.Now().Before(deadline) && ctx.Err() == nil {
			time.Sleep(250 * time.Millisecond)
			cluster, err = connect.getClusterStatus(ctx)
		}
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), cluster)
		} else {
			err = printClusterStatus(command.OutOrStdout(), cluster)
		}
		if err == nil && len(cluster.Problems) > 0 {
			return errUnhealthy
		}
		return err
	}
	return command
}

func printClusterStatus(output io.Writer, cluster *adminv1.ClusterStatus) error {
	var text bytes.Buffer
	layout := topology.Layout{RegionCount: len(cluster.Regions), GroupCount: int(cluster.GroupCount), ShardCount: int(cluster.ShardCount)}
	fmt.Fprintf(&text, "Cluster %s: %s. Reported by %s.\n\n", cmp.Or(cluster.ClusterId, "not initialized"), describeLayout(layout), cluster.Reporter)
	text.WriteString("NODE\tREGION\tGROUP\tSTATE\tLAG\tCLOCK OFFSET\tRESULTS/S\tP50\tP99.99\n")
	var hotPartitions []*adminv1.HotPartition
	for _, member := range cluster.Members {
		fmt.Fprintf(&text, "%s\t%s\t%d\t%s\t", member.Name, member.Region, member.Group, member.State)
		status := member.Status
		if status.GetClusterId() == "" {
			text.WriteString("-\t-\t-\t-\t-\n")
			continue
		}
		fmt.Fprintf(&text, "%s\t%d ms\t%.0f\t%s\t%s\n", formatMilliseconds(status.DecisionLagMs+status.ExecutionLagMs), int64(math.Round(status.ClockOffsetMs)),
			status.Latency.GetResultsPerS(), formatMilliseconds(status.Latency.GetP50Ms()), formatMilliseconds(status.Latency.GetP9999Ms()))
		hotPartitions = append(hotPartitions, status.HotPartitions...)
	}
	text.WriteString("\n")
	slices.SortStableFunc(hotPartitions, func(a, b *adminv1.HotPartition) int { return cmp.Compare(b.QueueLength, a.QueueLength) })
	printed := map[string]bool{}
	for _, hot := range hotPartitions {
		if !printed[hot.Partition] && len(printed) < maxPrintedHotPartitions {
			printed[hot.Partition] = true
			fmt.Fprintf(&text, "Hot partition %s: queue length %d\n", hot.Partition, hot.QueueLength)
		}
	}
	for _, problem := range cluster.Problems {
		fmt.Fprintf(&text, "Problem: %s\n", problem)
	}
	if len(cluster.Problems) == 0 {
		text.WriteString("All nodes and links are healthy.\n")
	}
	return printColumns(output, &text)
}

func formatMilliseconds(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return strconv.FormatFloat(milliseconds, 'f', 0, 64) + " ms"
}

// printColumns writes text with its tab-separated cells aligned.
func printColumns(output io.Writer, text *bytes.Buffer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := text.WriteTo(table)
	return errors.Join(err, table.Flush())
}
