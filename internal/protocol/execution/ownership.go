package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A group accepts an attempt only if that gives it, for each of its shards, exactly the role that it has in the attempt's
// slot: owner, owner with one mirror, or mirror. An owner thus commits nothing on a moving shard without its destination,
// so the destination takes the shard over by itself, as soon as it refuses to mirror. journal/shard-moves.md has the argument.

// checkOwnership marks the program of t, whose unmarked encoding is body, if the group lacks a role that it needs in placement.
func (rows *systemRows) checkOwnership(t *task, body []byte, placement *topology.Placement) {
	sole := topology.ShardGroups{Owner: int16(rows.context.Group), Mirror: topology.NoGroup}
	isUsual := t.program.Mirroring == nil
	for i := 0; isUsual && i < len(t.links); i++ {
		isUsual = placement.GetGroups(t.links[i].hash) == sole
	}
	if !isUsual && !hasRoles(&t.program, placement) {
		t.body = txn.MarkRefused(body, txn.VerdictWrongOwner)
		t.program.SetRefusal(txn.VerdictWrongOwner)
	}
}

// hasRoles reports whether program agrees with placement on all its local partitions.
func hasRoles(program *txn.Program, placement *topology.Placement) bool {
	if program.IsTransfer() {
		return mayTransfer(program, placement)
	}
	var mirrored []txn.MirroredPartition
	if program.Mirroring != nil {
		mirrored = program.Mirroring.Partitions
	}
	for _, partition := range mirrored {
		if placement.GetGroups(partition.Hash) != (topology.ShardGroups{Owner: int16(program.Groups[partition.Owner]), Mirror: int16(program.Groups[partition.Mirror])}) {
			return false
		}
	}
	isOwned := func(key string) bool {
		hash := topology.HashPartition(key)
		groups := placement.GetGroups(hash)
		return groups.Owner == int16(program.Groups[program.Participant]) &&
			(groups.Mirror == topology.NoGroup || slices.ContainsFunc(mirrored, func(partition txn.MirroredPartition) bool { return partition.Hash == hash }))
	}
	for i := range program.Keys {
		if key := &program.Keys[i]; program.IsLocal(i) && !key.IsInstalled && !topology.IsSystemKey(key.Key) && !isOwned(key.Key) {
			return false
		}
	}
	return !slices.ContainsFunc(program.Scans, func(scan txn.ProgramScan) bool {
		return int(scan.Participant) == program.Participant && !isOwned(scan.Prefix)
	})
}

func mayTransfer(program *txn.Program, placement *topology.Placement) bool {
	sourceGroup, destinationGroup := program.GetTransferGroups()
	source, destination := int16(sourceGroup), int16(destinationGroup)
	for i := range program.Keys {
		key := &program.Keys[i]
		if !program.IsLocal(i) {
			continue
		}
		groups := placement.GetGroups(key.GetPartition())
		isPermitted := groups == topology.ShardGroups{Owner: source, Mirror: destination}
		if program.Mirroring.TransferKind == txn.DropRows {
			isPermitted = groups.Owner != source && groups.Mirror != source
		}
		if !isPermitted || !key.IsResult && topology.IsSystemKey(key.Key) {
			return false
		}
	}
	return true
}

// mayReadPartition reports whether a read outside the log may use this group's rows of the partition with hash as of the
// end of slot. The gate must be known, and no attempt above slot may have changed the ownership row.
func (rows *systemRows) mayReadPartition(hash uint64, slot state.Slot) bool {
	return rows.schedule.IsSoleOwner(rows.context.Group, hash, slot)
}
