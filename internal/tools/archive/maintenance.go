package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// The archive is listed this often, and while it needs a base or the interval is short, up to every minMaintenanceDelay.
	minMaintenanceDelay, maxMaintenanceDelay = time.Second, 10 * time.Minute
	statusTimeout                            = 6 * time.Second
	// The name of an archiver's base is its start in baseTimeLayout, "-" and a random number.
	baseTimeLayout = "20060102T150405Z"
)

// maintainBases begins anew with each span, since a base from before a gap cannot serve the changes after it.
func (a *Archiver) maintainBases(ctx context.Context) {
	var maintainer sync.WaitGroup
	lostBases := map[string]bool{}
	for stop := func() {}; ; {
		select {
		case <-ctx.Done():
		case <-a.spanStarts:
		}
		stop()
		if maintainer.Wait(); ctx.Err() != nil {
			return
		}
		spanContext, cancel := context.WithCancel(ctx)
		stop = cancel
		maintainer.Go(func() { a.maintainSpan(spanContext, lostBases) })
	}
}

// maintainSpan adds the unfinished bases that it will not resume to lostBases.
func (a *Archiver) maintainSpan(ctx context.Context, lostBases map[string]bool) {
	for backoff := minMaintenanceDelay; ; {
		delay, err := a.runMaintenance(ctx, lostBases)
		if err != nil && ctx.Err() == nil {
			a.Logger.Error("the maintenance of the bases will be retried", "error", err)
		}
		if err != nil || a.BaseInterval == 0 && a.metrics.needsBase.Load() {
			delay, backoff = backoff, min(2*backoff, maxMaintenanceDelay)
		} else {
			backoff = minMaintenanceDelay
		}
		if !host.SleepContext(ctx, delay) {
			return
		}
	}
}

// runMaintenance takes a base if one is due, and returns the delay until its next call.
func (a *Archiver) runMaintenance(ctx context.Context, lostBases map[string]bool) (time.Duration, error) {
	catalog, err := a.ReadCatalog(ctx)
	if err != nil {
		return 0, err
	}
	if err := a.repairMarker(ctx); err != nil && ctx.Err() == nil {
		a.Logger.Error("cannot check the archive's marker", "error", err)
	}
	for _, problem := range catalog.Problems {
		a.Logger.Warn("ignoring a base", "error", problem)
	}
	current := catalog.findCurrentBase()
	if a.metrics.needsBase.Store(current == nil); current != nil {
		a.metrics.baseSlot.Store(int64(current.manifest.Slot))
	}
	delay := maxMaintenanceDelay
	if err := a.refreshStatus(ctx); err != nil {
		return 0, err
	}
	if a.BaseInterval > 0 {
		if current == nil || a.metrics.getAge(current.manifest.Slot) >= a.BaseInterval {
			return 0, a.createBase(ctx, catalog, current, lostBases)
		}
		delay = min(delay, a.BaseInterval-a.metrics.getAge(current.manifest.Slot))
	} else if current == nil {
		a.Logger.Error(`the newest changes cannot be restored until "forestamp backup" has written a base`, "directory", a.getBasePath("NAME"))
	}
	return max(delay, minMaintenanceDelay), nil
}

// applyRetention depends neither on the cluster nor on a successful write, so it frees a full disk. A pass may take hours,
// so it runs beside createBase. That resumes no base which is old enough to be deleted.
func (a *Archiver) applyRetention(ctx context.Context) {
	for delay := time.Duration(0); a.Retention > 0 && host.SleepContext(ctx, delay); delay = max(min(a.Retention/4, maxMaintenanceDelay), minMaintenanceDelay) {
		if firstTime, err := a.pruneArchive(ctx); err != nil && ctx.Err() == nil {
			a.Logger.Error("cannot prune the archive", "error", err)
		} else if err == nil && firstTime != "" {
			a.Logger.Info("pruned the archive", "before", firstTime)
		}
	}
}

func (a *Archiver) pruneArchive(ctx context.Context) (firstTime string, _ error) {
	catalog, err := a.ReadCatalog(ctx)
	if err != nil {
		return "", err
	}
	return catalog.Prune(ctx, a.Retention)
}

// refreshStatus learns of the nodes that have joined or left.
func (a *Archiver) refreshStatus(ctx context.Context) (err error) {
	cluster := *a.cluster.Load()
	for _, member := range a.listMembers() {
		var client *admin.Client
		if client, err = admin.DialMember(a.ClusterID, member, cluster.TLS); err != nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		cluster.Status, err = client.GetClusterStatus(callContext, &adminv1.GetClusterStatusRequest{})
		cancel()
		if client.Close(); err == nil {
			a.cluster.Store(&cluster)
			return nil
		}
	}
	return fmt.Errorf("no node reports the cluster's status: %w", err)
}

// createBase resumes an unfinished base that is newer than current, which may be nil, or else takes a new one.
func (a *Archiver) createBase(ctx context.Context, catalog *Catalog, current *base, lostBases map[string]bool) error {
	if err := catalog.requireReadableBases(time.Now().Add(-a.BaseInterval)); err != nil {
		return err
	}
	if last := catalog.findLastBase(func(b base) bool { return b.isComplete }); last != nil && catalog.isCurrent(*last) && a.metrics.getAge(last.manifest.Slot) < a.BaseInterval {
		// Until that replica returns, each further base would be disputed too, and only fill the storage.
		for _, member := range a.cluster.Load().Status.Members {
			if !member.Status.GetReady() && slices.ContainsFunc(last.manifest.Groups, func(group backup.Group) bool {
				return group.Index == int(member.Group) && len(group.DisputedShards) > 0
			}) {
				return fmt.Errorf("the base %q has disputed shards in group %d, and the next one waits for node %s", last.name, member.Group, member.Name)
			}
		}
	}
	name := fmt.Sprintf("%s-%08x", time.Now().UTC().Format(baseTimeLayout), rand.Uint32())
	if unfinished := catalog.findLastBase(func(b base) bool {
		isDisputed := slices.ContainsFunc(b.manifest.Groups, func(group backup.Group) bool { return len(group.DisputedShards) > 0 })
		return b.manifest.IsUndivided && !isDisputed && !lostBases[b.name] && catalog.isCurrent(b) && (current == nil || b.manifest.Slot > current.manifest.Slot)
	}); unfinished != nil {
		name = unfinished.name
	}
	a.Logger.Info("taking a base backup", "name", name)
	manifest, err := a.cluster.Load().Create(ctx, a.getBasePath(name), backup.Options{BytesPerSecond: a.BaseBytesPerSecond, Log: a.BaseLog})
	if err == nil {
		a.Logger.Info("the base backup is complete", "name", name, "time", formatSlot(manifest.Slot))
	}
	// An unreachable replica may still hold the cut, but those that have released it can serve a new one now.
	lostBases[name] = errors.Is(err, backup.ErrCutLost) || errors.Is(err, backup.ErrCutReleased) || errors.Is(err, backup.ErrDirectoryNotEmpty)
	return err
}

// requireReadableBases fails if several bases that archivers have begun after since are unreadable.
// Without permission to read, every further base would only fill the storage.
func (c *Catalog) requireReadableBases(since time.Time) error {
	names := slices.DeleteFunc(slices.Clone(c.unreadableNames), func(name string) bool {
		text, _, _ := strings.Cut(name, "-")
		startedAt, err := time.Parse(baseTimeLayout, text)
		return err != nil || startedAt.Before(since)
	})
	if len(names) > 1 {
		return fmt.Errorf("no further base is taken while the new bases %q cannot be read", names)
	}
	return nil
}
