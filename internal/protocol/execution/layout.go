package execution

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// UnknownGroupError is the error of New if a deferred attempt names a group that the layout lacks.
type UnknownGroupError struct {
	NeededGroupCount int
	message          string
}

func (e *UnknownGroupError) Error() string { return e.message }

// HandleLayout extends the state by group and by node to the context's layout.
func (e *Executor) HandleLayout() {
	layout := e.context.Layout
	e.outbox.reports = topology.ExtendSlice(e.outbox.reports, layout.GroupCount, reportBuffer{})
	e.outbox.results = topology.ExtendSlice(e.outbox.results, 2*layout.NodeCount(), resultBuffer{})
	e.substitution.subscriptions = topology.ExtendSlice(e.substitution.subscriptions, layout.GroupCount, subscription{})
	e.sharing.watched = topology.ExtendSlice(e.sharing.watched, layout.GroupCount, watchList{})
	e.puller.extraSlots = topology.ExtendSlice(e.puller.extraSlots, layout.GroupCount, 0)
}

// applyClosedGate excludes each of the new tasks that involves another group, if the gate is closed.
func (e *Executor) applyClosedGate(tasks []*task) {
	for i := 0; e.systemRows.gate.GetIsClosed() && i < len(tasks); i++ {
		if t := tasks[i]; len(t.program.Groups) > 1 {
			t.isExcluded, *t.getAnswer() = true, answer{report: txn.ExcludedReport, verdict: txn.VerdictExcluded, hasResult: true}
			e.outbox.announceExclusion(t.Ref, &t.program, t.resultRegions)
		}
	}
}

// answerForRemovedGroup supplies the reports that pull asks of a removed group, and reports whether it could. After
// its last slot the group has excluded every attempt, so its nodes need not run. Every other group had durably
// resolved the earlier slots before the removal, so a replica that still lacks one takes it from a peer's records.
func (p *puller) answerForRemovedGroup(group int, pull *wire.Pull) bool {
	c := p.context
	if !c.Layout.IsGroupRemoved(group) || pull.Slot <= state.Slot(c.View.ClusterState.Groups[group].LastSlot) {
		return false
	}
	var reports []byte
	for _, id := range pull.IDs {
		reports = wire.AppendReport(reports, wire.Report{Ref: wire.Ref{Slot: pull.Slot, ID: id}, Group: group, Data: txn.ExcludedReport})
	}
	c.Post(protocol.RoleExecution, &wire.Reports{Route: wire.RoutePulled, Data: reports})
	return true
}
