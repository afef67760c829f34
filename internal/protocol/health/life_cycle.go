package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// A majority serves well without the other replicas, so their return has no reason to cost anything.
// A replica therefore announces its wire.Stage, and its neighbors take it for wire.Inactive until that
// is wire.Active. No safety decision reads the stage.

const (
	// maxDialTime is how long after its start a replica takes the peers that it has not heard for running.
	maxDialTime = 2 * time.Second
	// joinRoundTripCount covers the slow start of a connection, from 10 packets to 2,560.
	joinRoundTripCount = 8
	// A replica executes live slots once it has not trailed by more than maxLiveLag for minLiveTime.
	// Records can bring it there while its caches are still too cold to keep up.
	maxLiveLag  = 100 * time.Millisecond
	minLiveTime = 400 * time.Millisecond
	// Under a high load, a replica gains about maxPaddedLagFactor seconds per second. One that trails by more than
	// that many warm-up times will not be active within one, and sends no padding.
	maxPaddedLagFactor = 4
)

// GetWarmUpTime returns how long new connections need until they carry their full load.
func (m *Monitor) GetWarmUpTime() time.Duration {
	return idleInterval + joinRoundTripCount*m.context.View.GetMaxRoundTrip()
}

// NeedsPadding reports whether this replica may become active within GetWarmUpTime.
func (m *Monitor) NeedsPadding() bool {
	stage := m.context.View.Stage
	return stage == wire.Joining || stage == wire.CatchingUp && m.GetCatchUpLag() <= maxPaddedLagFactor*m.GetWarmUpTime()
}

// AnnounceStop makes this node count as slow from now on. The others then replace its reports, its
// evaluator and its column while it still provides them.
func (m *Monitor) AnnounceStop() { m.isStopping = true }

// isActive reports whether peer is heard and has announced wire.Active.
func (m *Monitor) isActive(peer *neighbor) bool {
	return m.isHeard(peer) && peer.heartbeat.Stage == wire.Active
}

// SetNonVoters reports the active replicas of the group that cast no ballots.
func (m *Monitor) SetNonVoters(regions protocol.NonVoters) {
	for region := range m.column {
		if peer := &m.column[region]; peer.isNonVoter != (regions>>region&1 != 0) {
			peer.isNonVoter, peer.nonVoterAt = !peer.isNonVoter, m.context.Now
		}
	}
}

// isBehind is the one definition of a replica that is behind: the slot that it awaits trails the one
// that a peer has delivered by so much that requests for it would be refused.
func (m *Monitor) isBehind(peerDelivered state.Slot) bool {
	return peerDelivered.GetEndTime()-m.progress.Awaited.GetEndTime() > m.context.View.GetBlockedLag()
}

// GetCatchUpLag returns how far this replica trails the foremost of its group, or 0 unless it is behind.
func (m *Monitor) GetCatchUpLag() time.Duration {
	if frontier := m.context.View.Groups[m.context.Group].Frontier; m.isBehind(frontier) {
		return (frontier - m.progress.Awaited).GetEndTime()
	}
	return 0
}

// trackCatchUp reports whether this replica executes the same slots as peer. It may lack reports for
// those, and then resolves them from records, a round trip later.
func (m *Monitor) trackCatchUp(peer *neighbor) bool {
	c, progress := m.context, &peer.heartbeat.Progress
	if progress.Delivered.GetEndTime()-m.progress.Awaited.GetEndTime() > maxLiveLag {
		peer.aheadUntil = c.Now + minLiveTime
	}
	return c.Now >= peer.aheadUntil && progress.Resolved.GetEndTime()-m.progress.Resolved.GetEndTime() <= maxLiveLag+c.View.GetMaxRoundTrip()
}

func (m *Monitor) updateStage(view *protocol.View) {
	previous := view.Stage
	if view.Stage = m.chooseStage(view); previous == wire.Active && view.Stage != wire.Active {
		m.context.Counters[protocol.Deactivations]++
	}
	if view.Stage == wire.Joining {
		m.clock.ExtendSettling()
	}
}

// chooseStage keeps a replica from being active only while a majority of its group is active, ahead of it and
// votes together, or may yet be heard. No overload can thus deactivate more than a minority.
func (m *Monitor) chooseStage(view *protocol.View) wire.Stage {
	majority, responsiveCount, activeCount, aheadCount, aheadVoterCount, isNeeded := len(m.column)/2+1, 1, 0, 0, 0, true
	for region := range m.column {
		peer := &m.column[region]
		if !m.isResponsive(peer) {
			continue
		}
		if responsiveCount++; !m.isActive(peer) {
			continue
		}
		activeCount, isNeeded = activeCount+1, isNeeded && peer.heartbeat.NeedsReceiver
		if view.Stage != wire.Active && !m.trackCatchUp(peer) || m.isBehind(peer.heartbeat.Progress.Delivered) {
			if aheadCount++; !peer.isNonVoter {
				aheadVoterCount++
			}
		}
	}
	isDialing := responsiveCount < majority && m.context.Now-m.startedAt < maxDialTime
	if isDialing || !view.Connected || !view.Synchronized {
		m.joinStartedAt = m.context.Now
	}
	switch {
	case view.Stage == wire.Active && aheadVoterCount < majority, isNeeded && (responsiveCount >= majority || activeCount > 0 && !isDialing):
		return wire.Active
	case m.context.Now-m.joinStartedAt < m.GetWarmUpTime():
		return wire.Joining
	case aheadCount >= majority || aheadCount == activeCount && !isNeeded: // It may hear only a part of the majority.
		return wire.CatchingUp
	}
	return wire.Active
}

// isPeerNeeded reports whether the group lacks an active majority that votes without its replica in region.
func (m *Monitor) isPeerNeeded(region int) bool {
	voterCount := 0
	for other := range m.column {
		peer := &m.column[other]
		if other != region && !peer.isNonVoter && (other == m.context.Region || m.isActive(peer) && m.isResponsive(peer)) {
			voterCount++
		}
	}
	return voterCount <= len(m.column)/2
}
