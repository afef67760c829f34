package main

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"github.com/forestamp/forestamp/internal/server"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

const defaultClusterFile = "cluster.toml"

// setProcessLogger replaces the default loggers of slog, log and gRPC, which write to descriptor 2 and block while it is full.
func setProcessLogger(logger *slog.Logger) {
	slog.SetDefault(logger)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(logger.Handler(), slog.LevelError).Writer()))
}

func newServerCommand() *cobra.Command {
	var options server.Options
	var level slog.Level
	var levelName string
	command := &cobra.Command{
		Use:   "server --node NAME --data-dir DIRECTORY",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster, logging JSON to standard error.

A node with an empty data directory waits for "forestamp init" or, if the cluster
exists, rebuilds from its peers. SIGTERM drains and stops the node. SIGHUP reloads
the addresses of its peers from the cluster file.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := level.UnmarshalText([]byte(levelName)); err != nil {
				return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
			}
			// Libraries and the final error message must not wait for standard error either.
			command.SetErr(server.NewLogWriter(server.ReopenStandardError(command.ErrOrStderr())))
			options.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
			setProcessLogger(options.Logger)
			return server.RunProcess(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ClusterFile, "config", defaultClusterFile, "cluster `file`")
	flags.StringVar(&options.NodeName, "node", "", "`name` of this node in the cluster file")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data `directory`, created if necessary")
	flags.StringVar(&options.Listen.Peer, "listen-peer", "", "listen on `[host]:port` instead of the node's peer_address")
	flags.StringVar(&options.Listen.Client, "listen-client", "", "listen on `[host]:port` instead of the node's client_address")
	flags.StringVar(&options.Listen.HTTP, "listen-http", "", "listen on `[host]:port` instead of the node's http_address")
	flags.BoolVar(&options.Insecure, "insecure", false, "allow addresses other than loopback without TLS or authentication")
	flags.StringVar(&levelName, "log-level", "info", "lowest `level` to log: debug, info, warn or error")
	for _, name := range []string{"node", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// newLocalNodeCommand returns the only command that can inject faults.
func newLocalNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    localcluster.ChildCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(command *cobra.Command, _ []string) error { return localcluster.RunChild(command.Context()) },
	}
}
