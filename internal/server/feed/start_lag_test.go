package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

func TestDefaultStartIsAtMostASecondOldWhileDecisionsLag(t *testing.T) {
	now := currentSlot.GetEndTime()
	position, err := newSingleNodeService(mockBackend{appliedSlot: state.GetEndedSlot(now - 1250*time.Millisecond)}).findCurrentPosition(t.Context())
	require.NoError(t, err)
	var violation error
	if age := now - position.GetCommitTime(); age > time.Second {
		violation = fmt.Errorf("the start is %v before the call, expected at most 1s", age)
	}
	knownbug.ExpectFailure(t, "watch_default_start_replays_old_writes", violation)
}
