package restarttest

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// All nodes stay undrained, so only the lease keeps a request from being granted, unless a stall of the host makes a link count as broken.
func TestConcurrentLeaseRequestsAdmitOneNodePerGroupAndRegion(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	cluster.waitForProbe(0, http.StatusOK, "ok")
	cluster.waitForProbe(3, http.StatusOK, "ok")
	members := admin.ListMembers(cluster.GetConfig())
	isGranted := make([]bool, len(members))
	var coordinators []*admin.ClusterClient
	for index := range members {
		coordinator, err := admin.DialCluster("", members[index:index+1], nil)
		require.NoError(t, err)
		defer coordinator.Close()
		coordinators = append(coordinators, coordinator)
	}
	cluster.WaitUntil("a granted request", func() bool {
		var requests sync.WaitGroup
		startTime := time.Now()
		for index, member := range members {
			requests.Go(func() {
				err := coordinators[index].AcquireRestartLease(t.Context(), member.Name, time.Hour)
				_, isRefused := errors.AsType[admin.UnsafeRestartError](err)
				isGranted[index] = err == nil
				assert.True(t, isGranted[index] || isRefused, "request of %s: %v", member.Name, err)
			})
		}
		requests.Wait()
		hasGrant := slices.Contains(isGranted, true)
		require.True(t, hasGrant || localclustertest.HasHostStalled(startTime), "every request is refused")
		return hasGrant
	})
	var groups []uint32
	var regions []string
	for index, member := range members {
		if isGranted[index] {
			require.False(t, slices.Contains(groups, member.Group), "group %d has two lease holders", member.Group)
			require.NotContains(t, regions, member.Region, "a region has two lease holders")
			groups, regions = append(groups, member.Group), append(regions, member.Region)
		}
	}
}
