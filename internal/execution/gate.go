package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/wire"
)

// placeholder stands for a delivered attempt whose body has not arrived.
type placeholder struct {
	attempt   *wire.Attempt // Ref and Footprint only.
	inclusion inclusion
	task      *task // Set once the body has arrived.
}

// gate keeps tasks out of the partition queues while an earlier attempt that may
// conflict with them, directly or transitively, lacks its body.
type gate struct {
	waiting []*placeholder // In execution order; most hold a task.
	blocked map[wire.PartitionDigest]struct{}
}

// passGate queues the task of p, or makes p wait and blocks its partitions.
func (e *Executor) passGate(p placeholder, existing *placeholder) {
	g := &e.gate
	if p.task != nil && (len(g.waiting) == 0 || !slices.ContainsFunc(p.task.links, g.isBlocked)) {
		e.enqueue(p.task)
		return
	}
	if p.task == nil {
		for _, digest := range p.attempt.Footprint {
			g.blocked[digest] = struct{}{}
		}
	} else {
		for i := range p.task.links {
			g.blocked[wire.HashPartition(p.task.links[i].partition.name)] = struct{}{}
		}
	}
	if existing == nil {
		existing = new(placeholder)
		*existing = p
	}
	g.waiting = append(g.waiting, existing)
}

func (g *gate) isBlocked(link queueLink) bool {
	_, blocked := g.blocked[wire.HashPartition(link.partition.name)]
	return blocked
}

func (e *Executor) addPlaceholder(s *slotState, attempt *wire.Attempt) {
	p := &placeholder{attempt: attempt}
	s.placeholders = append(s.placeholders, p)
	s.unresolvedCount++
	e.passGate(*p, p)
}

func (e *Executor) findPlaceholder(ref wire.Ref) (*slotState, *placeholder) {
	if s := e.slots.find(ref.Slot); s != nil {
		for _, p := range s.placeholders {
			if p.attempt.Ref == ref {
				return s, p
			}
		}
	}
	return nil, nil
}

// HandleBody accepts the body of an attempt that was delivered without it.
func (e *Executor) HandleBody(attempt *wire.Attempt) {
	if s, p := e.findPlaceholder(attempt.Ref); p != nil {
		e.replacePlaceholder(s, p, attempt)
	}
}

// replacePlaceholder turns p into the task of attempt, or drops it if attempt is nil.
func (e *Executor) replacePlaceholder(s *slotState, p *placeholder, attempt *wire.Attempt) {
	s.placeholders = slices.DeleteFunc(s.placeholders, func(other *placeholder) bool { return other == p })
	s.unresolvedCount--
	if attempt != nil {
		p.task = e.insertTask(s, attempt)
		p.task.inclusion = p.inclusion
	}
	waiting := e.gate.waiting
	e.gate.waiting = waiting[:0]
	clear(e.gate.blocked)
	for _, next := range waiting {
		if next != p || attempt != nil {
			e.passGate(*next, next)
		}
	}
	clear(waiting[len(e.gate.waiting):])
	e.handleEarlyMessages(s)
}
