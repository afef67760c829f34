package main

import (
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
)

func TestHangupDeletesTheTemporaryCluster(t *testing.T) {
	// A child inherits an ignored signal, as under nohup, but not a handled one.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	defer signal.Reset(syscall.SIGHUP)
	for _, arguments := range [][]string{{"dev", "--port=0"}, {"bench", "../../internal/tools/bench/testdata/small.toml"}} {
		directory := t.TempDir()
		command := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), arguments...)
		command.Env = append(os.Environ(), "TMPDIR="+directory)
		require.NoError(t, command.Start())
		require.Eventually(t, func() bool {
			paths, _ := filepath.Glob(filepath.Join(directory, "*", "r0n0"))
			return len(paths) > 0
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, command.Process.Signal(syscall.SIGHUP))
		_ = command.Wait() // An interrupted benchmark fails.
		remaining, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, remaining, arguments[0])
	}
}
