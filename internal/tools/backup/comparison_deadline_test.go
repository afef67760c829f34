package backup_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/tools/backup"
)

// longDelay exceeds the minute for which a comparison is repeated.
const longDelay = 62 * time.Second

var errCutNotHeld = errors.New("the cut is not held")

func expectUnconfirmedBackup(t *testing.T, bugName string, cluster backup.Cluster) {
	_, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	if err != nil {
		require.ErrorContains(t, err, "no other replica can confirm its rows")
	}
	knownbug.ExpectFailure(t, bugName, err)
}

func TestSourceIsProbedAgainAfterALongComparisonFails(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	sourceStatus := replicas[0].status.Load()
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	replicas[1].beforeExport.Store(new(func() error {
		time.Sleep(longDelay)
		replicas[0].status.Store(sourceStatus)
		return errCutNotHeld
	}))
	replicas[2].beforeExport.Store(new(func() error { return errCutNotHeld }))
	expectUnconfirmedBackup(t, "backup_gives_up_after_long_comparison", cluster)
}

// The only holder of group 0's cut answers no probe for longDelay, during the comparison of group 1.
func TestReplicaThatAnotherComparisonDelaysStillConfirmsAPart(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	holderStatus, isSaturated := replicas[1].status.Load(), make(chan struct{})
	replicas[0].afterRows.Store(new(func() {
		<-isSaturated
		replicas[0].status.Store(nil)
		replicas[1].status.Store(nil)
	}))
	replicas[1].exportedValue.Store(new("node0"))
	getFirstAttemptTime := sync.OnceValue(time.Now)
	replicas[2].beforeExport.Store(new(func() error {
		if time.Since(getFirstAttemptTime()) > longDelay {
			replicas[1].status.Store(holderStatus)
		}
		return errCutNotHeld
	}))
	replicas[3].afterRows.Store(new(func() { replicas[3].status.Store(nil) }))
	replicas[4].exportedValue.Store(new("node3"))
	replicas[4].afterRows.Store(new(func() {
		close(isSaturated)
		time.Sleep(longDelay)
	}))
	expectUnconfirmedBackup(t, "backup_comparisons_skip_delayed_replica", cluster)
}
