// Package node creates the roles of one server. A driver steps each role with the envelopes
// addressed to it, routes the envelopes that it returns, and performs those for
// protocol.RoleDriver. The server gives each role a goroutine; the simulator interleaves them.
package node

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/protocol/evaluator"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/health"
	"github.com/forestamp/forestamp/internal/protocol/network"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
)

// machine is the state machine of a role.
type machine interface {
	HandleInput(input *protocol.Envelope)
	// Flush follows the inputs of a step.
	Flush()
}

// layoutFollower is a machine with state by group or by node.
type layoutFollower interface {
	// HandleLayout precedes the inputs of a step in which Context.Layout has changed.
	HandleLayout()
}

// Node is one replica and coordinator. Calls for different roles may be concurrent.
type Node struct {
	contexts [protocol.RoleCount]*protocol.Context
	machines [protocol.RoleCount]machine

	monitor     *health.Monitor
	coordinator *coordinator.Coordinator
	replica     *ordering.Replica
	executor    *execution.Executor
}

// New returns a Node that resumes from disk, or an error if that is invalid. Every role
// needs a first step.
func New(config Config, disk Disk, now Time) (_ *Node, err error) {
	config.QueueBytes = cmp.Or(config.QueueBytes, protocol.DefaultQueueBytes)
	n, tuning := new(Node), &config.Tuning
	clusterState := cmp.Or(disk.ClusterState, cluster.NewFirstState(config.Layout))
	config.Layout = cluster.GetLayout(clusterState, config.Layout)
	for role := range n.contexts {
		n.contexts[role] = protocol.NewContext(config.Parameters, now.Monotonic)
		n.contexts[role].View.ClusterState = clusterState
		if !config.Trusted || disk.AppliedSlot > 0 { // Only a new cluster has nothing to catch up with.
			n.contexts[role].View.Stage = wire.Joining
		}
	}
	if config.RunParts != nil {
		n.contexts[protocol.RoleExecution].RunParts = config.RunParts
	}
	random := rand.New(rand.NewPCG(config.Seed, uint64(config.Self)))
	boot := random.Uint64() | 1
	n.coordinator = coordinator.New(n.contexts[protocol.RoleCoordinator], tuning.Coordinator, random)
	if context := n.contexts[protocol.RoleOrdering]; config.Rebuild != nil {
		n.replica, err = ordering.NewRebuildingReplica(context, tuning.Ordering, random, disk.LogChunks, disk.AppliedSlot, *config.Rebuild)
	} else {
		n.replica, err = ordering.NewReplica(context, tuning.Ordering, random, disk.LogChunks, disk.AppliedSlot, config.Trusted)
	}
	if err != nil {
		return nil, err
	}
	if n.executor, err = execution.New(n.contexts[protocol.RoleExecution], tuning.Execution, disk.AppliedSlot, disk.EffectSum, disk.PendingAttempts); err != nil {
		if unknown, ok := errors.AsType[*execution.UnknownGroupError](err); ok { // The cached cluster state is older than the store.
			config.Layout = config.Layout.WithGroupCount(unknown.NeededGroupCount)
			return New(config, disk, now)
		}
		return nil, err
	}
	if disk.IsStoreDiscarded {
		n.executor.RequireSnapshot()
	}
	progress := n.executor.GetProgress()
	n.replica.HandleInput(&protocol.Envelope{Body: &progress}) // Its first state must cover the store.
	n.monitor = health.NewMonitor(n.contexts[protocol.RoleNetwork], tuning.Health,
		clock.New(config.Layout, config.Self, boot, now.Monotonic, now.Wall, n.replica.GetDecidedSlot().GetEndTime()),
		tuning.Network.GetLocalInterval(config.Layout), progress.Progress)
	n.machines = [...]machine{
		protocol.RoleNetwork:     network.New(n.contexts[protocol.RoleNetwork], tuning.Network, n.monitor),
		protocol.RoleCoordinator: n.coordinator,
		protocol.RoleOrdering:    n.replica,
		protocol.RoleExecution:   n.executor,
		protocol.RoleEvaluator:   evaluator.New(n.contexts[protocol.RoleEvaluator]),
	}
	return n, nil
}

