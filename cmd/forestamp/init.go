package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Make a new cluster of running nodes with empty data directories",
		Long: `Make a new cluster of the nodes in the cluster file, and wait until it is ready.
Every node must be running with an empty data directory; otherwise nothing changes.
With TLS, this needs a certificate with the admin role.

With --if-needed the command succeeds without a change if any node belongs to a
cluster, and otherwise waits for all nodes. It may run repeatedly and concurrently.`,
		Args: cobra.NoArgs,
	}
	connect := addConnectFlags(command)
	path := command.Flags().String("config", defaultClusterFile, "cluster `file`")
	timeout := command.Flags().Duration("timeout", 2*time.Minute, "time until the cluster must be ready")
	isOptional := command.Flags().Bool("if-needed", false, "succeed if the cluster exists")
	cobra.CheckErr(command.Flags().MarkHidden("endpoint"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := config.Load(*path)
		if err != nil {
			return err
		}
		if cluster.TLSDirectory != "" && connect.authorityPath == "" {
			return errors.New("the cluster file sets tls_directory, so init needs --tls-ca, --tls-cert and --tls-key")
		}
		client, err := connect.dialMembers("", admin.ListMembers(cluster))
		if err != nil {
			return err
		}
		defer client.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		clusterID, isCreated := "", true
		if *isOptional {
			clusterID, isCreated, err = client.InitIfNeeded(ctx, cluster)
		} else {
			clusterID, err = client.Init(ctx, cluster)
		}
		if err != nil {
			return err
		}
		if !isCreated {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster %s is already initialized.\n", clusterID)
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster %s is ready: %s.\n", clusterID, describeLayout(cluster.GetLayout()))
		return err
	}
	return command
}
