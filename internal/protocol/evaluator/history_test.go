package evaluator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// workload describes the attempts of a history. Accounts 0 and 1 are hot, and the others follow Zipf 0.7.
type workload struct {
	layout                                   topology.Layout
	slotCount, attemptsPerSlot, accountCount int
	initialBalance                           int
	// The fractions are those of all attempts.
	hotFraction, wideFraction, readFraction, retryFraction, excludedFraction, expiredFraction float64
}

// attemptPart is one group's part in an attempt, as a serial execution finds it.
type attemptPart struct {
	ref        wire.Ref
	group      int
	program    []byte
	isExcluded bool
	siblings   []*attemptPart // All parts of the attempt.
	// blockers are directly ahead in the queues. keys has both the state and the last writer of each key.
	blockers []*attemptPart
	keys     []serialKey
	report   txn.Report
}

type serialKey struct {
	txn.KeyState
	writer      *attemptPart
	writerIndex int
}

func (p *attemptPart) getWriteVersion() uint64 {
	return uint64(p.ref.Slot)<<txn.VersionIndexBits | uint64(p.ref.ID)%(1<<txn.VersionIndexBits)
}

// newDependency describes p as a replica does that has resolved the attempts up to resolvedSlot.
func (p *attemptPart) newDependency(resolvedSlot state.Slot) *wire.Dependency {
	d := &wire.Dependency{Ref: p.ref, Program: p.program, WriteVersion: p.getWriteVersion(), Excluded: p.isExcluded}
	for _, blocker := range p.blockers {
		if blocker.ref.Slot > resolvedSlot {
			d.Predecessors = append(d.Predecessors, blocker.ref)
		}
	}
	for _, key := range p.keys {
		if key.writer != nil && key.writer.ref.Slot > resolvedSlot {
			d.Keys = append(d.Keys, wire.KeySource{Writer: key.writer.ref, WriterIndex: key.writerIndex})
		} else {
			d.Keys = append(d.Keys, wire.KeySource{State: key.KeyState})
		}
	}
	d.Reported = len(d.Predecessors) == 0
	return d
}

// serialStore executes attempts one at a time, without the evaluator.
type serialStore struct {
	workload
	random     *rand.Rand
	keys       map[string]serialKey
	lastWrites map[uint64]*attemptPart   // By partition.
	lastReads  map[uint64][]*attemptPart // By partition, since its last write.
	requests   []*txn.Request
	evaluation txn.Evaluation
}

// generateHistory returns the parts of all attempts in the serial order. The first slot is startSlot+1.
func generateHistory(w workload, random *rand.Rand) (parts []*attemptPart) {
	s := serialStore{workload: w, random: random, keys: map[string]serialKey{}, lastWrites: map[uint64]*attemptPart{}, lastReads: map[uint64][]*attemptPart{}}
	for index := range w.slotCount * w.attemptsPerSlot {
		coordinator := topology.NodeID(index % w.attemptsPerSlot * w.layout.NodeCount() / w.attemptsPerSlot)
		ref := wire.Ref{Slot: startSlot + 1 + state.Slot(index/w.attemptsPerSlot), ID: wire.NewAttemptID(coordinator, uint64(index+1))}
		parts = append(parts, s.executeAttempt(ref, s.drawRequest(uint64(index)))...)
	}
	return parts
}

func (s *serialStore) drawAccount() int {
	return 2 + int(math.Pow(1+s.random.Float64()*(math.Pow(float64(s.accountCount), 0.3)-1), 1/0.3))
}

func (s *serialStore) drawRequest(sequence uint64) *txn.Request {
	const hotToHotFraction = 0.11
	buyer, seller := s.drawAccount(), s.drawAccount()
	if s.random.Float64() < s.hotFraction {
		if buyer = s.random.IntN(2); s.random.Float64() < hotToHotFraction {
			seller = 1 - buyer
		}
		if s.random.IntN(2) == 0 {
			buyer, seller = seller, buyer
		}
	}
	if buyer == seller {
		seller++
	}
	buyerKey, sellerKey := s.loadBalance(buyer), s.loadBalance(seller)
	if s.random.Float64() < s.readFraction {
		return &txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: buyerKey}, {Kind: txn.Get, Key: sellerKey}}}
	}
	if len(s.requests) > 0 && s.random.Float64() < s.retryFraction {
		return s.requests[len(s.requests)-1-s.random.IntN(min(len(s.requests), 10))]
	}
	created := protocoltest.StartTime
	if s.random.Float64() < s.expiredFraction {
		created -= 2 * protocoltest.RequestWindow
	}
	itemKey, price := fmt.Sprintf("{a%d}/i/%d", seller, sequence), 5+s.random.Int64N(800)
	s.loadKey(itemKey, make([]byte, 160))
	request := &txn.Request{
		ID:         protocoltest.NewRequestID(created, sequence),
		Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: buyerKey, Integer: price}, {Kind: txn.Exists, Key: itemKey}},
		Operations: []txn.Operation{
			{Kind: txn.Add, Key: buyerKey, Delta: -price}, {Kind: txn.Add, Key: sellerKey, Delta: price},
			{Kind: txn.Move, Key: itemKey, Target: fmt.Sprintf("{a%d}/i/%d", buyer, sequence)},
		},
	}
	for index := range [...]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 3}[s.random.IntN(10)] {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Put, Key: fmt.Sprintf("{r%d.%d}/%d", sequence, min(index, 1), index), Value: make([]byte, 128)})
	}
	if s.wideFraction > 0 && s.random.Float64() < s.wideFraction { // It has more groups than an attempt holds inline.
		for range 8 {
			request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: s.loadBalance(s.drawAccount()), Delta: 1})
		}
	}
	s.requests = append(s.requests, request)
	return request
}

