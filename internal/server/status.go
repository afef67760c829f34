package server

import (
	"maps"
	"strconv"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// maxStatusAge is the age of a publishedStatus at which a role counts as stuck.
	maxStatusAge    = 10 * time.Second
	monitorInterval = time.Second
)

// publishedStatus is the immutable copy of the roles' state that other goroutines read.
type publishedStatus struct {
	node.Status
	publishedAt   time.Duration // Monotonic.
	running       bool          // The roles are running.
	isDiskStalled bool
}

func (r *replica) publishStatus() node.Status {
	status := &publishedStatus{Status: node.NewStatus(), running: true}
	maps.Copy(status.Counters, r.baseCounters)
	for _, runner := range r.runners {
		runner.stepMutex.Lock()
		r.node.AddStatus(runner.role, &status.Status)
		if runner.role == protocol.RoleNetwork {
			status.publishedAt = runner.steppedAt
		}
		runner.stepMutex.Unlock()
	}
	if status.isDiskStalled = r.diskStall.isStalled(hrtimer.Now()); status.isDiskStalled {
		status.Voting, status.Ready = false, false
	}
	r.server.published.Store(status)
	return status.Status
}

// publishStopped marks the last published status as that of a discarded Node.
func (s *Server) publishStopped() {
	status := *s.published.Load()
	status.running, status.Ready, status.Voting, status.InFlightCount = false, false, false, 0
	s.published.Store(&status)
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// getDecisionLag returns the cluster time since the end of the last decided slot.
func (p *publishedStatus) getDecisionLag() time.Duration {
	if p.DecidedSlot == 0 {
		return 0
	}
	return max(p.ClusterTime-p.DecidedSlot.GetEndTime(), 0)
}

// isReady reports whether the node admits clients' requests. An outdated status does not count: after a step
// of the monotonic clock GetClusterTime includes that step, and clients would derive request IDs from it.
func (s *Server) isReady() bool {
	return s.checkLiveness() == nil && s.published.Load().Ready && s.membership.isCurrent.Load() &&
		!s.draining.Load() && !s.isQuarantined() && !admin.IsRestoring(s.getRestore())
}

// GetNodeStatus implements admin.Backend.
func (s *Server) GetNodeStatus() *adminv1.NodeStatus {
	published, draining, quarantine := s.published.Load(), s.draining.Load(), s.scrub.file.Load().Quarantine
	status := &adminv1.NodeStatus{
		Name:              s.options.NodeName,
		Version:           config.GetVersion(),
		ClusterId:         s.getClusterID(),
		Ready:             published.Ready && s.isReady(),
		Restore:           s.getRestore(),
		Voting:            published.Voting,
		Rebuilding:        published.Rebuilding,
		Draining:          draining,
		ReceivingSnapshot: s.receivingSnapshot.Load() || s.storage.Store.IsDiscarded() && quarantine == nil,
		CatchUp:           s.catchUp.progress.Load(),
		ShardMismatches:   s.listShardMismatches(),
		Quarantine:        quarantine.convertToMessage(),
		StoreFirstSlot:    uint64(s.scrub.file.Load().FirstSlot),
		FirstCopiedSlot:   uint64(s.getFirstDependentSlot()),
		ScrubTimeoutCount: s.scrub.timeoutCount.Load(),
		DiskStalled:       published.isDiskStalled,
		Slowness:          s.slowness.Load(),
		Configuration:     admin.DescribeConfiguration(s.cluster.Load(), s.self),
		DiskFull:          s.storage.IsLowOnSpace(),
		ClockSynchronized: published.Synchronized,
		ClusterTimeNs:     int64(s.GetClusterTime()),
		ClockOffsetMs:     convertToMilliseconds(published.ClockOffset),
		DecidedSlot:       uint64(published.DecidedSlot),
		AppliedSlot:       uint64(published.AppliedSlot),
		DurableSlot:       uint64(published.DurableSlot),
		DecisionLagMs:     convertToMilliseconds(published.getDecisionLag()),
		ExecutionLagMs:    convertToMilliseconds(published.ExecutionLag),
		HeadroomMs:        convertToMilliseconds(published.Headroom),
		InFlightCount:     uint32(published.InFlightCount),
		Latency:           s.metrics.recentLatency.getSummary(hrtimer.Now()),
		Counters:          published.Counters,
	}
	status.LastContradictedSlots = s.scrub.file.Load().LastContradictedSlots
	for _, peer := range published.Peers {
		status.Links = append(status.Links, &adminv1.Link{
			Peer: s.getName(peer.Node), Responsive: peer.Responsive, RoundTripMs: convertToMilliseconds(peer.RoundTrip)})
	}
	for _, hot := range published.HotPartitions {
		status.HotPartitions = append(status.HotPartitions, &adminv1.HotPartition{
			Partition: strconv.Quote(hot.Partition), QueueLength: uint32(hot.QueueLength)})
	}
	return status
}

// monitorHealth samples the storage metrics, which may block, and logs each
// change of the node's state and of its links.
func (s *Server) monitorHealth() {
	var previousState string
	var wasSlow, wasReplaced bool
	silentPeers := map[string]bool{}
	for sleepContext(s.ctx, monitorInterval) {
		status := s.GetNodeStatus()
		if state := admin.GetState(status); state != previousState {
			previousState = state
			s.logger.Info("state changed", "state", state, "decided_slot", status.DecidedSlot, "durable_slot", status.DurableSlot)
		}
		if slowness := status.Slowness; slowness.GetIsSlow() != wasSlow {
			wasSlow = slowness.IsSlow
			s.logger.Warn("slowness changed", "is_slow", wasSlow, "stalled_share", slowness.StalledShare, "trailing_share", slowness.TrailingShare)
		}
		if !wasReplaced && s.published.Load().Replaced {
			wasReplaced = true
			s.logger.Warn("another process has taken over this node; stop this one, or restart it if the node has no other process")
		}
		for _, link := range status.Links {
			if silentPeers[link.Peer] == link.Responsive {
				silentPeers[link.Peer] = !link.Responsive
				s.logger.Info("link changed", "peer", link.Peer, "responsive", link.Responsive)
			}
		}
		sample := s.storage.GetMetrics()
		s.storageMetrics.Store(&sample)
	}
}
