package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/progress"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// loadFlags holds the flags of import and restore.
type loadFlags struct {
	*connectFlags
	checkpointPath   string
	concurrency      uint16
	rateMiB          uint32
	allowsFutureKeys bool
	allowsRewrite    bool // Only import has this flag.
}

func addLoadFlags(command *cobra.Command, defaultCheckpoint string) *loadFlags {
	f := &loadFlags{connectFlags: addConnectFlags(command)}
	command.Flags().StringVar(&f.checkpointPath, "checkpoint", "", "`file` that records the progress (default "+defaultCheckpoint+")")
	command.Flags().Uint16Var(&f.concurrency, "concurrency", importer.DefaultConcurrency,
		"highest `count` of transactions in flight per replica group")
	command.Flags().Uint32Var(&f.rateMiB, "rate-mib-per-s", 0, "highest `rate` for each replica group (default: the capacity that other clients leave)")
	command.Flags().BoolVar(&f.allowsFutureKeys, "allow-future-keys", false,
		"load appended keys whose positions are ahead of cluster time, so that later appends sort before them")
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

// refreshGroups replaces the groups of cluster, which are from its reporter's cache, with those of a strict read.
// An earlier import may have tested the fence of a group that the reporter does not know as active yet.
func (f *connectFlags) refreshGroups(ctx context.Context, cluster *adminv1.ClusterStatus) error {
	latest, err := f.callTopology(ctx, getTopologyStatus)
	if err == nil {
		cluster.Topology, cluster.Groups = latest, latest.Groups
	}
	return err
}

func (f *loadFlags) printResumption(command *cobra.Command, checkpoint *importer.Checkpoint) {
	if checkpoint.RecordCount > 0 {
		command.PrintErrf("Resuming after record %d, from %s.\n", checkpoint.RecordCount, f.checkpointPath)
	}
}

// readReceipts returns nil for a restore, during which no client can update a key.
func (f *loadFlags) readReceipts(ctx context.Context, cluster *adminv1.ClusterStatus, session *importer.FencedSession, checkpoint *importer.Checkpoint) (*importer.Receipts, error) {
	if checkpoint.SourceID != "" {
		return nil, nil
	}
	isFinalized := slices.ContainsFunc(cluster.Members, func(member *adminv1.Member) bool { return member.Status.GetVersions().GetActive() >= wire.Version6 })
	receipts, err := importer.ReadReceipts(ctx, session, checkpoint, importer.ReceiptOptions{IsSupported: isFinalized, AllowsRewrite: f.allowsRewrite})
	if errors.Is(err, importer.ErrUncertainRecords) {
		err = fmt.Errorf("%w; pass --allow-rewrite if no client has written those keys", err)
	}
	return receipts, err
}

func (f *loadFlags) loadRecords(command *cobra.Command, cluster *adminv1.ClusterStatus, source importer.Source, checkpoint *importer.Checkpoint, meter *progress.Meter, metadata map[string]string, interruptSource func()) error {
	c, err := f.connectClient(command.Context(), importer.GetClientOptions(client.Options{ClusterID: cluster.ClusterId, Metadata: metadata}))
	if err != nil {
		return err
	}
	defer c.Close()
	started, layout := time.Now(), admin.GetLayout(cluster)
	session := importer.NewFencedSession(c, layout)
	session.FencesAllGroups = cluster.ShardMap.GetRevision() > 0 || cluster.Topology.GetChange() != nil
	receipts, err := f.readReceipts(command.Context(), cluster, session, checkpoint)
	if err != nil {
		return err
	}
	recordCount, err := importer.Load(command.Context(), source, checkpoint, importer.Options{
		Committer: session, Receipts: receipts, Layout: layout,
		Concurrency: int(f.concurrency), BytesPerSecond: float64(f.rateMiB) * (1 << 20), InterruptSource: interruptSource,
	})
	meter.Stop()
	switch {
	case err == nil:
		_, err = fmt.Fprintf(command.OutOrStdout(), "Loaded %s in %.1f s.\n", formatCount(recordCount, "record"), time.Since(started).Seconds())
		return err
	case recordCount == 0:
		return err
	case f.checkpointPath == "":
		return fmt.Errorf("%w (%s written)", err, formatCount(recordCount, "record"))
	}
	return fmt.Errorf("%w (%s written; the same command resumes with the next)", err, formatCount(recordCount, "record"))
}
