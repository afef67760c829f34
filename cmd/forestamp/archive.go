package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/tools/archive"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

const defaultBaseInterval = 7 * 24 * time.Hour

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive",
		Short: "Keep a continuous backup, from which any instant can be restored",
		Long: `An archive holds base backups and every later change. Its LOCATION is a directory,
or s3://bucket/prefix at the storage that AWS_ENDPOINT_URL_S3 names.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newArchiveRunCommand(), newArchiveStatusCommand(), newArchivePruneCommand())
	return command
}

func newArchiveRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run LOCATION",
		Short: "Copy every change to an archive, and take its base backups",
		Long: `Copy every change to a new or existing archive until interrupted, a few seconds behind.
Take a base backup at the start, at each --base-interval, and after a gap, which arises
if no archiver runs for longer than the cluster retains its changes. Several archivers
may share a LOCATION. While the cluster or S3 is unreachable, the command waits.`,
		Example: `  forestamp archive run s3://backups/prod --retain 720h --listen-http :7610`,
		Args:    cobra.ExactArgs(1),
	}
	var options archive.Options
	connect, flags := addConnectFlags(command), command.Flags()
	flags.DurationVar(&options.BaseInterval, "base-interval", defaultBaseInterval, "`duration` from one base backup to the next; 0 to take none")
	flags.DurationVar(&options.Retention, "retain", 0, "delete what no restore to this last `duration` needs (default: delete nothing)")
	rateMiB := flags.Uint32("rate-mib-per-s", defaultBackupRateMiB, "highest `rate` of a base backup for each group; 0 for no limit")
	httpAddress := flags.String("listen-http", "", "serve /metrics on `[host]:port`, without TLS")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.BaseInterval < 0 || options.Retention < 0 {
			return fmt.Errorf("--base-interval is %v and --retain is %v, expected 0 or more", options.BaseInterval, options.Retention)
		}
		if _, err := connect.loadTLSConfig(); err != nil {
			return err
		}
		command.SetErr(server.NewLogWriter(server.ReopenStandardError(command.ErrOrStderr()))) // A blocked log must not stop the archive.
		options.Logger, options.BaseLog = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)), command.ErrOrStderr()
		setProcessLogger(options.Logger)
		options.BaseBytesPerSecond = uint64(*rateMiB) << 20
		archiver, err := waitForArchiver(command, connect, arguments[0], options)
		if archiver == nil {
			return err
		}
		if *httpAddress != "" {
			if err := serveArchiveMetrics(command.Context(), archiver, *httpAddress); err != nil {
				return fmt.Errorf("--listen-http: %w", err)
			}
		}
		return archiver.Run(command.Context())
	}
	return command
}

// waitForArchiver waits until a node and the storage answer, since after an outage the archiver may start before them.
// It returns nil and no error if the command is interrupted.
func waitForArchiver(command *cobra.Command, connect *connectFlags, location string, options archive.Options) (*archive.Archiver, error) {
	const minDelay, maxDelay = 500 * time.Millisecond, 5 * time.Second
	for ctx, delay := command.Context(), minDelay; ; delay = min(2*delay, maxDelay) {
		var archiver *archive.Archiver
		cluster, err := connect.getBackupCluster(command)
		if err == nil {
			err = archive.CheckAccess(ctx, cluster) // Before the archive is created.
		}
		if err == nil {
			archiver, err = archive.NewArchiver(ctx, location, cluster, options)
		}
		if ctx.Err() != nil {
			return nil, nil
		} else if !errors.Is(err, errNoEndpointAnswers) && !objectstore.IsTransient(err) {
			return archiver, err
		}
		options.Logger.Error("the start will be retried", "error", err)
		host.SleepContext(ctx, delay)
	}
}

// serveArchiveMetrics returns at once. The listener lasts as long as the process.
func serveArchiveMetrics(ctx context.Context, archiver *archive.Archiver, address string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	registry, routes := prometheus.NewRegistry(), http.NewServeMux()
	archiver.RegisterMetrics(registry)
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	archiver.Logger.Info("serving metrics", "address", listener.Addr().String())
	go func() {
		err := (&http.Server{Handler: routes, ReadTimeout: time.Minute, WriteTimeout: time.Minute}).Serve(listener)
		archiver.Logger.Error("cannot serve metrics", "error", err)
	}()
	return nil
}

// readCatalog prints a warning for each base that it ignores.
func readCatalog(command *cobra.Command, location string) (*archive.Catalog, error) {
	opened, err := archive.Open(command.Context(), location)
	if err != nil {
		return nil, err
	}
	catalog, err := opened.ReadCatalog(command.Context())
	if err != nil {
		return nil, err
	}
	for _, problem := range catalog.Problems {
		command.PrintErrln("Warning: a base is ignored:", problem)
	}
	return catalog, nil
}

func newArchiveStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status LOCATION",
		Short: "List the bases of an archive and the times that can be restored",
		Long: `List the bases of an archive and the times that can be restored. It needs no cluster,
and exits 1 if the newest changes lack a verified base. To check the contents of the
files too, run "forestamp restore LOCATION --at TIME --verify-only".`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			catalog, err := readCatalog(command, arguments[0])
			if err != nil {
				return err
			}
			for _, line := range append(append([]string{"cluster " + catalog.ClusterID}, catalog.DescribeBases()...), catalog.DescribeRanges()) {
				if _, err := fmt.Fprintln(command.OutOrStdout(), line); err != nil {
					return err
				}
			}
			if catalog.NeedsBase() {
				return errors.New("the newest changes need a new base backup")
			}
			return nil
		},
	}
}

func newArchivePruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune LOCATION",
		Short: "Delete the old bases and changes of an archive",
		Args:  cobra.ExactArgs(1),
	}
	retention := command.Flags().Duration("retain", 0, "keep what a restore to this last `duration` of the archive needs")
	cobra.CheckErr(command.MarkFlagRequired("retain"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *retention < 0 {
			return fmt.Errorf("--retain is %v, expected 0 or more", *retention)
		}
		catalog, err := readCatalog(command, arguments[0])
		if err != nil {
			return err
		}
		switch firstTime, err := catalog.Prune(command.Context(), *retention); {
		case err != nil:
			return err
		case firstTime == "":
			_, err = fmt.Fprintln(command.OutOrStdout(), "Deleted nothing.")
			return err
		default:
			_, err = fmt.Fprintf(command.OutOrStdout(), "Deleted the bases and changes before %s.\n", firstTime)
			return err
		}
	}
	return command
}

// pointFlags selects an instant of an archive.
type pointFlags struct{ target, baseName string }

func addPointFlags(command *cobra.Command) *pointFlags {
	f := new(pointFlags)
	command.Flags().StringVar(&f.target, "at", "", "of an archive, the state at this `time`, such as 2027-01-09T14:02:59Z, or after this position or token")
	command.Flags().StringVar(&f.baseName, "base", "", "with --at, begin with the base of this `name` (default: the newest)")
	return f
}

// findPoint returns nil if location is no archive, and no flag asks for one.
func (f *pointFlags) findPoint(command *cobra.Command, location string, groups ...int) (*archive.Point, error) {
	catalog, err := readCatalog(command, location)
	if errors.Is(err, archive.ErrNoArchive) && !command.Flags().Changed("at") && !command.Flags().Changed("base") {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return catalog.FindPoint(command.Context(), f.target, f.baseName, groups...)
}
