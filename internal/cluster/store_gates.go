package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

var errConcurrentFreeze = errors.New("another freeze or unfreeze has run meanwhile")

// isSkippedByFreeze reports whether SetFrozen leaves the gate of group to PrepareJoiningGroup, so that it needs none of its nodes.
// A release before version 6 would activate the group regardless of its SkippedFreezeCount.
func isSkippedByFreeze(state *State, group int) bool {
	return state.ActiveVersion >= wire.Version6 && state.Groups[group].Phase == clusterv1.Group_JOINING
}

// ReadGateVersions returns the version of each group's gate, by group, for SetFrozen.
func (s *Store) ReadGateVersions(ctx context.Context) ([]uint64, error) {
	state := s.GetCachedState()
	versions := make([]uint64, len(state.Groups))
	return versions, visitGroups(state, func(group int) error {
		if isSkippedByFreeze(state, group) {
			return nil
		}
		row, err := s.readRow(ctx, NewGateKey(group))
		versions[group] = row.Version
		return err
	})
}

// SetFrozen freezes or unfreezes every group whose gate still has its element of versions, and fails unless all gates
// have then changed as requested. It writes a gate even if that is as requested already. A call that a pause delays
// thus has no effect once a command that read the versions later has succeeded.
func (s *Store) SetFrozen(ctx context.Context, versions []uint64, isFrozen bool) error {
	state := s.GetCachedState()
	if len(versions) != len(state.Groups) {
		return fmt.Errorf("request has the gate versions of %d groups, expected %d", len(versions), len(state.Groups))
	}
	if err := visitGroups(state, func(group int) error {
		if isSkippedByFreeze(state, group) {
			return nil
		}
		return s.updateRow(ctx, NewGateKey(group), func(row txn.Row) (*txn.Request, error) {
			if row.Version != versions[group] {
				return nil, checkFrozen(row, isFrozen)
			}
			return NewFreezeRequest(row, isFrozen)
		})
	}); err != nil {
		return err
	}
	_, err := s.UpdateState(ctx, func(latest *State) error { return recordFreeze(state, latest) })
	return err
}

// recordFreeze updates latest after a freeze or an unfreeze has written the gates that state requires. It fails if a group may have missed that.
func recordFreeze(state, latest *State) error {
	for _, group := range ListGroupsInPhase(state, clusterv1.Group_JOINING) {
		switch joining := latest.Groups[group]; {
		case latest.ActiveVersion != state.ActiveVersion:
			return fmt.Errorf("the active version has changed to %d while group %d joins; run the command again", latest.ActiveVersion, group)
		case isSkippedByFreeze(latest, group):
			joining.SkippedFreezeCount++
		case isSkippedByFreeze(state, group):
			return fmt.Errorf("group %d has become %v meanwhile; run the command again", group, joining.Phase)
		}
	}
	return checkGroupCount(state, latest)
}

// FenceCalls returns once no call with a txn.Call.RestoreEpoch below epoch can still read or write a user's key.
func (s *Store) FenceCalls(ctx context.Context, epoch uint64) error {
	state := s.GetCachedState()
	if err := visitGroups(state, func(group int) error {
		return s.updateRow(ctx, NewGateKey(group), func(row txn.Row) (*txn.Request, error) {
			gate, err := DecodeGate(row.Value)
			if err != nil || gate.MinRestoreEpoch >= epoch {
				return nil, err
			}
			gate.MinRestoreEpoch = epoch
			return newGateRequest(row, gate)
		})
	}); err != nil {
		return err
	}
	_, err := s.UpdateState(ctx, func(latest *State) error { return checkGroupCount(state, latest) })
	return err
}

// WaitUntilStateSlotIsDecided returns once group has decided the slot of the last update of the state, such as the group's addition or
// activation. It can then include no attempt up to that slot, whose reports a node with an earlier state may delete.
func (s *Store) WaitUntilStateSlotIsDecided(ctx context.Context, group int) error {
	stateRow, err := s.readRow(ctx, StateKey)
	if err != nil {
		return err
	}
	for {
		result, err := s.CommitRequest(ctx, NewReadRequest(NewGateKey(group)))
		if err != nil {
			return err
		}
		if IsReadAfterWrite(result, stateRow.Version) {
			return nil
		}
		select {
		case <-time.After(minRetryDelay):
		case <-ctx.Done():
			return fmt.Errorf("its slot %d trails the last update of the cluster state: %w", result.Position.GetSlot(), ctx.Err())
		}
	}
}

// PrepareJoiningGroup gives the gate of group the settings of that of group 0, after WaitUntilStateSlotIsDecided.
// It returns the argument of ActivateGroup.
func (s *Store) PrepareJoiningGroup(ctx context.Context, group int) (skippedFreezeCount uint64, err error) {
	if err := s.WaitUntilStateSlotIsDecided(ctx, group); err != nil {
		return 0, err
	}
	err = s.updateRow(ctx, NewGateKey(group), func(row txn.Row) (*txn.Request, error) {
		state, err := s.ReadState(ctx)
		if err != nil {
			return nil, err
		}
		skippedFreezeCount = state.Groups[group].SkippedFreezeCount
		reference, err := s.readRow(ctx, NewGateKey(0))
		if err != nil {
			return nil, err
		}
		return NewJoinRequest(row, reference, isSkippedByFreeze(state, group))
	})
	return skippedFreezeCount, err
}

// CloseGate closes the gate of group, and returns the slot after which that excludes every attempt with another group.
func (s *Store) CloseGate(ctx context.Context, group int) (lastSlot uint64, err error) {
	if err := s.updateRow(ctx, NewGateKey(group), NewCloseRequest); err != nil {
		return 0, err
	}
	row, err := s.readRow(ctx, NewGateKey(group))
	return GetLastSlot(row), err
}

// checkGroupCount fails if state, whose gates a command has changed, lacks a group. One that is added after latest copies the gate of group 0.
func checkGroupCount(state, latest *State) error {
	if len(latest.Groups) > len(state.Groups) {
		return fmt.Errorf("group %d has been added meanwhile; run the command again", len(state.Groups))
	}
	return nil
}

func checkFrozen(row txn.Row, isExpectedFrozen bool) error {
	gate, err := DecodeGate(row.Value)
	if err == nil && gate.IsFrozen != isExpectedFrozen {
		return errConcurrentFreeze
	}
	return err
}

// visitGroups calls visit concurrently for ListGroups, and returns the first error.
func visitGroups(state *State, visit func(group int) error) error {
	var calls errgroup.Group
	for _, group := range ListGroups(state) {
		calls.Go(func() error {
			if err := visit(group); err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			}
			return nil
		})
	}
	return calls.Wait()
}
