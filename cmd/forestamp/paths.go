package main

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/forestamp/forestamp/internal/server/config"
)

// pathArgumentPattern matches the usage line of a command whose arguments are paths.
var pathArgumentPattern = regexp.MustCompile(`^\S+ (FILE|DIRECTORY|SCENARIO)`)

// checkPaths refuses a URL in every argument and flag that the command's help
// calls a file or a directory, also if the value is from the environment.
func checkPaths(command *cobra.Command, arguments []string) (err error) {
	checkPath := func(name, path string) {
		if failure := config.CheckLocalPath(path); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s %w", name, failure))
		}
	}
	if match := pathArgumentPattern.FindStringSubmatch(command.Use); match != nil {
		for _, argument := range arguments {
			checkPath(match[1], argument)
		}
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if valueName, _ := pflag.UnquoteUsage(flag); valueName == "file" || valueName == "directory" {
			checkPath("--"+flag.Name, flag.Value.String())
		}
	})
	return err
}
