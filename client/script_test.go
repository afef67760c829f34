package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	testClusterTime = 1_500_000_000 * time.Second
	// A result is due testLatency after its stamp, and its copy reaches the
	// standbys copyDelay later.
	testLatency = 164 * time.Millisecond
	copyDelay   = 25 * time.Millisecond
)

// scriptedRegion drives the routing state of a Client without goroutines or
// sockets, on a clock that it controls. A standby is the next node of the region.
type scriptedRegion struct {
	*Client
	now, nextTickAt time.Duration
	tickCount       int
	nodes           []scriptedNode
	// answersWhenDue makes the nodes send results without answerCall.
	answersWhenDue bool
	// logsReads makes the nodes acknowledge every call with IsResultCopied.
	logsReads bool
	// getKeyDelay, if set, returns the extra latency of a request on every node.
	getKeyDelay func(id RequestID) time.Duration
	copyTimes   map[RequestID]time.Duration
}

type scriptedNode struct {
	isPaused, isLagging, isUnavailable bool
	regionName                         string
	// Its messages take roundTrip, and its commits testLatency plus extraLatency.
	roundTrip, extraLatency time.Duration
	inTransit               []scriptedMessage
	// The coordinator takes this long to stamp a call, and to pass on a result.
	stampDelay, resultDelay time.Duration
	calls                   []scriptedCall // Sent to the node and not answered.
	hasPing                 bool
	// The node reads one call per timePerCall, so the sender waits until blockedUntil.
	timePerCall, blockedUntil time.Duration

	callCount, hedgeCount, pingCount int
}

type scriptedMessage struct {
	arrivesAt time.Duration
	header    apicodec.Header
	replies   []receivedReply
}

type scriptedCall struct {
	outgoingCall
	receivedAt, stampedAt time.Duration
}

// outcome records the callbacks of one transaction.
type outcome struct {
	callbackCount int
	result        *Result
	err           error
	latency       time.Duration
}

func newScriptedRegion(t require.TestingT, nodeCount int, options Options) *scriptedRegion {
	for i := range nodeCount {
		options.Endpoints = append(options.Endpoints, fmt.Sprintf("n%d:1", i))
	}
	return newScriptedClient(t, make([]scriptedNode, nodeCount), options)
}

// newScriptedClient connects the endpoints of options to nodes, in order.
func newScriptedClient(t require.TestingT, nodes []scriptedNode, options Options) *scriptedRegion {
	region := &scriptedRegion{nodes: nodes, copyTimes: map[RequestID]time.Duration{}}
	options.Clock = func() time.Time { return time.Unix(0, 0).Add(region.now) }
	var err error
	region.Client, err = newDisconnectedClient(options)
	require.NoError(t, err)
	for i := range nodes {
		region.connectNode(i)
	}
	region.advanceTime(10 * time.Millisecond)
	return region
}

// runLocked runs step as one of the Client's goroutines would, and delivers what it sent.
func (r *scriptedRegion) runLocked(step func()) {
	r.mutex.Lock()
	step()
	for i, e := range r.endpoints[:len(r.nodes)] {
		select {
		case <-e.senderSignal:
			r.runSenderStep(e, &r.nodes[i])
		default:
		}
	}
	r.unlockAndNotify()
}

// runSenderStep sends messages until none is left or flow control blocks.
func (r *scriptedRegion) runSenderStep(e *endpoint, node *scriptedNode) {
	for e.countUnsent() > 0 || e.isPingUnsent {
		if r.now < node.blockedUntil {
			sendSignal(e.senderSignal)
			return
		}
		batch := r.takeUnsent(e, nil, r.now)
		node.receiveMessage(batch, e.isPingUnsent, r.now)
		node.blockedUntil, e.isPingUnsent = r.now+time.Duration(len(batch))*node.timePerCall, false
	}
}

func (n *scriptedNode) receiveMessage(calls []outgoingCall, hasPing bool, now time.Duration) {
	for _, call := range calls {
		n.calls = append(n.calls, scriptedCall{outgoingCall: call, receivedAt: now})
		if n.callCount++; call.Hedge {
			n.hedgeCount++
		}
	}
	if hasPing {
		n.hasPing, n.pingCount = true, n.pingCount+1
	}
}

func (r *scriptedRegion) connectNode(index int) {
	standby := (index + 1) % len(r.nodes)
	for r.nodes[standby].regionName != r.nodes[index].regionName {
		standby = (standby + 1) % len(r.nodes)
	}
	node := apicodec.Node{Name: fmt.Sprint(index), StandbyName: fmt.Sprint(standby), Region: r.nodes[index].regionName}
	r.runLocked(func() {
		r.recordConnection(r.endpoints[index], r.completeHeader(index, apicodec.Header{Node: &node}), session{func(error) {}, func() {}}, r.now)
	})
}

func (r *scriptedRegion) disconnectNode(index int) {
	r.nodes[index].calls, r.nodes[index].inTransit, r.nodes[index].hasPing = nil, nil, false
	r.runLocked(func() { r.recordDisconnection(r.endpoints[index], errors.New("connection reset"), r.now) })
}

func (r *scriptedRegion) sendMessage(index int, header apicodec.Header, replies ...receivedReply) {
	node := &r.nodes[index]
	node.inTransit = append(node.inTransit, scriptedMessage{r.now + node.roundTrip, r.completeHeader(index, header), replies})
	r.deliverMessages(index)
}

