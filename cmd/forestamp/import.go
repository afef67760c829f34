package main

import (
	"io"
	"os"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

// descriptorPath matches the names of open files, whose directories cannot hold a checkpoint.
var descriptorPath = regexp.MustCompile(`^/(dev/stdin$|dev/fd/|proc/)`)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Bulk-load keys from JSON or CSV",
		Long: `Bulk-load keys from JSON Lines, a JSON array or CSV, with or without gzip; - is
standard input. A JSON record is what "forestamp scan --json" prints:

  {"key": "{alice}/balance", "value": 100}
  {"key": "{alice}/avatar", "valueBytes": "iVBORw0KGgo="}

CSV begins with a row that names those columns. Existing keys are overwritten, and of
two records with the same key the later one prevails. The import takes only the
capacity that other clients leave, and as a whole is not atomic. After a bad record
or an interruption, the same command resumes it.`,
		Example: `  forestamp import accounts.csv
  forestamp import items.jsonl.gz
  zstdcat items.json.zst | forestamp import - --checkpoint items.checkpoint`,
		Args: cobra.ExactArgs(1),
	}
	flags := addLoadFlags(command, "FILE.checkpoint; without it, an import from a pipe starts over")
	var options importer.InputOptions
	command.Flags().BoolVar(&options.IsVerbatim, "verbatim", false, `import fields such as "1,000", " a", "NULL" or "" as that text, instead of stopping at them`)
	command.Flags().BoolVar(&options.IgnoresUnknownFields, "ignore-unknown-fields", false, "drop the JSON members and CSV columns with other names")
	command.Flags().BoolVar(&flags.allowsRewrite, "allow-rewrite", false, "resume even if records may be written twice, over later updates of their keys")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path, size := arguments[0], int64(0)
		if path == "-" {
			options.IsPipe = !isRegularFile(command.InOrStdin())
		} else {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			if options.IsPipe = !info.Mode().IsRegular(); !options.IsPipe {
				size = info.Size()
			}
			if !options.IsPipe && !descriptorPath.MatchString(path) {
				flags.setDefaultCheckpoint(path)
			}
		}
		cluster, err := flags.getInitializedStatus(command.Context())
		if err != nil {
			return err
		}
		guard := newFutureKeyGuard(command, cluster, time.Now())
		if err := flags.refreshGroups(command.Context(), cluster); err != nil {
			return err
		}
		checkpoint, unlock, err := importer.LockCheckpoint(flags.checkpointPath, cluster.ClusterId)
		if err != nil {
			return err
		}
		defer unlock()
		flags.printResumption(command, checkpoint)
		input := openInput(command, path)
		closeInput := func() { _ = input.Close() } // It cannot fail.
		defer closeInput()
		meter := progress.Start(command.ErrOrStderr(), "importing", size)
		defer meter.Stop()
		source, err := importer.NewSource(io.TeeReader(input, meter), options)
		if err != nil {
			return err
		}
		if !flags.allowsFutureKeys {
			source = &guardedSource{Source: source, guard: guard}
		}
		if err := flags.loadRecords(command, cluster, source, checkpoint, meter, nil, closeInput); err != nil {
			return err
		}
		return checkpoint.RemoveFile()
	}
	return command
}
