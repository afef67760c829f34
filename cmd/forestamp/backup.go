package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy all keys as of one slot, without stopping transactions",
		Long: `Copy all keys as of one slot to a new or empty directory, without stopping
transactions. The backup holds every transaction acknowledged before the command
started, and no part of any that it does not hold. It is read from one ready replica
of each group, preferably in the region of --endpoint.`,
		Args: cobra.ExactArgs(1),
	}
	connect := addConnectFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var cluster backup.Cluster
		if cluster.Status, err = connect.getInitializedStatus(command.Context()); err != nil {
			return err
		}
		if cluster.TLS, err = connect.loadTLSConfig(); err != nil {
			return err
		}
		meter := progress.Start(command.ErrOrStderr(), "copying", 0)
		manifest, err := cluster.Create(command.Context(), arguments[0], meter)
		meter.Stop()
		if err != nil {
			return err
		}
		return printManifest(command, "Wrote", manifest)
	}
	return command
}

func printManifest(command *cobra.Command, verb string, manifest *backup.Manifest) error {
	rowCount, byteCount := manifest.GetTotals()
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s a backup of %d keys (%.1f MiB) as of %s, slot %d.\n",
		verb, rowCount, float64(byteCount)/(1<<20), manifest.ClusterTime.Format(time.RFC3339), manifest.Slot)
	return err
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Verify a backup and load it into a new, empty cluster",
		Long: `Verify a backup's checksums and load it into a new, empty cluster, which may have any
number of regions and groups. The cluster refuses clients until the command
succeeds. After an interruption, the same command resumes it.

Every node must be running. From then on the cluster answers EXPIRED to the request
IDs from before the restore, so that no retry applies twice.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addLoadFlags(command, "DIRECTORY.checkpoint")
	isVerifyOnly := command.Flags().Bool("verify-only", false, "verify the checksums and exit; needs no cluster")
	maxIDLead := command.Flags().Duration("max-id-lead", 0,
		"assert that no old request ID is more than this `duration` ahead of the new cluster's time (default: derived from the backup)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("max-id-lead") {
			maxIDLead = nil
		} else if *maxIDLead < 0 {
			return fmt.Errorf("--max-id-lead is %v, expected 0 or more", *maxIDLead)
		}
		directory, err := filepath.Abs(arguments[0])
		if err != nil {
			return err
		}
		manifest, err := backup.ReadManifest(directory)
		if err != nil {
			return err
		}
		_, byteCount := manifest.GetTotals()
		meter := progress.Start(command.ErrOrStderr(), "verifying", byteCount)
		err = manifest.Verify(directory, meter)
		meter.Stop()
		if err != nil {
			return err
		}
		if err := printManifest(command, "Verified", manifest); err != nil || *isVerifyOnly {
			return err
		}
		flags.setDefaultCheckpoint(directory)
		return restoreBackup(command, flags, directory, manifest, maxIDLead)
	}
	return command
}

func restoreBackup(command *cobra.Command, flags *loadFlags, directory string, manifest *backup.Manifest, maxIDLead *time.Duration) error {
	status, checkpoint, err := flags.openCheckpoint(command)
	if err != nil {
		return err
	}
	if status.ClusterId == manifest.ClusterID {
		return fmt.Errorf(`cluster %s is the source of this backup; restore needs a new cluster from "forestamp init"`, status.ClusterId)
	}
	cluster := backup.Cluster{Status: status}
	if cluster.TLS, err = flags.loadTLSConfig(); err != nil {
		return err
	}
	restore, err := cluster.BeginRestore(command.Context(), manifest)
	if err != nil {
		return err
	}
	defer restore.Close()
	if restore.IsLoaded() {
		if err := restore.Finish(command.Context()); err != nil {
			return err
		}
		command.Println("All records were already loaded; the restore is now complete.")
		return checkpoint.RemoveFile()
	}
	if !restore.IsResumed {
		checkpoint.Position = importer.Position{} // The cluster is empty, whatever the file says.
	}
	lead, err := restore.ExpireOldRequests(command.Context(), maxIDLead)
	if err != nil {
		return err
	}
	if lead = lead.Truncate(time.Second); lead > 0 {
		command.PrintErrf("Old request IDs may be up to %v ahead of cluster time. For that long, an ID from a caller's own clock "+
			"is EXPIRED; IDs from the Go client and the server are valid.\n", lead)
	}
	_, byteCount := manifest.GetTotals()
	meter := progress.Start(command.ErrOrStderr(), "restoring", byteCount)
	defer meter.Stop()
	reader, err := manifest.OpenReader(directory, meter)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := flags.loadRecords(command, status, reader, checkpoint, meter, restore.GetMetadata()); err != nil {
		return err
	}
	if err := restore.Finish(command.Context()); err != nil {
		return fmt.Errorf("all records are loaded, but the cluster still refuses clients; run the same command again: %w", err)
	}
	return checkpoint.RemoveFile()
}
