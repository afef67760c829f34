package simulation

import (
	"slices"

	"github.com/forestamp/forestamp/internal/topology"
)

// blockPairs blocks both directions between the hosts of each pair.
func (s *script) blockPairs(pairs ...[2]*host) (remove func()) {
	return s.network.blockLinks(func(from, to topology.NodeID) bool {
		return slices.Contains(pairs, [2]*host{s.hosts[from], s.hosts[to]}) || slices.Contains(pairs, [2]*host{s.hosts[to], s.hosts[from]})
	})
}
