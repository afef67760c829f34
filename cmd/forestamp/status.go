package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	maxPrintedHotPartitions = 5
	settingsPerLine         = 4
	statusPollInterval      = 250 * time.Millisecond
)

var (
	errUnhealthy          = errors.New("the cluster is not healthy")
	errSelectionUnhealthy = errors.New("the selected nodes are not healthy")
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every node and link",
		Long: `Show the state of every node and link, as seen from one endpoint. List endpoints
of several regions, so that one answers while a region is down.
The exit code is 0 only if no problem is listed. With --node, --group or --region,
only the nodes that match any of these count, and the problems of the whole cluster.

LAG is the age of the last executed slot; up to one round trip is normal. The rates
cover the calls of the last 10 seconds, hedges and retries included, but not
those that a client has refused by itself. The latencies are those of writes as
clients report them, "no result" for refusals and timeouts.`,
		Example: `  forestamp status --group 3 --wait 10m    # before and after a restart in group 3`,
		Args:    cobra.NoArgs,
	}
	connect, flags := addConnectFlags(command), command.Flags()
	isJSON := flags.Bool("json", false, "print JSON")
	wait := flags.Duration("wait", 0, "wait up to this long for the nodes to be healthy")
	var selection admin.Selection
	flags.StringSliceVar(&selection.Nodes, "node", nil, "select the nodes with these `names`")
	flags.IntSliceVar(&selection.Groups, "group", nil, "select the replicas of these `groups`")
	flags.StringSliceVar(&selection.Regions, "region", nil, "select the nodes of these `regions`")
	flags.BoolVar(&selection.AllowSlow, "allow-slow", false, "count a node that is slow, or whose writes are refused or time out, as healthy")
	flags.BoolVar(&selection.RequireUniform, "require-uniform", false, "count differing versions or settings as a problem")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, deadline := command.Context(), time.Now().Add(*wait)
		for ; ; time.Sleep(statusPollInterval) {
			cluster, err := connect.getClusterStatus(ctx)
			if err == nil {
				if err := selection.FilterStatus(cluster); err != nil {
					return err
				}
			}
			switch {
			case (err != nil || len(cluster.Problems) > 0) && time.Now().Before(deadline) && ctx.Err() == nil:
				continue
			case err != nil:
				return err
			case *isJSON:
				err = printJSON(command.OutOrStdout(), cluster)
			default:
				err = printClusterStatus(command.OutOrStdout(), cluster, selection.IsPartial())
			}
			switch {
			case err != nil || len(cluster.Problems) == 0:
				return err
			case selection.IsPartial():
				return errSelectionUnhealthy
			}
			return errUnhealthy
		}
	}
	return command
}

