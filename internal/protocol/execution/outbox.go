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

func newOutbox(layout topology.Layout) outbox {
	return outbox{reports: make([]reportBuffer, layout.GroupCount), results: make([]resultBuffer, 2*layout.NodeCount())}
}

// takeReports returns a message with the entries in buffer, and empties it.
func (o *outbox) takeReports(buffer *[]byte, route wire.ReportRoute) *wire.Reports {
	return &wire.Reports{Route: route, Data: o.memory.Take(buffer)}
}

// sendReport sends this group's report to the local replica of group and to its subscribers.
func (e *Executor) sendReport(group int, ref wire.Ref, data txn.Report) {
	buffer := &e.outbox.reports[group]
	if len(data) >= largeReadBytes { // An entry keeps its whole frame alive.
		e.flushReports(group)
	}
	buffer.data, buffer.maxSlot = wire.AppendReport(buffer.data, wire.Report{Ref: ref, Group: e.context.Group, Data: data}), max(buffer.maxSlot, ref.Slot)
	if len(buffer.data) >= maxMessageBytes {
		e.flushReports(group)
	}
}

func (e *Executor) flushReports(group int) {
	if buffer := &e.outbox.reports[group]; len(buffer.data) > 0 {
		message := e.outbox.takeReports(&buffer.data, wire.RouteDirect)
		e.context.Send(e.context.GetLocalReplica(group), protocol.RoutePaced, message)
		e.serveSubscribers(group, buffer.maxSlot, message)
		buffer.maxSlot = 0
	}
}

// sendResult sends result to its coordinator. From another region, or if that is not healthy, that of
// a write also goes to the standby and to the standby's own standby, in case the coordinator is paused, or both are.
func (e *Executor) sendResult(result *wire.Result, isWrite bool) {
	o, coordinator := &e.outbox, result.ID.GetCoordinator()
	index := 2 * int(coordinator)
	if index >= len(o.results) {
		return
	}
	needsCopies := e.context.Layout.GetRegion(coordinator) != e.context.Region || e.context.View.Health[coordinator] != wire.Healthy
	if isWrite && needsCopies && len(result.Data) <= maxStandbyResultBytes {
		index++
	}
	buffer := &o.results[index]
	if len(buffer.data) == 0 {
		o.pending = append(o.pending, index)
	}
	if buffer.data = wire.AppendResult(buffer.data, result); len(buffer.data) >= maxMessageBytes {
		e.flushResults(index)
	}
}

func (e *Executor) flushResults(index int) {
	o, layout, receiver := &e.outbox, e.context.Layout, topology.NodeID(index/2)
	if len(o.results[index].data) == 0 {
		return
	}
	message := &wire.Results{Coordinator: layout.GetGroup(receiver), Data: o.memory.Take(&o.results[index].data)}
	for range min(1+index%2*standbyCount, layout.GroupCount) {
		e.context.Send(receiver, protocol.RoutePaced, message)
		receiver = layout.GetStandby(receiver)
	}
}

func (e *Executor) flushOutbox() {
	for group := range e.outbox.reports {
		e.flushReports(group)
	}
	for _, index := range e.outbox.pending {
		e.flushResults(index)
	}
	e.outbox.pending = e.outbox.pending[:0]
	e.flushShares()
}
