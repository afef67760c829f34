package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/txn"
)

var errConcurrentFreeze = errors.New("another freeze or unfreeze has run meanwhile")

// ReadGateVersions returns the version of each group's gate, by group, for SetFrozen.
func (s *Store) ReadGateVersions(ctx context.Context) ([]uint64, error) {
	state := s.GetCachedState()
	versions := make([]uint64, len(state.Groups))
	return versions, visitGroups(state, func(group int) error {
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
	return s.changeGates(ctx, state, func(group int) error {
		return s.updateRow(ctx, NewGateKey(group), func(row txn.Row) (*txn.Request, error) {
			if row.Version != versions[group] {
				return nil, checkFrozen(row, isFrozen)
			}
			return NewFreezeRequest(row, isFrozen)
		})
	})
}

// FenceCalls returns once no call with a txn.Call.RestoreEpoch below epoch can still read or write a user's key.
func (s *Store) FenceCalls(ctx context.Context, epoch uint64) error {
	return s.changeGates(ctx, s.GetCachedState(), func(group int) error {
		return s.updateRow(ctx, NewGateKey(group), func(row txn.Row) (*txn.Request, error) {
			gate, err := DecodeGate(row.Value)
			if err != nil || gate.MinRestoreEpoch >= epoch {
				return nil, err
			}
			gate.MinRestoreEpoch = epoch
			return newGateRequest(row, gate)
		})
	})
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
func (s *Store) PrepareJoiningGroup(ctx context.Context, group int) error {
	if err := s.WaitUntilStateSlotIsDecided(ctx, group); err != nil {
		return err
	}
	return s.updateRow(ctx, NewGateKey(group), func(row txn.Row) (*txn.Request, error) {
		reference, err := s.readRow(ctx, NewGateKey(0))
		if err != nil {
			return nil, err
		}
		return NewJoinRequest(row, reference)
	})
}

// CloseGate closes the gate of group, and returns the slot after which that excludes every attempt with another group.
func (s *Store) CloseGate(ctx context.Context, group int) (lastSlot uint64, err error) {
	if err := s.updateRow(ctx, NewGateKey(group), NewCloseRequest); err != nil {
		return 0, err
	}
	row, err := s.readRow(ctx, NewGateKey(group))
	return GetLastSlot(row), err
}

// changeGates is visitGroups, but fails if state lacks a group. One that is added later copies the gate of group 0.
func (s *Store) changeGates(ctx context.Context, state *State, change func(group int) error) error {
	if err := visitGroups(state, change); err != nil {
		return err
	}
	latest, err := s.ReadState(ctx)
	if err == nil && len(latest.Groups) > len(state.Groups) {
		err = fmt.Errorf("group %d has been added meanwhile; run the command again", len(state.Groups))
	}
	return err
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
