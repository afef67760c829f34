package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// loadAttemptTimeout is long because a repeated batch only adds to the load that delayed it.
const loadAttemptTimeout = 10 * time.Second

// newByteProgress returns a bar that counts the bytes written to it and is
// visible only on a terminal. A totalBytes of -1 means unknown.
func newByteProgress(command *cobra.Command, description string, totalBytes int64) *progressbar.ProgressBar {
	file, isFile := command.ErrOrStderr().(*os.File)
	if totalBytes == 0 {
		totalBytes = -1
	}
	return progressbar.NewOptions64(totalBytes,
		progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd()))),
		progressbar.OptionSetDescription(description), progressbar.OptionShowBytes(true), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetWidth(30), progressbar.OptionClearOnFinish())
}

// loadFlags holds the flags of import and restore.
type loadFlags struct {
	*connectFlags
	checkpointPath string
	concurrency    uint16
}

func addLoadFlags(command *cobra.Command, defaultCheckpoint string) *loadFlags {
	f := &loadFlags{connectFlags: addConnectFlags(command)}
	command.Flags().StringVar(&f.checkpointPath, "checkpoint", "", "`file` that records the progress (default "+defaultCheckpoint+")")
	command.Flags().Uint16Var(&f.concurrency, "concurrency", importer.DefaultConcurrency,
		"`count` of transactions in flight per replica group; lower it to spare a cluster that serves users")
	return f
}

func (f *loadFlags) setDefaultCheckpoint(inputPath string) {
	if f.checkpointPath == "" {
		f.checkpointPath = inputPath + ".checkpoint"
	}
}

func (f *connectFlags) getInitializedStatus(ctx context.Context) (*adminv1.ClusterStatus, error) {
	cluster, err := f.getClusterStatus(ctx)
	if err == nil && cluster.ClusterId == "" {
		return nil, errors.New(`the cluster is not initialized; run "forestamp init"`)
	}
	return cluster, err
}

func (f *loadFlags) openCheckpoint(command *cobra.Command) (*adminv1.ClusterStatus, *importer.Checkpoint, error) {
	cluster, err := f.getInitializedStatus(command.Context())
	if err != nil {
		return nil, nil, err
	}
	checkpoint, err := importer.OpenCheckpoint(f.checkpointPath, cluster.ClusterId)
	if err == nil && checkpoint.RecordCount > 0 {
		command.PrintErrf("Resuming after record %d, from %s.\n", checkpoint.RecordCount, f.checkpointPath)
	}
	return cluster, checkpoint, err
}

func (f *loadFlags) loadRecords(command *cobra.Command, cluster *adminv1.ClusterStatus, source importer.Source, checkpoint *importer.Checkpoint, bar *progressbar.ProgressBar, metadata map[string]string) error {
	c, err := f.connectClient(command.Context(), client.Options{AttemptTimeout: loadAttemptTimeout, DisableHedging: true, Metadata: metadata})
	if err != nil {
		return err
	}
	defer c.Close()
	started := time.Now()
	recordCount, err := importer.Load(command.Context(), source, checkpoint, importer.Options{
		Client: c, Concurrency: int(f.concurrency),
		Layout: topology.Layout{RegionCount: len(cluster.Regions), GroupCount: int(cluster.GroupCount), ShardCount: int(cluster.ShardCount)},
	})
	_ = bar.Finish() // It only erases the bar.
	switch {
	case err == nil:
		_, err = fmt.Fprintf(command.OutOrStdout(), "Loaded %d records in %.1f s.\n", recordCount, time.Since(started).Seconds())
		return err
	case recordCount == 0:
		return err
	case f.checkpointPath == "":
		return fmt.Errorf("%w (%d records are written)", err, recordCount)
	}
	return fmt.Errorf("%w (%d records are written; the same command resumes after them)", err, recordCount)
}
