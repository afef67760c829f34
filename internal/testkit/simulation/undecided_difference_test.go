package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// The third replica is down at the first wrong write, and copies it from the altered one, which is its nearest peer.
func TestWrongReplicaStopsAfterAPeerHasCopiedItsWrite(t *testing.T) {
	scriptProfile := newScriptProfile(3, 1)
	scriptProfile.CompactionRate, scriptProfile.Delays[1][2], scriptProfile.Delays[2][1] = 0, 90*millisecond, 90*millisecond
	runAlterationScript(t, newScheduler(1), scriptProfile, func(a *alterationScript) {
		altered, copying := a.getHost(0, 0), a.getHost(1, 0)
		a.crashHost(copying, 1)
		a.alterCounter(0)
		a.runTransfers(1500 * millisecond)
		a.restartHost(copying)
		a.runTransfers(5 * time.Second)
		require.Contains(t, a.wrongAt, copying.id)
		var violation error
		if a.stoppedAt[altered.id] == 0 {
			violation = errors.New("the altered replica still serves 5 s after the return of the third")
		}
		knownbug.ExpectFailure(t, "undecided_difference_keeps_serving", violation)
	})
}
