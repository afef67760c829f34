package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// admissionTimeout is how long a node may take to become healthy after its drain is canceled.
const admissionTimeout = 10 * time.Second

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move clients away from a node, which keeps replicating",
		Long: `Make a node refuse new requests, so that clients use the other nodes of its region,
and wait until it has none in flight. The node keeps voting. The drain lasts until
--cancel or a restart. SIGTERM drains a node too.`,
		Args: cobra.ExactArgs(1),
	}
	connect := addConnectFlags(command)
	isCancel := command.Flags().Bool("cancel", false, "admit requests again")
	timeout := command.Flags().Duration("timeout", time.Minute, "time until the node must be drained")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		cluster, err := connect.getClusterStatus(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(cluster.Members, func(member *adminv1.Member) bool { return member.Name == arguments[0] })
		if index < 0 {
			return fmt.Errorf("the cluster has no node with name %q", arguments[0])
		}
		client, err := connect.dialMembers(cluster.ClusterId, cluster.Members[index:index+1])
		if err != nil {
			return err
		}
		defer client.Close()
		if err := client.DrainNodes(ctx, &adminv1.DrainRequest{Cancel: *isCancel}); err != nil {
			return err
		}
		outcome := "is drained"
		if *isCancel {
			outcome = "admits requests"
			ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
			defer cancel()
			if err := client.WaitUntilHealthy(ctx); err != nil {
				outcome = fmt.Sprint("is not drained, but is not healthy: ", err)
			}
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Node %s %s.\n", arguments[0], outcome)
		return err
	}
	return command
}
