package execution

import (
	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// maxMessageBytes is the size at which a message accepts no further entry.
	maxMessageBytes = 128 << 10
	// maxStandbyResultBytes is the largest result that the standbys get a copy of.
	maxStandbyResultBytes = 64 << 10
	standbyCount          = 2
)

// outbox collects the reports and results of one step into a message per receiver.
type outbox struct {
	context      *protocol.Context
	substitution *substitution

	reports []reportBuffer // By group.
	results []resultBuffer // By NodeID, twice: for the coordinator alone, and also for its standbys.
	pending []int          // The indexes of the non-empty elements of results.

	memory arena.Arena[byte]
}

type reportBuffer struct {
	data    []byte
	maxSlot state.Slot
}

type resultBuffer struct{ data []byte }

func newOutbox(context *protocol.Context, substitution *substitution) outbox {
	return outbox{context: context, substitution: substitution}
}

// takeReports returns a message with the entries in buffer, and empties it.
func (o *outbox) takeReports(buffer *[]byte, route wire.ReportRoute) *wire.Reports {
	return &wire.Reports{Route: route, Data: o.memory.Take(buffer)}
}

// sendReport sends this group's report to the local replica of group and to its subscribers.
func (o *outbox) sendReport(group int, ref wire.Ref, data txn.Report) {
	if group >= len(o.reports) { // Only an exclusion can be for an unknown group, which pulls it.
		return
	}
	buffer := &o.reports[group]
	if len(data) >= largeReadBytes { // An entry keeps its whole frame alive.
		o.flushReports(group)
	}
	buffer.data, buffer.maxSlot = wire.AppendReport(buffer.data, wire.Report{Ref: ref, Group: o.context.Group, Data: data}), max(buffer.maxSlot, ref.Slot)
	if len(buffer.data) >= maxMessageBytes {
		o.flushReports(group)
	}
}

func (o *outbox) flushReports(group int) {
	if buffer := &o.reports[group]; len(buffer.data) > 0 {
		message := o.takeReports(&buffer.data, wire.RouteDirect)
		o.context.Send(o.context.GetLocalReplica(group), protocol.RoutePaced, message)
		o.substitution.serveSubscribers(group, buffer.maxSlot, message)
		buffer.maxSlot = 0
	}
}

// sendResult sends result to its coordinator. From another region, or if that is not healthy, that of
// a write also goes to the standby and to the standby's own standby, in case the coordinator is paused, or both are.
func (o *outbox) sendResult(result *wire.Result, isWrite bool) {
	coordinator := result.ID.GetCoordinator()
	index := 2 * int(coordinator)
	if index >= len(o.results) {
		return
	}
	needsCopies := o.context.Layout.GetRegion(coordinator) != o.context.Region || o.context.View.Health[coordinator] != wire.Healthy
	if isWrite && needsCopies && len(result.Data) <= maxStandbyResultBytes {
		index++
	}
	buffer := &o.results[index]
	if len(buffer.data) == 0 {
		o.pending = append(o.pending, index)
	}
	if buffer.data = wire.AppendResult(buffer.data, result); len(buffer.data) >= maxMessageBytes {
		o.flushResults(index)
	}
}

func (o *outbox) flushResults(index int) {
	layout, receiver := o.context.Layout, topology.NodeID(index/2)
	if len(o.results[index].data) == 0 {
		return
	}
	message := &wire.Results{Coordinator: layout.GetGroup(receiver), Data: o.memory.Take(&o.results[index].data)}
	if index%2 == 1 && o.needsRemoteStandby(receiver) {
		o.context.Send(o.context.GetLocalReplica(message.Coordinator), protocol.RoutePaced, message)
	}
	for range min(1+index%2*standbyCount, layout.CountActiveGroups()) {
		o.context.Send(receiver, protocol.RoutePaced, message)
		receiver = layout.GetStandby(receiver)
	}
}

// needsRemoteStandby reports whether coordinator is in another region and has standbys, but no healthy one. Its
// clients would then hedge to the replica of its group in this region.
func (o *outbox) needsRemoteStandby(coordinator topology.NodeID) bool {
	c := o.context
	first := c.Layout.GetStandby(coordinator)
	second := c.Layout.GetStandby(first)
	return c.Layout.GetRegion(coordinator) != c.Region && first != coordinator &&
		c.View.Health[first] != wire.Healthy && (second == coordinator || c.View.Health[second] != wire.Healthy)
}

func (o *outbox) flushOutbox() {
	for group := range o.reports {
		o.flushReports(group)
	}
	for _, index := range o.pending {
		o.flushResults(index)
	}
	o.pending = o.pending[:0]
}
