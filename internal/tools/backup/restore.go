package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// ErrAlreadyRestored is an error of BeginRestore if the cluster has loaded this backup and serves clients.
var ErrAlreadyRestored = errors.New("its restore of this backup is already complete")

// ErrMissingShards is an error of Finish, after which the cluster refuses clients.
var ErrMissingShards = errors.New("the backup is incomplete")

// Restore takes a cluster through the phases of adminv1.Restore; see journal/restore.md.
type Restore struct {
	cluster  Cluster
	manifest *Manifest
	clients  *admin.ClusterClient
	state    *adminv1.Restore
	// mayRefuseClients is set if this process may have closed a node to clients.
	mayRefuseClients bool
	// storesShardSums is set if the active version has that field of the state.
	storesShardSums bool
}

// BeginRestore closes an empty cluster to clients, or joins its unfinished restore of
// manifest. The caller must close the Restore.
func (c Cluster) BeginRestore(ctx context.Context, manifest *Manifest) (*Restore, error) {
	_ = c.RefreshStatus(ctx) // getStatuses names the nodes that are down, and callCurrentNodes repeats this.
	clients, err := admin.DialCluster(c.Status.ClusterId, c.Status.Members, c.TLS)
	if err != nil {
		return nil, err
	}
	r := &Restore{cluster: c, manifest: manifest, clients: clients}
	if err := r.closeCluster(ctx); err != nil {
		if r.Close(); r.mayRefuseClients {
			err = fmt.Errorf("%w\nthe cluster may refuse clients; run the same command again", err)
		}
		return nil, err
	}
	return r, nil
}

// GetClusterStatus returns the latest status that the restore has read.
func (r *Restore) GetClusterStatus() *adminv1.ClusterStatus { return r.cluster.Status }

// callCurrentNodes repeats call until the cluster has the same groups before and after it.
// The nodes of a group that is added later take their identity, and so the effect of call, from the others.
func (r *Restore) callCurrentNodes(ctx context.Context, call func() error) error {
	if _, err := r.refreshClients(ctx); err != nil {
		return err
	}
	for {
		callErr := call()
		if isChanged, err := r.refreshClients(ctx); err != nil || !isChanged {
			return cmp.Or(callErr, err)
		}
	}
}

// refreshClients reports whether the groups have changed. It waits for nodes that restart.
func (r *Restore) refreshClients(ctx context.Context) (isChanged bool, _ error) {
	current := r.cluster
	for deadline := time.Now().Add(retryTimeout); ; {
		if err := current.RefreshStatus(ctx); err == nil {
			break
		} else if time.Now().After(deadline) || !host.SleepContext(ctx, retryInterval) {
			return false, err
		}
	}
	if isChanged = !hasSamePhases(r.cluster.Status.Groups, current.Status.Groups); isChanged {
		clients, err := admin.DialCluster(current.Status.ClusterId, current.Status.Members, current.TLS)
		if err != nil {
			return false, err
		}
		r.clients.Close()
		r.clients = clients
	}
	r.cluster = current
	return isChanged, nil
}

func (r *Restore) checkEmpty(ctx context.Context) error {
	return r.callCurrentNodes(ctx, func() error { return r.cluster.checkEmpty(ctx) })
}

func (r *Restore) getStatuses(ctx context.Context) ([]*adminv1.NodeStatus, error) {
	statuses, err := r.clients.GetStatuses(ctx)
	if err != nil {
		return nil, fmt.Errorf("restore needs every node running:\n%w", err)
	}
	return statuses, nil
}

// readState sets r.state, and reports whether a restore has begun to load and some node still refuses clients.
func (r *Restore) readState(ctx context.Context) (isUnfinished bool, err error) {
	statuses, err := r.getStatuses(ctx)
	for _, status := range statuses {
		r.storesShardSums = r.storesShardSums || status.GetVersions().GetActive() >= wire.Version6
		r.state, isUnfinished = admin.MergeRestores(r.state, status.Restore), isUnfinished || admin.IsRestoring(status.Restore)
	}
	if isUnfinished = isUnfinished && r.state.Phase >= adminv1.Restore_LOADING; isUnfinished && r.state.BackupId != r.manifest.getID() {
		err = fmt.Errorf("the cluster holds a part of backup %s, and this is backup %s; resume that restore, or start a new cluster", r.state.BackupId, r.manifest.getID())
	}
	return isUnfinished, err
}

