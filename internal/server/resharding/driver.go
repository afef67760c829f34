package resharding

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
)

// The lease only avoids duplicate work: every step is safe while another node performs it too.
const (
	leaseDuration   = 9 * time.Second
	renewalInterval = leaseDuration / 3
	// healthInterval is the period at which the driver asks all nodes for their status while shards move.
	healthInterval = 3 * time.Second
	// A step that has failed for waitReasonDelay puts its error into the cluster state.
	waitReasonDelay    = 2 * time.Second
	retryDelay         = 250 * time.Millisecond
	maxWaitReasonBytes = 400
	// resolveTimeout exceeds the interval at which a store makes its slots durable.
	resolveTimeout = 30 * time.Second
)

var errStepOutdated = errors.New("the change has been paused, canceled or given another rate")

// Run carries out the changes of the topology while this node holds the lease, until its replica stops.
// Only the nodes of group 0 take part: no change advances without a majority of them.
func (s *Service) Run() {
	h := s.host
	for h.Layout.GetGroup(h.Self) == 0 && host.SleepContext(h.ReplicaContext, host.PollInterval) {
		cached := s.backend.GetClusterStore().GetCachedState()
		if kind, _ := cluster.GetNextStep(cached); kind == cluster.StepNone {
			continue
		}
		if lease := cluster.FindLease(cached, admin.TopologyLeaseScope, s.backend.GetClusterTime()); lease == nil || lease.Holder == h.Name || s.mayTakeOverLease(cached, lease) {
			if s.renewLease(h.ReplicaContext) == nil {
				s.driveChange()
			}
		}
	}
}

// mayTakeOverLease reports whether the holder of lease is silent while the move of current needs an abort. In any other
// case the holder may return and continue its copy.
func (s *Service) mayTakeOverLease(current *cluster.State, lease *cluster.Lease) bool {
	h, view, move := s.host, s.backend.GetView(), current.ShardMap.Move
	if view == nil || move == nil || move.EndAfterSlot != 0 {
		return false
	}
	_, isBlocked := placement.FindBlockedDestination(move.Routes, view, s.backend.GetClusterTime())
	for region := range h.Layout.RegionCount {
		if node := h.Layout.GetNode(region, 0); h.GetName(node) == lease.Holder {
			return isBlocked && view.Health[node] == wire.Silent
		}
	}
	return false
}

func (s *Service) renewLease(ctx context.Context) error {
	if !s.backend.GetNodeStatus().Ready {
		return errors.New("the node is not ready")
	}
	_, err := s.updateState(ctx, func(next *cluster.State) error {
		if lease := cluster.FindLease(next, admin.TopologyLeaseScope, s.backend.GetClusterTime()); lease != nil && s.mayTakeOverLease(next, lease) {
			cluster.ReleaseLease(next, lease.Scope, lease.Holder)
		}
		return cluster.AcquireLease(next, admin.TopologyLeaseScope, s.host.Name, s.backend.GetClusterTime(), leaseDuration)
	})
	return err
}

// driveChange performs steps until none is due or the lease is lost, and then releases that.
func (s *Service) driveChange() {
	s.host.Logger.Info("carrying out the change of the topology")
	ctx, cancel := context.WithCancel(s.host.ReplicaContext)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for host.SleepContext(ctx, renewalInterval) && s.renewLease(ctx) == nil {
		}
		cancel()
	})
	for succeededAt := time.Now(); ctx.Err() == nil; {
		current := s.backend.GetClusterStore().GetCachedState()
		kind, group := cluster.GetNextStep(current)
		if kind == cluster.StepNone {
			break
		}
		if err := s.runStep(ctx, current, kind, group); err == nil || errors.Is(err, errStepOutdated) {
			succeededAt = time.Now()
		} else if host.SleepContext(ctx, retryDelay) && time.Since(succeededAt) >= waitReasonDelay {
			s.setWaitReason(ctx, fmt.Sprintf("%.*s", maxWaitReasonBytes, status.Convert(err).Message()))
		}
	}
	cancel()
	renewal.Wait()
	last, err := s.updateState(s.host.ReplicaContext, func(next *cluster.State) error {
		cluster.ReleaseLease(next, admin.TopologyLeaseScope, s.host.Name)
		return nil
	})
	if err == nil { // Otherwise the lease expires.
		s.host.Logger.Info("no longer carrying out the change of the topology", "progress", admin.DescribeTopology(last, 0).Summary)
	}
}

// setWaitReason ignores a failure, because the next step that fails sets the reason again.
func (s *Service) setWaitReason(ctx context.Context, reason string) {
	if s.backend.GetClusterStore().GetCachedState().TopologyChange.GetWaitReason() == reason {
		return
	}
	if reason != "" {
		s.host.Logger.Warn("the change of the topology waits", "reason", reason)
	}
	_, _ = s.updateState(ctx, func(next *cluster.State) error {
		if kind, _ := cluster.GetNextStep(next); next.TopologyChange != nil && (kind != cluster.StepNone || reason == "") {
			next.TopologyChange.WaitReason = reason
		}
		return nil
	})
}

// runStep performs the next step of current. Its error completes the sentence "The change waits, because".
func (s *Service) runStep(ctx context.Context, current *cluster.State, kind cluster.StepKind, group int) error {
	switch kind {
	case cluster.StepActivate:
		return s.activateGroup(ctx, group)
	case cluster.StepMove:
		return s.moveShards(ctx, current)
	case cluster.StepEndMove:
		return s.runMover(ctx, current, placement.GetGoal(current, kind), nil)
	case cluster.StepRemove:
		return s.removeGroup(ctx, group)
	}
	return s.finishStep(ctx, cluster.AdvanceChange)
}

