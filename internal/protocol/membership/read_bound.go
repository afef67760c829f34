package membership

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// GetVoterDigest returns a hash of the process's membership, and whether the process may bound a read: it then knows every
// slot in which an earlier incarnation has voted.
//
// A replaced process may still consider itself a voter, and miss the votes of its successor. That one votes only after a quorum has logged
// its claim, so some member of any majority knows of it, and has another digest than the replaced process.
func (m *Machine) GetVoterDigest() (digest uint64, mayBound bool) {
	data := make([]byte, 0, 3*8*topology.MaxRegionCount)
	for _, vector := range [...]*wire.Generation{&m.incarnations, &m.owners, &m.generation} {
		for _, incarnation := range vector {
			data = binary.LittleEndian.AppendUint64(data, incarnation)
		}
	}
	return xxhash.Sum64(data), m.isVoting && m.isTrusted
}
