package monitoring

import (
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// maxStatusAge is the age of a replica.Status at which a role counts as stuck.
	maxStatusAge    = 10 * time.Second
	monitorInterval = time.Second
)

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// isReady reports whether the node admits clients' requests. An outdated status does not count: after a step
// of the monotonic clock GetClusterTime includes that step, and clients would derive request IDs from it.
func (m *Monitor) isReady() bool {
	return m.checkLiveness() == nil && m.sources.Replica.GetStatus().Ready && m.sources.Identity.IsCurrent() &&
		!m.sources.Replica.IsDraining() && !m.sources.Scrubber.IsQuarantined() && !admin.IsRestoring(m.sources.Identity.GetRestore()) &&
		!m.isUnreadyForIndexBuild() && !m.IsRemoved()
}

// GetNodeStatus implements admin.Backend.
func (m *Monitor) GetNodeStatus() *adminv1.NodeStatus {
	published, draining := m.sources.Replica.GetStatus(), m.sources.Replica.IsDraining()
	status := &adminv1.NodeStatus{
		Name:              m.Name,
		Version:           config.GetVersion(),
		Versions:          m.sources.Versions.DescribeVersions(),
		ClusterId:         m.sources.Identity.GetClusterID(),
		Ready:             published.Ready && m.isReady(),
		Restore:           m.sources.Identity.GetRestore(),
		Voting:            published.Voting,
		Rebuilding:        published.Rebuilding,
		Membership:        admin.DescribeMembership(published.Membership),
		Draining:          draining,
		Removed:           m.IsRemoved(),
		CatchUp:           m.sources.Replica.GetCatchUpProgress(),
		DiskStalled:       published.IsDiskStalled,
		Slowness:          m.slowness.Load(),
		Configuration:     admin.DescribeConfiguration(m.GetCluster(), m.Self),
		DiskFull:          m.Storage.IsLowOnSpace(),
		ClockSynchronized: published.Synchronized,
		ClusterTimeNs:     int64(m.sources.Replica.GetClusterTime()),
		ClockOffsetMs:     convertToMilliseconds(published.ClockOffset),
		DecidedSlot:       uint64(published.DecidedSlot),
		AppliedSlot:       uint64(published.AppliedSlot),
		DurableSlot:       uint64(published.DurableSlot),
		DecisionLagMs:     convertToMilliseconds(published.GetDecisionLag()),
		ExecutionLagMs:    convertToMilliseconds(published.ExecutionLag),
		HeadroomMs:        convertToMilliseconds(published.Headroom),
		InFlightCount:     uint32(published.InFlightCount),
		Latency:           convertLatency(m.Metrics.GetRecentLatency(), m.sources.Versions.GetActiveVersion()),
		Clients:           m.ClientLoads.ListLoads(),
		ClusterEpoch:      published.ClusterEpoch,
		Frozen:            published.IsFrozen,
		GateVersion:       published.GateVersion,
		Counters:          published.Counters,
	}
	m.sources.Scrubber.AddStatus(status)
	status.RestartLeaseHolder = admin.GetRestartLeaseHolder(m.sources.Replica.GetClusterStore().GetCachedState(), uint32(m.Layout.GetGroup(m.Self)), time.Duration(status.ClusterTimeNs))
	status.ReceivingSnapshot = m.sources.Replica.IsReceivingSnapshot() || m.Storage.Store.IsDiscarded() && status.Quarantine == nil
	if share, isBuilt := m.Storage.Store.GetIndexBuildProgress(); !isBuilt {
		status.IndexedShare = &share
	}
	storageMetrics := m.storageMetrics.Load()
	status.OpenFileLimit = uint32(m.DescriptorLimit)
	status.StoreBytes, status.DiskBytes, status.AvailableBytes = storageMetrics.StateBytes, storageMetrics.DiskBytes, storageMetrics.AvailableBytes
	status.StoreStalled = m.storeStall.isStalled(status)
	for _, peer := range published.Peers {
		status.Links = append(status.Links, &adminv1.Link{
			Peer: m.GetName(peer.Node), Responsive: peer.Responsive, RoundTripMs: convertToMilliseconds(peer.RoundTrip)})
	}
	for _, hot := range published.HotPartitions {
		status.HotPartitions = append(status.HotPartitions, &adminv1.HotPartition{
			Partition: strconv.Quote(hot.Partition), QueueLength: uint32(hot.QueueLength)})
	}
	return status
}

// convertLatency returns latency, or before wire.Version6 a copy without FailuresPerS, since the status is also a message to peers.
func convertLatency(latency *adminv1.Latency, activeVersion int) *adminv1.Latency {
	if activeVersion < wire.Version6 {
		latency = proto.CloneOf(latency)
		latency.FailuresPerS = 0
	}
	return latency
}

// monitorHealth samples the storage metrics, which may block, and logs each
// change of the node's state and of its links.
func (m *Monitor) monitorHealth() {
	var previousState string
	var wasSlow bool
	var directory membershipLog
	silentPeers := map[string]bool{}
	for host.SleepContext(m.Context, monitorInterval) {
		m.ClientLoads.AddSample(hrtimer.Now())
		status := m.GetNodeStatus()
		m.storeStall.addSample(status)
		if state := admin.GetState(status); state != previousState {
			previousState = state
			m.Logger.Info("state changed", "state", state, "decided_slot", status.DecidedSlot, "durable_slot", status.DurableSlot)
		}
		if slowness := status.Slowness; slowness.GetIsSlow() != wasSlow {
			wasSlow = slowness.IsSlow
			m.Logger.Warn("slowness changed", "is_slow", wasSlow, "stalled_share", slowness.StalledShare, "trailing_share", slowness.TrailingShare)
		}
		directory.logChanges(m.Logger, status)
		for _, link := range status.Links {
			if silentPeers[link.Peer] == link.Responsive {
				silentPeers[link.Peer] = !link.Responsive
				m.Logger.Info("link changed", "peer", link.Peer, "responsive", link.Responsive)
			}
		}
		sample := m.Storage.GetMetrics()
		m.storageMetrics.Store(&sample)
	}
}
