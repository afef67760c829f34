package wire

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// PartitionDigest is a hash of a partition's name. A collision only blocks more.
type PartitionDigest uint64

// HashPartition returns the digest of partition.
func HashPartition(partition string) PartitionDigest {
	return PartitionDigest(xxhash.Sum64String(partition) >> 36) // At most four bytes as a varint.
}

// buildFootprint returns the distinct digests of the partitions of request.
func buildFootprint(request *txn.Request) []PartitionDigest {
	var buffer [16]PartitionDigest
	digests := buffer[:0]
	for i := range request.Conditions {
		digests = append(digests, HashPartition(topology.GetPartition(request.Conditions[i].Key)))
	}
	for i := range request.Operations {
		digests = append(digests, HashPartition(topology.GetPartition(request.Operations[i].Key)))
		if request.Operations[i].Kind == txn.Move {
			digests = append(digests, HashPartition(topology.GetPartition(request.Operations[i].Target)))
		}
	}
	slices.Sort(digests)
	return slices.Clone(slices.Compact(digests))
}

// Footprints accompanies a vote and names the partitions of its attempts, for a
// replica that lacks one of their bodies.
type Footprints struct {
	Slot state.Slot
	IDs  []AttemptID
	// Digests holds, for each element of IDs, a count and then that many digests.
	Digests []PartitionDigest
}

// Add appends attempt, whose ID must exceed the earlier ones.
func (m *Footprints) Add(attempt *Attempt) {
	m.IDs = append(m.IDs, attempt.ID)
	m.Digests = append(append(m.Digests, PartitionDigest(len(attempt.Footprint))), attempt.Footprint...)
}

// FindFootprint returns the digests of id, or nil.
func (m *Footprints) FindFootprint(id AttemptID) []PartitionDigest {
	digests := m.Digests
	for _, listed := range m.IDs {
		if len(digests) == 0 || int(digests[0]) >= len(digests) {
			break
		}
		if listed == id {
			return digests[1 : 1+digests[0]]
		}
		digests = digests[1+digests[0]:]
	}
	return nil
}

func (*Footprints) getKind() messageKind { return kindFootprints }

func (m *Footprints) code(c *coder) {
	c.codeSlot(&m.Slot)
	codec.SortedSet(&c.Coder, &m.IDs)
	codec.Length(&c.Coder, &m.Digests)
	for i := range m.Digests {
		codec.Uvarint(&c.Coder, &m.Digests[i])
	}
}
