package execution

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// taskBuilder turns encoded attempts and effects into tasks. It writes only those and their slots.
type taskBuilder struct {
	context    *protocol.Context
	resultKeys arena.Arena[byte]
	program    txn.Program // Scratch.
}

// builtSlot is a delivery with its tasks, which are neither charged nor queued yet.
type builtSlot struct {
	delivery       *protocol.Delivery
	slot           *slotState // Nil if the delivery is empty.
	size, keyCount int
	usesGate       bool
}

// buildSlot creates the tasks of built.delivery under the gate of rows.
func (b *taskBuilder) buildSlot(built *builtSlot, rows *systemRows, hasSubscribers bool) {
	s, batches, size, keyCount := built.slot, built.delivery.Batches, 0, 0
	// Format 1 numbered all writes of a slot in order.
	isLegacy, legacyVersion := slices.ContainsFunc(batches, func(c protocol.Candidate) bool { return c.Batch.Legacy }), uint64(built.delivery.Slot)<<wire.VersionIndexBits
	placement := rows.schedule.GetPlacement(built.delivery.Slot)
	for _, candidate := range batches {
		for id, body := range candidate.Batch.ListAttempts() {
			t := s.createTask(id)
			if t.resultRegions, t.isUndecided = candidate.Batch.ResultRegions, candidate.Undecided; t.isUndecided {
				t.waitCount++
				s.undecidedCount++
			}
			if t.size = b.setProgram(t, rows.applyGate(body, t.Ref, &b.program), hasSubscribers); isLegacy && !t.program.ReadOnly {
				t.version = legacyVersion
				legacyVersion++
			}
			rows.checkOwnership(t, body, placement)
			size, keyCount = size+t.size, keyCount+len(t.keys)
			for i := range t.links {
				if hash := t.links[i].hash; hash == rows.gatePartition || hash == rows.ownershipPartition {
					built.usesGate = true
				}
			}
		}
	}
	built.size, built.keyCount = size, keyCount
}

// decodeProgram parses an attempt, which was validated before it got a vote.
func decodeProgram(program *txn.Program, body []byte, ref wire.Ref) {
	if err := program.Decode(body); err != nil {
		panic(fmt.Sprintf("attempt %v is malformed: %v", ref, err))
	}
	program.SetPosition(ref.GetPosition())
}

// setProgram makes t the task that executes body, and returns its size.
func (b *taskBuilder) setProgram(t *task, body []byte, hasSubscribers bool) int {
	const usualKeyCount = 8
	program, m := &t.program, t.slot.memory
	program.Keys, program.Groups = m.programKeys.Reserve(usualKeyCount, 6*m.taskCount), m.groups.Reserve(usualKeyCount, 4*m.taskCount)
	decodeProgram(program, body, t.Ref)
	program.Keys, program.Groups = m.programKeys.Commit(program.Keys), m.groups.Commit(program.Groups)
	t.body, t.missingCount, t.reports = body, int32(len(program.Groups)-1), m.reports.Allocate(len(program.Groups), 3*m.taskCount)
	t.omitsValues = program.ReadOnly && wire.OmitsReadValues(t.resultRegions, b.context.Region) && !hasSubscribers
	var mirrored []txn.MirroredPartition
	if program.Mirroring != nil {
		mirrored = program.Mirroring.Partitions
	}
	t.startKeys(len(program.Keys) + len(program.Scans) + len(mirrored))
	for i := range program.Keys {
		if key := &program.Keys[i]; program.IsLocal(i) {
			if link := t.addLink(key.GetPartition()); !t.omitsValues {
				added := t.addKey(state.DataSpace, key.Key, link, loadOwn)
				added.repeatCount, added.needsValue, added.isInstalled = key.RepeatCount, key.Need != txn.NeedVersion, key.IsInstalled
				if key.IsResult {
					added.space = state.ResultSpace
				}
			}
		}
	}
	for _, scan := range program.Scans {
		if int(scan.Participant) == program.Participant {
			t.addLink(topology.HashPartition(scan.Prefix))
		}
	}
	for _, partition := range mirrored {
		t.addLink(partition.Hash)
	}
	if program.Participant == 0 && !program.ReadOnly { // The first link is that of the first key, unless a scan precedes it.
		home := t.links[0].hash
		if len(program.Scans) > 0 {
			home = topology.HashPartition(program.GetHomeKey())
		}
		b.addResultKey(t, program.ID, home, loadOwn)
	}
	if program.Mirroring != nil {
		t.setLinkRoles()
	}
	return t.finishKeys() + len(body)
}

// setEffects makes t a task that only writes effects, and returns its size.
func (b *taskBuilder) setEffects(t *task, effects *wire.RecordEntry, loadsKeys bool) int {
	load := loadNone
	if loadsKeys { // All of them, as createPartition expects.
		load = loadOwn
	}
	t.startKeys(len(effects.Writes))
	for i := range effects.Writes {
		write := &effects.Writes[i]
		t.addKey(write.Space, write.Key, t.addLink(write.GetPartition()), load)
	}
	if len(effects.StoredResult) > 0 {
		b.addResultKey(t, effects.RequestID, effects.HomePartition, load)
	}
	t.effects = effects
	return t.finishKeys() + getEffectBytes(effects)
}

func getEffectBytes(effects *wire.RecordEntry) int {
	size := len(effects.StoredResult)
	for _, write := range effects.Writes {
		size += len(write.Key) + len(write.Value)
	}
	return size
}

func (b *taskBuilder) addResultKey(t *task, id txn.RequestID, homePartition uint64, load loadPlan) {
	key := txn.AppendResultKey(b.resultKeys.Allocate(len(id) + 8)[:0], id, homePartition)
	t.storesResult = true
	t.addKey(state.ResultSpace, codec.AliasString(key), t.addLink(homePartition), load)
}

// startKeys reserves zeroed memory for keyCount keys and links, and for those of the result.
func (t *task) startKeys(keyCount int) {
	m := t.slot.memory
	t.keys, t.links = m.keys.Reserve(keyCount+1, 4*m.taskCount), m.links.Reserve(keyCount+1, 3*m.taskCount)
}

func (t *task) addKey(space state.Space, key string, link uint16, load loadPlan) *localKey {
	t.keys = t.keys[:len(t.keys)+1]
	added := &t.keys[len(t.keys)-1]
	added.key, added.hash, added.space, added.link, added.load = key, maphash.String(keySeed, key), space, link, load
	return added
}

// addLink returns the index of the task's link to the partition with hash.
func (t *task) addLink(hash uint64) uint16 {
	for index := range t.links {
		if t.links[index].hash == hash {
			return uint16(index)
		}
	}
	t.links = t.links[:len(t.links)+1]
	added := &t.links[len(t.links)-1]
	added.hash, added.task = hash, t
	return uint16(len(t.links) - 1)
}

// finishKeys chains the keys of each link, and returns the size of t without its data.
func (t *task) finishKeys() int {
	t.keys, t.links = t.slot.memory.keys.Commit(t.keys), t.slot.memory.links.Commit(t.links)
	t.chainKeys()
	return taskMemoryBytes + keyMemoryBytes*max(len(t.keys), len(t.links)) + programKeyMemoryBytes*len(t.program.Keys)
}

func (t *task) chainKeys() {
	end := int32(len(t.keys))
	for i := range t.links {
		t.links[i].firstKey = end
	}
	for index := end - 1; index >= 0; index-- {
		link := &t.links[t.keys[index].link]
		if t.keys[index].nextDistance = 0; link.firstKey != end {
			t.keys[index].nextDistance = link.firstKey - index
		}
		link.firstKey = index
	}
}
