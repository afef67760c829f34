package execution_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/mutation"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// modelMover moves one shard after another. It sees the model, so it needs no listing. Its requests, and the maps
// by which attempts are planned, may be arbitrarily old.
type modelMover struct {
	*workload
	states    []*cluster.State // By revision.
	transfers []*txn.Transfer  // All so far.
	// holders holds the groups that have each row, or each stored result by its key in state.ResultSpace.
	holders map[string]map[int]bool
	// isEvaluated marks the requests of transfers that have a stored result.
	isEvaluated map[txn.RequestID]bool
	eventCounts map[string]uint64
}

// getRole returns the groups of shard in slot according to the map of clusterState.
func getRole(clusterState *cluster.State, shard int, slot state.Slot) (owner, mirror int) {
	owner, move := cluster.GetShardGroup(clusterState, shard), clusterState.ShardMap.Move
	switch {
	case move == nil || int(move.Routes[0].Shards[0]) != shard:
	case move.EndAfterSlot != 0 && uint64(slot) > move.EndAfterSlot && !move.IsAborted:
		owner = int(move.Routes[0].Destination)
	case (move.EndAfterSlot == 0 || uint64(slot) <= move.EndAfterSlot) && uint64(slot) > move.MirrorAfterSlot:
		return owner, int(move.Routes[0].Destination)
	}
	return owner, topology.NoGroup
}

func (m *modelMover) getLatestState() *cluster.State { return m.states[len(m.states)-1] }

// getAdoptedState returns the state that the ownership row of group has after the last slot.
func (m *modelMover) getAdoptedState(group int) *cluster.State {
	digits, _, _ := strings.Cut(string(m.slotStartRows[cluster.NewOwnershipKey(group)].Value), " ")
	revision, _ := strconv.Atoi(digits) // An absent row has revision 0.
	return m.states[revision]
}

func (m *modelMover) drawState() *cluster.State {
	return pickOne(m.random, m.getLatestState(), m.getLatestState(), m.getLatestState(), m.states[max(len(m.states)-2, 0)], pickOne(m.random, m.states...))
}

func (m *modelMover) changeMap(update func(*clusterv1.ShardMap)) {
	next := proto.CloneOf(m.getLatestState())
	update(next.ShardMap)
	next.ShardMap.Revision++
	m.states = append(m.states, next)
}

func isResultKey(key string) bool { return !strings.HasPrefix(key, "{") }

func (m *modelMover) getShard(key string) int {
	return int((&txn.ProgramKey{Key: key, IsResult: isResultKey(key)}).GetPartition() % uint64(m.layout.ShardCount))
}

// listHeldKeys returns the rows or the unexpired results of shard that holder has and other lacks.
func (m *modelMover) listHeldKeys(shard, holder, other int, areResults bool, now time.Duration) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.holders)), func(key string) bool {
		return isResultKey(key) != areResults || m.getShard(key) != shard || !m.holders[key][holder] || m.holders[key][other] ||
			areResults && txn.RequestID([]byte(key)).GetCreationTime()+requestWindow < now
	})
}

// generateMoverRequest returns the next request of the current move, or an earlier one. The next slot ends at now.
func (m *modelMover) generateMoverRequest(now time.Duration) *txn.Request {
	request := new(txn.Request)
	switch choice := m.random.IntN(10); {
	case choice == 0 && len(m.transfers) > 0:
		request.Transfer = pickOne(m.random, m.transfers...)
	case choice == 1:
		*request = cluster.NewOwnershipRequest(pickOne(m.random, m.states...), m.random.IntN(m.layout.GroupCount))
	default:
		for request.Transfer == nil && request.Operations == nil {
			m.advanceMove(request, now)
		}
	}
	if transfer := request.Transfer; transfer != nil {
		m.transfers = append(m.transfers, transfer)
		for i := 0; transfer.Kind == txn.CopyResults && i < len(transfer.Keys); i++ {
			now = min(now, txn.RequestID([]byte(transfer.Keys[i])).GetCreationTime())
		}
	}
	request.ID = protocoltest.NewRequestID(now, uint64(1<<32+len(m.attempts)))
	return request
}

