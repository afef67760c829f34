package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxAdmittedLead is the most by which an admitted request ID is ahead of cluster time.
const maxAdmittedLead = 24 * time.Hour

// ExpireOldRequests makes every node refuse the request IDs from before now and
// those that may have affected the backup. It returns how far ahead of cluster
// time the expired range ends. maxLead, if not nil, bounds that.
func (r *Restore) ExpireOldRequests(ctx context.Context, maxLead *time.Duration) (lead time.Duration, err error) {
	err = r.callCurrentNodes(ctx, func() (err error) {
		lead, err = r.expireOldRequests(ctx, maxLead)
		return err
	})
	return lead, err
}

func (r *Restore) expireOldRequests(ctx context.Context, maxLead *time.Duration) (time.Duration, error) {
	statuses, err := r.getStatuses(ctx)
	if err != nil {
		return 0, err
	}
	now := admin.GetMedianClusterTime(statuses...)
	expired, err := r.manifest.getOldRequests(now, maxLead)
	if err != nil {
		return 0, err
	}
	beforeMs, err := r.clients.ExpireRequests(ctx, r.cluster.Status.ClusterId, expired)
	return time.Duration(beforeMs)*time.Millisecond - now, err
}

func (m *Manifest) getOldRequests(now time.Duration, maxLead *time.Duration) (*adminv1.RequestSet, error) {
	old := &adminv1.RequestSet{BeforeMs: m.AppliedRequests.GetBeforeMs(), Ids: m.AppliedRequests.GetIds()}
	if m.AppliedRequests == nil {
		old.BeforeMs = m.ClusterTime.Add(maxAdmittedLead).UnixMilli() + 1
	}
	old.BeforeMs = max(old.BeforeMs, now.Milliseconds()+1)
	if maxLead != nil {
		old.BeforeMs = min(old.BeforeMs, now.Milliseconds()+maxLead.Milliseconds()+1)
	}
	if old.BeforeMs > (now + maxAdmittedLead).Milliseconds() {
		return nil, fmt.Errorf("the backup may include request IDs up to %s, over %v ahead of the cluster's time of %s, so no new ID would be valid; "+
			"correct the cluster's clocks, or stop all retries of old requests and pass --max-id-lead 0",
			time.UnixMilli(old.BeforeMs).UTC().Format(time.RFC3339), maxAdmittedLead, time.Unix(0, int64(now)).UTC().Format(time.RFC3339))
	}
	return old, nil
}
