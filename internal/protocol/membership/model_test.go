package membership

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// This file has the steps of one process for the checker in membership_test.go. Every message,
// horizon, fence and quorum comes from the real Machine.
//
//   - A process acts on any one message of each peer, or none, chosen anew each time. That includes
//     every loss, delay and duplication, provided that a peerRecord is dropped once its message is no
//     longer current, which is checked.
//   - A step is logged at once. Nothing is sent before that, so a crash in between equals one before the step.
//   - The decision is available whenever a process waits for it.
//   - Every claim of ownership is confirmed at once, and no peer learns of it. Every empty disk is attested. That only permits more.

const modelSlot state.Slot = 1

// modelProcess is the state of a process. Between steps, self and peers are zero.
type modelProcess struct {
	Machine
	evidence
	hasCast              bool // In the target generation.
	rebuildNeedsDecision bool
}

// evidence is what a state shows of the slot, and whether that is all that its replica knew.
type evidence struct {
	// hasBallot stands for one of the target generation or later, and for a stored decision.
	hasBallot, hasDecision bool
	hasLostWrites          bool
}

type outputKind uint8

const (
	outputAnnouncement outputKind = iota
	outputState
	outputBallot    // The incarnation can cast a ballot in the target generation.
	outputFreeVotes // Its first votes in a later generation follow from states without evidence.
	outputRejoin    // It has rejoined.
)

// output is a message, or an event to which a property refers.
type output struct {
	kind         outputKind
	announcement wire.Announcement

	promise
	evidence
	status   wire.QuorumStatus
	isVoting bool

	incarnation uint64
}

// interner numbers distinct values. Number 0 is the zero value.
type interner[T comparable] struct {
	values  []T
	numbers map[T]int32
}

func (n *interner[T]) internValue(value T) int32 {
	if n.numbers == nil {
		n.values = make([]T, 1)
		n.numbers = map[T]int32{n.values[0]: 0}
	}
	number, ok := n.numbers[value]
	if !ok {
		number = int32(len(n.values))
		n.values, n.numbers[value] = append(n.values, value), number
	}
	return number
}

// processModel computes and caches the steps of processes. Processes, outputs and sets of
// outputs are referred to by number.
type processModel struct {
	target wire.Generation
	// The regions from firstStable on never restart, so they are interchangeable.
	firstStable int32

	processes interner[modelProcess]
	outputs   interner[output]
	sets      interner[string]
	elements  [][]int32 // By set, ascending.

	representatives    map[receipt]int32
	findRepresentative func(inbox) int32
	uniteSets          func([2]int32) int32
	filterMessages     func(inbox) int32
	listActions        func(situation) actions
	listSuccessors     func(transition) []int32
}

// inbox is the set that the region from has sent, for a process of the region self.
type inbox struct {
	process, set int32
	self, from   int32
}

// situation determines the actions of a process.
type situation struct {
	process, self int32
	messages      [topology.MaxRegionCount]int32
}

// actions holds all that a process can output in a situation, and what it can become without an event.
type actions struct {
	outputs    int32
	successors []int32
	// afterBallot is the process after its ballot in the target generation, or 0.
	afterBallot int32
}

// transition is an event of a process.
type transition struct {
	process, self int32
	event         *event
}

func newProcessModel(target wire.Generation) *processModel {
	m := &processModel{target: target, representatives: map[receipt]int32{}}
	m.findRepresentative = protocoltest.MemoizeFunction(m.computeRepresentative)
	m.internSet(nil)
	m.uniteSets = protocoltest.MemoizeFunction(func(sets [2]int32) int32 { return m.internSet(slices.Concat(m.elements[sets[0]], m.elements[sets[1]])) })
	m.filterMessages, m.listActions, m.listSuccessors = protocoltest.MemoizeFunction(m.computeMessages), protocoltest.MemoizeFunction(m.computeActions), protocoltest.MemoizeFunction(m.computeSuccessors)
	return m
}

func (m *processModel) internSet(elements []int32) int32 {
	slices.Sort(elements)
	elements = slices.Compact(elements)
	var key []byte
	for _, element := range elements {
		key = binary.AppendUvarint(key, uint64(element))
	}
	number := m.sets.internValue(string(key))
	if int(number) == len(m.elements) {
		m.elements = append(m.elements, slices.Clone(elements))
	}
	return number
}