func (s *serialStore) loadBalance(account int) (key string) {
	key = fmt.Sprintf("{a%d}/b", account)
	if _, isLoaded := s.keys[key]; !isLoaded {
		s.loadKey(key, fmt.Appendf(nil, "%d %s", s.initialBalance, strings.Repeat("x", 56)))
	}
	return key
}

func (s *serialStore) loadKey(key string, value []byte) {
	s.keys[key] = serialKey{KeyState: txn.KeyState{Value: value, Version: uint64(startSlot)<<txn.VersionIndexBits - s.random.Uint64N(1<<36)}}
}

func (s *serialStore) executeAttempt(ref wire.Ref, request *txn.Request) []*attemptPart {
	plan, parameters := protocoltest.NewPlan(s.layout, request), protocoltest.NewParameters(s.layout, 0)
	parts, reports := make([]*attemptPart, len(plan.Groups)), make([]txn.Report, len(plan.Groups))
	inputs, names := make([]txn.ReportInput, len(parts)), make([][]string, len(parts))
	programs := make([]*txn.Program, len(parts))
	for participant, group := range plan.Groups {
		p := &attemptPart{ref: ref, group: group, program: plan.AppendProgram(nil, participant), siblings: parts, isExcluded: s.random.Float64() < s.excludedFraction}
		program, input := protocoltest.NewProgram(s.layout, plan, participant), &inputs[participant]
		for _, use := range plan.Keys {
			if int(use.Participant) == participant {
				names[participant] = append(names[participant], use.Key)
				s.queuePart(p, use.Partition, plan.ReadOnly)
			}
		}
		if participant == 0 && !plan.ReadOnly {
			names[0] = append(names[0], string(plan.ID[:]))
			input.StoredResult = s.keys[string(plan.ID[:])].Value
		}
		for _, name := range names[participant] {
			p.keys, input.Keys = append(p.keys, s.keys[name]), append(input.Keys, s.keys[name].KeyState)
		}
		switch input.WriteVersion = p.getWriteVersion(); {
		case p.isExcluded:
			p.report = txn.ExcludedReport
		case parameters.IsExpired(program, ref.Slot):
			p.report = txn.ExpiredReport
		default:
			p.report = s.evaluation.BuildReport(program, input)
		}
		parts[participant], programs[participant], reports[participant] = p, program, p.report
	}
	for participant := 0; participant < len(parts) && !plan.ReadOnly; participant++ {
		program, after := programs[participant], slices.Clone(inputs[participant].Keys)
		verdict, index := s.evaluation.Run(program, reports, inputs[participant].Keys), 0
		for i := range program.Keys {
			if program.IsLocal(i) {
				if s.evaluation.Written[i] {
					after[index] = s.evaluation.After[i]
				}
				index++
			}
		}
		if participant == 0 && verdict == txn.VerdictEvaluated {
			after[index] = txn.KeyState{Value: s.evaluation.EncodeStoredResult(ref.GetPosition()), Version: 1}
		}
		for index, name := range names[participant] {
			s.keys[name] = serialKey{after[index], parts[participant], index}
		}
	}
	return parts
}

func (s *serialStore) queuePart(p *attemptPart, partition uint64, isRead bool) {
	lastWrite, reads := s.lastWrites[partition], s.lastReads[partition]
	if lastWrite == p || slices.Contains(reads, p) {
		return
	}
	if lastWrite != nil {
		p.blockers = append(p.blockers, lastWrite)
	}
	if isRead {
		s.lastReads[partition] = append(reads, p)
		return
	}
	p.blockers, s.lastWrites[partition] = append(p.blockers, reads...), p
	delete(s.lastReads, partition)
}