func printClusterStatus(output io.Writer, cluster *adminv1.ClusterStatus, isPartial bool) error {
	var text bytes.Buffer
	layout := admin.GetLayout(cluster)
	fmt.Fprintf(&text, "Cluster %s: %s. Reported by %s.\n", cmp.Or(cluster.ClusterId, "not initialized"), describeLayout(layout), cluster.Reporter)
	fmt.Fprintf(&text, "%s\n\n", cluster.Summary)
	text.WriteString("NODE\tREGION\tGROUP\tSTATE\tLAG\tCLOCK OFFSET\tWRITES/S\tREADS/S\tREFUSALS/S\tP50\tP99.99\tRELEASE\n")
	for _, member := range cluster.Members {
		fmt.Fprintf(&text, "%s\t%s\t%d\t%s\t", member.Name, member.Region, member.Group, member.State)
		if status := member.Status; status.GetClusterId() == "" {
			text.WriteString("-\t-\t-\t-\t-\t-\t-\t")
		} else {
			fmt.Fprintf(&text, "%s\t%d ms\t%s\t%s\t%s\t", formatMilliseconds(status.DecisionLagMs+status.ExecutionLagMs), int64(math.Round(status.ClockOffsetMs)),
				formatLoad(status.Clients...), formatLatency(status.Latency.GetP50Ms()), formatLatency(status.Latency.GetP9999Ms()))
		}
		fmt.Fprintln(&text, cmp.Or(member.Status.GetVersion(), "-"))
	}
	text.WriteString("\n")
	writeClients(&text, cluster.Members)
	writeEpoch(&text, cluster.Members)
	if cluster.ClusterId != "" {
		fmt.Fprintln(&text, admin.DescribeUpgrade(cluster))
	}
	if admin.IsChangeUnfinished(cluster.Topology) {
		fmt.Fprintln(&text, cluster.Topology.Summary)
	}
	writeRestartLeases(&text, cluster.Members)
	writeSettings(&text, admin.GetCommonSettings(cluster))
	writeHotPartitions(&text, cluster.Members)
	for _, finding := range cluster.Findings {
		if !slices.Contains(cluster.Problems, finding.Text) {
			fmt.Fprintf(&text, "Note: %s\n", finding.Text)
		}
	}
	for _, problem := range cluster.Problems {
		fmt.Fprintf(&text, "Problem: %s\n", problem)
	}
	switch {
	case len(cluster.Problems) > 0:
	case len(cluster.Findings) > 0:
		text.WriteString("There is no other finding.\n")
	case isPartial:
		text.WriteString("The selected nodes and their links are healthy.\n")
	default:
		text.WriteString("All nodes and links are healthy.\n")
	}
	return printColumns(output, &text)
}

// writeEpoch writes the latest epoch of the cluster state that a member knows.
func writeEpoch(text *bytes.Buffer, members []*adminv1.Member) {
	var epoch uint64
	for _, member := range members {
		if member.Status.GetClusterId() != "" {
			epoch = max(epoch, member.Status.ClusterEpoch)
		}
	}
	if epoch > 0 {
		fmt.Fprintf(text, "Cluster state: epoch %d\n", epoch)
	}
}

func writeRestartLeases(text *bytes.Buffer, members []*adminv1.Member) {
	holders := map[string]bool{}
	for _, member := range members {
		if holder := member.Status.GetRestartLeaseHolder(); holder != "" && !holders[holder] {
			holders[holder] = true
			fmt.Fprintf(text, "Restart lease of group %d: held by %s\n", member.Group, holder)
		}
	}
}

func writeSettings(text *bytes.Buffer, settings map[string]string) {
	var assignments []string
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		assignments = append(assignments, name+"="+settings[name])
	}
	for line := range slices.Chunk(assignments, settingsPerLine) {
		fmt.Fprintf(text, "Settings: %s\n", strings.Join(line, " "))
	}
}

func writeHotPartitions(text *bytes.Buffer, members []*adminv1.Member) {
	var hotPartitions []*adminv1.HotPartition
	for _, member := range members {
		hotPartitions = append(hotPartitions, member.Status.GetHotPartitions()...)
	}
	slices.SortStableFunc(hotPartitions, func(a, b *adminv1.HotPartition) int { return cmp.Compare(b.QueueLength, a.QueueLength) })
	printed := map[string]bool{}
	for _, hot := range hotPartitions {
		if !printed[hot.Partition] && len(printed) < maxPrintedHotPartitions {
			printed[hot.Partition] = true
			fmt.Fprintf(text, "Hot partition %s: queue length %d\n", hot.Partition, hot.QueueLength)
		}
	}
}

// formatRate shows one result in 10 s as 0.1.
func formatRate(rate float64) string {
	if rate > 0 && rate < 10 {
		return strconv.FormatFloat(rate, 'f', 1, 64)
	}
	return strconv.FormatFloat(rate, 'f', 0, 64)
}

// formatLatency names the value that adminv1.Latency gives to a request without a result.
func formatLatency(milliseconds float64) string {
	if milliseconds >= float64(time.Minute.Milliseconds()) {
		return "no result"
	}
	return formatMilliseconds(milliseconds)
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
