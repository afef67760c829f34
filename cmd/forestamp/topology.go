package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/resharding"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

const topologyPollInterval = 500 * time.Millisecond

// topologyCall is one call of the topology service.
type topologyCall func(context.Context, *admin.Client) (*adminv1.TopologyStatus, error)

func newTopologyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "topology",
		Short: "Add and remove groups while the cluster serves",
		Long: `Add and remove groups, or give stopped nodes other addresses. The target is a cluster
file: a group that it adds joins, and one that it omits is removed. The servers carry out
the change, so it continues if a command or a node stops.`,
	}
	command.AddCommand(newTopologyPlanCommand(), newTopologyApplyCommand(),
		newTopologyCallCommand("status", "Show the progress of the latest change", true, getTopologyStatus),
		newTopologyCallCommand("pause", "Start no further move until resume", false, func(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
			return client.PauseTopology(ctx, &adminv1.PauseTopologyRequest{})
		}),
		newTopologyCallCommand("resume", "Continue a paused change", true, func(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
			return client.ResumeTopology(ctx, &adminv1.ResumeTopologyRequest{})
		}),
		newTopologyCallCommand("cancel", "End the change; shards that have moved stay where they are", true, func(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
			return client.CancelTopology(ctx, &adminv1.CancelTopologyRequest{})
		}))
	return command
}

func getTopologyStatus(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
	return client.GetTopologyStatus(ctx, &adminv1.GetTopologyStatusRequest{})
}

func addRateFlag(command *cobra.Command) *uint32 {
	return command.Flags().Uint32("rate-mib-per-s", 0, fmt.Sprintf("limit on the copying into each group (default %d, or that of the unfinished change)", resharding.DefaultRateMiB))
}

func readTargetFile(path string) ([]byte, error) {
	if _, err := config.Load(path); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func newTopologyPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan FILE",
		Short: "Show what leads to the cluster file FILE, and change nothing",
		Args:  cobra.ExactArgs(1),
	}
	connect, rateMiB := addConnectFlags(command), addRateFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		document, err := readTargetFile(arguments[0])
		if err != nil {
			return err
		}
		tlsConfig, err := connect.loadTLSConfig()
		if err != nil {
			return err
		}
		var plan *adminv1.TopologyPlan
		_, err = connect.callTopology(command.Context(), func(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
			current, err := getTopologyStatus(ctx, client)
			if err != nil {
				return nil, err
			}
			target, err := admin.NewTarget(ctx, document, len(current.Groups), false, tlsConfig)
			if target != nil { // A node that does not answer is an obstacle of the plan.
				target.RateMibPerS = *rateMiB
				plan, err = client.PlanTopology(ctx, &adminv1.PlanTopologyRequest{Target: target})
			}
			return current, err
		})
		if err != nil {
			return err
		}
		if err := printPlan(command.OutOrStdout(), plan); err != nil || len(plan.Obstacles) == 0 {
			return err
		}
		return errors.New("apply would refuse this plan:\n" + strings.Join(plan.Obstacles, "\n"))
	}
	return command
}

func newTopologyApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Start the change that leads to the cluster file FILE",
		Long: `Start the change that leads to the cluster file FILE. The nodes of a new group must be
running with that file and empty data directories; the others need no restart. A plan that
is invalid or has an obstacle changes nothing. The command can be repeated, also to change the rate.`,
		Args: cobra.ExactArgs(1),
	}
	connect, rateMiB, isWaiting := addConnectFlags(command), addRateFlag(command), addWaitFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		document, err := readTargetFile(arguments[0])
		if err != nil {
			return err
		}
		tlsConfig, err := connect.loadTLSConfig()
		if err != nil {
			return err
		}
		wasUnfinished := false
		last, err := connect.runTopologyCall(command, *isWaiting, func(ctx context.Context, client *admin.Client) (*adminv1.TopologyStatus, error) {
			started, err := client.ApplyClusterFile(ctx, document, *rateMiB, tlsConfig)
			if wasUnfinished = admin.IsChangeUnfinished(started); err == nil && !wasUnfinished {
				started.Summary = "The cluster has the groups and addresses of the target, and no shard needs to move."
			}
			return started, err
		})
		if err != nil || !wasUnfinished {
			return err
		}
		return checkNotCanceled(last)
	}
	return command
}

func addWaitFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("wait", false, "print the progress until the change has ended")
}

func newTopologyCallCommand(name, description string, mayWait bool, call topologyCall) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	connect, isWaiting := addConnectFlags(command), new(bool)
	if mayWait {
		isWaiting = addWaitFlag(command)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		last, err := connect.runTopologyCall(command, *isWaiting, call)
		if err != nil || !*isWaiting || name == "cancel" {
			return err
		}
		return checkNotCanceled(last)
	}
	return command
}

// checkNotCanceled keeps a script that has waited for a change from erasing the nodes of a group that stays.
func checkNotCanceled(last *adminv1.TopologyStatus) error {
	if last.GetChange().GetPhase() == clusterv1.TopologyChange_CANCELED {
		return errors.New("the change was canceled")
	}
	return nil
}

