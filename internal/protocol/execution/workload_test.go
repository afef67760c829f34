package execution_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// requestWindow is short, so that results are deleted and requests expire.
const requestWindow = 2 * time.Second

// decidedAttempt is an attempt with its fate according to the model.
type decidedAttempt struct {
	*wire.Attempt
	plan            *txn.Plan
	excludingGroups []int
	verdict         txn.Verdict
	result          *txn.Result
	// predecessors holds, by group, the earlier conflicting attempts in each of its
	// partitions, back to the last write.
	predecessors map[int][]*decidedAttempt
	answered     bool
}

func (a *decidedAttempt) isIncluded(group int) bool {
	return a.plan.GetParticipant(group) >= 0 && !slices.Contains(a.excludingGroups, group)
}

type decidedSlot struct {
	slot     state.Slot
	attempts []*decidedAttempt
	rows     map[string]txn.Row // The model's state after the slot.
}

// workload generates decided slots and runs them on the model.
type workload struct {
	random                   *rand.Rand
	layout                   topology.Layout
	partitionCount, keyCount int
	hasScans                 bool

	model     *model
	slots     []decidedSlot
	attempts  map[wire.Ref]*decidedAttempt
	requests  []*txn.Request
	lastUsers map[string][]*decidedAttempt // By partition.
}

