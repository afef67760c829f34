package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/backup"
)

func newChecksumCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checksum",
		Short: "Compare the state of the replicas of every group",
		Long: `Compare the state of the replicas of every group, shard by shard, without stopping
transactions. Every node must be reachable and reads all its data, as fast as its disk
allows beside the transactions. Each step of about a minute compares further shards at
one slot. The exit code is 0 only if the replicas are equal. The background comparison
then takes any differing shards next, and stops a replica that a majority contradicts.`,
		Args: cobra.NoArgs,
	}
	connect := addConnectFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	timeout := command.Flags().Duration("timeout", 48*time.Hour, "time until all nodes must have answered")
	checkpointPath := command.Flags().String("checkpoint", "", "`file` that records each step, so that an interrupted run continues; it is deleted at the end")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		cluster, err := connect.getClusterStatus(ctx)
		if err != nil {
			return err
		}
		current := backup.Cluster{Status: cluster}
		if current.TLS, err = connect.loadTLSConfig(); err != nil {
			return err
		}
		refreshErr := current.RefreshStatus(ctx) // It is reported last, since the comparison names a node that is down.
		client, err := connect.dialMembers(cluster.ClusterId, current.Status.Members)
		if err != nil {
			return err
		}
		defer client.Close()
		checkpoint, err := readChecksumCheckpoint(*checkpointPath, cluster.ClusterId)
		if err != nil {
			return err
		}
		report := &checkpoint.Report
		if err := client.ContinueChecksums(ctx, report, admin.ChecksumOptions{FinishStep: checkpoint.writeFile}); err != nil {
			return errors.Join(err, report.Compare(), client.PrioritizeDifferingShards(command.Context(), report))
		}
		mismatch := errors.Join(report.Compare(), client.PrioritizeDifferingShards(command.Context(), report), checkpoint.removeFile(), refreshErr)
		if *isJSON {
			return errors.Join(mismatch, json.NewEncoder(command.OutOrStdout()).Encode(report))
		}
		text := bytes.NewBufferString("GROUP\tNODE\tCHECKSUM\n")
		for _, replica := range report.Replicas {
			fmt.Fprintf(text, "%d\t%s\t%s\n", replica.Group, replica.Node, replica.Checksum)
		}
		if mismatch == nil && report.StepCount > 1 {
			fmt.Fprintf(text, "\nThe replicas of every group are equal at slots up to %d.\n", report.Slot)
		} else if mismatch == nil {
			fmt.Fprintf(text, "\nThe replicas of every group are equal at slot %d.\n", report.Slot)
		}
		return errors.Join(mismatch, printColumns(command.OutOrStdout(), text))
	}
	return command
}
