package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const never = time.Duration(math.MaxInt64)

// process drives one node.Node as a server does: it passes frames, calls and
// completions to the roles, and performs their outputs for protocol.RoleDriver.
type process struct {
	*cluster
	id    topology.NodeID
	node  *simulatedNode
	disk  *disk
	clock *hostClock
	view  *protocol.View // The latest.

	runners     [protocol.RoleCount]roleRunner
	queueBytes  int           // See protocol.Parameters.
	tickTime    time.Duration // True time at which the latest batch of external inputs is due.
	processor   processor
	threads     *serverThreads // Nil without profile.ServerCosts.
	pausedUntil time.Duration
	stopped     bool

	// These are the last incarnations with which the process has logged a claim of ownership, and a vote.
	claimedIncarnation, votingIncarnation uint64

	calls           []*call // Not yet passed to the coordinator.
	openCallCount   int
	writePending    bool
	syncPending     bool
	snapshotPending bool
	// cuts holds the requested cuts that are neither written nor refused.
	cuts []requestedCut
	// earlyMessageCount is the value of messages_outside_layout when the view last gained a group. A node drops the messages about an unknown group.
	earlyMessageCount uint64
	// corruptFrameCount is the number of invalid frames that a fault has sent to the process.
	corruptFrameCount uint64

	// crashOnBroadcast, if set, is called instead of completing the first step of the
	// network role that broadcasts a batch, after only some of its frames have left.
	crashOnBroadcast func()
}

type requestedCut struct {
	slot       state.Slot
	isAccepted bool
}

// getClusterTime returns the cluster time that the process gives its clients.
func (p *process) getClusterTime() time.Duration {
	return p.clock.getMonotonic(p.now) + p.view.ClockOffset
}

func (p *process) receiveFrame(from topology.NodeID, data []byte) {
	if p.threads != nil {
		p.threads.receiveFrame(from, data)
		return
	}
	// A process that does not run reads its sockets, and its clock, only when it resumes.
	readTime := p.getResumeTime(&p.runners[protocol.RoleNetwork], p.now)
	frame := &protocol.Frame{Data: data, ReceivedAt: p.clock.getMonotonic(p.now), Delayed: readTime-p.now > stallThreshold}
	p.pushInput(protocol.Envelope{To: protocol.RoleNetwork, Peer: from, Size: int32(len(data)), Body: frame})
	p.scheduleTick(&p.runners[protocol.RoleNetwork], 0)
}

// postInput passes body from the driver to role.
func (p *process) postInput(role protocol.Role, body any) {
	p.pushInput(protocol.Envelope{To: role, Peer: p.id, Body: body})
	p.scheduleTick(&p.runners[role], 0)
}

func (p *process) submitCall(submitted *call) {
	if p.openCallCount++; p.threads != nil {
		p.threads.submitCall(submitted)
		return
	}
	p.calls = append(p.calls, submitted)
	p.scheduleTick(&p.runners[protocol.RoleCoordinator], 0)
}

// takeCalls returns the waiting calls as an input of the coordinator.
func (p *process) takeCalls() protocol.Envelope {
	calls := make(protocol.Calls, len(p.calls))
	for i, submitted := range p.calls {
		submitted.process = p
		if p.isRecorded(submitted) {
			p.recorder.recordSubmission(submitted)
		}
		calls[i] = txn.Call{Token: submitted, Request: &submitted.request.Request, Hedge: submitted.hedge, IsOriginalStamped: submitted.isOriginalStamped,
			AcceptsCopy: submitted.acceptsCopy, IsBulk: submitted.isBulk, Timeout: submitted.timeout}
	}
	p.calls = nil
	return protocol.Envelope{To: protocol.RoleCoordinator, Peer: p.id, Body: calls}
}

func (p *process) isRecorded(sent *call) bool {
	return !p.skipsChecks && !p.moves.isInternal(sent.request.ID)
}

