package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

const testClusterTime = 1_500_000_000 * time.Second

// scriptedRegion drives the routing state of a Client without goroutines or
// sockets, on a clock that it controls. The standby of node i is node i+1.
type scriptedRegion struct {
	*Client
	now   time.Duration
	nodes []scriptedNode
}

type scriptedNode struct {
	isPaused bool
	calls    []outgoingCall // Sent to the node and not answered.
}

// outcome records the callbacks of one transaction.
type outcome struct {
	callbackCount int
	result        *Result
	err           error
}

func newScriptedRegion(t require.TestingT, nodeCount int, options Options) *scriptedRegion {
	region := &scriptedRegion{nodes: make([]scriptedNode, nodeCount)}
	for i := range nodeCount {
		options.Endpoints = append(options.Endpoints, fmt.Sprintf("n%d:1", i))
	}
	options.Clock = func() time.Time { return time.Unix(0, 0).Add(region.now) }
	var err error
	region.Client, err = newDisconnectedClient(options)
	require.NoError(t, err)
	for i := range nodeCount {
		region.connectNode(i)
	}
	region.advanceTime(10 * time.Millisecond)
	return region
}

// runLocked runs step as one of the Client's goroutines would, and delivers what it sent.
func (r *scriptedRegion) runLocked(step func()) {
	r.mutex.Lock()
	step()
	for i, e := range r.endpoints {
		select {
		case <-e.senderSignal:
			r.nodes[i].calls, e.unsent = append(r.nodes[i].calls, e.unsent...), nil
		default:
		}
	}
	r.unlockAndNotify()
}

func (r *scriptedRegion) connectNode(index int) {
	node := apicodec.Node{Name: fmt.Sprint(index), StandbyName: fmt.Sprint((index + 1) % len(r.nodes))}
	r.runLocked(func() {
		r.recordConnection(r.endpoints[index], apicodec.Header{ClusterTime: testClusterTime + r.now, Node: &node}, func(error) {}, r.now)
	})
}

func (r *scriptedRegion) disconnectNode(index int) {
	r.nodes[index].calls = nil
	r.runLocked(func() { r.recordDisconnection(r.endpoints[index], errors.New("connection reset"), r.now) })
}

func (r *scriptedRegion) sendMessage(index int, replies ...receivedReply) {
	header := apicodec.Header{ClusterTime: testClusterTime + r.now, Pong: true}
	r.runLocked(func() { r.handleMessage(r.endpoints[index], header, replies, r.now) })
}

// advanceTime runs ticks, between which each running node sends the heartbeats and pongs that it owes.
func (r *scriptedRegion) advanceTime(duration time.Duration) {
	for range duration / time.Millisecond {
		if r.now += time.Millisecond; r.now%tickInterval == 0 {
			r.runLocked(func() { r.runTick(tickInterval, r.now) })
		}
		for i, e := range r.endpoints {
			isHeartbeatDue := len(r.nodes[i].calls) > 0 && r.now-e.lastHeardAt >= apicodec.HeartbeatInterval
			if e.isConnected && !r.nodes[i].isPaused && (e.isPongAwaited || isHeartbeatDue) {
				r.sendMessage(i)
			}
		}
	}
}

// answerCall replies to the oldest call of a node with failure, or with a result if that is nil.
func (r *scriptedRegion) answerCall(index int, failure *txn.Error) outgoingCall {
	call := r.nodes[index].calls[0]
	r.nodes[index].calls = r.nodes[index].calls[1:]
	reply := receivedReply{tag: call.Tag, err: failure}
	if failure == nil {
		reply.result = new(Result)
	}
	r.sendMessage(index, reply)
	return call
}

func (r *scriptedRegion) submitTransaction(transaction *Txn) *outcome {
	o := new(outcome)
	r.CommitAsync(transaction, func(result *Result, err error) { *o = outcome{o.callbackCount + 1, result, err} })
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
