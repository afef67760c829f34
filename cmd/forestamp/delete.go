package main

import (
	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Remove a key, or all keys with a prefix",
		Long: `Remove a key. Removing an absent key succeeds. With --prefix, remove all keys that
start with KEY in one transaction, or none if they are over 10,000; the statement
"delete-prefix PREFIX LIMIT" of "forestamp txn" removes those in parts.`,
		Example: `  forestamp delete '{alice}/item/7'
  forestamp delete --prefix '{alice}/item/'`,
		Args: cobra.ExactArgs(1),
	}
	flags := addCommitFlags(command)
	addCondition := addVersionFlag(command)
	isPrefix := command.Flags().Bool("prefix", false, "KEY is a prefix with a complete {hash tag}")
	command.MarkFlagsMutuallyExclusive("prefix", "if-version")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isPrefix {
			return flags.commitTransaction(command, client.NewTxn().DeletePrefix(arguments[0]))
		}
		return flags.commitTransaction(command, addCondition(client.NewTxn().Delete(arguments[0])))
	}
	return command
}