// performOutput performs an envelope for protocol.RoleDriver.
func (p *process) performOutput(output *protocol.Envelope) {
	switch body := output.Body.(type) {
	case *protocol.Frame:
		p.sendFrame(output.Peer, slices.Clone(body.Data), output.Route == protocol.RouteBulk)
	case *protocol.View:
		p.setView(body)
	case *protocol.Answers:
		if p.threads != nil {
			p.threads.sendAnswers(body)
		} else {
			p.deliverAnswers(body)
		}
	case *protocol.Prefetch: // The simulated store has no cache.
	case *state.LogWrite:
		p.startLogWrite(body)
	case *state.ReadBatch:
		p.startRead(body)
	case *wire.RecordRequest:
		p.serveRecords(output.Peer, body)
	case *catchup.ReportQuery:
		p.readReports(body)
	case *state.WriteBatch:
		p.startWrite(body)
	case protocol.CutAnswer:
		p.handleCutAnswer(body)
	case protocol.SnapshotRequest:
		p.startSnapshot(body.Sources)
	case divergence.Contradiction:
		p.handleContradiction(body)
	case divergence.Dispute:
		p.handleDispute(body)
	default:
		p.failf("node %d gives its driver an output of type %T", p.id, body)
	}
}

func (p *process) sendFrame(to topology.NodeID, data []byte, isBulk bool) {
	if to == p.id || len(data) > wire.MaxFrameBytes {
		p.failf("node %d sends a frame of %d bytes to node %d", p.id, len(data), to)
	}
	if p.hashFrame(data); !p.disk.isQuarantined {
		p.network.sendFrame(p, to, data, isBulk)
	}
}

func (p *process) getOpenCall(token any) *call {
	open, _ := token.(*call)
	if open == nil || open.process != p || open.reply != nil {
		p.failf("node %d answers with a token that is not that of an open call: %+v", p.id, token)
	}
	return open
}

func (p *process) deliverAnswers(answers *protocol.Answers) {
	for _, stamp := range answers.Stamps {
		stamped := p.getOpenCall(stamp.Token)
		stamped.dueTime, stamped.isResultCopied = p.now+stamp.ResultDueIn, stamp.IsResultCopied
	}
	for _, reply := range answers.Replies {
		p.deliverReply(reply)
	}
}

func (p *process) deliverReply(reply txn.Reply) {
	answered := p.getOpenCall(reply.Token)
	if (reply.Result == nil) == (reply.Err == nil) {
		p.failf("node %d sends a reply with result %v and error %v", p.id, reply.Result, reply.Err)
	}
	p.openCallCount--
	if answered.reply = &reply; p.isRecorded(answered) {
		p.recorder.recordReply(answered)
	}
	if answered.onReply != nil {
		p.scheduleEvent(0, answered.onReply)
	}
}

func (p *process) findCut(slot state.Slot) int {
	return slices.IndexFunc(p.cuts, func(cut requestedCut) bool { return cut.slot == slot })
}

// requestCut asks for a WriteBatch that ends at slot; checkCut verifies it.
func (p *process) requestCut(slot state.Slot) {
	if p.findCut(slot) < 0 {
		p.cuts = append(p.cuts, requestedCut{slot: slot})
		p.postInput(protocol.RoleExecution, protocol.CutRequest(slot))
	}
}

func (p *process) handleCutAnswer(answer protocol.CutAnswer) {
	switch index := p.findCut(answer.Slot); {
	case index < 0 || answer.Err == nil && p.cuts[index].isAccepted:
		p.failf("node %d answers a cut at slot %d that awaits no answer", p.id, answer.Slot)
	case answer.Err == nil:
		p.cuts[index].isAccepted = true
	default:
		if p.cuts[index].isAccepted {
			p.countEvent("cut_withdrawn")
		}
		p.cuts = slices.Delete(p.cuts, index, index+1)
	}
}

// checkCut verifies that batch passes no accepted cut, and is marked only if it ends at one.
func (p *process) checkCut(batch *state.WriteBatch) {
	if index := p.findCut(batch.AppliedSlot); batch.Cut {
		if index < 0 || !p.cuts[index].isAccepted {
			p.failf("node %d writes a cut at slot %d that it has not accepted", p.id, batch.AppliedSlot)
		}
		p.countEvent("cut_written")
		p.cuts = slices.Delete(p.cuts, index, index+1)
	}
	for _, cut := range p.cuts {
		if cut.isAccepted && cut.slot <= batch.AppliedSlot {
			p.failf("node %d writes applied slot %d without the requested cut at slot %d", p.id, batch.AppliedSlot, cut.slot)
		}
	}
}
