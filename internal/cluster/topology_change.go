package cluster

import (
	"errors"
	"fmt"
	"slices"

	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// A change of the topology is a sequence of updates of the State. Each function below that modifies one belongs in the
// function of Store.UpdateState, and checks its own preconditions. Any number of nodes may thus carry out one change.
//
//	A new group:     JOINING -- its nodes run, and its gate is that of group 0 --> ACTIVE
//	An omitted one:  DRAINING -- it owns no shard --> CLOSING -- its gate is closed in a slot, and
//	                 a majority of every active group has durably resolved that slot --> REMOVED
//
// From then on no group needs a report of the removed one: see execution's answerForRemovedGroup.

// TopologyChange is State.TopologyChange.
type TopologyChange = clusterv1.TopologyChange

// ErrNoChange is the error of an operation that needs an unfinished change.
var ErrNoChange = errors.New("no change of the topology is unfinished")

// IsChangeUnfinished reports whether state has a change that is running, paused or being canceled.
func IsChangeUnfinished(state *State) bool {
	phase := state.TopologyChange.GetPhase()
	return phase != clusterv1.TopologyChange_PHASE_UNSPECIFIED && phase < clusterv1.TopologyChange_CANCELED
}

// StartChange starts the change after which exactly groups, which ascend, own the shards. It appends those that
// are new. It changes nothing if that change is unfinished, or if there is nothing to do.
func StartChange(state *State, groups []int) error {
	if IsChangeUnfinished(state) {
		if state.TopologyChange.Phase == clusterv1.TopologyChange_CANCELING {
			return errors.New("the previous change is still being canceled; `forestamp topology status` shows when it has ended")
		}
		if targets := ListTargetGroups(state); !slices.Equal(groups, targets) {
			return fmt.Errorf("the change to the groups %v is unfinished; wait for its end, or run `forestamp topology cancel`", targets)
		}
		return nil
	}
	if err := validateTarget(state, groups); err != nil {
		return err
	}
	change := &TopologyChange{Phase: clusterv1.TopologyChange_RUNNING}
	for _, id := range ListTargetGroups(state) {
		if !slices.Contains(groups, id) {
			state.Groups[id].Phase, change.RemovedGroups = clusterv1.Group_DRAINING, append(change.RemovedGroups, uint32(id))
		}
	}
	for id := len(state.Groups); id <= groups[len(groups)-1]; id++ {
		state.Groups, change.AddedGroups = append(state.Groups, &clusterv1.Group{Phase: clusterv1.Group_JOINING}), append(change.AddedGroups, uint32(id))
	}
	if change.ShardCount = uint32(CountMoves(state)); change.ShardCount > 0 || len(change.RemovedGroups) > 0 {
		state.TopologyChange = change
	}
	return nil
}

func validateTarget(state *State, groups []int) error {
	if len(groups) == 0 || groups[0] != 0 {
		return errors.New("the target omits group 0, which stores the cluster state and keeps the cluster's time, so it cannot be removed")
	}
	if len(groups) > int(state.ShardMap.ShardCount) {
		return fmt.Errorf("the target has %d groups, expected at most the shard count %d", len(groups), state.ShardMap.ShardCount)
	}
	nextID := len(state.Groups)
	for _, id := range groups {
		switch {
		case id < len(state.Groups) && state.Groups[id].Phase == clusterv1.Group_REMOVED:
			return fmt.Errorf("the target has group %d, which was removed; no ID is used twice, and the next is %d", id, len(state.Groups))
		case id > nextID:
			return fmt.Errorf("the target has the new group %d, expected the next unused ID, which is %d", id, nextID)
		case id == nextID:
			nextID++
		}
	}
	return nil
}

// SetChangePaused pauses or resumes the unfinished change.
func SetChangePaused(state *State, isPaused bool) error {
	switch change := state.TopologyChange; {
	case !IsChangeUnfinished(state):
		return ErrNoChange
	case change.Phase == clusterv1.TopologyChange_CANCELING:
		return errors.New("the change of the topology is being canceled")
	case isPaused:
		change.Phase, change.WaitReason = clusterv1.TopologyChange_PAUSED, ""
	default:
		change.Phase = clusterv1.TopologyChange_RUNNING
	}
	return nil
}

// CancelChange makes the unfinished change end without further moves. A group that is still joining is removed,
// and one that is draining stays. It succeeds if the latest change is canceled already.
func CancelChange(state *State) error {
	change := state.TopologyChange
	if phase := change.GetPhase(); phase == clusterv1.TopologyChange_CANCELING || phase == clusterv1.TopologyChange_CANCELED {
		return nil
	}
	if !IsChangeUnfinished(state) {
		return ErrNoChange
	}
	change.Phase, change.WaitReason = clusterv1.TopologyChange_CANCELING, ""
	return nil
}

// StepKind is what a change needs next.
type StepKind int

// The kinds of steps.
const (
	// StepNone means that the change is paused or has ended.
	StepNone StepKind = iota
	// StepActivate is Store.PrepareJoiningGroup, and then ActivateGroup.
	StepActivate
	// StepMove carries out PlanMoves.
	StepMove
	// StepEndMove finishes the move that is open, or aborts it unless the change is paused.
	StepEndMove
	// StepRemove is Store.CloseGate, and then RemoveGroup.
	StepRemove
	// StepAdvance is AdvanceChange.
	StepAdvance
)

// GetNextStep returns the next step of the change of state, and the group of a StepActivate or StepRemove.
func GetNextStep(state *State) (kind StepKind, group int) {
	phase := state.TopologyChange.GetPhase()
	joining, closing := ListGroupsInPhase(state, clusterv1.Group_JOINING), ListGroupsInPhase(state, clusterv1.Group_CLOSING)
	switch {
	case state.ShardMap.Move != nil && phase != clusterv1.TopologyChange_RUNNING:
		return StepEndMove, 0
	case !IsChangeUnfinished(state) || phase == clusterv1.TopologyChange_PAUSED:
		return StepNone, 0
	case len(closing) > 0:
		return StepRemove, closing[0]
	case phase == clusterv1.TopologyChange_CANCELING:
		return StepAdvance, 0
	case len(joining) > 0:
		return StepActivate, joining[0]
	case state.ShardMap.Move != nil || CountMoves(state) > 0:
		return StepMove, 0
	}
	return StepAdvance, 0
}

// ActivateGroup lets shards move to group, if that is the next step and no freeze or unfreeze has
// skipped the group since Store.PrepareJoiningGroup returned skippedFreezeCount.
func ActivateGroup(state *State, group int, skippedFreezeCount uint64) {
	if kind, next := GetNextStep(state); kind == StepActivate && next == group && state.Groups[group].SkippedFreezeCount == skippedFreezeCount {
		state.Groups[group].Phase = clusterv1.Group_ACTIVE
	}
}

// RemoveGroup removes group, if it is closing. Its gate must be closed as of lastSlot, and a majority
// of every active group must have durably resolved that slot.
func RemoveGroup(state *State, group int, lastSlot uint64) {
	if removed := state.Groups[group]; removed.Phase == clusterv1.Group_CLOSING {
		removed.Phase, removed.LastSlot = clusterv1.Group_REMOVED, lastSlot
	}
}

// AdvanceChange closes the groups that are drained, or else ends the change, if that is the next step.
func AdvanceChange(state *State) {
	if kind, _ := GetNextStep(state); kind != StepAdvance {
		return
	}
	change, draining := state.TopologyChange, ListGroupsInPhase(state, clusterv1.Group_DRAINING)
	switch change.WaitReason = ""; {
	case change.Phase == clusterv1.TopologyChange_CANCELING:
		change.Phase, change.CanceledShardCount = clusterv1.TopologyChange_CANCELED, uint32(CountMoves(state))
		setPhases(state, draining, clusterv1.Group_ACTIVE)
		setPhases(state, ListGroupsInPhase(state, clusterv1.Group_JOINING), clusterv1.Group_REMOVED)
	case len(draining) > 0:
		setPhases(state, draining, clusterv1.Group_CLOSING)
	default:
		change.Phase = clusterv1.TopologyChange_COMPLETE
	}
}

func setPhases(state *State, groups []int, phase clusterv1.Group_Phase) {
	for _, id := range groups {
		state.Groups[id].Phase = phase
	}
}
