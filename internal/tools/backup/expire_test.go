package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Each host lists fewer request IDs than a node keeps, and both together more.
func TestRestoreReportsTheRequestIDLimitOfAllHosts(t *testing.T) {
	t.Parallel()
	target, manifest := startCluster(t, 1, 1), &backup.Manifest{ClusterID: "source", GroupCount: 2}
	restore, err := getBackupCluster(target).BeginRestore(target.NewTimeoutContext(), manifest)
	require.NoError(t, err)
	defer restore.Close()
	for _, expected := range []time.Duration{0, time.Hour} {
		applied := new(adminv1.RequestSet)
		for range 600 {
			id := newRequestID(time.Hour)
			applied.Ids = append(applied.Ids, id[:])
		}
		manifest.AppliedRequests = admin.MergeRequestSets(applied)
		lead, err := restore.ExpireOldRequests(target.NewTimeoutContext(), nil)
		require.NoError(t, err)
		require.Equal(t, expected, lead.Round(time.Hour))
	}
}
