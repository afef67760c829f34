package main

import (
	"bufio"
	"errors"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/txn"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan PREFIX",
		Short: "List the keys of one partition that have a prefix",
		Long: `List the keys that have a prefix, with their values, one per line and in key order.
The prefix must contain a complete {hash tag}. Each page of up to 10,000 rows or
1 MiB is one transaction.`,
		Example: `  forestamp scan '{alice}/item/'`,
		Args:    cobra.ExactArgs(1),
	}
	flags, snapshot := addDataFlags(command), addSnapshotFlags(command)
	limit := command.Flags().Uint("limit", 0, "maximum row `count`; 0 means all")
	var scanned client.Range
	command.Flags().StringVar(&scanned.StartAfter, "start-after", "", "list only the keys above this `key`")
	command.Flags().StringVar(&scanned.EndBefore, "end-before", "", "list only the keys below this `key`")
	command.Flags().BoolVar(&scanned.Reverse, "reverse", false, "list in descending order, from the last key")
	command.Flags().BoolVar(&scanned.KeysOnly, "keys-only", false, "read neither values nor versions")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		scanned.Prefix, scanned.Limit = arguments[0], txn.MaxScanRows
		if *limit > 0 {
			scanned.Limit = int(min(*limit, txn.MaxScanRows))
		}
		return snapshot.runWithReader(flags, func(reader rowReader) error {
			output, rowCount := bufio.NewWriter(command.OutOrStdout()), uint(0)
			for row, err := range reader.ScanRange(command.Context(), scanned) {
				if err == nil && scanned.KeysOnly && !flags.isJSON {
					_, err = output.WriteString(formatText(row.Key) + "\n")
				} else if err == nil {
					err = printRow(output, row, flags.isJSON)
				}
				if rowCount++; err != nil || rowCount == *limit {
					return errors.Join(err, output.Flush())
				}
			}
			return output.Flush()
		})
	}
	return command
}
