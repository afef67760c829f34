package simulation

import (
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const never = time.Duration(math.MaxInt64)

// process drives one node.Node as a server does: it collects inputs, passes
// them in a batch, calls Flush and performs the Output.
type process struct {
	*cluster
	id    topology.NodeID
	node  *node.Node
	disk  *disk
	clock *hostClock

	inputs      []func()
	flushTime   time.Duration // True time of the next scheduled flush.
	pausedUntil time.Duration
	stopped     bool

	openCallCount   int
	writePending    bool
	syncPending     bool
	snapshotPending bool
	cutSlots        []state.Slot // Accepted by RequestCut and not yet written.

	// crashOnBroadcast, if set, is called instead of completing the first Output
	// that follows a Submit, after only some of its frames have left.
	crashOnBroadcast func()
	submitted        bool
}

// addInput queues input for the next flush.
func (p *process) addInput(input func()) {
	p.inputs = append(p.inputs, input)
	p.scheduleFlush(0)
}

// scheduleFlush ensures a flush after delay plus the profile's batching delay.
func (p *process) scheduleFlush(delay time.Duration) {
	earliest := max(p.now+delay, p.pausedUntil)
	if p.flushTime <= earliest+p.profile.FlushDelay {
		return
	}
	flushTime := earliest + p.drawUniform(p.profile.FlushDelay/2, p.profile.FlushDelay)
	p.flushTime = flushTime
	p.scheduleEvent(flushTime-p.now, func() {
		if p.stopped || p.flushTime != flushTime {
			return
		}
		p.flushTime = never
		if p.now < p.pausedUntil {
			p.scheduleFlush(0)
		} else {
			p.flushNode()
		}
	})
}

func (p *process) receiveFrame(from topology.NodeID, data []byte) {
	// A paused process reads its sockets, and its clock, only when it resumes.
	arrival := p.clock.getMonotonic(p.now)
	wasPaused := p.now < p.pausedUntil
	p.addInput(func() {
		frame, err := wire.DecodeFrame(data, p.layout)
		if err != nil {
			p.failf("node %d cannot decode a frame of node %d: %v", p.id, from, err)
		}
		if wasPaused {
			arrival = p.clock.getMonotonic(p.now)
		}
		if p.options.LogFrames {
			for _, message := range frame.Messages {
				p.logf("frame %d>%d %T%+v", from, p.id, message, message)
			}
		}
		p.reports.checkFrame(p, frame)
		p.node.Receive(from, frame, arrival)
	})
}

func (p *process) submitCall(submitted *call) {
	p.openCallCount++
	p.addInput(func() {
		submitted.process, p.submitted = p, true
		p.recorder.recordSubmission(submitted)
		p.node.Submit(txn.Call{Token: submitted, Request: &submitted.request.Request, Hedge: submitted.hedge, Timeout: submitted.timeout})
	})
}

func (p *process) flushNode() {
	p.submitted = false
	for _, input := range p.inputs {
		input()
	}
	clear(p.inputs)
	p.inputs = p.inputs[:0]
	output := p.node.Flush(p.clock.getTime(p.now))
	crashes := p.submitted && p.crashOnBroadcast != nil
	for _, frame := range output.Frames {
		if frame.To == p.id || len(frame.Data) > wire.MaxFrameBytes {
			p.failf("node %d sends a frame of %d bytes to node %d", p.id, len(frame.Data), frame.To)
		}
		p.hashFrame(frame.Data)
		if !crashes || p.drawBool(0.5) {
			p.network.sendFrame(p.id, frame)
		}
	}
	p.startStorageWork(output)
	for _, reply := range output.Replies {
		p.deliverReply(reply)
	}
	if len(output.SnapshotSources) > 0 {
		p.startSnapshot(output.SnapshotSources)
	}
	p.scheduleFlush(p.clock.getDelayUntil(p.now, output.WakeAt))
	if crashes {
		p.crashOnBroadcast()
	}
}

func (p *process) deliverReply(reply txn.Reply) {
	answered, _ := reply.Token.(*call)
	if answered == nil || answered.process != p || answered.reply != nil {
		p.failf("node %d sends a reply whose token is not that of an open call: %+v", p.id, reply)
	}
	if (reply.Result == nil) == (reply.Err == nil) {
		p.failf("node %d sends a reply with result %v and error %v", p.id, reply.Result, reply.Err)
	}
	p.openCallCount--
	answered.reply = &reply
	p.recorder.recordReply(answered)
	if answered.onReply != nil {
		p.scheduleEvent(0, answered.onReply)
	}
}

// requestCut asks for a WriteBatch that ends at slot; checkBatch verifies it.
func (p *process) requestCut(slot state.Slot) {
	p.addInput(func() {
		if p.node.RequestCut(slot) {
			p.cutSlots = append(p.cutSlots, slot)
		}
	})
}
