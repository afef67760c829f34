package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

// pathArgumentPattern matches the usage line of a command whose arguments are paths.
var pathArgumentPattern = regexp.MustCompile(`^\S+ (FILE|DIRECTORY|LOCATION|SCENARIO)`)

// checkPaths refuses a URL in every argument and flag that the command's help
// calls a file or a directory, also if the value is from the environment. A location may be in S3.
func checkPaths(command *cobra.Command, arguments []string) (err error) {
	checkPath := func(name, path string, isLocation bool) {
		if isLocation && !objectstore.IsLocal(path) {
			if failure := objectstore.CheckEndpoint(); failure != nil {
				err = errors.Join(err, fmt.Errorf("%s is the URL %q, expected a local path or a storage endpoint: %w", name, path, failure))
			}
		} else if scheme, _, _ := strings.Cut(path, "://"); isLocation && scheme != path && strings.EqualFold(scheme, "s3") {
			err = errors.Join(err, fmt.Errorf("%s is the URL %q, expected a local path or s3:// in lower case", name, path))
		} else if failure := config.CheckLocalPath(path); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s %w", name, failure))
		}
	}
	if match := pathArgumentPattern.FindStringSubmatch(command.Use); match != nil {
		for _, argument := range arguments {
			checkPath(match[1], argument, match[1] == "LOCATION")
			if (match[1] == "DIRECTORY" || match[1] == "LOCATION") && argument == "-" {
				err = errors.Join(err, fmt.Errorf(`%s is "-", expected a local path: a directory cannot be standard input or output`, match[1]))
			}
		}
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if valueName, _ := pflag.UnquoteUsage(flag); valueName == "file" || valueName == "directory" || valueName == "location" {
			checkPath("--"+flag.Name, flag.Value.String(), valueName == "location")
		}
	})
	return err
}
