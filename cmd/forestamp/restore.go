package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/archive"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

// restoreCommand is one run of the restore command.
type restoreCommand struct {
	*cobra.Command
	*loadFlags
	groups       groupList
	maxIDLead    *time.Duration // Nil unless the flag is set.
	directory    string
	manifest     *backup.Manifest
	point        *archive.Point // Nil unless the location is an archive. directory is then that of its base.
	cluster      backup.Cluster
	statusReadAt time.Time // The end of the query that returned cluster.Status.
	// hasBegun is set once the cluster admits this run's rows, and isComplete once it serves clients.
	hasBegun, isComplete bool
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Verify a backup and load it into a new, empty cluster",
		Long: `Verify a backup's checksums and load it into a new, empty cluster, which may have any
number of regions and groups. The cluster refuses clients until all shards of the
backup are loaded. After an interruption, the same command resumes the restore.

LOCATION is a directory, or s3://bucket/prefix. For an archive, --at selects the
instant. Its changes are first sorted in a temporary directory, which TMPDIR selects.

Every node must be running. From then on the cluster answers EXPIRED to the request
IDs from before the restore, so that no retry applies twice.`,
		Args: cobra.ExactArgs(1),
	}
	r := &restoreCommand{Command: command, loadFlags: addLoadFlags(command, "LOCATION.checkpoint, or restore.checkpoint for S3")}
	command.Flags().Var(&r.groups, "groups", "load only these groups of the backup, such as 0-3,8, while other hosts load the others")
	instant := addPointFlags(command)
	isVerifyOnly := command.Flags().Bool("verify-only", false, "verify the checksums and exit; needs no cluster")
	allowsUnverified := command.Flags().Bool("allow-unverified", false, "load a backup with disputed or unverified shards, which may hold wrong values")
	r.maxIDLead = command.Flags().Duration("max-id-lead", 0,
		"assert that no old request ID is more than this `duration` ahead of the new cluster's time (default: derived from the backup)")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if !command.Flags().Changed("max-id-lead") {
			r.maxIDLead = nil
		} else if *r.maxIDLead < 0 {
			return fmt.Errorf("--max-id-lead is %v, expected 0 or more", *r.maxIDLead)
		}
		if err := r.openLocation(arguments[0], instant); err != nil {
			return err
		}
		if r.point != nil {
			defer r.point.Close()
		}
		if *isVerifyOnly {
			return cmp.Or(r.verifyLocation(), r.manifest.CheckShards())
		}
		if err := r.manifest.CheckShards(); err != nil && !*allowsUnverified {
			return err
		} else if err != nil {
			r.PrintErrln("Warning:", err)
		}
		return r.restoreBackup()
	}
	return command
}

// openLocation reads the manifest, and chooses the checkpoint's path.
func (r *restoreCommand) openLocation(location string, instant *pointFlags) (err error) {
	checkpointPrefix := "restore"
	if objectstore.IsLocal(location) {
		if location, err = filepath.Abs(location); err != nil {
			return err
		}
		checkpointPrefix = location
	}
	if r.groups.text != "" { // Hosts may share the directory.
		checkpointPrefix += ".groups-" + r.groups.text
	}
	r.setDefaultCheckpoint(checkpointPrefix)
	switch r.point, err = instant.findPoint(r.Command, location, r.groups.indexes...); {
	case err != nil:
	case r.point == nil:
		r.directory = location
		r.manifest, err = backup.ReadManifest(r.Context(), location, r.groups.indexes...)
	default:
		r.directory, r.manifest = r.point.BaseDirectory, r.point.Manifest
		_, err = fmt.Fprintf(r.OutOrStdout(), "The state as of %s begins with the base %q.\n", r.point.GetTime(), filepath.Base(r.directory))
	}
	return err
}

func (r *restoreCommand) verifyLocation() error {
	if r.point != nil {
		defer r.point.PinUntilReleased(r.Context())()
	}
	if err := r.verifyFiles(0); err != nil || r.point == nil {
		return err
	} else if err := r.point.VerifyChanges(r.Context(), r.ErrOrStderr()); err != nil {
		return err
	}
	_, err := fmt.Fprintf(r.OutOrStdout(), "Verified the changes up to %s.\n", r.point.GetTime())
	return err
}

// verifyFiles checks the files with the rows after the first loadedRowCount.
func (r *restoreCommand) verifyFiles(loadedRowCount int64) error {
	files := r.manifest.ListFiles(r.directory, loadedRowCount)
	meter := progress.Start(r.ErrOrStderr(), "verifying", files.GetByteCount())
	err := files.Verify(r.Context(), meter)
	if meter.Stop(); err != nil || loadedRowCount > 0 {
		return err
	}
	return printManifest(r.Command, "Verified", r.manifest)
}