func (m *processModel) internProcess(p modelProcess) int32 {
	p.self, p.peers = 0, [topology.MaxRegionCount]peerRecord{}
	p.owners, p.isOwnerConfirmed = wire.Generation{}, true
	return m.processes.internValue(p)
}

func (m *processModel) getProcess(number, self int32) modelProcess {
	p := m.processes.values[number]
	p.self = int(self)
	return p
}

func (m *processModel) computeSuccessors(t transition) []int32 {
	p := m.getProcess(t.process, t.self)
	switch t.event.kind {
	case eventReservation:
		p.ReserveSlots(modelSlot)
	case eventRestart:
		return m.listRestarts(p)
	default:
		for region := range p.peers {
			p.peers[region].reserved = modelSlot
		}
		before := p.promise
		p.mergeVectors(t.event.incarnations, t.event.generation)
		for region := range p.peers {
			if p.peers[region] != (peerRecord{}) && (p.incarnations[region] != before.incarnations[region] || p.generation != before.generation) {
				panic(fmt.Sprintf("retention is violated: the record of region %d outlasts the event %v", region, t.event))
			}
		}
	}
	return []int32{m.internProcess(p)}
}

// listRestarts returns the processes that can follow p on its disk: before the end of its rebuild,
// after that, and after that as the trusted process that installs a snapshot.
func (m *processModel) listRestarts(p modelProcess) []int32 {
	next := modelProcess{Machine: New(p.self, p.quorums.total, p.promise, 0), evidence: evidence{hasBallot: p.hasBallot, hasLostWrites: p.hasLostWrites}}
	successors := []int32{m.internProcess(next)}
	if p.isTrusted {
		next.CompleteRebuild()
		next.hasLostWrites, next.hasBallot = false, p.hasBallot || p.rebuildNeedsDecision
		successors = append(successors, m.internProcess(next))
		next.isTrusted = true
		successors = append(successors, m.internProcess(next))
	}
	return successors
}

// receiveMessage mirrors Replica.handleAnnouncement and Replica.handleState.
func (p *modelProcess) receiveMessage(from int, message *output) {
	if message.kind == outputAnnouncement {
		p.AddAnnouncement(from, &message.announcement)
		return
	}
	p.mergeVectors(message.incarnations, message.generation)
	p.AddState(from, &wire.State{
		Incarnations: message.incarnations, Generation: message.generation, Status: message.status, NeedsReply: !message.isVoting,
	})
}

// receipt is all that a message changes in its receiver.
type receipt struct {
	before, after, self, from int32
	record                    peerRecord
	evidence                  evidence
}

// computeRepresentative returns the first message that had the same effect as in.set, which is one
// output. It returns 0 for one that has no effect, or that would be an event.
func (m *processModel) computeRepresentative(in inbox) int32 {
	p, kind, message := m.getProcess(in.process, in.self), outputAnnouncement, &m.outputs.values[in.set]
	if p.IsAdopting() {
		kind = outputState
	}
	next := p
	if mayTakeFence := !p.isTrusted && !p.hasFence; message.kind == kind || message.kind == outputAnnouncement && mayTakeFence {
		next.receiveMessage(int(in.from), message)
	}
	if next == p || next.promise != p.promise || next.reserved != p.reserved && p.generation == m.target {
		return 0
	}
	key := receipt{in.process, m.internProcess(next), min(in.self, m.firstStable), min(in.from, m.firstStable), next.peers[in.from], message.evidence}
	if m.representatives[key] == 0 {
		m.representatives[key] = in.set
	}
	return m.representatives[key]
}

func (m *processModel) computeMessages(in inbox) int32 {
	var messages []int32
	for _, in.set = range m.elements[in.set] {
		messages = appendMissing(messages, m.findRepresentative(in))
	}
	return m.internSet(messages)
}

// actionSearch enumerates the choices of messages in a situation.
type actionSearch struct {
	*processModel
	situation
	chosen        [topology.MaxRegionCount]*output
	announcements []wire.Announcement
	events        []output
	adopted       []evidence
	result        actions
}

