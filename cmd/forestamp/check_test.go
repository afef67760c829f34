package main

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckCommand(t *testing.T) {
	runCheck := func(arguments ...string) (string, error) {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetArgs(append([]string{"check", "../../internal/tools/history/testdata/stale_read.jsonl"}, arguments...))
		err := root.Execute()
		return output.String(), err
	}
	output, err := runCheck()
	require.ErrorContains(t, err, "not strictly serializable")
	require.Contains(t, output, `key "alice": it reads version 1, the next replaces version 1 with 2`)

	output, err = runCheck("--json")
	require.Error(t, err)
	require.Contains(t, output, `"kind":"cycle"`)

	output, err = runCheck("--clock-uncertainty", "5ns")
	require.NoError(t, err)
	require.Contains(t, output, "The history is strictly serializable.")
}