func (r *restoreCommand) restoreBackup() (err error) {
	if r.cluster, err = r.getBackupCluster(r.Command); err != nil {
		return err
	}
	r.statusReadAt = time.Now()
	if id := r.cluster.Status.ClusterId; id == r.manifest.ClusterID {
		return fmt.Errorf(`cluster %s is the source of this backup; restore needs a new cluster from "forestamp init"`, id)
	}
	// The load must not fail for this reason after BeginRestore has closed the cluster.
	probe, err := r.connectClient(r.Context(), client.Options{ClusterID: r.cluster.Status.ClusterId})
	if err != nil {
		return err
	}
	probe.Close()
	checkpoint, err := importer.OpenCheckpoint(r.checkpointPath, r.cluster.Status.ClusterId, r.manifest.GetSourceID())
	if err != nil {
		return err
	}
	r.printResumption(r.Command, checkpoint)
	if r.point != nil {
		defer r.releasePin(r.point.StartPin(r.Context(), r.cluster.Status.ClusterId, r.ErrOrStderr()))
	}
	if err := r.verifyFiles(checkpoint.RecordCount); err != nil {
		return err
	}
	if r.point != nil {
		if err := r.point.ReadChanges(r.Context(), r.ErrOrStderr()); err != nil {
			return err
		}
	}
	if !r.allowsFutureKeys && checkpoint.RecordCount == 0 {
		if err := r.waitForAppendedKeys(); err != nil {
			return err
		}
	}
	restore, err := r.cluster.BeginRestore(r.Context(), r.manifest)
	// The interrupted command had opened the cluster, or the others had no need for these groups.
	rowCount, _ := r.manifest.GetTotals()
	if errors.Is(err, backup.ErrAlreadyRestored) && (checkpoint.RecordCount >= max(rowCount, 1) || r.manifest.HasNoShards()) {
		return r.reportSuccess(nil, checkpoint)
	} else if err != nil {
		return err
	}
	defer restore.Close()
	r.hasBegun = true
	if !restore.IsLoaded() && !r.manifest.HasNoShards() {
		if err := r.loadGroups(restore, checkpoint); err != nil {
			return fmt.Errorf("%w\nthe cluster refuses clients until the restore is complete", err)
		}
	}
	remainingGroups, err := restore.Finish(r.Context())
	if errors.Is(err, backup.ErrMissingShards) {
		return fmt.Errorf("%w\nthe cluster refuses clients", err)
	} else if err != nil {
		return fmt.Errorf("the records are loaded, but the cluster may still refuse clients; run the same command again: %w", err)
	}
	return r.reportSuccess(remainingGroups, checkpoint)
}

// releasePin leaves pin in the archive while a later run or another host may need it.
func (r *restoreCommand) releasePin(pin *archive.Pin) {
	var err error
	switch ctx := context.WithoutCancel(r.Context()); {
	case r.isComplete:
		err = pin.RemoveAllFiles(ctx)
	case r.hasBegun:
		pin.Stop()
	default:
		err = pin.RemoveOwnFiles(ctx)
	}
	if err != nil {
		r.PrintErrln("Warning: the base stays pinned for up to a day:", err)
	}
}

// reportSuccess also removes the file of checkpoint.
func (r *restoreCommand) reportSuccess(remainingGroups []uint32, checkpoint *importer.Checkpoint) (err error) {
	if r.isComplete = len(remainingGroups) == 0; !r.isComplete {
		_, err = fmt.Fprintf(r.OutOrStdout(), "The cluster refuses clients until groups %v of the backup are loaded too.\n", remainingGroups)
	} else {
		_, err = fmt.Fprintln(r.OutOrStdout(), "The restore is complete, and the cluster serves clients.")
	}
	return errors.Join(err, checkpoint.RemoveFile())
}

func (r *restoreCommand) loadGroups(restore *backup.Restore, checkpoint *importer.Checkpoint) error {
	if checkpoint.RestoreID != restore.GetID() && checkpoint.RecordCount > 0 { // This restore has found the cluster empty since.
		r.PrintErrln("The checkpoint is of an earlier restore, so the load begins with the first record.")
		checkpoint.Position = importer.Position{}
		if err := errors.Join(checkpoint.RemoveFile(), r.verifyFiles(0)); err != nil {
			return err
		}
	}
	checkpoint.RestoreID = restore.GetID()
	lead, err := restore.ExpireOldRequests(r.Context(), r.maxIDLead)
	if err != nil {
		return err
	}
	if lead = lead.Truncate(time.Second); lead > 0 {
		r.PrintErrf("Old request IDs may be up to %v ahead of cluster time. For that long, an ID from a caller's own clock "+
			"is EXPIRED; IDs from the Go client and the server are valid.\n", lead)
	}
	reader, meter := r.openReader("restoring", checkpoint.RecordCount)
	defer meter.Stop()
	defer reader.Close()
	return r.loadRecords(r.Command, restore.GetClusterStatus(), reader, checkpoint, meter, restore.GetMetadata(), nil)
}

type recordReader interface {
	importer.Source
	Close()
}

// openReader returns the records to restore after the first skippedCount, and a started meter of their progress.
func (r *restoreCommand) openReader(activity string, skippedCount int64) (recordReader, *progress.Meter) {
	files := r.manifest.ListFiles(r.directory, skippedCount)
	meter := progress.Start(r.ErrOrStderr(), activity, files.GetByteCount())
	if r.point != nil {
		return r.point.NewReader(r.Context(), skippedCount, meter), meter
	}
	return files.NewReader(r.Context(), meter), meter
}

// waitForAppendedKeys ensures that each key that the new cluster appends sorts after the restored ones.
// It reads the rows only if the source's time was ahead of the new cluster's.
func (r *restoreCommand) waitForAppendedKeys() error {
	guard := newFutureKeyGuard(r.Command, r.cluster.Status, r.statusReadAt)
	minSlot, maxSlot := uint64(state.GetEndedSlot(guard.getClusterTime())), r.manifest.GetLastSlot()
	if maxSlot < minSlot {
		return nil
	}
	reader, meter := r.openReader("checking appended keys", 0)
	key, position, err := backup.FindLastAppendedKey(reader, minSlot, maxSlot)
	reader.Close()
	meter.Stop()
	if err != nil {
		return err
	}
	return guard.waitForPosition(key, position)
}
