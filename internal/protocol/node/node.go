// Package node composes the protocol state machines of one server. A Node has
// no goroutines, I/O or clock reads: a driver passes it inputs, calls Flush
// after each batch of them, and performs the returned Output.
package node

import (
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// After a flush that is pauseThreshold late, the node closes no slot for
	// pauseGrace, in which its sockets deliver the attempts that were on time.
	pauseThreshold = 20 * time.Millisecond
	pauseGrace     = 4 * time.Millisecond
	// staleInputAge is the age of the newest frame at which one flush closes no slot.
	staleInputAge = 3 * time.Millisecond
)

// Node is one replica and coordinator. It is not safe for concurrent use.
// Inputs are queued and take effect in Flush, which supplies their time.
type Node struct {
	context     *protocol.Context
	clock       *clock.Clock
	replica     *ordering.Replica
	executor    *execution.Executor
	evaluator   *execution.Evaluator
	coordinator *coordinator.Coordinator
	monitor     monitor

	frames     []receivedFrame
	calls      []txn.Call
	logWritten bool

	deferred       []deferredMessage // From deferredStart on.
	deferredStart  int
	unsaturatedAt  time.Duration // The last flush that left no execution work.
	saturatedUntil time.Duration
	// The last flush only stamped, closed no slot for stale input, or skipped execution.
	stamped, stale, postponed bool
	wakeAt                    time.Duration // Requested by the last full flush.
	flushedSlot               state.Slot    // The ended slot at that flush.

	closeAfter    time.Duration
	requestedSync state.Slot
	output        Output
}

type receivedFrame struct {
	from       topology.NodeID
	frame      *wire.Frame
	receivedAt time.Duration
}

// New returns a Node that resumes from disk, or an error if the log is invalid.
func New(config Config, disk Disk, now Time) (*Node, error) {
	random := rand.New(rand.NewPCG(config.Seed, uint64(config.Self)))
	context := protocol.NewContext(config.Layout, config.Self, config.RequestWindow, now.Monotonic)
	if config.QueueBytes > 0 {
		context.QueueBytes = min(config.QueueBytes, protocol.MaxQueueBytes)
	}
	replica, err := ordering.NewReplica(context, random, disk.LogChunks, disk.AppliedSlot, config.Trusted)
	if err != nil {
		return nil, err
	}
	n := &Node{
		context: context, replica: replica,
		clock:       clock.New(config.Layout, config.Self, random.Uint64()|1, now.Monotonic, now.Wall, replica.GetDecidedSlot().GetEndTime()),
		executor:    execution.NewExecutor(context, disk.AppliedSlot),
		evaluator:   execution.NewEvaluator(context),
		coordinator: coordinator.New(context, random),
		wakeAt:      now.Monotonic, unsaturatedAt: now.Monotonic, saturatedUntil: now.Monotonic,
		output: Output{WakeAt: now.Monotonic},
	}
	context.ClusterTime = n.clock.GetClusterTime()
	n.initMonitor()
	return n, nil
}

// Receive handles a frame that arrived from a peer at monotonic time receivedAt.
// The driver delivers every frame that has arrived before it calls Flush.
func (n *Node) Receive(from topology.NodeID, frame *wire.Frame, receivedAt time.Duration) {
	n.frames = append(n.frames, receivedFrame{from, frame, receivedAt})
}

// Submit starts a call. Exactly one Reply follows in a later Output.
func (n *Node) Submit(call txn.Call) { n.calls = append(n.calls, call) }

// CompleteLogWrite reports that Output.Log is durable.
func (n *Node) CompleteLogWrite() { n.logWritten = true }

// CompleteWrite reports that Output.Write is visible to reads.
func (n *Node) CompleteWrite() { n.executor.CompleteWrite() }

// CompleteRead returns a filled element of Output.Reads, which the Node reuses.
func (n *Node) CompleteRead(batch *state.ReadBatch) { n.executor.CompleteRead(batch) }

