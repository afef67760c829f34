package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/fileutil"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/txn"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the keys as of one instant as JSON Lines",
		Long: `Write the keys of the cluster as of one instant, or those of a backup, to a new file
as the JSON Lines that "forestamp import" reads, in no particular order. Then print the
token from which "forestamp watch --after" continues. If FILE is -, the keys go to
standard output and the token to standard error. Only exit status 0 means that the keys
are complete and verified.`,
		Example: `  forestamp export balances.jsonl --pattern '{*}/balance'
  forestamp export - --backup /backups/monday --pattern '{alice}/*'`,
		Args: cobra.ExactArgs(1),
	}
	connect, flags := addConnectFlags(command), command.Flags()
	patternTexts := flags.StringArray("pattern", nil, "export only the keys that match a `pattern`, in which * matches any text; may be repeated")
	location := flags.String("backup", "", "read the backup or the archive at this `location` instead of a cluster")
	instant := addPointFlags(command)
	rateMiB := flags.Uint32("rate-mib-per-s", defaultBackupRateMiB, "highest `rate` at which each group is read; 0 for no limit")
	command.MarkFlagsMutuallyExclusive("backup", "rate-mib-per-s")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		patterns, err := feed.ParsePatterns(*patternTexts)
		if err != nil {
			return err
		} else if (flags.Changed("at") || flags.Changed("base")) && !flags.Changed("backup") {
			return errors.New("--at and --base need the archive's location as --backup")
		}
		var token string
		var verificationErr error // As with a backup, the output is kept.
		writeRows := func(destination io.Writer) (err error) {
			output := bufio.NewWriterSize(destination, 1<<20)
			encoder := newLineEncoder(output)
			visit := func(row txn.Row) error { return encoder.Encode(newJSONRow(row.Key, row.Value, row.Version)) }
			var cluster backup.Cluster
			if flags.Changed("backup") {
				token, err = visitStoredRows(command, *location, instant, patterns, visit)
			} else if cluster, err = connect.getBackupCluster(command); err == nil {
				token, err = cluster.VisitRows(command.Context(), patterns, uint64(*rateMiB)<<20, command.ErrOrStderr(), visit)
			}
			if token == "" {
				return err
			}
			verificationErr = err
			return output.Flush()
		}
		path, tokenOutput := arguments[0], command.OutOrStdout()
		if path == "-" {
			err, tokenOutput = writeRows(command.OutOrStdout()), command.ErrOrStderr()
		} else {
			err = fileutil.CreateFile(path, writeRows)
		}
		if err == nil {
			_, err = fmt.Fprintln(tokenOutput, token)
		}
		return errors.Join(err, verificationErr)
	}
	return command
}

func visitStoredRows(command *cobra.Command, location string, instant *pointFlags, patterns feed.Patterns, visit func(txn.Row) error) (token string, _ error) {
	point, err := instant.findPoint(command, location)
	if err != nil {
		return "", err
	} else if point == nil {
		return backup.VisitBackupRows(command.Context(), location, patterns, command.ErrOrStderr(), visit)
	}
	defer point.Close()
	signal.Ignore(syscall.SIGPIPE) // It would end the process with its pin in the archive.
	return point.VisitRows(command.Context(), patterns, command.ErrOrStderr(), visit)
}
