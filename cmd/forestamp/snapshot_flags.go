package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
)

// snapshotFlags holds the flags that make a read a snapshot read.
type snapshotFlags struct {
	command     *cobra.Command
	snapshot    client.Snapshot
	minPosition string
}

func addSnapshotFlags(command *cobra.Command) *snapshotFlags {
	f, flags := &snapshotFlags{command: command}, command.Flags()
	flags.DurationVar(&f.snapshot.MaxStaleness, "max-staleness", 0, "read a snapshot of the node's region, at most this `duration` old; 0 means any age")
	flags.StringVar(&f.minPosition, "min-position", "", "read a snapshot that includes the transaction with this `position`")
	flags.BoolVar(&f.snapshot.LocalOnly, "local-only", false, "read a snapshot, and fail instead of reading strictly if the region cannot meet its bounds")
	return f
}

// parseSnapshot returns nil if no flag is set.
func (f *snapshotFlags) parseSnapshot() (_ *client.Snapshot, err error) {
	if !f.snapshot.LocalOnly && !slices.ContainsFunc([]string{"max-staleness", "min-position"}, f.command.Flags().Changed) {
		return nil, nil
	}
	if f.snapshot.MinPosition, err = client.ParsePosition(f.minPosition); err != nil {
		return nil, fmt.Errorf("--min-position: %w", err)
	}
	if f.command.Flags().Changed("min-position") && f.minPosition == "" { // An unset shell variable would drop the bound.
		return nil, errors.New("--min-position is empty, expected the position of a response")
	}
	return &f.snapshot, nil
}

// mergeSnapshots returns the snapshot that meets the bounds of both. Each may be nil.
func mergeSnapshots(first, second *client.Snapshot) *client.Snapshot {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	merged := *first
	merged.LocalOnly = first.LocalOnly || second.LocalOnly
	if first.MaxStaleness == 0 || second.MaxStaleness != 0 && second.MaxStaleness < first.MaxStaleness {
		merged.MaxStaleness = second.MaxStaleness
	}
	if second.MinPosition.Compare(first.MinPosition) > 0 {
		merged.MinPosition = second.MinPosition
	}
	return &merged
}

// rowReader is a client.Client or a client.SnapshotReader.
type rowReader interface {
	GetMany(ctx context.Context, keys ...string) ([]client.Row, error)
	ScanRange(ctx context.Context, rows client.Range) iter.Seq2[client.Row, error]
}

// runWithReader is dataFlags.runWithClient for a command that only reads.
func (f *snapshotFlags) runWithReader(flags *dataFlags, run func(reader rowReader) error) error {
	snapshot, err := f.parseSnapshot()
	if err != nil {
		return err
	}
	return flags.runWithClient(f.command, client.RequestID{}, func(c *client.Client) error {
		if snapshot == nil {
			return run(c)
		}
		return run(c.NewSnapshotReader(*snapshot))
	})
}