// CompleteRecordRead returns a filled element of Output.RecordReads.
func (n *Node) CompleteRecordRead(read *state.RecordRead) { n.executor.CompleteRecordRead(read) }

// SetDurableSlot reports that the store would recover to at least slot.
func (n *Node) SetDurableSlot(slot state.Slot) { n.executor.SetDurableSlot(slot) }

// RequestCut makes a later WriteBatch end exactly at slot, with Cut set. It
// returns false if execution has already passed slot.
func (n *Node) RequestCut(slot state.Slot) bool { return n.executor.RequestCut(slot) }

// SetDraining makes the coordinator refuse new calls with CodeUnavailable.
func (n *Node) SetDraining(draining bool) { n.coordinator.SetDraining(draining) }

// Flush advances time, processes the inputs and returns the resulting work.
func (n *Node) Flush(now Time) *Output {
	n.advanceTime(now)
	n.submitCalls()
	// Stamps leave in a flush of their own, so that a stall is unlikely to fall
	// between the reading of the clock and their frames.
	if n.stamped = !n.stamped && n.coordinator.Stamp(); n.stamped {
		n.output = Output{Frames: n.context.Outbox.Flush(), Stamps: n.coordinator.TakeStamps(), WakeAt: now.Monotonic}
		return &n.output
	}
	urgent := n.logWritten || n.context.GetEndedSlot() != n.flushedSlot
	// After a stall since the sockets were read, attempts may be waiting in them.
	if n.stale = !n.stale && len(n.frames) > 0 && now.Monotonic-n.frames[len(n.frames)-1].receivedAt > staleInputAge; n.stale {
		n.closeAfter = max(n.closeAfter, now.Monotonic+1)
	}
	n.processInputs()
	// Votes and the log write leave first; execution follows at once.
	if n.postponed = urgent && !n.postponed && n.hasExecutionWork(); n.postponed {
		n.context.WakeAt(now.Monotonic)
	} else {
		n.advanceExecution()
	}
	n.pollMonitor()
	n.coordinator.Flush()
	// These are attempts and pulls, which can wait for the next flush.
	if n.context.Outbox.DrainLocal(n.handleLocal) {
		n.context.WakeAtSlotEnd(0)
	}
	n.trackRebuild()
	mayClose := now.Monotonic >= n.closeAfter
	if !mayClose {
		n.context.WakeAt(n.closeAfter)
	}
	log := n.replica.Flush(mayClose && n.context.Peers.IsClockConfirmed())
	storage := n.executor.Flush()
	n.output = Output{Replies: n.coordinator.TakeReplies(), Log: log, Write: storage.Write, Reads: storage.Reads, RecordReads: storage.RecordReads}
	for _, region := range storage.SnapshotRegions {
		n.output.SnapshotSources = append(n.output.SnapshotSources, n.context.GetGroupPeer(region))
	}
	n.output.Frames = n.context.Outbox.Flush()
	n.wakeAt, n.flushedSlot = n.context.TakeWakeTime(), n.context.GetEndedSlot()
	n.output.WakeAt = n.wakeAt
	return &n.output
}

func (n *Node) advanceTime(now Time) {
	if now.Monotonic-n.output.WakeAt > pauseThreshold && len(n.frames) == 0 {
		n.closeAfter = now.Monotonic + pauseGrace
	}
	n.clock.Advance(now.Monotonic, now.Wall)
	n.context.Now, n.context.ClusterTime, n.context.Synchronized = now.Monotonic, n.clock.GetClusterTime(), n.clock.IsSynchronized()
}

