package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Bulk-load keys from JSON Lines",
		Long: `Bulk-load keys from a JSON Lines file; - is standard input. Each line is one of

  {"key": "{alice}/balance", "value": "100"}
  {"key": "{alice}/avatar", "valueBytes": "iVBORw0KGgo="}

which is what "forestamp scan --json" prints. Existing keys are overwritten, and of
two lines with the same key the later one prevails. The import as a whole is not
atomic. After a bad line or an interruption, the same command resumes it.`,
		Example: `  forestamp import accounts.jsonl
  gunzip -c items.jsonl.gz | forestamp import - --checkpoint items.checkpoint`,
		Args: cobra.ExactArgs(1),
	}
	flags := addLoadFlags(command, "FILE.checkpoint; none for a pipe")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input, size := command.InOrStdin(), int64(0)
		if path := arguments[0]; path != "-" {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }() // Read-only.
			input = file
			if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
				size = info.Size()
				flags.setDefaultCheckpoint(path)
			}
		}
		cluster, err := flags.getInitializedStatus(command.Context())
		if err != nil {
			return err
		}
		checkpoint, err := flags.openCheckpoint(command, cluster, "")
		if err != nil {
			return err
		}
		meter := progress.Start(command.ErrOrStderr(), "importing", size)
		defer meter.Stop()
		if err := flags.loadRecords(command, cluster, importer.NewJSONLines(io.TeeReader(input, meter)), checkpoint, meter, nil); err != nil {
			return err
		}
		return checkpoint.RemoveFile()
	}
	return command
}
