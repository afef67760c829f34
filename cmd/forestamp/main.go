// Command forestamp runs, operates and queries a Forestamp cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server"
)

func main() {
	command, err := newRootCommand().ExecuteContextC(newInterruptContext())
	if err != nil {
		command.PrintErrln("forestamp:", err)
		printInputErrorAsJSON(command, os.Args[1:], err)
	}
	if log, ok := command.ErrOrStderr().(*server.LogWriter); ok {
		log.Flush()
	}
	if err != nil {
		os.Exit(getExitCode(err))
	}
}

// cancelOnHangup lets a command delete its temporary data when its terminal closes. Under nohup
// the signal stays ignored.
func cancelOnHangup(ctx context.Context) context.Context {
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP) // The shell and the terminal each send one.
	}
	return ctx
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "forestamp",
		Short:             "A multi-region transactional key-value store with a predictable tail latency",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: checkPaths,
	}
	root.AddCommand(
		newDevCommand(),
		newServerCommand(),
		newLocalNodeCommand(),
		newInitCommand(),
		newStatusCommand(),
		newDrainCommand(),
		newFreezeCommand(),
		newUnfreezeCommand(),
		newAttestCommand(),
		newUpgradeCommand(),
		newTopologyCommand(),
		newChecksumCommand(),
		newCertCommand(),
		newGetCommand(),
		newPutCommand(),
		newDeleteCommand(),
		newScanCommand(),
		newTxnCommand(),
		newWatchCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newArchiveCommand(),
		newRestoreCommand(),
		newBenchCommand(),
		newCheckCommand(),
	)
	addVersionCommand(root)
	useDecimalFlags(root)
	return root
}
