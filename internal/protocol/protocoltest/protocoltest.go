// Package protocoltest provides the environment for tests of one state machine.
package protocoltest

import (
	"fmt"
	"slices"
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

// NewLayout returns a layout with the default shard count.
func NewLayout(regionCount, groupCount int) topology.Layout {
	return topology.Layout{RegionCount: regionCount, GroupCount: groupCount, ShardCount: topology.DefaultShardCount}
}

// NewParameters returns the parameters of a node with the default queue size.
func NewParameters(layout topology.Layout, self topology.NodeID) protocol.Parameters {
	return protocol.Parameters{Layout: layout, Self: self, RequestWindow: RequestWindow, QueueBytes: protocol.DefaultQueueBytes}
}

// NewContext returns a synchronized context in which every node is healthy, and a
// region with a lower index is nearer. No other role shares its View, so a test may
// modify that.
func NewContext(layout topology.Layout, self topology.NodeID) *protocol.Context {
	context := protocol.NewContext(NewParameters(layout, self), 0)
	view := context.View
	view.ClockOffset, view.Synchronized, view.ConfirmedTime, view.Connected = StartTime, true, protocol.Never, true
	clear(view.Health)
	for region := range layout.RegionCount {
		if region != context.Region {
			view.NearestRegions = append(view.NearestRegions, region)
		}
	}
	AdvanceTime(context, 0)
	return context
}

// AdvanceTime moves both clocks of context, and keeps every group up to date.
func AdvanceTime(context *protocol.Context, duration time.Duration) {
	context.SetTime(context.Now + duration)
	for group := range context.View.Groups {
		context.View.Groups[group].Frontier = context.GetEndedSlot()
		context.View.Groups[group].Undecided = context.GetEndedSlot()
	}
}

// EncodeFrame returns the frame that holds messages.
func EncodeFrame(sendTime time.Duration, messages ...wire.Message) []byte {
	var encoder wire.Encoder
	for _, message := range messages {
		encoder.Append(message)
	}
	return encoder.Finish(sendTime)
}

// TakeOutput is Context.TakeOutput, but a message for another node has passed through
// its encoding.
func TakeOutput(t testing.TB, context *protocol.Context) (output []protocol.Envelope, wakeAt time.Duration) {
	output, wakeAt = context.TakeOutput()
	output = slices.Clone(output)
	for i := range output {
		if message, ok := output[i].Body.(wire.Message); ok && output[i].To == protocol.RoleNetwork {
			encoder := wire.Encoder{Version: context.View.GetActiveVersion()}
			encoder.Append(message)
			frame, err := wire.DecodeFrame(encoder.Finish(0))
			require.NoError(t, err)
			output[i].Body = frame.Messages[0]
		}
	}
	return output, wakeAt
}

// ListBodies returns the bodies of type T.
func ListBodies[T any](envelopes []protocol.Envelope) (bodies []T) {
	for _, envelope := range envelopes {
		if body, ok := envelope.Body.(T); ok {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

// ListEntries returns the entries in the Data of a message. read is a method of wire.Reader.
func ListEntries[T any](data []byte, read func(*wire.Reader, *T) bool) (entries []T) {
	for reader := wire.NewReader(data); ; {
		var entry T
		if !read(&reader, &entry) {
			return entries
		}
		entries = append(entries, entry)
	}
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

// NewPlan returns the plan of a valid request.
func NewPlan(layout topology.Layout, request *txn.Request) *txn.Plan {
	plan := new(txn.Plan)
	new(txn.Planner).BuildPlan(plan, request, layout)
	return plan
}

// NewProgram returns the program of a participant as a replica decodes it.
func NewProgram(layout topology.Layout, plan *txn.Plan, participant int) *txn.Program {
	program := new(txn.Program)
	if err := program.Decode(plan.AppendProgram(nil, participant)); err != nil {
		panic(fmt.Sprintf("program of request %v is malformed: %v", plan.ID, err))
	}
	return program
}

// NewBatch returns the share of group in the batch of plans, whose results every region sends.
func NewBatch(layout topology.Layout, group int, ref wire.Ref, plans ...*txn.Plan) *wire.Batch {
	batch := &wire.Batch{Ref: ref, ResultRegions: 1<<layout.RegionCount - 1}
	for index, plan := range plans {
		if participant := slices.Index(plan.Groups, group); participant >= 0 {
			batch.Count, batch.Data = batch.Count+1, wire.AppendAttempt(batch.Data, index, plan.AppendProgram(nil, participant))
		}
	}
	return batch
}

// ZeroHashKey is in a partition whose hash is 0.
const ZeroHashKey = "{nIMhci1GcnceofEe}"
