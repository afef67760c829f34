package backup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/backup"
)

// The archiver abandons a base after ErrCutReleased, and resumes it after a mere outage.
func TestErrorTellsAReleasedCutFromAnOutage(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{errCutNotHeld, errUnreachable} {
		cluster, replicas := startMockCluster(t, 1)
		replicas[0].failExports(errUnreachable)
		replicas[1].failExports(failure)
		replicas[2].failExports(failure)
		_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{StallTimeout: time.Nanosecond})
		require.Error(t, err)
		require.NotErrorIs(t, err, backup.ErrCutLost)
		require.Equal(t, failure == errCutNotHeld, errors.Is(err, backup.ErrCutReleased))
	}
}
