package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newChecksumCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checksum",
		Short: "Compare the state of the replicas of every group at one slot",
		Long: `Compare the state of the replicas of every group at one slot, without stopping
transactions. Every node must be reachable and reads all its data. The exit code is
0 only if the replicas are equal.`,
		Args: cobra.NoArgs,
	}
	connect := addConnectFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	timeout := command.Flags().Duration("timeout", 6*time.Hour, "time until all nodes must have answered")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		cluster, err := connect.getClusterStatus(ctx)
		if err != nil {
			return err
		}
		client, err := connect.dialMembers(cluster.ClusterId, cluster.Members)
		if err != nil {
			return err
		}
		defer client.Close()
		report, err := client.ComputeChecksums(ctx)
		if err != nil {
			return err
		}
		mismatch := report.Compare()
		if *isJSON {
			return errors.Join(mismatch, json.NewEncoder(command.OutOrStdout()).Encode(report))
		}
		text := bytes.NewBufferString("GROUP\tNODE\tCHECKSUM\n")
		for _, replica := range report.Replicas {
			fmt.Fprintf(text, "%d\t%s\t%s\n", replica.Group, replica.Node, replica.Checksum)
		}
		if mismatch == nil {
			fmt.Fprintf(text, "\nThe replicas of every group are equal at slot %d.\n", report.Slot)
		}
		return errors.Join(mismatch, printColumns(command.OutOrStdout(), text))
	}
	return command
}
