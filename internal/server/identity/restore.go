package identity

import (
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

var (
	errRestoring = &txn.Error{Code: txn.CodeUnavailable, RetryAfter: 200 * time.Millisecond,
		Message: "the cluster refuses clients until its restore from a backup is complete; the call had no effect"}
	errRestoreEnded = &txn.Error{Code: txn.CodeInvalid, Message: "the call belongs to a restore that is not loading; it had no effect"}
)

// GetRestore returns the state of the latest restore, or nil. It must not be modified.
func (m *Manager) GetRestore() *adminv1.Restore {
	if identity := m.identity.Load(); identity != nil {
		return identity.Restore
	}
	return nil
}

// AdmitCalls returns the reason to refuse calls, which have one caller, in the current state of the restore.
// Otherwise it sets their RestoreEpoch to that of the state, and keeps their snapshots from preceding its end.
func (m *Manager) AdmitCalls(calls []txn.Call) *txn.Error {
	restore := m.GetRestore()
	switch {
	case len(calls) > 0 && calls[0].RestoreID != "":
		if restore.GetPhase() != adminv1.Restore_LOADING || calls[0].RestoreID != admin.GetRestoreID(restore) {
			return errRestoreEnded
		}
	case admin.IsRestoring(restore):
		return errRestoring
	}
	for i := range calls {
		calls[i].RestoreEpoch = admin.GetRestoreEpoch(restore)
		calls[i].Request = raiseMinPosition(calls[i].Request, txn.NewPosition(restore.GetEndSlot(), 0))
	}
	return nil
}

// raiseMinPosition returns request, or a copy of a snapshot read with minPosition. A replica can trail the phase of its node.
func raiseMinPosition(request *txn.Request, minPosition txn.Position) *txn.Request {
	if request.Snapshot == nil || request.Snapshot.MinPosition.Compare(minPosition) >= 0 {
		return request
	}
	raised, snapshot := *request, *request.Snapshot
	raised.Snapshot, snapshot.MinPosition = &snapshot, minPosition
	return &raised
}

// AdvanceRestore implements admin.Backend.
func (m *Manager) AdvanceRestore(request *adminv1.AdvanceRestoreRequest) (*adminv1.AdvanceRestoreResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, update := m.GetRestore(), &adminv1.Identity{ClusterId: request.GetClusterId()}
	if admin.CanAdvanceRestore(previous, request.GetRestore()) {
		update.Restore = request.GetRestore()
	}
	if err := m.mergeIdentity(update); err != nil {
		return nil, err
	}
	return &adminv1.AdvanceRestoreResponse{Previous: previous, Current: m.GetRestore()}, nil
}