func (r *Restore) closeCluster(ctx context.Context) error {
	var checkErr error
	isUnfinished, err := r.readState(ctx)
	if err == nil && !r.storesShardSums && r.manifest.CountShards() < r.manifest.ShardCount {
		return fmt.Errorf(`--groups needs the active version %d, in which the cluster records the loaded shards; run "forestamp upgrade finalize"`, wire.Version6)
	}
	if err == nil && !isUnfinished {
		// This check keeps a mistaken command from interrupting a cluster that is in use. Another host may begin meanwhile.
		checkErr = r.checkEmpty(ctx)
		isUnfinished, err = r.readState(ctx)
	}
	switch {
	case err != nil:
		return err
	case isUnfinished:
		return r.advancePhase(ctx, r.state.Phase)
	case r.manifest.HasNoShards() && r.isComplete(): // The other hosts have not waited for this one.
		return ErrAlreadyRestored
	case errors.Is(checkErr, errNotEmpty) && r.isComplete():
		return fmt.Errorf("%w; %w", checkErr, ErrAlreadyRestored)
	case checkErr != nil && (r.state == nil || r.state.Phase == adminv1.Restore_COMPLETE):
		return checkErr
	case checkErr != nil && r.state.Phase == adminv1.Restore_CANCELED: // The cancellation may have been interrupted.
		return errors.Join(checkErr, r.advancePhase(ctx, adminv1.Restore_CANCELED))
	case r.state.GetPhase() != adminv1.Restore_CHECKING || r.state.BackupId != r.manifest.getID():
		r.state = &adminv1.Restore{Sequence: r.state.GetSequence() + 1, BackupId: r.manifest.getID(), GroupCount: uint32(r.manifest.GroupCount), EndSlot: r.state.GetEndSlot()}
	}
	if err := r.advancePhase(ctx, adminv1.Restore_CHECKING); err != nil {
		return err
	}
	switch checkErr = r.checkEmpty(ctx); {
	case checkErr == nil:
	case !errors.Is(checkErr, errNotEmpty):
		return checkErr
	default: // The keys are a client's, unless another host has begun to load this backup.
		if err := r.advancePhase(ctx, adminv1.Restore_CANCELED); err != nil || r.state.Phase == adminv1.Restore_CANCELED {
			return errors.Join(checkErr, err)
		}
	}
	return r.advancePhase(ctx, adminv1.Restore_LOADING)
}

func (r *Restore) isComplete() bool {
	return r.state.GetPhase() == adminv1.Restore_COMPLETE && r.state.BackupId == r.manifest.getID()
}

func (r *Restore) advancePhase(ctx context.Context, phase adminv1.Restore_Phase) error {
	return r.callCurrentNodes(ctx, func() error {
		proposed := proto.CloneOf(r.state)
		proposed.Phase, proposed.GroupCount = phase, max(proposed.GroupCount, uint32(r.manifest.GroupCount))
		latest, err := r.clients.AdvanceRestore(ctx, r.cluster.Status.ClusterId, proposed)
		r.mayRefuseClients = err != nil || admin.IsRestoring(latest)
		if err == nil {
			r.state = latest
		}
		return err
	})
}

// GetID returns a name that no other restore into the cluster has.
func (r *Restore) GetID() string { return admin.GetRestoreID(r.state) }

// GetMetadata returns the gRPC metadata with which the cluster admits the restore's writes.
func (r *Restore) GetMetadata() map[string]string {
	return map[string]string{txn.RestoreIDHeader: r.GetID()}
}

// IsLoaded reports whether the cluster is known to hold all rows of the manifest's groups.
// An index alone does not show that, because another copy of the group may have had fewer shards.
func (r *Restore) IsLoaded() bool {
	hasGroups := !slices.ContainsFunc(r.manifest.Groups, func(group Group) bool { return !slices.Contains(r.state.LoadedGroups, uint32(group.Index)) })
	hasShards := !slices.ContainsFunc(r.manifest.listShardSums(), func(sum uint64) bool { return sum != 0 && !slices.Contains(r.state.ShardSums, sum) })
	// Version 5 stores no sums, and a cluster that is finishing admits no further load.
	return hasGroups && (hasShards || r.state.Phase >= adminv1.Restore_FINISHING && len(r.state.ShardSums) == 0)
}

// Finish records that the manifest's groups are loaded. If the cluster then holds each shard of the backup exactly
// once, it opens the cluster to clients. Otherwise it returns the backup's groups that are not loaded.
func (r *Restore) Finish(ctx context.Context) (remainingGroups []uint32, err error) {
	for _, group := range r.manifest.Groups {
		r.state.LoadedGroups = append(r.state.LoadedGroups, uint32(group.Index))
	}
	if r.storesShardSums {
		r.state.ShardSums = append(r.state.ShardSums, r.manifest.listShardSums()...)
	}
	// Of two hosts that finish together, the later one at any node learns of both.
	if err := r.advancePhase(ctx, r.state.Phase); err != nil {
		return nil, err
	}
	if r.state.Phase < adminv1.Restore_FINISHING {
		if remainingGroups, err = r.manifest.listRemainingGroups(r.state); err != nil || len(remainingGroups) > 0 {
			return remainingGroups, err
		}
		_, endSlot, err := r.cluster.querySlot(ctx, (*admin.ClusterClient).GetMaxReadSlot)
		if err != nil {
			return nil, err
		}
		r.state.EndSlot = uint64(endSlot)
	}
	if err := r.advancePhase(ctx, adminv1.Restore_FINISHING); err != nil {
		return nil, err
	}
	return nil, r.advancePhase(ctx, adminv1.Restore_COMPLETE)
}

// Close closes the connections.
func (r *Restore) Close() { r.clients.Close() }