// Step passes inputs to role. It returns the role's outputs, which are valid until its next
// step, and the monotonic time by which that must follow.
//
// Ordering closes slots at now, so a driver gives it a time by which it has passed on every
// frame that had arrived.
func (n *Node) Step(role protocol.Role, now Time, inputs []protocol.Envelope) (outputs []protocol.Envelope, wakeAt time.Duration) {
	context, machine := n.contexts[role], n.machines[role]
	for i := range inputs {
		if view, ok := inputs[i].Body.(*protocol.View); ok {
			context.View = view
		}
	}
	if context.Layout != context.View.Layout {
		context.Layout = context.View.Layout
		if follower, ok := machine.(layoutFollower); ok {
			follower.HandleLayout()
		}
	}
	if context.WallOffset = now.Wall - now.Monotonic; role == protocol.RoleNetwork {
		n.monitor.AdvanceClock(now.Monotonic, now.Wall)
	} else {
		context.SetTime(now.Monotonic)
	}
	for i := range inputs {
		machine.HandleInput(&inputs[i])
	}
	machine.Flush()
	return context.TakeOutput()
}

// NewStatus returns the Status to which AddStatus adds each role.
func NewStatus() Status { return Status{Ready: true, Counters: map[string]uint64{}} }

// AddStatus adds the part of role, as of its last step, to status.
func (n *Node) AddStatus(role protocol.Role, status *Status) {
	context, isReady := n.contexts[role], true
	context.Counters.AddTo(status.Counters)
	switch role {
	case protocol.RoleNetwork:
		status.ClusterTime, status.ClockOffset, status.Synchronized = context.ClusterTime, n.monitor.GetWallOffset(), context.View.Synchronized
		status.ClusterEpoch = context.View.ClusterState.Epoch
		status.Stage, status.CatchUpLag, status.WarmUpTime = context.View.Stage, n.monitor.GetCatchUpLag(), n.monitor.GetWarmUpTime()
		status.Peers, isReady = n.monitor.ListPeers(), status.CatchUpLag == 0 && context.View.Connected && len(context.View.UnreachableGroups) == 0 && !context.IsGroupBlocked(context.Group)
	case protocol.RoleCoordinator:
		status.Headroom, status.InFlightCount, status.Draining = n.coordinator.GetHeadroom(), n.coordinator.GetCallCount(), n.coordinator.IsDraining()
		isReady = n.coordinator.IsAdmitting() && context.View.Stage == wire.Active
	case protocol.RoleOrdering:
		status.Rebuilding, status.Voting, status.DecidedSlot = n.replica.IsRebuilding(), n.replica.IsVoting(), n.replica.GetDecidedSlot()
		status.Trusted, status.Membership, isReady = !status.Rebuilding, n.replica.GetMembership(), status.Voting
		status.Rebuild = n.replica.GetResumableRebuild()
	case protocol.RoleExecution:
		progress := n.executor.GetProgress()
		status.AppliedSlot, status.DurableSlot, status.ConfirmedSlot = progress.Applied, progress.Synced, n.executor.GetConfirmedSlot()
		status.IsFrozen, status.GateVersion = n.executor.GetGate()
		status.ExecutionLag, status.HotPartitions = n.executor.GetLag(), n.executor.GetHotPartitions()
	}
	status.Ready = status.Ready && isReady
}

// GetStatus describes all roles, for a driver that steps them on one goroutine.
func (n *Node) GetStatus() Status {
	status := NewStatus()
	for role := range protocol.RoleDriver {
		n.AddStatus(role, &status)
	}
	return status
}