func (s *Service) finishStep(ctx context.Context, update func(*cluster.State)) error {
	_, err := s.updateState(ctx, func(next *cluster.State) error {
		next.TopologyChange.WaitReason = ""
		update(next)
		return nil
	})
	return err
}

// activateGroup requires every replica, so that no shard ever has fewer.
func (s *Service) activateGroup(ctx context.Context, group int) error {
	healthyCount := 0
	for _, member := range s.backend.GetClusterStatus().Members {
		if int(member.Group) != group {
			continue
		}
		if healthyCount++; admin.GetState(member.Status) != admin.StateHealthy {
			return fmt.Errorf("the new node %s is %s", member.Name, admin.GetState(member.Status))
		}
	}
	if healthyCount == 0 {
		return fmt.Errorf("node %s has yet to learn the nodes of group %d", s.host.Name, group)
	}
	gateContext, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	skippedFreezeCount, err := s.backend.GetClusterStore().PrepareJoiningGroup(gateContext, group)
	if err != nil {
		return fmt.Errorf("the new group %d commits nothing: %w", group, err)
	}
	return s.finishStep(ctx, func(next *cluster.State) { cluster.ActivateGroup(next, group, skippedFreezeCount) })
}

func (s *Service) moveShards(ctx context.Context, current *cluster.State) error {
	isInvolved := map[int]bool{}
	for _, move := range cluster.PlanMoves(current) {
		isInvolved[move.Source], isInvolved[move.Destination] = true, true
	}
	groups, destinations := slices.Sorted(maps.Keys(isInvolved)), listDestinations(current)
	checkHealth := func() error {
		if problem := findHealthProblem(s.backend.GetClusterStatus(), groups, destinations); problem != "" {
			return errors.New(problem)
		}
		return nil
	}
	if err := checkHealth(); err != nil {
		if current.ShardMap.Move != nil { // Its shards would depend on two groups for the whole wait.
			s.setWaitReason(ctx, err.Error())
			_ = s.runMover(ctx, current, placement.Goal{IsCanceled: true}, nil) // The next step repeats it.
		}
		return err
	}
	if current.ShardMap.Move == nil {
		if err := s.waitForDestinations(ctx, current); err != nil {
			return err
		}
	}
	s.setWaitReason(ctx, "")
	return s.runMover(ctx, current, placement.GetGoal(current, cluster.StepMove), checkHealth)
}

// waitForDestinations precedes the first write that a new group shares with another; see protocol.View.GetPulledRecordsBound.
func (s *Service) waitForDestinations(ctx context.Context, current *cluster.State) error {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	var waits errgroup.Group
	for _, group := range listDestinations(current) {
		waits.Go(func() error {
			if err := s.backend.GetClusterStore().WaitUntilStateSlotIsDecided(ctx, group); err != nil {
				return fmt.Errorf("the destination group %d commits nothing: %w", group, err)
			}
			return nil
		})
	}
	return waits.Wait()
}

// runMover works toward goal until that is reached, the change no longer is that of current, or checkHealth, if set, fails.
func (s *Service) runMover(ctx context.Context, current *cluster.State, goal placement.Goal, checkHealth func() error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer cancel(nil)
	watchers.Go(func() {
		for started := current.TopologyChange; host.SleepContext(ctx, host.PollInterval); {
			if latest := s.backend.GetClusterStore().GetCachedState().TopologyChange; latest.GetPhase() != started.GetPhase() || latest.GetRateMibPerS() != started.GetRateMibPerS() {
				cancel(errStepOutdated)
			}
		}
	})
	var lastError atomic.Pointer[error]
	watchers.Go(func() {
		for checkHealth != nil && host.SleepContext(ctx, healthInterval) {
			if err := checkHealth(); err != nil {
				cancel(err)
			} else if err := lastError.Load(); err != nil {
				s.setWaitReason(ctx, fmt.Sprintf("a move was aborted: %.*v", maxWaitReasonBytes, *err))
			} else {
				s.setWaitReason(ctx, "")
			}
		}
	})
	var previous placement.Progress
	err := s.backend.MoveShards(ctx, goal, func(progress placement.Progress) {
		s.copiedBytes.Add(float64(max(progress.CopiedBytes-previous.CopiedBytes, 0)))
		if progress.AbortedMoveCount > previous.AbortedMoveCount {
			lastError.Store(&progress.LastError)
		} else if progress.MovedShardCount > previous.MovedShardCount {
			lastError.Store(nil)
		}
		previous = progress
	})
	if err == nil { // The cached state must show the moves before the next step is derived from it.
		_, err = s.updateState(ctx, func(*cluster.State) error { return nil })
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (s *Service) removeGroup(ctx context.Context, group int) error {
	gateContext, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	lastSlot, err := s.backend.GetClusterStore().CloseGate(gateContext, group)
	if err != nil {
		return fmt.Errorf("group %d must commit once more before its removal: %w", group, err)
	}
	resolveContext, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	for s.backend.GetResolvedSlot() < state.Slot(lastSlot) {
		if !host.SleepContext(resolveContext, host.PollInterval) {
			return fmt.Errorf("a majority of some group has not durably resolved slot %d, the last of group %d", lastSlot, group)
		}
	}
	return s.finishStep(ctx, func(next *cluster.State) { cluster.RemoveGroup(next, group, lastSlot) })
}
