package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

func TestPacerIsBusyFromOneFramePerTickUntilHalfOfThat(t *testing.T) {
	var p pacer
	now := time.Duration(0)
	requireBusy := func(frameCount int64, expected bool) {
		t.Helper()
		for range 3 {
			p.frameCount.Add(frameCount)
			p.isBusy.Store(p.measureLoad(now + loadWindow/2))
			now += loadWindow
			p.isBusy.Store(p.measureLoad(now))
			require.Equal(t, expected, p.isBusy.Load(), "%d frames per window", frameCount)
		}
	}
	requireBusy(busyFrameCount-1, false)
	requireBusy(busyFrameCount, true)
	requireBusy(busyFrameCount/2, true)
	requireBusy(busyFrameCount/2-1, false)
	requireBusy(busyFrameCount/2, false)
}

// newPacedReplica returns a replica that has only a pacer, and roles with the given deadlines.
func newPacedReplica(t *testing.T, isBusy bool, deadlines map[protocol.Role]time.Duration) *replica {
	alarm, err := hrtimer.NewAlarm()
	require.NoError(t, err)
	t.Cleanup(alarm.Close)
	r := &replica{pacer: pacer{clock: host.NewSystemClock(), alarm: alarm}}
	r.pacer.isBusy.Store(isBusy)
	for role := range protocol.RoleDriver {
		r.runners[role] = &roleRunner{role: role, signal: make(chan struct{}, 1)}
		r.runners[role].wakeAt.Store(int64(protocol.Never))
	}
	for role, deadline := range deadlines {
		r.runners[role].wakeAt.Store(int64(deadline))
	}
	return r
}

func TestTicksFollowTheDeadlines(t *testing.T) {
	for name, test := range map[string]struct {
		isBusy             bool
		role               protocol.Role
		deadline, expected time.Duration
	}{
		"idle without a deadline":     {false, protocol.RoleExecution, protocol.Never, loadWindow},
		"idle":                        {false, protocol.RoleExecution, 7 * tickInterval, 7 * tickInterval},
		"idle with a due network":     {false, protocol.RoleNetwork, 0, 0},
		"busy":                        {true, protocol.RoleExecution, tickInterval / 2, tickInterval},
		"slot ends before the tick":   {true, protocol.RoleOrdering, tickInterval / 2, tickInterval / 2},
		"slot ends just after a tick": {true, protocol.RoleOrdering, tickInterval + 1, tickInterval + 1},
		"slot ends at a later tick":   {true, protocol.RoleOrdering, 2 * tickInterval, tickInterval},
	} {
		r := newPacedReplica(t, test.isBusy, map[protocol.Role]time.Duration{test.role: test.deadline, protocol.RoleCoordinator: 0, protocol.RoleEvaluator: 0})
		r.scheduleTick(0)
		require.Equal(t, test.expected, time.Duration(r.pacer.tickAt.Load()), name)
		for _, runner := range r.runners {
			isWoken := runner.role == protocol.RoleEvaluator || runner.role == protocol.RoleCoordinator && !test.isBusy
			require.Equal(t, isWoken, len(runner.signal) == 1, "%s: only a role that is due, and that no tick steps, is woken", name)
		}
	}
}

func TestBusyPacerLeavesShortStepsToItsNextTick(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		r := newPacedReplica(t, isBusy, nil)
		for _, runner := range r.runners {
			runner.mailbox.pushEnvelopes(runner.role, []protocol.Envelope{{To: runner.role}})
		}
		r.scheduleTick(0)
		for role, expected := range []bool{protocol.RoleCoordinator: !isBusy, protocol.RoleOrdering: !isBusy, protocol.RoleExecution: true, protocol.RoleEvaluator: true} {
			require.Equal(t, expected, len(r.runners[role].signal) == 1, "role %v, busy: %v", protocol.Role(role), isBusy)
		}
	}
}

func TestOnlyAnIdlePacerAdvancesItsTickForADeadline(t *testing.T) {
	for isBusy, expected := range map[bool]time.Duration{false: tickInterval / 4, true: tickInterval} {
		r := newPacedReplica(t, isBusy, nil)
		r.scheduleTick(0)
		r.pacer.requestTick(tickInterval / 4)
		r.pacer.requestTick(tickInterval / 2)
		require.Equal(t, expected, time.Duration(r.pacer.tickAt.Load()))
		require.True(t, r.pacer.alarm.Wait())
	}
}

// The replica has no Node, so a step on the calling goroutine would panic.
func TestStepThatMayBeLongRunsOnTheGoroutineOfItsRole(t *testing.T) {
	const role = protocol.RoleOrdering
	for name, prepare := range map[string]func(*roleRunner){
		"large input": func(runner *roleRunner) {
			runner.mailbox.maxPeerBytes = 1
			runner.mailbox.pushEnvelopes(role, []protocol.Envelope{{To: role, Size: int32(maxInlineBytes[role] + 1)}})
		},
		"every fourth step is long": func(runner *roleRunner) {
			for index := range 100 {
				runner.longSteps.observeOperation(index%4 == 0)
			}
		},
		"step in progress": func(runner *roleRunner) { runner.stepMutex.Lock() },
	} {
		r := newPacedReplica(t, true, nil)
		prepare(r.runners[role])
		r.runInline(r.runners[role])
		require.Len(t, r.runners[role].signal, 1, name)
	}
}

func TestOccasionalSlowOperationIsIgnored(t *testing.T) {
	var filter slownessFilter
	for index := range 1000 {
		filter.observeOperation(index%20 < 2)
		require.False(t, filter.isOftenSlow())
	}
	for index := range 1000 + maxSlowScore {
		filter.observeOperation(index < 1000)
	}
	require.False(t, filter.isOftenSlow(), "after the slow operations have ended")
}
