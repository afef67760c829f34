// Command forestamp-etcd-bench runs one scenario against etcd and against
// Forestamp and prints the results side by side. It is a separate program so
// that the forestamp binary contains no etcd code.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/emulated"
	"github.com/forestamp/forestamp/internal/tools/bench/etcdpeer"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

func main() {
	var etcdBinary, forestampBinary string
	command := &cobra.Command{
		Use:   "forestamp-etcd-bench SCENARIO.toml",
		Short: "Run the same trades against etcd and Forestamp under the same emulated delays",
		Long: `Run the same trades against etcd, with one member per region, and against
Forestamp under the same emulated delays and pauses. The exit code is 0 if the
invariants hold for both; the scenario's checks are only reported.`,
		Args: cobra.ExactArgs(1), SilenceUsage: true, SilenceErrors: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			return compareStores(command, arguments[0], etcdBinary, forestampBinary)
		},
	}
	command.Flags().StringVar(&etcdBinary, "etcd", "etcd", "etcd `executable`, version 3.4 or later")
	command.Flags().StringVar(&forestampBinary, "forestamp", "forestamp", "forestamp `executable`")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := command.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "forestamp-etcd-bench:", err)
		os.Exit(1)
	}
}

func compareStores(command *cobra.Command, scenarioPath, etcdBinary, forestampBinary string) error {
	description, err := scenario.ReadFile(scenarioPath)
	if err != nil {
		return err
	}
	progress := bench.NewProgress(command.ErrOrStderr())
	etcd := &etcdpeer.Launcher{Scenario: description, Binary: etcdBinary, Progress: progress}
	forestamp := &emulated.Launcher{Scenario: description, Binary: forestampBinary, Progress: progress}
	_, etcdErr := exec.LookPath(etcdBinary)
	_, forestampErr := exec.LookPath(forestampBinary)
	if err := errors.Join(etcdErr, forestampErr, etcd.Validate()); err != nil {
		return err
	}
	names := []string{"etcd", "Forestamp"}
	var reports []*report.Report
	var violations error
	for index, options := range []bench.LocalOptions{{StartCluster: etcd.StartCluster}, {StartCluster: forestamp.StartCluster}} {
		progress.Printf("measuring %s", names[index])
		options.Progress = progress
		result, err := bench.RunLocal(command.Context(), description, options)
		if err != nil {
			return fmt.Errorf("%s: %w", names[index], err)
		}
		if reports = append(reports, result); !result.InvariantsOK {
			violations = errors.Join(violations, result.WriteText(command.OutOrStdout()), fmt.Errorf("%s violates an invariant", names[index]))
		}
	}
	return errors.Join(violations, report.WriteComparison(command.OutOrStdout(), names, reports))
}