func (n *Node) processInputs() {
	if n.logWritten {
		n.logWritten = false
		n.replica.CompleteLogWrite()
		n.executor.SyncDuration = n.replica.GetSyncDuration()
	}
	for _, received := range n.frames {
		peer := &n.context.Peers.Nodes[received.from]
		peer.HeardAt, peer.Heard = n.context.Now, true
		if received.frame.SendTime != 0 {
			peer.ClockOffset = received.frame.SendTime - received.receivedAt
		}
		for _, message := range received.frame.Messages {
			if heartbeat, ok := message.(*wire.Heartbeat); ok {
				n.handleHeartbeat(received.from, heartbeat, received.receivedAt)
			} else {
				n.handleMessage(received.from, message)
			}
		}
		// A frame that waited for a late flush was not late for the slots that it closes.
		n.clock.AddFrame(received.from, received.frame.SendTime, min(received.receivedAt, n.wakeAt+state.SlotWidth/2))
	}
	clear(n.frames)
	n.frames = n.frames[:0]
}

func (n *Node) submitCalls() {
	for _, call := range n.calls {
		n.coordinator.Submit(call)
	}
	clear(n.calls)
	n.calls = n.calls[:0]
}

// trackRebuild makes the store sync the slots from before this start, and tells
// the replica when it has.
func (n *Node) trackRebuild() {
	if slot, ok := n.replica.GetRebuildSlot(); ok {
		if slot != n.requestedSync {
			n.requestedSync = slot
			n.executor.RequestSync(slot)
		}
		n.replica.SetDurableSlot(n.executor.GetProgress().Durable)
	}
}

func (n *Node) handleLocal(message wire.Message) { n.handleMessage(n.context.Self, message) }

func (n *Node) handleMessage(from topology.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Attempt:
		if !n.replica.HandleAttempt(message) {
			n.executor.HandleLateAttempt(message)
		}
	case *wire.Report, *wire.Dependency, *wire.Pull:
		n.deferMessage(from, message)
	case *wire.Watermark:
		n.context.AddWatermark(message)
		n.coordinator.HandleWatermark(from, message)
	case *wire.Result:
		n.coordinator.HandleResult(from, message)
	default:
		if n.context.Layout.GetGroup(from) == n.context.Group {
			n.handleGroupMessage(from, message)
		}
	}
}

func (n *Node) handleGroupMessage(from topology.NodeID, message wire.Message) {
	region := n.context.Layout.GetRegion(from)
	switch message := message.(type) {
	case *wire.Consensus:
		n.replica.HandleConsensus(region, message)
	case *wire.State:
		n.replica.HandleState(region, message)
	case *wire.ResendRequest:
		n.replica.HandleResendRequest(from, message)
	case *wire.BodyRequest:
		n.replica.HandleBodyRequest(from, message)
	case *wire.RecordRequest:
		n.executor.HandleRecordRequest(from, message)
	case *wire.Records:
		n.executor.HandleRecords(region, message)
		n.replica.Skip(n.executor.GetProgress().Delivered)
	}
}

// GetStatus describes the Node as of the last Flush.
func (n *Node) GetStatus() Status {
	context, progress := n.context, n.executor.GetProgress()
	status := Status{
		ClusterTime: context.ClusterTime, ClockOffset: n.clock.GetWallOffset(), Synchronized: context.Synchronized,
		Trusted: !n.replica.IsRebuilding(), Voting: n.replica.IsVoting(), Rebuilding: n.replica.IsRebuilding(),
		DecidedSlot: n.replica.GetDecidedSlot(), AppliedSlot: progress.Applied, DurableSlot: progress.Durable,
		ExecutionLag: n.executor.GetLag(), Headroom: context.Peers.Headroom, InFlightCount: n.coordinator.GetCallCount(),
		HotPartitions: n.executor.GetHotPartitions(), Counters: context.Counters.GetByName(),
	}
	status.Ready = status.Voting && n.coordinator.IsAdmitting() && !context.Peers.Groups[context.Group].Blocked &&
		context.ClusterTime-progress.Executed.GetEndTime() < n.getBlockedLag()
	for _, peer := range n.monitor.targets {
		roundTrip, _ := n.clock.GetRoundTrip(peer)
		status.Peers = append(status.Peers, PeerStatus{Node: peer, Responsive: context.Peers.IsResponsive(peer), RoundTrip: roundTrip})
	}
	return status
}
