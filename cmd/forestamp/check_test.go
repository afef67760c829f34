package main

import (
	"bytes"
	"context"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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

func TestCheckCommandEndsWhenCanceled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, syscall.Mkfifo(path, 0o600)) // Opening it blocks, like the check of a long history.
	ctx, cancel := context.WithCancel(t.Context())
	root, errs := newRootCommand(), make(chan error, 1)
	root.SetArgs([]string{"check", path})
	go func() { errs <- root.ExecuteContext(ctx) }()
	cancel()
	require.Eventually(t, func() bool { return len(errs) > 0 }, 20*time.Second, time.Millisecond)
	require.ErrorIs(t, <-errs, context.Canceled)
}