func newWorkload(random *rand.Rand, layout topology.Layout) *workload {
	return &workload{
		random: random, layout: layout, model: newModel(),
		partitionCount: pickOne(random, 2, 5, 20), keyCount: pickOne(random, 2, 4, 12), hasScans: random.IntN(2) == 0,
		slots:    []decidedSlot{{slot: state.GetEndedSlot(protocoltest.StartTime)}},
		attempts: map[wire.Ref]*decidedAttempt{}, lastUsers: map[string][]*decidedAttempt{},
	}
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (w *workload) generatePrefix() string {
	return fmt.Sprintf("{%d}/", w.random.IntN(w.partitionCount))
}

func (w *workload) generateKey() string {
	return fmt.Sprint(w.generatePrefix(), w.random.IntN(w.keyCount))
}

func (w *workload) generateValue() []byte {
	return []byte(pickOne(w.random, "0", "1", "2", "3", "-2", "+1", "5 payload", "7 ", "", "text", "9223372036854775807", "9223372036854775808"))
}

func (w *workload) generateCondition() txn.Condition {
	condition := txn.Condition{Kind: txn.Exists + txn.ConditionKind(w.random.IntN(6)), Key: w.generateKey()}
	switch condition.Kind {
	case txn.ValueEquals:
		condition.Value = pickOne(w.random, w.generateValue(), w.model.rows[condition.Key].Value)
	case txn.VersionEquals:
		for _, version := range w.model.versions[condition.Key] {
			condition.Version = max(condition.Version, version)
		}
	case txn.IntegerAtLeast, txn.IntegerAtMost:
		condition.Integer = w.random.Int64N(7) - 3
	}
	return condition
}

func (w *workload) generateOperation() txn.Operation {
	operation := txn.Operation{Kind: pickOne(w.random, txn.Get, txn.Get, txn.Scan, txn.Put, txn.Put, txn.Delete, txn.Add, txn.Add, txn.Move), Key: w.generateKey()}
	switch operation.Kind {
	case txn.Scan:
		if !w.hasScans {
			return w.generateOperation()
		}
		operation.Key, operation.Limit = w.generatePrefix()+pickOne(w.random, "", "", "1"), w.random.IntN(4)
		operation.Target = pickOne(w.random, "", "", operation.Key+"1", w.generateKey())
	case txn.Put:
		operation.Value = w.generateValue()
	case txn.Add:
		operation.Delta = pickOne[int64](w.random, 0, 1, 1, 2, -1, -1, -3, math.MinInt64)
	case txn.Move:
		operation.Target = w.generateKey()
	}
	return operation
}

// generateRequest returns a new request, an earlier one, or a new request with
// the ID of an earlier one.
func (w *workload) generateRequest(created time.Duration) *txn.Request {
	request := &txn.Request{ID: protocoltest.NewRequestID(created, uint64(len(w.requests)))}
	if len(w.requests) > 0 && w.random.IntN(5) == 0 {
		earlier := w.requests[max(0, len(w.requests)-1-w.random.IntN(pickOne(w.random, 3, 100)))]
		if w.random.IntN(3) > 0 {
			return earlier
		}
		request.ID = earlier.ID
	}
	for request.Validate() != nil {
		request.Conditions, request.Operations = nil, nil
		for range pickOne(w.random, 0, 0, 1, 2) {
			request.Conditions = append(request.Conditions, w.generateCondition())
		}
		for range w.random.IntN(5) {
			request.Operations = append(request.Operations, w.generateOperation())
		}
	}
	w.requests = append(w.requests, request)
	return request
}

// decideSlot appends a slot with attemptCount attempts.
func (w *workload) decideSlot(attemptCount int) {
	decided := decidedSlot{slot: w.getLastSlot() + pickOne[state.Slot](w.random, 1, 1, 1, 1, 2, 10, 300)}
	var ids []wire.AttemptID
	for i := range attemptCount {
		ids = append(ids, wire.NewAttemptID(topology.NodeID(w.random.IntN(w.layout.NodeCount())), uint64(len(w.attempts)+i+1)))
	}
	for _, id := range slices.Sorted(slices.Values(ids)) {
		decided.attempts = append(decided.attempts, w.decideAttempt(wire.Ref{Slot: decided.slot, ID: id}))
	}
	decided.rows = maps.Clone(w.model.rows)
	w.slots = append(w.slots, decided)
}

func (w *workload) decideAttempt(ref wire.Ref) *decidedAttempt {
	request := w.generateRequest(ref.Slot.GetEndTime() - pickOne(w.random, 0, 0, 0, requestWindow-state.SlotWidth, requestWindow))
	attempt := &decidedAttempt{Attempt: protocoltest.NewAttempt(w.layout, ref, request), predecessors: map[int][]*decidedAttempt{}}
	attempt.plan = protocoltest.DecodePlan(w.layout, attempt.Attempt)
	for _, group := range attempt.plan.Groups {
		if w.random.IntN(20) == 0 {
			attempt.excludingGroups = append(attempt.excludingGroups, group)
		}
	}
	keys := listKeys(request, true)
	age := ref.Slot.GetEndTime() - request.ID.GetCreationTime()
	attempt.verdict, attempt.result = w.model.runAttempt(request, age, attempt.excludingGroups, w.layout.GetKeyGroup(keys[0]))
	for _, key := range keys {
		if group, partition := w.layout.GetKeyGroup(key), topology.GetPartition(key); attempt.isIncluded(group) {
			users := w.lastUsers[partition]
			for _, user := range users {
				if user != attempt && (!user.plan.ReadOnly || !attempt.plan.ReadOnly) {
					attempt.predecessors[group] = append(attempt.predecessors[group], user)
				}
			}
			if !attempt.plan.ReadOnly {
				users = nil
			}
			w.lastUsers[partition] = append(users, attempt)
		}
	}
	w.attempts[ref] = attempt
	return attempt
}

func (w *workload) getLastSlot() state.Slot { return w.slots[len(w.slots)-1].slot }

// findIndexAfter returns the index of the first decided slot above slot.
func (w *workload) findIndexAfter(slot state.Slot) int {
	index, _ := slices.BinarySearchFunc(w.slots, slot+1, func(decided decidedSlot, slot state.Slot) int { return int(decided.slot - slot) })
	return index
}

// listGroupRows returns the model's rows of group as of slot, in key order.
func (w *workload) listGroupRows(group int, slot state.Slot) []txn.Row {
	rows, _ := scanRows(w.slots[w.findIndexAfter(slot)-1].rows, "", "", math.MaxInt)
	return slices.DeleteFunc(rows, func(row txn.Row) bool { return w.layout.GetKeyGroup(row.Key) != group })
}
