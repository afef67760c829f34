package node

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// DefaultRequestWindow is the default of Config.RequestWindow.
const DefaultRequestWindow = 5 * time.Minute

// Config holds the parameters of a Node.
type Config struct {
	Layout topology.Layout
	Self   topology.NodeID
	// RequestWindow is how long after its creation a write request may apply and
	// its result is kept. It is equal on all nodes and fixed at init.
	RequestWindow time.Duration
	// QueueBytes bounds the memory of the queues together. 0 selects the maximum,
	// protocol.MaxQueueBytes.
	QueueBytes int
	// Seed must be random and differ for every Node ever created.
	Seed uint64
	// Trusted states that the log lacks no write that this replica ever synced.
	// That is known only to a process that took part in init, and to one whose
	// previous Node had Status.Trusted and was replaced to install a snapshot.
	Trusted bool
}

// Disk is the durable state from which a Node starts.
type Disk struct {
	LogChunks   [][]byte   // Data of the retained state.LogWrite chunks, in order.
	AppliedSlot state.Slot // Of the store; it must be durable.
}

// Time is a reading of the node's own clocks, which may be arbitrarily wrong.
type Time struct {
	Monotonic time.Duration // Since an arbitrary origin; never decreases.
	Wall      time.Duration // Since the Unix epoch; may step.
}

// OutgoingFrame is an encoded wire.Frame with its destination.
type OutgoingFrame = protocol.Frame

// Output lists what the driver must do after Flush. It is valid until the next
// call on the Node; the objects that its elements point to stay valid.
type Output struct {
	Frames      []OutgoingFrame
	Stamps      []txn.Stamp // Of the attempts in Frames.
	Replies     []txn.Reply
	Log         *state.LogWrite     // Complete with CompleteLogWrite.
	Write       *state.WriteBatch   // Complete with CompleteWrite.
	Reads       []*state.ReadBatch  // Complete each with CompleteRead.
	RecordReads []*state.RecordRead // Complete each with CompleteRecordRead.
	// SnapshotSources, if not empty, lists the peers that are ahead, nearest
	// first, when none of them retains the records that this replica needs. It is
	// repeated every few seconds. The driver copies the store of one (entries,
	// retained records and applied slot) while the Node keeps running, then
	// discards the Node, finishes its outstanding log write, replaces the store
	// if the copy is ahead, and creates a new Node on the same log.
	SnapshotSources []topology.NodeID
	// WakeAt is the monotonic time by which Flush must be called again.
	WakeAt time.Duration
}

// Status is a point-in-time description of a Node.
type Status struct {
	ClusterTime  time.Duration // Since the Unix epoch.
	ClockOffset  time.Duration // ClusterTime minus the wall clock.
	Synchronized bool          // ClusterTime follows a majority of reference clocks.
	Trusted      bool          // See Config.Trusted.
	Voting       bool          // The replica votes in its current generation.
	// Rebuilding is set until every slot from before this start is durably
	// applied. Until then the replica counts against the fault model.
	Rebuilding bool
	Ready      bool // Voting, caught up and admitting requests.

	DecidedSlot, AppliedSlot, DurableSlot state.Slot

	ExecutionLag  time.Duration // Age of the oldest decided slot that is not executed.
	Headroom      time.Duration // Current distance of a stamp from ClusterTime.
	InFlightCount int           // Calls that this coordinator has not answered.
	Peers         []PeerStatus  // The nodes with which this one exchanges heartbeats.
	HotPartitions []HotPartition
	// Counters holds the number of occurrences of each event, including the rare
	// branches, by snake_case name. Every name is always present.
	Counters map[string]uint64
}

// PeerStatus describes the link to one peer.
type PeerStatus struct {
	Node       topology.NodeID
	Responsive bool
	RoundTrip  time.Duration
}

// HotPartition is a partition with a long execution queue.
type HotPartition = execution.HotPartition
