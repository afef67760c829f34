package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// ErrAlreadyRestored is an error of BeginRestore if the cluster has loaded this backup and serves clients.
var ErrAlreadyRestored = errors.New("its restore of this backup is already complete")

// Restore takes a cluster through the phases of adminv1.Restore; see journal/restore.md.
type Restore struct {
	// IsResumed is set unless this process found the cluster empty.
	IsResumed bool

	cluster  Cluster
	manifest *Manifest
	clients  *admin.ClusterClient
	state    *adminv1.Restore
	// mayRefuseClients is set if this process may have closed a node to clients.
	mayRefuseClients bool
}

// BeginRestore closes an empty cluster to clients, or joins its unfinished restore of
// manifest. The caller must close the Restore.
func (c Cluster) BeginRestore(ctx context.Context, manifest *Manifest) (*Restore, error) {
	clients, err := admin.DialCluster(c.Status.ClusterId, c.Status.Members, c.TLS)
	if err != nil {
		return nil, err
	}
	r := &Restore{IsResumed: true, cluster: c, manifest: manifest, clients: clients}
	if err := r.closeCluster(ctx); err != nil {
		if r.Close(); r.mayRefuseClients {
			err = fmt.Errorf("%w\nthe cluster may refuse clients; run the same command again", err)
		}
		return nil, err
	}
	return r, nil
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
	if err == nil && !isUnfinished {
		// This check keeps a mistaken command from interrupting a cluster that is in use. Another host may begin meanwhile.
		checkErr = r.cluster.checkEmpty(ctx)
		isUnfinished, err = r.readState(ctx)
	}
	switch {
	case err != nil:
		return err
	case isUnfinished:
		return r.advancePhase(ctx, r.state.Phase)
	case errors.Is(checkErr, errNotEmpty) && r.state.GetPhase() == adminv1.Restore_COMPLETE && r.state.BackupId == r.manifest.getID():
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
	switch checkErr = r.cluster.checkEmpty(ctx); {
	case checkErr == nil:
		r.IsResumed = false
	case !errors.Is(checkErr, errNotEmpty):
		return checkErr
	default: // The keys are a client's, unless another host has begun to load this backup.
		if err := r.advancePhase(ctx, adminv1.Restore_CANCELED); err != nil || r.state.Phase == adminv1.Restore_CANCELED {
			return errors.Join(checkErr, err)
		}
	}
	return r.advancePhase(ctx, adminv1.Restore_LOADING)
}

func (r *Restore) advancePhase(ctx context.Context, phase adminv1.Restore_Phase) error {
	proposed := proto.CloneOf(r.state)
	proposed.Phase = phase
	latest, err := r.clients.AdvanceRestore(ctx, r.cluster.Status.ClusterId, proposed)
	r.mayRefuseClients = err != nil || admin.IsRestoring(latest)
	if err == nil {
		r.state = latest
	}
	return err
}

// GetMetadata returns the gRPC metadata with which the cluster admits the restore's writes.
func (r *Restore) GetMetadata() map[string]string {
	return map[string]string{txn.RestoreIDHeader: admin.GetRestoreID(r.state)}
}

// IsLoaded reports whether the cluster holds all rows of the manifest's groups.
func (r *Restore) IsLoaded() bool {
	return !slices.ContainsFunc(r.manifest.Groups, func(group Group) bool { return !slices.Contains(r.state.LoadedGroups, uint32(group.Index)) })
}

// Finish records that the manifest's groups are loaded, and returns the backup's groups that are
// not. If there is none, it opens the cluster to clients.
func (r *Restore) Finish(ctx context.Context) (remainingGroups []uint32, err error) {
	for _, group := range r.manifest.Groups {
		r.state.LoadedGroups = append(r.state.LoadedGroups, uint32(group.Index))
	}
	// Of two hosts that finish together, the later one at any node learns of both.
	if err := r.advancePhase(ctx, r.state.Phase); err != nil {
		return nil, err
	}
	for group := range r.state.GroupCount {
		if !slices.Contains(r.state.LoadedGroups, group) {
			remainingGroups = append(remainingGroups, group)
		}
	}
	if len(remainingGroups) > 0 {
		return remainingGroups, nil
	}
	if r.state.Phase < adminv1.Restore_FINISHING {
		statuses, err := r.getStatuses(ctx)
		if err != nil {
			return nil, err
		}
		r.state.EndSlot = uint64(state.GetEndedSlot(admin.GetMedianClusterTime(statuses...)))
	}
	if err := r.advancePhase(ctx, adminv1.Restore_FINISHING); err != nil {
		return nil, err
	}
	return nil, r.advancePhase(ctx, adminv1.Restore_COMPLETE)
}

// Close closes the connections.
func (r *Restore) Close() { r.clients.Close() }
