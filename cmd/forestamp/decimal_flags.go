package main

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerFlagType = regexp.MustCompile(`^u?int\d*$`)
	leadingZeros    = regexp.MustCompile(`^([+-]?)0+(\d)`)
)

// decimalValue is an integer flag that ignores leading zeros, which pflag takes for the prefix of an octal number.
type decimalValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

// useDecimalFlags applies decimalValue to the integer flags of command and of its subcommands.
func useDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerFlagType.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		useDecimalFlags(subcommand)
	}
}
