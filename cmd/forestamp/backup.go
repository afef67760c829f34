package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
)

const (
	defaultBackupRateMiB = 100
	minBackupLease       = 10 * time.Second
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy all keys as of one slot, without stopping transactions",
		Long: `Copy all keys as of one slot to a new or empty directory, without stopping
transactions. The backup holds every transaction acknowledged before it began, and no
part of any that it does not hold. Every ready replica keeps that state. It is read in
the region of --endpoint, and from another replica if that one fails. A second replica
verifies each shard. After an interruption, the same command resumes the backup.

LOCATION may be s3://bucket/prefix, at the storage that AWS_ENDPOINT_URL_S3 names.`,
		Example: `  forestamp backup /backups/monday
  slot=$(forestamp backup --prepare)                         # once
  forestamp backup /backups/monday --slot $slot --groups 0-5  # on each host, with its groups`,
		Args: cobra.MaximumNArgs(1),
	}
	connect, flags := addConnectFlags(command), command.Flags()
	var groups groupList
	flags.Var(&groups, "groups", "copy only these groups, such as 0-3,8")
	isPrepare := flags.Bool("prepare", false, "only make the replicas keep their state, and print its slot for --slot")
	slot := flags.Uint64("slot", 0, "copy the state that --prepare has kept at this `slot`")
	rateMiB := flags.Uint32("rate-mib-per-s", defaultBackupRateMiB, "highest `rate` for each group; 0 for no limit")
	lease := flags.Duration("hold", backup.DefaultLease, "`duration` for which the replicas keep the state while no backup command runs")
	command.MarkFlagsMutuallyExclusive("prepare", "slot")
	command.MarkFlagsMutuallyExclusive("prepare", "groups")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		switch {
		case *isPrepare == (len(arguments) == 1):
			return errors.New("expected either a LOCATION or --prepare")
		case *lease < minBackupLease || *lease > admin.MaxCutLease:
			return fmt.Errorf("--hold is %v, expected %v to %v", *lease, minBackupLease, admin.MaxCutLease)
		}
		cluster, err := connect.getBackupCluster(command)
		if err != nil {
			return err
		}
		if *isPrepare {
			slot, err := cluster.PrepareCut(command.Context(), *lease)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%d\n", slot)
			}
			return err
		}
		manifest, err := cluster.Create(command.Context(), arguments[0], backup.Options{
			Groups: groups.indexes, Slot: state.Slot(*slot), BytesPerSecond: uint64(*rateMiB) << 20, Lease: *lease, Log: command.ErrOrStderr(),
		})
		if err != nil {
			return err
		}
		return printManifest(command, "Wrote", manifest)
	}
	return command
}

func (f *connectFlags) getBackupCluster(command *cobra.Command) (cluster backup.Cluster, err error) {
	if cluster.Status, err = f.getInitializedStatus(command.Context()); err == nil {
		cluster.TLS, err = f.loadTLSConfig()
	}
	return cluster, err
}

func printManifest(command *cobra.Command, verb string, manifest *backup.Manifest) error {
	subject := "a backup of"
	if len(manifest.Groups) < manifest.GroupCount {
		subject = fmt.Sprintf("%d of the %d groups of a backup, with", len(manifest.Groups), manifest.GroupCount)
	}
	rowCount, byteCount := manifest.GetTotals()
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s %s %d keys (%.1f MiB) as of %s, slot %d.\n",
		verb, subject, rowCount, float64(byteCount)/(1<<20), manifest.ClusterTime.Format(time.RFC3339), manifest.Slot)
	return err
}