// hasSameChange reports whether the changes of both lead to the same groups by the same additions and removals.
func hasSameChange(first, second *adminv1.TopologyStatus) bool {
	listUnchangedGroups := func(topology *adminv1.TopologyStatus) (ids []int) {
		for id, group := range topology.Groups {
			isChanged := slices.Contains(topology.Change.GetAddedGroups(), uint32(id)) || slices.Contains(topology.Change.GetRemovedGroups(), uint32(id))
			if !isChanged && group.Phase != clusterv1.Group_REMOVED {
				ids = append(ids, id)
			}
		}
		return ids
	}
	return slices.Equal(first.Change.GetAddedGroups(), second.Change.GetAddedGroups()) &&
		slices.Equal(first.Change.GetRemovedGroups(), second.Change.GetRemovedGroups()) && slices.Equal(listUnchangedGroups(first), listUnchangedGroups(second))
}

// runTopologyCall prints the status that follows call, or the end of the change if isWaiting is set.
func (f *connectFlags) runTopologyCall(command *cobra.Command, isWaiting bool, call topologyCall) (*adminv1.TopologyStatus, error) {
	ctx := command.Context()
	latest, err := f.callTopology(ctx, call)
	if err != nil {
		return nil, err
	}
	for printed := ""; isWaiting && admin.IsChangeUnfinished(latest); {
		progress := latest.Summary
		if err != nil {
			progress = "The progress is unknown: " + err.Error()
		}
		if progress != printed {
			printed = progress
			command.PrintErrln(progress)
		}
		if !host.SleepContext(ctx, topologyPollInterval) {
			return nil, errors.New("the wait was interrupted; the change continues")
		}
		var next *adminv1.TopologyStatus
		if next, err = f.callTopology(ctx, getTopologyStatus); err != nil {
			continue
		}
		if !hasSameChange(latest, next) { // The cluster keeps only the latest change.
			return nil, errors.Join(errors.New("another change has followed, so this one may have been canceled; see the phases of the groups"),
				printTopologyStatus(command.OutOrStdout(), next))
		}
		latest = next
	}
	return latest, printTopologyStatus(command.OutOrStdout(), latest)
}

// callTopology tries the endpoints in turn, until one answers or refuses.
func (f *connectFlags) callTopology(ctx context.Context, call topologyCall) (result *adminv1.TopologyStatus, _ error) {
	var failures []error
	for _, endpoint := range f.endpoints {
		var callError error
		err := f.callAdmin(endpoint, func(client *admin.Client) error {
			admin.WaitForLookup(ctx, endpoint)
			result, callError = call(ctx, client)
			return callError
		})
		if err == nil {
			return result, nil
		} else if status.Code(callError) == codes.FailedPrecondition {
			return nil, fmt.Errorf("nothing was changed: %s", status.Convert(callError).Message())
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func printPlan(output io.Writer, plan *adminv1.TopologyPlan) error {
	var text bytes.Buffer
	if len(plan.AddedGroups) > 0 {
		fmt.Fprintf(&text, "Adds %s.\n", admin.FormatGroupIDs(plan.AddedGroups))
	}
	if len(plan.RemovedGroups) > 0 {
		fmt.Fprintf(&text, "Removes %s.\n", admin.FormatGroupIDs(plan.RemovedGroups))
	}
	if len(plan.ReaddressedNodes) > 0 {
		fmt.Fprintf(&text, "Changes the addresses of %s.\n", strings.Join(plan.ReaddressedNodes, ", "))
	}
	if len(plan.Transfers) == 0 {
		text.WriteString("No shard moves.\n")
		return printColumns(output, &text)
	}
	shardCount := 0
	text.WriteString("FROM GROUP\tTO GROUP\tSHARDS\tMIB PER REPLICA\n")
	for _, transfer := range plan.Transfers {
		shardCount += int(transfer.ShardCount)
		fmt.Fprintf(&text, "%d\t%d\t%d\t%d\n", transfer.SourceGroup, transfer.DestinationGroup, transfer.ShardCount, transfer.EstimatedBytes>>20)
	}
	fmt.Fprintf(&text, "Moves %s, in at least %v at %d MiB/s into each group.\n", formatCount(shardCount, "shard"), time.Duration(plan.EstimatedDurationS)*time.Second, plan.RateMibPerS)
	return printColumns(output, &text)
}

func printTopologyStatus(output io.Writer, topology *adminv1.TopologyStatus) error {
	var text bytes.Buffer
	fmt.Fprintln(&text, topology.Summary)
	if topology.DriverNode != "" {
		fmt.Fprintf(&text, "Node %s carries it out.\n", topology.DriverNode)
	}
	text.WriteString("\nGROUP\tPHASE\tSHARDS\n")
	for id, group := range topology.Groups {
		fmt.Fprintf(&text, "%d\t%s\t%d\n", id, strings.ToLower(group.Phase.String()), group.ShardCount)
	}
	return printColumns(output, &text)
}
