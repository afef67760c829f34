package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Follow and finalize a rolling upgrade",
		Long: `A release supports a range of versions, and all nodes write the cluster's active
version. Restart the nodes one by one with the later release. Any node can go back
to the earlier one until "finalize" raises the active version. After a failed
"finalize", a node that was stopped may have to start the later release once first.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the release and the versions of every node", Args: cobra.NoArgs}
	connect := addConnectFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := connect.getClusterStatus(command.Context())
		if err != nil {
			return err
		}
		return printUpgradeStatus(command.OutOrStdout(), cluster)
	}
	return command
}

func printUpgradeStatus(output io.Writer, cluster *adminv1.ClusterStatus) error {
	var text bytes.Buffer
	text.WriteString("NODE\tSTATE\tRELEASE\tSUPPORTED\tACTIVE\tPROMISED\n")
	formatVersion := func(version uint32) string {
		if version == 0 {
			return "-"
		}
		return strconv.Itoa(int(version))
	}
	for _, member := range cluster.Members {
		versions := member.Status.GetVersions()
		supported := formatVersion(versions.GetMinSupported())
		if versions.GetMaxSupported() != versions.GetMinSupported() {
			supported += " to " + formatVersion(versions.GetMaxSupported())
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\t%s\n", member.Name, member.State, cmp.Or(member.Status.GetVersion(), "-"),
			supported, formatVersion(versions.GetActive()), formatVersion(versions.GetPromised()))
	}
	fmt.Fprintf(&text, "\n%s\n", admin.DescribeUpgrade(cluster))
	return printColumns(output, &text)
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the active version, after which no node can roll back",
		Long: `Raise the active version to the highest that the nodes support. This enables the
features of the later release, and no node can roll back afterwards.

Every node must be running that release; otherwise nothing changes. The command
can be interrupted and repeated.`,
		Args: cobra.NoArgs,
	}
	connect := addConnectFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := connect.getClusterStatus(command.Context())
		if err != nil {
			return err
		}
		if cluster.ClusterId == "" {
			return errors.New("the cluster is not initialized")
		}
		index := slices.IndexFunc(cluster.Members, func(member *adminv1.Member) bool { return member.Name == cluster.Reporter })
		client, err := connect.dialMembers(cluster.ClusterId, cluster.Members[index:index+1])
		if err != nil {
			return err
		}
		defer client.Close()
		response, err := client.FinalizeUpgrade(command.Context())
		switch {
		case err != nil:
		case response.ActiveVersion == response.PreviousVersion:
			_, err = fmt.Fprintf(command.OutOrStdout(), "Version %d is already active, and no node supports a later one.\n", response.ActiveVersion)
		default:
			_, err = fmt.Fprintf(command.OutOrStdout(), "Version %d is active; it was %d. No node can roll back now.\n", response.ActiveVersion, response.PreviousVersion)
		}
		return err
	}
	return command
}