// advanceMove sets request, or else begins the next phase.
func (m *modelMover) advanceMove(request *txn.Request, now time.Duration) {
	latest, slot := m.getLatestState(), uint64(state.GetEndedSlot(now))
	move, announcedSlot := latest.ShardMap.Move, slot+pickOne[uint64](m.random, 0, 1, 3)
	if move == nil {
		shard := m.layout.GetShard(m.generatePrefix())
		source := cluster.GetShardGroup(latest, shard)
		route := &clusterv1.Route{Source: uint32(source), Destination: uint32((source + 1 + m.random.IntN(m.layout.GroupCount-1)) % m.layout.GroupCount), Shards: []uint32{uint32(shard)}}
		m.changeMap(func(next *clusterv1.ShardMap) {
			next.Move = &cluster.Move{Routes: []*clusterv1.Route{route}, MirrorAfterSlot: announcedSlot}
		})
		return
	}
	route := move.Routes[0]
	shard, source, destination := int(route.Shards[0]), int(route.Source), int(route.Destination)
	if move.EndAfterSlot == 0 && m.random.IntN(20) == 0 {
		m.eventCounts["aborted move"]++
		m.changeMap(func(next *clusterv1.ShardMap) { next.Move.EndAfterSlot, next.Move.IsAborted = announcedSlot, true })
		return
	}
	groups := []int{source, destination}
	m.random.Shuffle(2, func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	for _, group := range groups {
		if m.getAdoptedState(group) != latest || uint64(m.getLastSlot()) <= max(move.MirrorAfterSlot, move.EndAfterSlot) {
			*request = cluster.NewOwnershipRequest(latest, group)
			return
		}
	}
	owner := cluster.GetFinalOwner(move, route)
	candidates := []txn.Transfer{{Kind: txn.DropRows, Source: source + destination - owner, Keys: m.listHeldKeys(shard, source+destination-owner, topology.NoGroup, false, now)}}
	if move.EndAfterSlot == 0 {
		candidates = []txn.Transfer{
			{Kind: txn.CopyRows, Source: source, Destination: destination, Keys: m.listHeldKeys(shard, source, destination, false, now)},
			{Kind: txn.CopyResults, Source: source, Destination: destination, Keys: m.listHeldKeys(shard, source, destination, true, now)},
		}
	}
	switch index := slices.IndexFunc(candidates, func(transfer txn.Transfer) bool { return len(transfer.Keys) > 0 }); {
	case index >= 0:
		request.Transfer = &candidates[index]
		request.Transfer.IsOneWay = move.EndAfterSlot == 0 && m.random.IntN(2) == 0
		request.Transfer.Keys = request.Transfer.Keys[:min(len(request.Transfer.Keys), pickOne(m.random, 2, 6, 100))]
	case move.EndAfterSlot == 0:
		m.changeMap(func(next *clusterv1.ShardMap) { next.Move.CopiedSlot, next.Move.EndAfterSlot = slot, announcedSlot })
	default:
		m.eventCounts["ended move"]++
		m.changeMap(func(next *clusterv1.ShardMap) {
			if next.MovedShards == nil {
				next.MovedShards = map[uint32]uint32{}
			}
			next.Move, next.MovedShards[uint32(shard)] = nil, uint32(owner)
		})
	}
}

func (m *modelMover) setHolder(key string, group int, isHeld bool) {
	if m.holders[key] == nil {
		m.holders[key] = map[int]bool{}
	}
	m.holders[key][group] = isHeld
}

// runTransfer decides the attempt of a transfer, which changes no row of the model.
func (m *modelMover) runTransfer(attempt *decidedAttempt) {
	transfer, id := attempt.plan.Transfer, attempt.plan.ID
	isRefused := slices.ContainsFunc(attempt.plan.Groups, func(group int) bool {
		owner, mirror := getRole(m.getAdoptedState(group), m.getShard(transfer.Keys[0]), attempt.Slot)
		if transfer.Kind == txn.DropRows {
			return owner == group || mirror == group
		}
		return owner != transfer.Source || mirror != transfer.Destination
	})
	switch {
	case !attempt.isIncluded(attempt.plan.Groups[0]):
		attempt.verdict = txn.VerdictExcluded
	case attempt.Slot.GetEndTime()-id.GetCreationTime() > requestWindow:
		attempt.verdict = txn.VerdictExpired
	case m.isEvaluated[id]:
		attempt.verdict = txn.VerdictDuplicate
	case len(attempt.excludingGroups) > 0:
		attempt.verdict = txn.VerdictExcluded
	case isRefused:
		m.eventCounts["refused transfer"]++
		attempt.verdict = txn.VerdictWrongOwner
	default:
		m.isEvaluated[id] = true
		if m.eventCounts[fmt.Sprint("transfer ", transfer.Kind)]++; transfer.IsOneWay {
			m.eventCounts[fmt.Sprint("one-way transfer ", transfer.Kind)]++
		}
		for _, key := range transfer.Keys {
			written, isHeld := groupRow{Row: txn.Row{Key: key}, group: transfer.Source}, false
			if transfer.Kind != txn.DropRows {
				written.Value, written.Version, written.group, isHeld = m.model.rows[key].Value, m.model.rows[key].Version, transfer.Destination, m.holders[key][transfer.Source]
			}
			if m.setHolder(key, written.group, isHeld); transfer.Kind != txn.CopyResults {
				attempt.writes = append(attempt.writes, written)
			}
		}
	}
}

// placeAttempt plans attempt by a random map, and returns the groups of a key under that.
func (m *modelMover) placeAttempt(attempt *decidedAttempt) (listGroups func(key string) []int) {
	planned, slot := m.drawState(), attempt.Slot-pickOne[state.Slot](m.random, 0, 0, 0, 2)
	attempt.plan.SetPlacement(cluster.NewSchedule(m.drawState()).GetPlacement(attempt.Slot)) // An earlier attempt of the call leaves no trace.
	attempt.plan.SetPlacement(cluster.NewSchedule(planned).GetPlacement(slot))
	return func(key string) []int {
		if topology.IsSystemKey(key) {
			return []int{m.layout.GetKeyGroup(key)}
		}
		owner, mirror := getRole(planned, m.layout.GetShard(key), slot)
		return slices.DeleteFunc([]int{owner, mirror}, func(group int) bool { return group == topology.NoGroup })
	}
}

// runMovingAttempt is model.runAttempt for groups that check their roles, and that may lack the stored results of other groups' shards.
func (m *modelMover) runMovingAttempt(attempt *decidedAttempt, listGroups func(key string) []int) {
	request, refusal := &attempt.plan.Request, txn.VerdictEvaluated
	keys := listKeys(request, true)
	for _, key := range keys {
		for _, group := range listGroups(key) {
			owner, mirror := getRole(m.getAdoptedState(group), m.layout.GetShard(key), attempt.Slot)
			if groups := append(listGroups(key), topology.NoGroup); !topology.IsSystemKey(key) && (owner != groups[0] || mirror != groups[1]) {
				refusal = txn.VerdictWrongOwner
			}
		}
	}
	homeGroups, stored := listGroups(keys[0]), storedKey{request.ID, topology.GetPartition(keys[0])}
	resultKey := string(txn.AppendResultKey(nil, request.ID, topology.HashPartition(keys[0])))
	if result, found := m.model.stored[stored]; found && refusal != txn.VerdictEvaluated && !m.holders[resultKey][homeGroups[0]] && !topology.IsSystemKey(keys[0]) {
		delete(m.model.stored, stored)
		defer func() { m.model.stored[stored] = result }()
	}
	attempt.verdict, attempt.result = m.model.runAttempt(request, attempt.GetPosition(), attempt.excludingGroups, homeGroups[0], refusal)
	if attempt.verdict == txn.VerdictWrongOwner {
		m.eventCounts["wrong owner"]++
	}
	if attempt.verdict == txn.VerdictEvaluated && !attempt.plan.ReadOnly && !topology.IsSystemKey(keys[0]) {
		m.eventCounts[fmt.Sprint("result in groups ", len(homeGroups))]++
		for _, group := range homeGroups {
			m.setHolder(resultKey, group, true)
		}
	}
}

// decideMovingAttempt is decideAttempt in a run with a mover.
func (m *modelMover) decideMovingAttempt(batch *decidedBatch, ref wire.Ref, request *txn.Request) *decidedAttempt {
	attempt := &decidedAttempt{Ref: ref, batch: batch, plan: m.newPlan(ref, request), predecessors: map[int][]*decidedAttempt{}}
	listGroups := m.placeAttempt(attempt)
	attempt.setExcludingGroups()
	if m.attempts[ref] = attempt; request.Transfer != nil {
		m.runTransfer(attempt)
		return attempt
	}
	before := m.model.rows
	m.runMovingAttempt(attempt, listGroups)
	m.recordEffects(attempt, before, listGroups)
	for _, write := range attempt.writes {
		if !topology.IsSystemKey(write.Key) {
			m.setHolder(write.Key, write.group, write.Version != 0)
		}
	}
	return attempt
}

func (w *workload) addMover(eventCounts map[string]uint64) {
	w.mover = &modelMover{
		workload: w, states: []*cluster.State{cluster.NewFirstState(w.layout)},
		holders: map[string]map[int]bool{}, isEvaluated: map[txn.RequestID]bool{}, eventCounts: eventCounts,
	}
}

func TestMovesMatchSerialModel(t *testing.T) {
	eventCounts := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		require.True(t, t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run := newRandomRun(t, seed, eventCounts)
			if run.layout.GroupCount == 1 {
				return
			}
			run.partitionCount, run.extensionRate = pickOne(run.random, 1, 2, 4), pickOne(run.random, 0, 0.2)
			run.addMover(eventCounts)
			run.runSchedule()
		}))
	}
	t.Log(eventCounts)
	for _, event := range []string{
		"ended move", "aborted move", "wrong owner", "refused transfer", "transfer 1", "transfer 2", "transfer 3", "result in groups 2", "attempts_duplicate",
		"one-way transfer 1", "one-way transfer 2",
		"attempts_evicted", "attempts_unloaded", "attempts_from_effects", "reports_derived", "restart with deferred attempts", "snapshot",
	} {
		require.Positive(t, eventCounts[event], "no seed reaches %q", event)
	}
}

func TestSerialModelDetectsWrongMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const violation = `rows are|result is|has version|reports of group \d+ .* differ|attempt \{.*\}: \{ID|ahead of a deferred|replicas (differ|diverge)|precedes the resolution`
	for _, test := range []struct{ name, file, old, new string }{
		{"slots are queued behind an unresolved ownership row", "protocol/execution/system_rows.go", " && !e.overlay.hasUnresolvedTask(e.systemRows.ownershipPartition)", ""},
		{"the evaluator and the store get the program without its mark", "protocol/execution/ownership.go", "t.body = txn.MarkRefused(body, txn.VerdictWrongOwner)", ""},
		{"a mirror takes no position in the queues for a read", "protocol/execution/task_builder.go", "t.addLink(partition.Hash)", "_ = partition"},
		{"a new owner shares an attempt behind a mirrored one", "protocol/execution/sharing.go", "blocker.mirrorsPartitionOf(t) || ", ""},
		{"a mirror gets only the integer of a value", "txn/mirroring.go", "len(p.mirroredKeys) > 0 && use.Need != NeedVersion", "len(p.mirroredKeys) > 0 && use.Need == NeedLocalValue"},
		{"a delayed drop reaches a shard that has returned", "protocol/execution/ownership.go", "groups.Owner != source && groups.Mirror != source", "groups.Owner != source"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: "internal/" + test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/execution", Run: "^(TestMovesMatchSerialModel|TestNewOwnerWaitsForAReadThatItHasMirrored)$", ExpectedFailure: violation,
			})
		})
	}
}
