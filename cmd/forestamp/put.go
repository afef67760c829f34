package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/txn"
)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set a key to a value",
		Long:  `Set a key to a value. Write "--" before a value that starts with a hyphen.`,
		Example: `  forestamp put '{alice}/balance' 100
  forestamp put '{alice}/avatar' --file avatar.png --if-version 0`,
		Args: cobra.RangeArgs(1, 2),
	}
	flags := addCommitFlags(command)
	addCondition := addVersionFlag(command)
	path := command.Flags().StringP("file", "f", "", "read the value from `file`; - is standard input")
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		return fmt.Errorf("%w\nwrite \"--\" before a VALUE that starts with a hyphen", err)
	})
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var value []byte
		switch {
		case (len(arguments) == 2) == (*path != ""):
			return errors.New("expected either a VALUE argument or --file")
		case len(arguments) == 2:
			value = []byte(arguments[1])
		default:
			if value, err = readInput(command, *path, txn.MaxValueBytes); err != nil {
				return err
			}
		}
		return flags.commitTransaction(command, addCondition(client.NewTxn().Put(arguments[0], value)))
	}
	return command
}

// addVersionFlag adds --if-version to command. The function that it returns adds
// the flag's condition on the key of a transaction's first operation.
func addVersionFlag(command *cobra.Command) func(*client.Txn) *client.Txn {
	version := command.Flags().Uint64("if-version", 0, "apply only if the key has this `version`; 0 means absent")
	return func(transaction *client.Txn) *client.Txn {
		if command.Flags().Changed("if-version") {
			transaction.IfVersion(transaction.Operations[0].Key, *version)
		}
		return transaction
	}
}