func (r *scriptedRegion) completeHeader(index int, header apicodec.Header) apicodec.Header {
	node := &r.nodes[index]
	header.ClusterTime, header.CommitLatency = testClusterTime+r.now, testLatency+node.extraLatency
	header.IsLagging, header.IsUnavailable = node.isLagging || node.isUnavailable, node.isUnavailable
	return header
}

func (r *scriptedRegion) deliverMessages(index int) {
	for node := &r.nodes[index]; len(node.inTransit) > 0 && node.inTransit[0].arrivesAt <= r.now; {
		message := node.inTransit[0]
		node.inTransit = node.inTransit[1:]
		r.runLocked(func() { r.handleMessage(r.endpoints[index], message.header, message.replies, r.now) })
	}
}

// advanceTime runs the monitor and the nodes in steps of a millisecond.
func (r *scriptedRegion) advanceTime(duration time.Duration) {
	for range duration / time.Millisecond {
		r.now += time.Millisecond
		r.runMonitorStep()
		for i, e := range r.endpoints[:len(r.nodes)] {
			if r.deliverMessages(i); e.isConnected && !r.nodes[i].isPaused {
				r.runNode(i)
			}
		}
	}
}

func (r *scriptedRegion) runMonitorStep() {
	select {
	case <-r.monitorSignal:
		r.nextTickAt = r.now
	default:
	}
	if r.now >= r.nextTickAt {
		r.tickCount++
		r.runLocked(func() { r.nextTickAt = r.now + r.runTick(r.now) })
	}
}

// runNode sends the pong, acknowledgements and results that a node owes.
func (r *scriptedRegion) runNode(index int) {
	node := &r.nodes[index]
	header := apicodec.Header{Pong: node.hasPing}
	var replies []receivedReply
	node.hasPing = false
	remaining := node.calls[:0]
	for _, call := range node.calls {
		if call.stampedAt == 0 && node.isUnavailable {
			replies = append(replies, receivedReply{tag: call.Tag, err: &txn.Error{Code: txn.CodeUnavailable, RetryAfter: time.Second}})
			continue
		}
		latency := testLatency + node.extraLatency
		if r.getKeyDelay != nil {
			latency += r.getKeyDelay(call.id)
		}
		if call.stampedAt == 0 && r.now > call.receivedAt+node.stampDelay {
			call.stampedAt = r.now
			header.Acknowledgements = append(header.Acknowledgements, apicodec.Acknowledgement{FirstTag: call.Tag, CallCount: 1, ResultDueIn: testLatency + node.extraLatency, IsResultCopied: r.logsReads})
			if r.copyTimes[call.id] == 0 {
				r.copyTimes[call.id] = r.now + latency + copyDelay
			}
		}
		if r.answersWhenDue && call.stampedAt != 0 && (r.now >= call.stampedAt+latency+node.resultDelay || call.Hedge && r.now >= r.copyTimes[call.id]) {
			replies = append(replies, receivedReply{tag: call.Tag, result: new(Result)})
		} else {
			remaining = append(remaining, call)
		}
	}
	if node.calls = remaining; header.Pong || len(header.Acknowledgements)+len(replies) > 0 {
		r.sendMessage(index, header, replies...)
	}
}

// runLoad submits one write per millisecond, each after calling prepare if it is
// not nil, and returns their outcomes once all have finished.
func (r *scriptedRegion) runLoad(duration time.Duration, prepare func(elapsed time.Duration)) (outcomes []*outcome) {
	r.answersWhenDue = true
	for elapsed := time.Duration(0); elapsed < duration || r.inFlightCount > 0; elapsed += time.Millisecond {
		if prepare != nil {
			prepare(elapsed)
		}
		if elapsed < duration {
			outcomes = append(outcomes, r.submitWrite())
		}
		r.advanceTime(time.Millisecond)
	}
	return outcomes
}

// answerCall replies to the oldest call of a node with failure, or with a result if that is nil.
func (r *scriptedRegion) answerCall(index int, failure *txn.Error) outgoingCall {
	call := r.nodes[index].calls[0]
	r.nodes[index].calls = r.nodes[index].calls[1:]
	reply := receivedReply{tag: call.Tag, err: failure}
	if failure == nil {
		reply.result = new(Result)
	}
	r.sendMessage(index, apicodec.Header{}, reply)
	return call.outgoingCall
}

func (r *scriptedRegion) submitTransaction(transaction *Txn) *outcome {
	o, submittedAt := new(outcome), r.now
	r.CommitAsync(transaction, func(result *Result, err error) { *o = outcome{o.callbackCount + 1, result, err, r.now - submittedAt} })
	r.runLocked(func() {})
	return o
}

func (r *scriptedRegion) submitWrite() *outcome { return r.submitTransaction(NewTxn().Add("a", 1)) }

func (r *scriptedRegion) getCallCounts() (counts []int) {
	for _, node := range r.nodes {
		counts = append(counts, len(node.calls))
	}
	return counts
}

func (r *scriptedRegion) findBusyNode() int {
	return slices.IndexFunc(r.nodes, func(node scriptedNode) bool { return len(node.calls) > 0 })
}
