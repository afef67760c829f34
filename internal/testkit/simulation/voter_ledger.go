package simulation

import (
	"slices"
	"sort"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// voterLedger verifies that a replica casts at most one first vote per slot and generation,
// whichever of its processes does. It holds the slots of those votes, ascending.
type voterLedger map[voterKey][]slotRange

type voterKey struct {
	node       topology.NodeID
	generation wire.Generation
}

type slotRange struct{ first, last state.Slot }

func (l voterLedger) checkLogWrite(writer *process, write *state.LogWrite) {
	chunk, err := wire.DecodeLogChunk(write.Data, writer.layout, writer.layout.GetGroup(writer.id))
	if err != nil {
		writer.failf("node %d writes a malformed log chunk: %v", writer.id, err)
	}
	for _, message := range chunk.Messages {
		if header, ok := message.(*wire.LogHeader); ok {
			writer.recordLogHeader(*header)
		}
		logged, ok := message.(*wire.Consensus)
		for i := 0; ok && i < len(logged.Ballots); i++ {
			ballot := &logged.Ballots[i]
			if ballot.Kind != wire.Vote || ballot.Phase != 1 {
				continue
			}
			writer.votingIncarnation = writer.disk.pendingHeader.Incarnations[ballot.Replica]
			if !l.addRange(voterKey{writer.id, logged.Generation}, slotRange{ballot.First, ballot.Last}) {
				writer.failf("second vote: node %d votes again between the slots %d and %d of generation %v", writer.id, ballot.First, ballot.Last, logged.Generation)
			}
		}
	}
}

// addRange reports false if added overlaps an earlier range of key.
func (l voterLedger) addRange(key voterKey, added slotRange) bool {
	ranges := l[key]
	switch index := sort.Search(len(ranges), func(i int) bool { return ranges[i].last >= added.first }); {
	case index < len(ranges) && ranges[index].first <= added.last:
		return false
	case index > 0 && ranges[index-1].last+1 == added.first:
		ranges[index-1].last = added.last
	default:
		l[key] = slices.Insert(ranges, index, added)
	}
	return true
}
