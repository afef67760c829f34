package placement

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// phase is the work on one revision of the shard map: every group of the move adopts it, and then its scans run.
// The completions of an earlier phase's actions change only that phase.
type phase struct {
	mover *Mover
	state *cluster.State
	// The phase applies to the slots after startSlot. lastSlot is at least that of all its work.
	startSlot, lastSlot state.Slot
	adoptions           []*adoption
	scans               []*scan
	isReleased          bool // A source has left the move. See cluster.NewReleaseRequest.
}

// retryState is that of work whose actions are repeated until they succeed.
type retryState struct {
	retryAt time.Duration
	// progressAt is the time of the last success, or when the work could first have one.
	progressAt time.Duration
}

// adoption makes one group follow the revision.
type adoption struct {
	retryState
	group   int
	request txn.Request
	// slot is that of an attempt on the group's ownership row that left or found the revision there, or 0.
	slot      state.Slot
	isRunning bool
	// needsCheck is set until a read that follows the adoption has shown that the group is not released.
	needsCheck bool
}

func newPhase(m *Mover, current *cluster.State) *phase {
	p, move := &phase{mover: m, state: current}, current.ShardMap.Move
	if move == nil {
		return p
	}
	if p.startSlot = state.Slot(max(move.MirrorAfterSlot, move.CopiedSlot)); move.EndAfterSlot != 0 {
		p.startSlot = state.Slot(move.EndAfterSlot)
	}
	for _, group := range cluster.ListMoveGroups(move) {
		p.adoptions = append(p.adoptions, &adoption{
			retryState: retryState{progressAt: m.now}, group: group, request: cluster.NewOwnershipRequest(current, group),
			needsCheck: cluster.MayBeReleased(current, group),
		})
	}
	for _, route := range move.Routes {
		source, destination := int(route.Source), int(route.Destination)
		switch {
		case move.IsAborted:
			p.addScan(txn.DropRows, destination, destination, route.Shards)
		case move.EndAfterSlot != 0:
			p.addScan(txn.DropRows, source, source, route.Shards)
		case move.CopiedSlot == 0:
			p.addScan(txn.CopyRows, source, destination, route.Shards)
			p.addScan(txn.CopyResults, source, destination, route.Shards)
		}
	}
	return p
}

// isAdopted reports whether every attempt that is submitted to the group of a from now on follows the revision.
func (p *phase) isAdopted(a *adoption) bool { return a.slot > p.startSlot }

func (p *phase) isAdoptedByAll() bool {
	return !slices.ContainsFunc(p.adoptions, func(a *adoption) bool { return !p.isAdopted(a) })
}

func (p *phase) isComplete() bool {
	return p.isAdoptedByAll() && !slices.ContainsFunc(p.adoptions, func(a *adoption) bool { return a.needsCheck }) &&
		!slices.ContainsFunc(p.scans, func(s *scan) bool { return !s.isComplete() })
}

// getProgressTime returns the earliest progressAt of the work that can run.
func (p *phase) getProgressTime() time.Duration {
	earliest := p.mover.now
	for _, a := range p.adoptions {
		if !p.isAdopted(a) || a.needsCheck {
			earliest = min(earliest, a.progressAt)
		}
	}
	for _, s := range p.scans {
		if s.isStarted && !s.isComplete() {
			earliest = min(earliest, s.progressAt)
		}
	}
	return earliest
}

func (p *phase) startActions() {
	for _, a := range p.adoptions {
		p.startAdoption(a)
		p.startReleaseCheck(a)
	}
	if !p.isAdoptedByAll() {
		return
	}
	for _, s := range p.scans {
		s.startListing()
	}
	// The scans share the capacity of their flows in turn.
	for hasStarted := true; hasStarted; {
		hasStarted = false
		for _, index := range p.mover.random.Perm(len(p.scans)) {
			hasStarted = p.scans[index].startTransfer() || hasStarted
		}
	}
}

// startAdoption writes the group's ownership row at once, and repeats that when it would get a slot after startSlot.
func (p *phase) startAdoption(a *adoption) {
	m := p.mover
	if a.slot != 0 && m.clusterTime+m.view.Headroom <= p.startSlot.GetEndTime() {
		a.progressAt = m.now
		return
	}
	if a.isRunning || p.isAdopted(a) || m.now < a.retryAt {
		return
	}
	a.isRunning = true
	m.submitRequest(a.request, m.clusterTime, func(action *Action) {
		if a.isRunning = false; action.Err != nil {
			a.retryAt = m.now + retryDelay
			return
		}
		a.slot, a.progressAt = state.Slot(action.Reply.Result.Position.GetSlot()), m.now
		p.lastSlot = max(p.lastSlot, a.slot)
	})
}

// startReleaseCheck reads the ownership row of a source, which has at least the revision of the phase. After the copy, no release can follow
// that. During the copy one can, and the source then refuses its transfers until the AbortTimeout.
func (p *phase) startReleaseCheck(a *adoption) {
	m := p.mover
	if !a.needsCheck || a.isRunning || p.isReleased || !p.isAdopted(a) || m.now < a.retryAt {
		return
	}
	a.isRunning = true
	m.submitRequest(cluster.NewReadRequest(cluster.NewOwnershipKey(a.group)), m.clusterTime, func(action *Action) {
		switch a.isRunning = false; {
		case action.Err != nil:
			a.retryAt = m.now + retryDelay
		case cluster.IsReleased(cluster.GetRow(action.Reply.Result).Value, p.state, a.group):
			p.isReleased = true
		default:
			a.needsCheck = false
		}
	})
}
