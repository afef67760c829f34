package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Read keys in one transaction",
		Long: `Read keys in one transaction. One key prints its value; several print one key and
value per line. Data that is not printable text is quoted.`,
		Example: `  forestamp get '{alice}/balance' '{bob}/balance'`,
		Args:    cobra.MinimumNArgs(1),
	}
	flags, snapshot := addDataFlags(command), addSnapshotFlags(command)
	isRaw := command.Flags().Bool("raw", false, "print the exact bytes of one value, without a newline")
	command.MarkFlagsMutuallyExclusive("raw", "json")
	command.RunE = func(command *cobra.Command, keys []string) error {
		if *isRaw && len(keys) > 1 {
			return errors.New("--raw needs exactly one key")
		}
		return snapshot.runWithReader(flags, func(reader rowReader) error {
			rows, err := reader.GetMany(command.Context(), keys...)
			if err != nil {
				return err
			}
			var absentKeys []string
			for _, row := range rows {
				if row.Version == 0 {
					absentKeys = append(absentKeys, formatText(row.Key))
				}
				switch output := command.OutOrStdout(); {
				case row.Version == 0 && !flags.isJSON:
				case flags.isJSON || len(rows) > 1:
					err = printRow(output, row, flags.isJSON)
				case *isRaw:
					_, err = output.Write(row.Value)
				default:
					_, err = fmt.Fprintln(output, formatText(string(row.Value)))
				}
				if err != nil {
					return err
				}
			}
			if len(absentKeys) > 0 {
				return rejectionError("absent: " + strings.Join(absentKeys, ", "))
			}
			return nil
		})
	}
	return command
}
