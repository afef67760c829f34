package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/versioning"
)

// addVersionCommand adds the command version and the flag --version, which print the same text.
func addVersionCommand(root *cobra.Command) {
	root.Version = fmt.Sprintf("forestamp %s %s %s/%s\nIt supports %v of a cluster.\n",
		config.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH, versioning.Supported)
	root.SetVersionTemplate("{{.Version}}")
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the release of this binary, and the cluster versions that it supports",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprint(command.OutOrStdout(), root.Version)
			return err
		},
	})
}
