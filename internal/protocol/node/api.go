package node

import (
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/health"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/protocol/network"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/state"
)

// DefaultRequestWindow is the default of Config.RequestWindow.
const DefaultRequestWindow = 5 * time.Minute

// Config holds the parameters of a Node. A QueueBytes of 0 selects protocol.DefaultQueueBytes.
type Config struct {
	protocol.Parameters
	Tuning Tuning
	// Seed must be random and differ for every Node ever created.
	Seed uint64
	// Trusted is set if the process took part in init. A Node that follows another in the same
	// process, as after a snapshot, takes it from that one's Status.
	Trusted bool
	// Rebuild is taken from that Status too. Unless it is nil, the Node keeps its trust in the middle of a rebuild.
	Rebuild *protocol.SyncRequest
	// RunParts, if set, lets a step of the execution role use several cores.
	RunParts protocol.PartRunner
}

// Tuning holds the constants of the roles. None affects safety, and nodes may differ in them.
type Tuning struct {
	Network     network.Tuning
	Health      health.Tuning
	Coordinator coordinator.Tuning
	Ordering    ordering.Tuning
	Execution   execution.Tuning
}

// DefaultTuning is the Tuning of a server.
var DefaultTuning = Tuning{network.DefaultTuning, health.DefaultTuning, coordinator.DefaultTuning, ordering.DefaultTuning, execution.DefaultTuning}

// Disk is the durable state from which a Node starts.
type Disk struct {
	LogChunks   [][]byte        // Data of the retained state.LogWrite chunks, in order; see catchup.GetLogFloor.
	AppliedSlot state.Slot      // Of the store; it must be durable.
	EffectSum   state.EffectSum // Of the batch with AppliedSlot.
	// PendingAttempts holds the store's entries with state.DeferredPending, in key order.
	PendingAttempts []state.Entry
	// IsStoreDiscarded is set if only AppliedSlot is left of the store. The Node then executes
	// nothing, and requests a snapshot.
	IsStoreDiscarded bool
	// ClusterState is that of any earlier View, or nil. The driver caches it without the Node waiting for that.
	ClusterState *cluster.State
}

// Time is a reading of the node's own clocks, which may be arbitrarily wrong.
type Time struct {
	Monotonic time.Duration // Since an arbitrary origin; never decreases.
	Wall      time.Duration // Since the Unix epoch; may step. Only protocol.RoleNetwork and RoleCoordinator read it.
}

// Status is a description of a Node. Each role fills in its part.
type Status struct {
	Trusted      bool                  // The log lacks no write of the incarnations that it names.
	Rebuild      *protocol.SyncRequest // For Config.Rebuild.
	Membership   membership.Report
	ClusterTime  time.Duration // Since the Unix epoch.
	ClockOffset  time.Duration // ClusterTime minus the wall clock.
	Synchronized bool          // ClusterTime follows a majority of reference clocks.
	Voting       bool          // The replica votes in its current generation.
	// Rebuilding is set until every slot from before this start is durably
	// applied. Until then the replica counts against the fault model.
	Rebuilding bool
	Ready      bool // Voting, caught up and admitting requests.
	Draining   bool
	Stage      wire.Stage
	// CatchUpLag is how far a replica that is behind trails its group, and otherwise 0.
	CatchUpLag time.Duration
	WarmUpTime time.Duration // How long other nodes need to replace this one.

	ClusterEpoch uint64 // Of View.ClusterState.
	// IsFrozen is that field of the group's gate as far as the replica has executed, whose row has GateVersion.
	IsFrozen    bool
	GateVersion uint64

	DecidedSlot, AppliedSlot, DurableSlot state.Slot
	// ConfirmedSlot is the slot through which a majority of the group has had this replica's effects. It may exceed AppliedSlot.
	ConfirmedSlot state.Slot

	ExecutionLag  time.Duration // How long the oldest unresolved attempt has been queued.
	Headroom      time.Duration // Current distance of a stamp from ClusterTime.
	InFlightCount int           // Calls that this coordinator has not answered.
	Peers         []PeerStatus  // The nodes with which this one exchanges frames.
	HotPartitions []HotPartition
	// Counters holds the number of occurrences of each event, including the rare
	// branches, by snake_case name. Every name is always present.
	Counters map[string]uint64
}

// PeerStatus describes the link to one peer.
type PeerStatus = health.PeerStatus

// HotPartition is a partition with a long execution queue.
type HotPartition = execution.HotPartition
