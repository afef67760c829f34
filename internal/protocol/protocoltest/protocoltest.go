// Package protocoltest provides the environment for tests of one state machine.
package protocoltest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// StartTime is the cluster time of a new context. It is a whole second.
	StartTime = 1_800_000_000 * time.Second
	// RequestWindow is the request window of a new context.
	RequestWindow = time.Minute
)

// Envelope is a message with its sender and receiver.
type Envelope struct {
	From, To topology.NodeID
	Message  wire.Message
}

// NewLayout returns a layout with the default shard count.
func NewLayout(regionCount, groupCount int) topology.Layout {
	return topology.Layout{RegionCount: regionCount, GroupCount: groupCount, ShardCount: topology.DefaultShardCount}
}

// NewContext returns a synchronized context in which every peer is responsive.
func NewContext(layout topology.Layout, self topology.NodeID) *protocol.Context {
	context := protocol.NewContext(layout, self, RequestWindow, 0)
	context.ClusterTime, context.Synchronized = StartTime, true
	AdvanceTime(context, 0)
	return context
}

// AdvanceTime moves both clocks of context and keeps every peer responsive.
func AdvanceTime(context *protocol.Context, duration time.Duration) {
	context.Now += duration
	context.ClusterTime += duration
	for i := range context.Peers.Nodes {
		context.Peers.Nodes[i].Heard, context.Peers.Nodes[i].HeardAt = true, context.Now
	}
}

// TakeMessages flushes the outbox of context. It returns the messages to the
// node itself, followed by the decoded content of the frames.
func TakeMessages(t testing.TB, context *protocol.Context) []Envelope {
	var envelopes []Envelope
	context.Outbox.DrainLocal(func(message wire.Message) {
		envelopes = append(envelopes, Envelope{context.Self, context.Self, message})
	})
	for _, outgoing := range context.Outbox.Flush() {
		frame, err := wire.DecodeFrame(outgoing.Data, context.Layout)
		require.NoError(t, err)
		for _, message := range frame.Messages {
			envelopes = append(envelopes, Envelope{context.Self, outgoing.To, message})
		}
	}
	return envelopes
}

// FindGroupKey returns a key with a hash tag that group stores.
func FindGroupKey(layout topology.Layout, group int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprintf("{%d}", i); layout.GetKeyGroup(key) == group {
			return key
		}
	}
}

// NewRequestID returns the ID that was created at cluster time created.
func NewRequestID(created time.Duration, sequence uint64) txn.RequestID {
	return txn.NewRequestID(time.Unix(0, int64(created)), 0, sequence<<2)
}

// NewAttempt returns an attempt whose result every region sends.
func NewAttempt(layout topology.Layout, ref wire.Ref, request *txn.Request) *wire.Attempt {
	var plan txn.Plan
	plan.Build(request, layout)
	return wire.NewAttempt(ref, 1<<layout.RegionCount-1, &plan)
}

// DecodePlan returns the plan of a valid attempt.
func DecodePlan(layout topology.Layout, attempt *wire.Attempt) *txn.Plan {
	plan := new(txn.Plan)
	if err := plan.Decode(attempt.Body, layout); err != nil {
		panic(fmt.Sprintf("attempt %v is malformed: %v", attempt.Ref, err))
	}
	return plan
}
