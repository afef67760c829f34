package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/admin"
)

// statusUpdateTimeout bounds the wait for the nodes' periodic status to show a freeze that has taken effect.
const statusUpdateTimeout = 2 * time.Second

func newFreezeCommand() *cobra.Command {
	return addFreezeAction(&cobra.Command{
		Use:   "freeze",
		Short: "Make the cluster refuse all writes",
		Long: `Make the cluster refuse all writes with the error FROZEN, until "forestamp unfreeze".
Reads, backups and the retries of committed writes continue. A backup that starts after
this command has succeeded holds every write that is ever acknowledged before the
unfreeze. The freeze outlasts restarts, but is not part of a backup.

Every group needs a working majority. If the command fails, some groups may be frozen:
run it again, or run "forestamp unfreeze".`,
	}, true, "The cluster is frozen: it serves reads and refuses writes.")
}

func newUnfreezeCommand() *cobra.Command {
	return addFreezeAction(&cobra.Command{
		Use:   "unfreeze",
		Short: "Make a frozen cluster accept writes again",
		Long: `Make a frozen cluster accept writes again. A write that it has refused can then be
retried with the same request ID. If the command fails, run it again.`,
	}, false, "The cluster accepts writes.")
}

func addFreezeAction(command *cobra.Command, isFrozen bool, outcome string) *cobra.Command {
	connect := addConnectFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		cluster, err := connect.getClusterStatus(ctx)
		if err != nil {
			return err
		}
		if cluster.ClusterId == "" {
			return fmt.Errorf("node %s belongs to no cluster yet", cluster.Reporter)
		}
		if err := connect.changeFreeze(ctx, isFrozen); err != nil {
			return err
		}
		expectedCount := 0
		if isFrozen {
			expectedCount = len(admin.ListGroups(cluster))
		}
		for deadline := time.Now().Add(statusUpdateTimeout); err == nil && len(admin.ListFrozenGroups(cluster)) != expectedCount && time.Now().Before(deadline); {
			cluster, err = connect.getClusterStatus(ctx) // A node paces these calls.
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), outcome)
		return err
	}
	return command
}

// changeFreeze tries the endpoints in turn.
func (f *connectFlags) changeFreeze(ctx context.Context, isFrozen bool) error {
	var failures []error
	outcome := "the command has changed no group"
	for _, endpoint := range f.endpoints {
		err := f.callAdmin(endpoint, func(client *admin.Client) error {
			mayHaveEffect, err := client.ChangeFreeze(ctx, isFrozen)
			if mayHaveEffect {
				outcome = "some groups may have changed; see `forestamp status`, and run the command again"
			}
			return err
		})
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return fmt.Errorf("%w\n%s", errors.Join(failures...), outcome)
}
