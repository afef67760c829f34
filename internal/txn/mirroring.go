package txn

import (
	"encoding/binary"
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
)

// While a shard moves, its destination is a participant of every attempt on it. The attempt takes a position in the
// destination's queues of those partitions, and has a further key there for each key that it may write, the stored result
// included. Every participant computes the whole outcome anyway, so the destination sets these keys to the values and the
// versions that the owner writes. To all code outside this package they are ordinary local keys.

// resultSource is the source of the key that mirrors the attempt's own stored result.
const resultSource = -1

// mirroredKey is a key of participant that repeats element source of Plan.Keys.
type mirroredKey struct {
	source      int
	participant uint16
}

// MirroredPartition is a partition of a moving shard. Owner and Mirror are indexes of Groups.
type MirroredPartition struct {
	Hash          uint64
	Owner, Mirror uint16
}

// Mirroring is the part of a Program that concerns moving shards.
type Mirroring struct {
	// TransferKind is 0 for a user's request.
	TransferKind TransferKind
	// Partitions holds those of a user's request in which the program's group is the owner or the mirror.
	Partitions []MirroredPartition

	// sources holds the mirroredKey.source of each of the last elements of Program.Keys.
	sources       []int
	mirrorsResult bool // The program's group repeats the stored result.
	position      Position
}

// GetPartition returns the hash of the partition of a local key.
func (k *ProgramKey) GetPartition() uint64 { return getPartition(k.Key, k.IsResult) }

func (p *Plan) hasMirroring() bool { return p.Transfer != nil || len(p.mirroredPartitions) > 0 }

// isMirror reports whether participant repeats source, which is an index of Keys or resultSource.
func (p *Plan) isMirror(participant, source int) bool {
	return len(p.mirroredKeys) > 0 && slices.Contains(p.mirroredKeys, mirroredKey{source, uint16(participant)})
}

// getNeed returns the need of use in a program. A mirror may lack the key, and so needs all of any value that is read.
func (p *Plan) getNeed(use *KeyUse) Need {
	if len(p.mirroredKeys) > 0 && use.Need != NeedVersion {
		return NeedValue
	}
	return use.Need
}

// appendMirroring appends the part of the program of participant that decodeMirroring reads.
func (p *Plan) appendMirroring(buffer []byte, participant int) []byte {
	var kind TransferKind
	if p.Transfer != nil {
		kind = p.Transfer.Kind
	}
	partitions := slices.DeleteFunc(slices.Clone(p.mirroredPartitions), func(partition MirroredPartition) bool {
		return int(partition.Owner) != participant && int(partition.Mirror) != participant
	})
	buffer = appendCount(append(buffer, byte(kind)), len(partitions))
	for _, partition := range partitions {
		buffer = appendCount(appendCount(binary.LittleEndian.AppendUint64(buffer, partition.Hash), int(partition.Owner)), int(partition.Mirror))
	}
	buffer = appendCount(buffer, len(p.mirroredKeys))
	for _, key := range p.mirroredKeys {
		switch buffer = appendCount(appendCount(buffer, int(key.participant)), key.source-resultSource); {
		case int(key.participant) != participant:
		case key.source == resultSource:
			buffer = appendBool(codec.AppendBytes(buffer, AppendResultKey(nil, p.ID, p.getHomeUse().Partition)), false)
		default:
			buffer = appendBool(codec.AppendBytes(buffer, p.Keys[key.source].Key), slices.Contains(p.appendedKeys, uint16(key.source)))
		}
	}
	return buffer
}

// decodeMirroring sets Mirroring, and appends the mirrored keys to Keys.
func (p *Program) decodeMirroring(c *codec.Coder) {
	m, sourceCount := &Mirroring{TransferKind: TransferKind(c.ReadIndex(int(DropRows) + 1))}, len(p.Keys)
	for range c.ReadIndex(maxProgramKeyCount + 1) {
		m.Partitions = append(m.Partitions, MirroredPartition{c.ReadFixed64(), uint16(c.ReadIndex(len(p.Groups))), uint16(c.ReadIndex(len(p.Groups)))})
	}
	for i := range p.Keys {
		p.Keys[i].IsResult, p.Keys[i].IsInstalled = m.TransferKind == CopyResults, m.TransferKind == DropRows
	}
	for range c.ReadIndex(sourceCount + 2) {
		key := ProgramKey{Participant: uint16(c.ReadIndex(len(p.Groups))), IsInstalled: true}
		source := c.ReadIndex(sourceCount+1) + resultSource
		if key.IsResult = source == resultSource || m.TransferKind == CopyResults; int(key.Participant) == p.Participant {
			key.Key, key.lacksPosition = c.ReadString(), c.ReadIndex(2) != 0
			m.mirrorsResult = m.mirrorsResult || source == resultSource
			c.Require(key.IsResult || !topology.IsSystemKey(key.Key), "program mirrors a system row")
		}
		p.Keys, m.sources = append(p.Keys, key), append(m.sources, source)
	}
	for i := range p.Keys {
		c.Require(!p.Keys[i].IsResult || !p.IsLocal(i) || len(p.Keys[i].Key) == resultKeyBytes, "key of a stored result has the wrong length")
	}
	c.Require(!p.ReadOnly || m.TransferKind == 0 && len(m.sources) == 0, "read-only program has a key that it installs")
	p.Mirroring = m
}

// IsTransfer reports whether the program is that of a Transfer.
func (p *Program) IsTransfer() bool { return p.Mirroring != nil && p.Mirroring.TransferKind != 0 }

// IsMirrorOf reports whether the program's group is the mirror of its local partition with hash. It requires Mirroring.
func (p *Program) IsMirrorOf(hash uint64) bool {
	if p.IsTransfer() {
		source, _ := p.GetTransferGroups()
		return p.Groups[p.Participant] != source
	}
	return slices.ContainsFunc(p.Mirroring.Partitions, func(partition MirroredPartition) bool {
		return partition.Hash == hash && int(partition.Mirror) == p.Participant
	})
}

// getResultKeyCount returns how many of the first elements of Keys have their versions in the result.
func (p *Program) getResultKeyCount() int {
	switch {
	case p.Mirroring == nil:
		return len(p.Keys)
	case p.IsTransfer():
		return 0
	}
	return len(p.Keys) - len(p.Mirroring.sources)
}

// needsOutputs reports whether the program's group encodes the result.
func (p *Program) needsOutputs() bool {
	return p.Participant == 0 || p.Mirroring != nil && p.Mirroring.mirrorsResult
}

// installKeys follows the steps of an evaluated attempt with Mirroring. A key that has the version already is not written.
func (e *Evaluation) installKeys() {
	program, m := e.program, e.program.Mirroring
	install := func(index int, after KeyState) {
		if e.After[index].Version != after.Version {
			e.After[index], e.Written[index] = after, true
		}
	}
	if program.IsTransfer() {
		e.outputs.Data = binary.AppendVarint(e.outputs.Data[:0], int64(e.readBytes))
	}
	if m.TransferKind == DropRows {
		for index := range program.Keys {
			install(index, KeyState{})
		}
	}
	for offset, source := range m.sources {
		switch index := len(program.Keys) - len(m.sources) + offset; {
		case !program.IsLocal(index):
		case source == resultSource:
			install(index, KeyState{Value: e.EncodeStoredResult(m.position), Version: 1})
		case e.Written[source] || program.IsTransfer() && e.failure == FailureNone:
			install(index, e.After[source])
		}
	}
}
