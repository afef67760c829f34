package txn

import (
	"encoding/binary"

	"github.com/forestamp/forestamp/internal/topology"
)

// TransferKind selects the effect of a Transfer.
type TransferKind uint8

// The kinds of transfers.
const (
	// CopyRows sets the keys in Destination to their values and versions in Source.
	CopyRows TransferKind = iota + 1
	// CopyResults does that for stored results. A replica may have deleted one that has expired, so the
	// request's ID must be no later than any of theirs: the attempt then expires first.
	CopyResults
	// DropRows deletes the keys in Source.
	DropRows
)

// resultKeyBytes is the length of the key of a stored result.
const resultKeyBytes = len(RequestID{}) + 8

// Transfer is a request of the server itself that copies or deletes keys of a moving shard. Repeating or delaying one is
// harmless: a copy is accepted only while Destination mirrors Source, and a drop only in a group without any role in the shard.
// Its Result has no versions, and one operation whose Integer is the size of the copied values.
type Transfer struct {
	Kind                TransferKind
	Source, Destination int
	Keys                []string // Distinct.
	// IsOneWay makes Destination the home group of a copy. Source then has no effect, and resolves the attempt without a
	// report, so a failure of Destination blocks none of its partitions. It requires the active version 6.
	IsOneWay bool
}

// AppendResultKey appends the key under which the partition with the hash homePartition stores the result of id.
func AppendResultKey(buffer []byte, id RequestID, homePartition uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, id[:]...), homePartition)
}

// ParseResultKey is the inverse of AppendResultKey.
func ParseResultKey(key string) (id RequestID, homePartition uint64) {
	copy(id[:], key)
	return id, binary.BigEndian.Uint64([]byte(key[len(id):]))
}

func getPartition(key string, isResult bool) uint64 {
	if isResult {
		_, homePartition := ParseResultKey(key)
		return homePartition
	}
	return topology.HashPartition(key)
}

// addTransfer completes the plan of a Transfer, whose groups depend on no placement.
func (p *Plan) addTransfer() {
	transfer, need := p.Transfer, NeedVersion
	if transfer.Kind != DropRows {
		if need = NeedValue; transfer.IsOneWay {
			p.addGroup(transfer.Destination)
		}
	}
	source := p.addGroup(transfer.Source)
	for index, key := range transfer.Keys {
		p.Keys = append(p.Keys, KeyUse{Key: key, Partition: getPartition(key, transfer.Kind == CopyResults), Participant: source, Need: need})
		if p.Size += len(key); transfer.Kind != DropRows {
			p.mirroredKeys = append(p.mirroredKeys, mirroredKey{source: index, participant: p.addGroup(transfer.Destination)})
		}
	}
}

// IsOneWayCopy reports whether the program is that of a Transfer with IsOneWay, in either group.
func (p *Program) IsOneWayCopy() bool {
	return p.IsTransfer() && len(p.Mirroring.sources) > 0 && p.Keys[0].Participant > 0
}

// GetTransferGroups returns the groups of the program of a Transfer. Those of a drop are equal.
func (p *Program) GetTransferGroups() (source, destination uint16) {
	first, last := p.Groups[0], p.Groups[len(p.Groups)-1]
	if p.IsOneWayCopy() {
		return last, first
	}
	return first, last
}
