package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBenchRefusesInvalidArgumentsBeforeStarting(t *testing.T) {
	for flags, expected := range map[string]string{
		"--json absent/report.json":                         "cannot write absent/report.json",
		"--endpoint 127.0.0.1:1":                            "--endpoint applies only to an existing cluster",
		"--profile-servers all":                             "--profile-servers needs --profile-directory",
		"--generator 0/1":                                   "--generator needs --config or --endpoint",
		"--generator 2/2 --endpoint 127.0.0.1:1":            `--generator is "2/2"`,
		"--generator 0/1x --endpoint 127.0.0.1:1":           `--generator is "0/1x"`,
		"--generator 0/1 --endpoint 127.0.0.1:1 --region 5": "--region is 5, expected 0 to 4",
	} {
		command := newBenchCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(strings.Fields(flags), "../../scenarios/calm.toml"))
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}
