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
	flags := addDataFlags(command)
	limit := command.Flags().Uint("limit", 0, "maximum row `count`; 0 means all")
	startAfter := command.Flags().String("start-after", "", "list only the keys after this `key`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		pageSize := txn.MaxScanRows
		if *limit > 0 {
			pageSize = int(min(*limit, txn.MaxScanRows))
		}
		return flags.runWithClient(command, client.RequestID{}, func(c *client.Client) error {
			output, rowCount := bufio.NewWriter(command.OutOrStdout()), uint(0)
			for row, err := range c.Scan(command.Context(), arguments[0], *startAfter, pageSize) {
				if err == nil {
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
