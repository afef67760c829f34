package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerPollsManuallyOnlyWhileBusy(t *testing.T) {
	var changes []bool
	p, err := newPacer(newSystemClock(), nil, func(isManual bool) { changes = append(changes, isManual) })
	require.NoError(t, err)
	now := time.Duration(0)
	runWindows := func(inputCount int) {
		for range 3 {
			p.recordLoad(now+loadWindow/2, inputCount)
			now += loadWindow
			p.recordLoad(now, 0)
		}
	}
	runWindows(busyInputCount - 1)
	require.Empty(t, changes)
	runWindows(busyInputCount)
	runWindows(busyInputCount / 2)
	require.Equal(t, []bool{true}, changes)
	runWindows(busyInputCount/2 - 1)
	require.Equal(t, []bool{true, false}, changes)
	runWindows(busyInputCount)
	p.close()
	require.Equal(t, []bool{true, false, true, false}, changes)
}

func TestOnlyAnIdlePacerConsumesInputSignals(t *testing.T) {
	clock, inbox := newSystemClock(), newInbox()
	p, err := newPacer(clock, inbox.ready, func(bool) {})
	require.NoError(t, err)
	defer p.close()
	inbox.wakeLoop()
	p.waitForIteration(0, time.Hour, 0)
	require.Empty(t, inbox.ready)

	inbox.wakeLoop()
	start := clock.GetMonotonic()
	p.isBusy = true
	p.waitForIteration(start, time.Hour, busyInputCount)
	require.Len(t, inbox.ready, 1)
	require.GreaterOrEqual(t, clock.GetMonotonic(), start+tickInterval)
}

func TestTicksNeverPassADeadline(t *testing.T) {
	require.Equal(t, tickInterval/2, chooseNextTick(0, tickInterval/2))
	require.Equal(t, tickInterval+1, chooseNextTick(0, tickInterval+1))
	require.Equal(t, tickInterval, chooseNextTick(0, 2*tickInterval))
}
