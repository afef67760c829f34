package main

import (
	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete KEY",
		Short:   "Remove a key",
		Long:    "Remove a key. Removing an absent key succeeds.",
		Example: `  forestamp delete '{alice}/item/7'`,
		Args:    cobra.ExactArgs(1),
	}
	flags := addCommitFlags(command)
	addCondition := addVersionFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.commitTransaction(command, addCondition(client.NewTxn().Delete(arguments[0])))
	}
	return command
}
