package execution_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// requestWindow is short, so that results are deleted and requests expire.
const requestWindow = 2 * time.Second

// decidedBatch is a batch with the groups whose slot lacks it.
type decidedBatch struct {
	wire.Ref
	shares              []*wire.Batch // By group.
	excludingGroups     []int
	hasAllResultRegions bool
	isDecided           map[int]bool // By group: some replica has learned the decision.
}

// decidedAttempt is an attempt with its outcome according to the model.
type decidedAttempt struct {
	wire.Ref
	batch           *decidedBatch
	plan            *txn.Plan
	excludingGroups []int // The participants among those of the batch.
	verdict         txn.Verdict
	result          *txn.Result
	writes          []groupRow
	// predecessors holds, by group, the earlier conflicting attempts in each of its
	// partitions, back to the last write.
	predecessors map[int][]*decidedAttempt
	answered     bool
	isOmitted    bool // A region that was not asked for the result has reported the read as excluded.
	isForgotten  bool // The store of some participant has passed it.
	wasDeferred  bool // In the home group, which does not store who awaits the result.
}

// groupRow is a write in one group. Version 0 deletes.
type groupRow struct {
	txn.Row
	group int
}

// groupPartition is the queue of a partition in one group.
type groupPartition struct {
	group     int
	partition string
}

func (a *decidedAttempt) setExcludingGroups() {
	a.excludingGroups = slices.DeleteFunc(slices.Clone(a.batch.excludingGroups), func(group int) bool { return !slices.Contains(a.plan.Groups, group) })
}

func (a *decidedAttempt) isIncluded(group int) bool {
	return slices.Contains(a.plan.Groups, group) && !slices.Contains(a.excludingGroups, group)
}

type decidedSlot struct {
	slot     state.Slot
	batches  []*decidedBatch
	attempts []*decidedAttempt
	rows     map[string]txn.Row // The model's state at its end.
}

// workload generates decided slots and runs them on the model.
type workload struct {
	random                   *rand.Rand
	layout                   topology.Layout
	partitionCount, keyCount int
	hasScans, hasLargeValues bool
	// extensionRate is the share of the steps with time, counts or options.
	extensionRate float64
	// deletesPrefixes turns each Delete into a DeletePrefix.
	deletesPrefixes bool
	// gateRate is the share of the requests that name a gate. slotStartRows is the model's state after the last slot.
	gateRate      float64
	slotStartRows map[string]txn.Row

	model     *model
	slots     []decidedSlot
	batches   map[wire.Ref]*decidedBatch
	attempts  map[wire.Ref]*decidedAttempt
	requests  []*txn.Request
	lastUsers map[groupPartition][]*decidedAttempt
	mover     *modelMover // Nil in most runs.
}

