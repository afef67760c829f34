package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/tools/history"
)

func newCheckCommand() *cobra.Command {
	var (
		options     history.Options
		uncertainty time.Duration
		bufferMiB   uint32
		isJSON      bool
	)
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check recorded client histories for strict serializability",
		Long: `Check that the calls in the files, taken together, are strictly serializable.
A file is a binary history or JSON Lines; see docs/history-checker.md.
The exit status is 1 if a violation is found or a file is malformed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			inputs := make([]history.Input, len(paths))
			for i, path := range paths {
				inputs[i] = history.Input{Path: path, ExtraUncertainty: uncertainty}
			}
			options.BufferBytes = int64(bufferMiB) << 20
			// The heap is large and nearly free of pointers, so collections are cheap.
			defer debug.SetGCPercent(debug.SetGCPercent(20))
			report, err := checkFilesUntilCanceled(command.Context(), inputs, options)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = printCheckReport(command.OutOrStdout(), report)
			}
			if err == nil && report.Violation != nil {
				err = errors.New("the history is not strictly serializable")
			}
			return err
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.AllowInitialData, "allow-initial-data", false, "accept keys that existed before the history")
	flags.BoolVar(&options.AllowMissingCalls, "allow-missing-calls", false, "accept writes by clients whose calls are not in the files")
	flags.DurationVar(&uncertainty, "clock-uncertainty", 0, "add this to the clock uncertainty of every file")
	flags.Uint32Var(&bufferMiB, "buffer-mib", history.DefaultBufferBytes>>20, "memory for key accesses; a larger history takes several passes")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	return command
}

// checkFilesUntilCanceled abandons the check when ctx ends. The check writes no file, and ends with the process.
func checkFilesUntilCanceled(ctx context.Context, inputs []history.Input, options history.Options) (*history.Report, error) {
	var report *history.Report
	errs := make(chan error, 1)
	go func() {
		var err error
		report, err = history.CheckFiles(inputs, options)
		errs <- err
	}()
	select {
	case err := <-errs:
		return report, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func printCheckReport(output io.Writer, report *history.Report) error {
	verdict := "The history is strictly serializable."
	if report.Violation != nil {
		verdict = "Violation: " + report.Violation.Error()
	} else if report.PartialCheckCount > 0 {
		verdict = fmt.Sprintf("No violation found. For %d ambiguous observations only necessary conditions were checked.", report.PartialCheckCount)
	}
	_, err := fmt.Fprintf(output, "%d calls: %d commits, %d rejections, %d reads, %d unknown outcomes, %d not committed.\n%s\n",
		report.CallCount, report.CommittedCount, report.RejectedCount, report.ReadCount, report.UnknownCount, report.NotCommittedCount, verdict)
	return err
}
