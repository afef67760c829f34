package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newAttestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "attest NODE",
		Short: "State that a node's previous data directories are gone for good",
		Long: `State that every other data directory of a node is gone for good: no process runs on
one, and none will start on one again. A false statement can lose commits.

A node with an empty or outdated directory then counts in the quorum of all replicas. Its
group needs that if another replica restarts before the node has rebuilt. Run the command
after replacing a machine or a disk, or when "forestamp status" asks for it.

The statement is durable, and lasts until the rebuild ends or another directory of the
node appears. Never repeat it automatically at a node's start.`,
		Args: cobra.ExactArgs(1),
	}
	connect := addConnectFlags(command)
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "attest although fewer than a majority of the group's directories are complete")
	timeout := command.Flags().Duration("timeout", time.Minute, "time until the node must have heard its group")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		client, err := connect.dialNode(ctx, arguments[0])
		if err != nil {
			return err
		}
		defer client.Close()
		isComplete, err := client.AttestNodes(ctx, *acceptsDataLoss)
		if err != nil {
			return err
		}
		outcome := "is attested"
		if isComplete {
			outcome = "has a complete data directory, and needs no attestation"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Node %s %s.\n", arguments[0], outcome)
		return err
	}
	return command
}