func (m *processModel) computeActions(current situation) actions {
	s, p := actionSearch{processModel: m, situation: current}, m.getProcess(current.process, current.self)
	message := p.BuildState()
	s.chosen[p.self] = &output{
		kind: outputState, promise: promise{incarnations: message.Incarnations, generation: message.Generation},
		evidence: p.evidence, status: message.Status, isVoting: !message.NeedsReply,
	}
	if s.chosen[p.self].hasLostWrites = p.hasLostWrites && !p.isTrusted; p.IsParticipant() {
		s.events = append(s.events, *s.chosen[p.self])
	}
	for decided := range modelSlot + 1 {
		if next := p; next.CompleteRejoin(decided) {
			next.hasDecision = p.hasDecision || decided == modelSlot
			next.rebuildNeedsDecision = p.rebuildNeedsDecision || !p.isTrusted && p.fence == modelSlot
			s.addSuccessor(next)
			s.events = append(s.events, output{kind: outputRejoin})
			break
		}
	}
	s.chooseMessages(&p, 0)
	var numbers []int32
	for _, announcement := range s.announcements {
		s.events = append(s.events, output{announcement: announcement})
	}
	for _, event := range s.events {
		numbers = append(numbers, m.outputs.internValue(event))
	}
	s.result.outputs = m.internSet(numbers)
	return s.result
}

func (s *actionSearch) chooseMessages(p *modelProcess, from int) {
	if from == p.quorums.total {
		s.addActions(p)
		return
	}
	s.chooseMessages(p, from+1)
	for _, number := range s.elements[s.messages[from]] {
		next := *p
		s.chosen[from] = &s.outputs.values[number]
		if next.receiveMessage(from, s.chosen[from]); next.hasFence != p.hasFence || next.reserved != p.reserved {
			s.addSuccessor(next)
		} else {
			s.chooseMessages(&next, from+1)
		}
	}
}

func (s *actionSearch) addSuccessor(p modelProcess) {
	if number := s.internProcess(p); !slices.Contains(s.result.successors, number) {
		s.result.successors = append(s.result.successors, number)
	}
}

func (s *actionSearch) addActions(p *modelProcess) {
	announcement := p.BuildAnnouncement()
	announcement.Status, announcement.LoggedOwners = wire.StatusUnknown, 0 // They only confirm claims.
	if !slices.Contains(s.announcements, announcement) {
		s.announcements = append(s.announcements, announcement)
	}
	if s.result.afterBallot == 0 && p.generation == s.target && p.isVoting && !p.hasDecision && p.GetHorizon() >= modelSlot {
		next := *p
		next.hasBallot, next.hasCast = true, true
		s.result.afterBallot, s.events = s.internProcess(next), append(s.events, output{kind: outputBallot, incarnation: p.incarnations[p.self]})
	}
	for members := uint(1); members < 1<<p.quorums.total && p.IsAdopting(); members++ {
		if _, ok := p.CheckQuorum(members); ok {
			s.adoptVotes(p, members)
		}
	}
}

// adoptVotes mirrors Replica.adoptVotes and Replica.completeLogWrite. It applies the fault
// model only to the members' states, so the group may lose any number of disks.
func (s *actionSearch) adoptVotes(p *modelProcess, members uint) {
	var found evidence
	lostCount, oldCount := 0, 0
	for region, message := range s.chosen {
		if members>>region&1 == 0 {
			continue
		}
		found.hasBallot, found.hasDecision = found.hasBallot || message.hasBallot, found.hasDecision || message.hasDecision
		if message.hasLostWrites {
			if lostCount++; message.status >= wire.StatusComplete {
				oldCount++
			}
		}
	}
	if lostCount > p.quorums.total/2 || oldCount > 1 || slices.Contains(s.adopted, found) {
		return
	}
	next := *p
	if s.adopted = append(s.adopted, found); found != (evidence{}) && p.generation != s.target {
		next.ReserveSlots(modelSlot)
	} else if found == (evidence{}) && p.generation.Compare(s.target) > 0 {
		s.events = append(s.events, output{kind: outputFreeVotes})
	}
	// In the target generation, the ballot is a step of its own.
	next.hasBallot = p.hasBallot || found.hasBallot && !found.hasDecision && p.generation != s.target
	next.hasDecision, next.rebuildNeedsDecision = found.hasDecision, p.rebuildNeedsDecision || !p.isTrusted && found.hasDecision
	next.isVoting, next.isTrusted = true, true
	s.addSuccessor(next)
}
