package membership

import "math/bits"

// findStaleReadQuorum returns processes whose answers a coordinator would accept as the bound of a read, although none of them has
// the commit, or 0. They need not reach each other.
func (s *replacementState) findStaleReadQuorum(q quorums) uint {
	var digests [len(s.processes)]uint64
	var answering uint
	for index := range s.processes {
		p := &s.processes[index]
		if s.started>>index&1 == 0 || !s.lacksCommit(1<<index) {
			continue
		}
		if digest, mayBound := p.GetVoterDigest(); mayBound {
			digests[index], answering = digest, answering|1<<index
		}
	}
	for set := answering; set != 0; set = (set - 1) & answering {
		isQuorum := bits.OnesCount(set) == q.majority && set&(set>>firstReplacement) == 0
		for rest := set; isQuorum && rest != 0; rest &= rest - 1 {
			isQuorum = digests[bits.TrailingZeros(rest)] == digests[bits.TrailingZeros(set)]
		}
		if isQuorum {
			return set
		}
	}
	return 0
}
