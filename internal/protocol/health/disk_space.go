package health

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// minDownTime exceeds a pause, and the search for a relay path around a blocked link.
const minDownTime = 3 * time.Second

// SetLowOnSpace reports whether this node's disk is full or nearly so.
func (m *Monitor) SetLowOnSpace(isLow bool) { m.isLowOnSpace = isLow }

// SetDeletionRate reports the rate that this node's disk permits.
func (m *Monitor) SetDeletionRate(rate wire.DeletionRate) { m.deletionRate = rate }

// getMajorityDeletionRate returns the highest rate that a majority of the group permits, or all active replicas if those are fewer.
// The heartbeats of version 5 have no rate, so this node's disk then stands for those of a group that is low on space.
func (m *Monitor) getMajorityDeletionRate() wire.DeletionRate {
	if view := m.context.View; view.GetActiveVersion() < wire.Version6 && view.IsLowOnSpace(m.context.Group) {
		return m.deletionRate
	}
	rates := append(make([]wire.DeletionRate, 0, topology.MaxRegionCount), m.deletionRate)
	for i := range m.column {
		if m.isActive(&m.column[i]) {
			rates = append(rates, m.column[i].heartbeat.DeletionRate)
		}
	}
	slices.SortFunc(rates, func(a, b wire.DeletionRate) int {
		return cmp.Compare(cmp.Or(b, math.MaxInt64), cmp.Or(a, math.MaxInt64))
	})
	return rates[min(len(m.column)/2, len(rates)-1)]
}

// updateSpaceReports merges the reports that the group peers know, and supersedes an outdated one of this
// replica, which may be that of an earlier process.
func (m *Monitor) updateSpaceReports() {
	for i := range m.column {
		if heartbeat := m.column[i].heartbeat; heartbeat != nil {
			for region, report := range heartbeat.SpaceReports {
				m.spaceReports[region] = max(m.spaceReports[region], report)
			}
		}
	}
	if own := &m.spaceReports[m.context.Region]; own.IsLow() != m.isLowOnSpace {
		*own++
	}
}

// isReportUsable returns false for a peer that runs, but whose new reports cannot arrive because no group peer is heard.
func (m *Monitor) isReportUsable(region int) bool {
	for i := range m.column {
		if m.isHeard(&m.column[i]) {
			return true
		}
	}
	return region == m.context.Region || m.FindPath(m.context.GetGroupPeer(region)) == nil
}

// updateLowSpaceSlot marks the status of this node's group if every majority that can vote includes a replica that is
// low on space. A peer that is down counts as low if its last report was.
func (m *Monitor) updateLowSpaceSlot(status *wire.GroupStatus) {
	m.updateSpaceReports()
	lowCount, downCount, unreachedCount, maxMinorityCount := 0, 0, 0, len(m.column)/2
	for region := range m.column {
		if m.getDownTime(region) >= minDownTime/2 { // The links of an isolated replica do not all fail at once.
			unreachedCount++
		}
	}
	isIsolated := unreachedCount > maxMinorityCount
	if isIsolated {
		m.isolatedAt = m.context.Now
	}
	// Its links do not all return at once either, so at first only a peer that was down before the isolation counts.
	wasIsolated := m.context.Now-m.isolatedAt < minDownTime
	for region := range m.column {
		m.isCountedDown[region] = m.getDownTime(region) >= minDownTime && (m.isCountedDown[region] || !wasIsolated)
		switch {
		case m.spaceReports[region].IsLow() && m.isReportUsable(region):
			lowCount++
		case m.isCountedDown[region] && !isIsolated:
			downCount++
		}
	}
	if lowCount+downCount > maxMinorityCount {
		status.LowSpaceSlot = status.Frontier
	}
}

// getDownTime returns how long the replica in region has been one of protocol.NonVoters, or the links within the group have
// not reached it. A path through another group does not count: it carries no heartbeats, and thus no wire.SpaceReport.
func (m *Monitor) getDownTime(region int) (downTime time.Duration) {
	if peer := &m.column[region]; peer.isNonVoter {
		downTime = m.context.Now - peer.nonVoterAt
	}
	if region == m.context.Region {
		return downTime
	}
	relay := m.getRelayPath(m.context.GetGroupPeer(region))
	return max(downTime, m.context.Now-max(relay.reachedAt, relay.groupPathExpiresAt, m.startedAt))
}
