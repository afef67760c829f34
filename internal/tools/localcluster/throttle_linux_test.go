package localcluster

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestThrottleAlternatesAndEndsWithTheProcessRunning(t *testing.T) {
	target := exec.Command("sleep", "600")
	require.NoError(t, target.Start())
	defer func() { _, _ = target.Process.Kill(), target.Wait() }()
	isSuspended := func() bool {
		process, err := procfs.NewProc(target.Process.Pid)
		require.NoError(t, err)
		stat, err := process.Stat()
		require.NoError(t, err)
		return stat.State == "T"
	}
	handle, err := os.FindProcess(target.Process.Pid)
	require.NoError(t, err)
	loop, ended := &throttleLoop{}, make(chan error)
	throttle := Throttle{Run: 5 * time.Millisecond, Stop: 15 * time.Millisecond}
	go func() { ended <- loop.sendSignals(handle, throttle) }()
	for _, expected := range []bool{true, false, true, false, true} {
		require.Eventually(t, func() bool { return isSuspended() == expected }, time.Minute, time.Millisecond)
	}
	loop.isStopping.Store(true)
	require.NoError(t, <-ended)
	require.False(t, isSuspended())
	// A late wake-up shortens the next interval by at most a fifth of the shorter one.
	require.GreaterOrEqual(t, loop.statistics.Run.GetMean(), 4*time.Millisecond)
	require.GreaterOrEqual(t, loop.statistics.Stop.GetMean(), 14*time.Millisecond)
}
