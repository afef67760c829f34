package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// laggingBackend has a cluster time that advances from the end of currentSlot.
type laggingBackend struct {
	*mockBackend
	startedAt time.Time
	// getLag returns the lag of the decisions at a time after startedAt.
	getLag    func(elapsed time.Duration) time.Duration
	roundTrip time.Duration
}

func (b laggingBackend) GetClusterTime() time.Duration {
	return currentSlot.GetEndTime() + time.Since(b.startedAt)
}

func (b laggingBackend) ReadChanges(feed.Request) (*feed.Page, error) {
	time.Sleep(b.roundTrip / 2)
	defer time.Sleep(b.roundTrip / 2)
	return &feed.Page{AppliedSlot: state.GetEndedSlot(b.GetClusterTime() - b.getLag(time.Since(b.startedAt))), GroupCount: 1}, nil
}

// measureStartAge returns how long before its call a default watch starts.
func measureStartAge(t *testing.T, roundTrip time.Duration, getLag func(elapsed time.Duration) time.Duration) (age time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		s := newSingleNodeService(mockBackend{})
		s.backend = laggingBackend{s.backend.(*mockBackend), time.Now(), getLag, roundTrip}
		position, findErr := s.findCurrentPosition(t.Context())
		age, err = currentSlot.GetEndTime()-position.GetCommitTime(), findErr
		time.Sleep(roundTrip) // An abandoned read ends.
	})
	return age, err
}

func TestDefaultStartIsAtMostASecondOldAroundAnOutage(t *testing.T) {
	const initialLag = 1250 * time.Millisecond
	_, err := measureStartAge(t, 0, func(elapsed time.Duration) time.Duration { return initialLag + elapsed })
	require.ErrorContains(t, err, "no replica of group 0 that answers is up to date")

	const recoveryDelay = 300 * time.Millisecond
	age, err := measureStartAge(t, 0, func(elapsed time.Duration) time.Duration {
		return max(0, min(initialLag+elapsed, initialLag+recoveryDelay-2*(elapsed-recoveryDelay)))
	})
	require.NoError(t, err)
	require.LessOrEqual(t, age, time.Second)
	require.GreaterOrEqual(t, age, startMargin)
}

// The lag may be that of the group's clocks, which would then order a write after the call that much earlier.
func TestDefaultStartPrecedesALastingLag(t *testing.T) {
	const lag = 900 * time.Millisecond
	for _, roundTrip := range []time.Duration{0, 300 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		age, err := measureStartAge(t, roundTrip, func(time.Duration) time.Duration { return lag })
		require.NoError(t, err, roundTrip)
		require.GreaterOrEqual(t, age, lag+startMargin, roundTrip)
	}
}

func TestDefaultStartIsAtMostASecondOldWhileDecisionsLag(t *testing.T) {
	age, err := measureStartAge(t, 0, func(time.Duration) time.Duration { return 1250 * time.Millisecond })
	require.NoError(t, err)
	var violation error
	if age > time.Second {
		violation = fmt.Errorf("the start is %v before the call, expected at most 1s", age)
	}
	knownbug.ExpectFailure(t, "watch_default_start_replays_old_writes", violation)
}
