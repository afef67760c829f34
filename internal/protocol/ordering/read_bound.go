package ordering

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// handleBoundRequest tells a coordinator up to which slots this replica may have cast ballots, in any of its incarnations.
// The reads also need the slot that had ended at their arrival, which an idle group would close only later.
func (r *Replica) handleBoundRequest(from topology.NodeID, request *wire.BoundRequest) {
	r.readSlot = getNextMultiple(state.GetEndedSlot(r.context.ClusterTime), readCloseSlots)
	if r.context.Layout.GetRegion(from) == r.context.Region {
		r.arrivedWrites.until = r.context.Now + arrivedWritesHold
	}
	if digest, ok := r.membership.GetVoterDigest(); ok {
		bound := &wire.ReadBound{Number: request.Number, Voted: r.findLastAdoptedSlot(), Confirmed: max(r.confirmed, r.decided), Membership: digest}
		r.context.Send(from, protocol.RoutePaced, bound)
	}
}

// FindReadBound returns a slot above which no batch had been included before answers were requested. Those are of a majority of
// regionCount replicas, with one membership. An inclusion needs a majority of confirms, one of which is of those replicas, or a fast quorum of votes.
func FindReadBound(answers []*wire.ReadBound, regionCount int) (bound state.Slot) {
	voted := make([]state.Slot, 0, topology.MaxRegionCount)
	for _, answer := range answers {
		bound, voted = max(bound, answer.Confirmed), append(voted, answer.Voted)
	}
	slices.Sort(voted)
	return max(bound, voted[regionCount-newQuorums(regionCount).fast])
}