func newWorkload(random *rand.Rand, layout topology.Layout) *workload {
	return &workload{
		random: random, layout: layout, model: newModel(),
		partitionCount: pickOne(random, 2, 5, 20), keyCount: pickOne(random, 2, 4, 12), hasScans: random.IntN(2) == 0, hasLargeValues: random.IntN(8) == 0,
		slots:   []decidedSlot{{slot: state.GetEndedSlot(protocoltest.StartTime)}},
		batches: map[wire.Ref]*decidedBatch{}, attempts: map[wire.Ref]*decidedAttempt{}, lastUsers: map[groupPartition][]*decidedAttempt{},
	}
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (w *workload) generatePrefix() string {
	return fmt.Sprintf("{%d}/", w.random.IntN(w.partitionCount))
}

func (w *workload) generateKey() string {
	return fmt.Sprint(w.generatePrefix(), w.random.IntN(w.keyCount))
}

// largeValue is an integer whose readers are throttled, and not shared with an evaluator.
var largeValue = []byte("4 " + strings.Repeat("x", 64<<10))

func (w *workload) drawExtension() bool {
	return w.extensionRate > 0 && w.random.Float64() < w.extensionRate
}

// generateTime returns a time at or next to the end of one of the next slots, in microseconds.
func (w *workload) generateTime() int64 {
	return (w.getLastSlot() + pickOne[state.Slot](w.random, 1, 1, 2, 5)).GetEndTime().Microseconds() + w.random.Int64N(3) - 1
}

func (w *workload) generateExtendedCondition() txn.Condition {
	switch kind := txn.CommitBefore + txn.ConditionKind(w.random.IntN(5)); {
	case kind == txn.CountAtMost && w.hasScans:
		return txn.Condition{Kind: kind, Key: w.generatePrefix() + pickOne(w.random, "", "", "1"), Integer: w.random.Int64N(int64(w.keyCount))}
	case kind == txn.CommitBefore || kind == txn.CommitNotBefore:
		return txn.Condition{Kind: kind, Integer: w.generateTime()}
	}
	return txn.Condition{Kind: pickOne(w.random, txn.CommitBeforeValue, txn.CommitNotBeforeValue), Key: w.generateKey()}
}

func (w *workload) generateValue() []byte {
	if w.drawExtension() {
		return fmt.Append(nil, w.generateTime(), pickOne(w.random, "", " payload"))
	}
	if w.hasLargeValues && w.random.IntN(4) == 0 {
		return largeValue
	}
	return []byte(pickOne(w.random, "0", "1", "2", "3", "-2", "+1", "5 payload", "7 ", "", "text", "9223372036854775807", "9223372036854775808"))
}

func (w *workload) generateCondition() txn.Condition {
	if w.drawExtension() {
		return w.generateExtendedCondition()
	}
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
		if operation.Reverse, operation.KeysOnly = w.drawExtension(), w.drawExtension(); w.drawExtension() {
			operation.EndBefore = pickOne(w.random, operation.Key+"1", operation.Key+"3", w.generateKey())
		}
	case txn.Put:
		if operation.Value = w.generateValue(); w.drawExtension() && w.random.IntN(2) == 0 {
			operation.AppendPosition = true
		}
	case txn.Delete:
		if w.deletesPrefixes {
			operation = txn.Operation{Kind: txn.DeletePrefix, Key: w.generatePrefix() + pickOne(w.random, "", "", "1"), Limit: pickOne(w.random, 0, 0, 1, 3)}
		}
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
	if w.gateRate > 0 && w.random.Float64() < w.gateRate {
		request.Operations = []txn.Operation{w.generateGateOperation()}
		w.requests = append(w.requests, request)
		return request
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

// decideSlot appends a slot with batchCount batches.
func (w *workload) decideSlot(batchCount int) {
	decided := decidedSlot{slot: w.getLastSlot() + pickOne[state.Slot](w.random, 1, 1, 1, 1, 2, 10, 300)}
	var ids []wire.AttemptID
	for i := range batchCount {
		ids = append(ids, wire.NewAttemptID(topology.NodeID(w.random.IntN(w.layout.NodeCount())), uint64(len(w.batches)+i+1)*wire.MaxBatchLength))
	}
	for _, id := range slices.Sorted(slices.Values(ids)) {
		w.decideBatch(&decided, id)
	}
	decided.rows = w.model.rows
	w.slots, w.slotStartRows = append(w.slots, decided), w.model.rows
}

func (w *workload) decideBatch(decided *decidedSlot, id wire.AttemptID) {
	batch := &decidedBatch{Ref: wire.Ref{Slot: decided.slot, ID: id}, isDecided: map[int]bool{}}
	for group := range w.layout.GroupCount {
		if w.random.IntN(12) == 0 {
			batch.excludingGroups = append(batch.excludingGroups, group)
		}
	}
	var attempts []*decidedAttempt
	for index := range wire.AttemptID(1 + w.random.IntN(3)) {
		request := w.generateRequest(batch.Slot.GetEndTime() - pickOne(w.random, 0, 0, 0, requestWindow-state.SlotWidth, requestWindow))
		if w.mover != nil && w.random.IntN(3) == 0 {
			request = w.mover.generateMoverRequest(batch.Slot.GetEndTime())
		}
		attempts = append(attempts, w.decideAttempt(batch, id+index, request))
	}
	w.addBatch(decided, batch, attempts...)
}

// restampAttempts appends a slot with a new attempt of the request of each of attempts, which every group includes.
func (w *workload) restampAttempts(attempts []*decidedAttempt) []*decidedAttempt {
	decided := decidedSlot{slot: w.getLastSlot() + 1}
	coordinator := attempts[0].ID.GetCoordinator()
	for _, attempt := range attempts {
		id := wire.NewAttemptID(coordinator, uint64(len(w.batches)+1)*wire.MaxBatchLength)
		batch := &decidedBatch{Ref: wire.Ref{Slot: decided.slot, ID: id}, isDecided: map[int]bool{}}
		w.addBatch(&decided, batch, w.decideAttempt(batch, id, &attempt.plan.Request))
	}
	decided.rows = w.model.rows
	w.slots, w.slotStartRows = append(w.slots, decided), w.model.rows
	return decided.attempts
}

func (w *workload) addBatch(decided *decidedSlot, batch *decidedBatch, attempts ...*decidedAttempt) {
	var plans []*txn.Plan
	for _, attempt := range attempts {
		decided.attempts, plans = append(decided.attempts, attempt), append(plans, attempt.plan)
	}
	allRegions := uint8(1)<<w.layout.RegionCount - 1
	resultRegions := pickOne(w.random, allRegions, allRegions, 1<<w.layout.GetRegion(batch.ID.GetCoordinator()))
	for group := range w.layout.GroupCount {
		batch.shares = append(batch.shares, protocoltest.NewBatch(w.layout, group, batch.Ref, plans...))
		batch.shares[group].ResultRegions = resultRegions
	}
	batch.hasAllResultRegions, decided.batches, w.batches[batch.Ref] = resultRegions == allRegions, append(decided.batches, batch), batch
}

// newPlan gives the attempts of some slots the abbreviated programs of a large request.
func (w *workload) newPlan(ref wire.Ref, request *txn.Request) *txn.Plan {
	plan := protocoltest.NewPlan(w.layout, request)
	if plan.UsesVersion6 = ref.Slot%2 == 0; ref.Slot%3 == 0 {
		plan.Size = txn.MaxRequestBytes
	}
	return plan
}

func (w *workload) decideAttempt(batch *decidedBatch, id wire.AttemptID, request *txn.Request) *decidedAttempt {
	ref := wire.Ref{Slot: batch.Slot, ID: id}
	if w.mover != nil {
		return w.mover.decideMovingAttempt(batch, ref, request)
	}
	attempt := &decidedAttempt{Ref: ref, batch: batch, plan: w.newPlan(ref, request), predecessors: map[int][]*decidedAttempt{}}
	if w.gateRate > 0 {
		attempt.plan.RestoreEpoch = pickOne[uint64](w.random, 0, minRestoreEpoch, 200)
	}
	attempt.setExcludingGroups()
	keys, before := listKeys(request, true), w.model.rows
	attempt.verdict, attempt.result = w.model.runAttempt(request, ref.GetPosition(), attempt.excludingGroups, w.layout.GetKeyGroup(keys[0]), w.getRefusal(attempt.plan))
	w.recordEffects(attempt, before, func(key string) []int { return []int{w.layout.GetKeyGroup(key)} })
	w.attempts[ref] = attempt
	return attempt
}

// recordEffects sets the writes and the predecessors of an attempt that has found the rows before. listGroups returns the participants that have a key.
func (w *workload) recordEffects(attempt *decidedAttempt, before map[string]txn.Row, listGroups func(key string) []int) {
	request := &attempt.plan.Request
	keys := listKeys(appendPosition(request, attempt.GetPosition()), false)
	if w.deletesPrefixes {
		keys = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(keys, maps.Keys(before)))))
	}
	for _, key := range keys {
		for _, group := range listGroups(key) {
			if after := w.model.rows[key]; after.Version != before[key].Version {
				attempt.writes = append(attempt.writes, groupRow{txn.Row{Key: key, Value: after.Value, Version: after.Version}, group})
			}
		}
	}
	for _, key := range listKeys(request, true) {
		for _, group := range slices.DeleteFunc(listGroups(key), func(group int) bool { return !attempt.isIncluded(group) }) {
			partition := groupPartition{group, topology.GetPartition(key)}
			users := w.lastUsers[partition]
			for _, user := range users {
				// The owner's report waits for the predecessors, so that of a mirror need not.
				if user != attempt && group == listGroups(key)[0] && (!user.plan.ReadOnly || !attempt.plan.ReadOnly) {
					attempt.predecessors[group] = append(attempt.predecessors[group], user)
				}
			}
			if !attempt.plan.ReadOnly {
				users = nil
			}
			w.lastUsers[partition] = append(users, attempt)
		}
	}
}

func (w *workload) getLastSlot() state.Slot { return w.slots[len(w.slots)-1].slot }

// findIndexAfter returns the index of the first decided slot above slot.
func (w *workload) findIndexAfter(slot state.Slot) int {
	index, _ := slices.BinarySearchFunc(w.slots, slot+1, func(decided decidedSlot, slot state.Slot) int { return int(decided.slot - slot) })
	return index
}
