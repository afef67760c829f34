package monitoring

import (
	"fmt"
	"hash/crc32"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/metrics"
)

// statusCollector exports the state of the Node, the storage and the transport
// at each scrape. It never waits for a role or the disk.
type statusCollector struct{ monitor *Monitor }

// Describe sends nothing, which registers the collector as unchecked.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	m, writer := c.monitor, metricWriter(output)
	self := m.GetCluster().Nodes[m.Self]
	writer.writeGauge("node_info", "Identity of this node.", 1, prometheus.Labels{
		"node": self.Name, "group": strconv.Itoa(self.Group), "cluster_id": m.sources.Identity.GetClusterID(), "version": config.GetVersion()})
	if m.Credentials != nil {
		writer.writeGauge("certificate_expiry_timestamp_seconds", "Expiry of the node's certificate, or of an authority in its ca.crt if that is earlier.", float64(m.Credentials.GetExpiry().Unix()), nil)
	}
	configuration := admin.DescribeConfiguration(m.GetCluster(), m.Self)
	writer.writeGauge("configuration_digest", "A hash of the version, and of the settings and addresses in effect. It is equal on all nodes.",
		float64(crc32.ChecksumIEEE(fmt.Append(nil, config.GetVersion(), configuration.Settings, configuration.AllAddressesDigest))), nil)
	versions := m.sources.Versions.GetVersions()
	writer.writeGauge("active_version", "The version of the formats that the node writes.", float64(versions.Active), nil)
	writer.writeGauge("max_supported_version", "The highest version of the node's release. Until it is active, the node can roll back.", float64(versions.Supported.Max), nil)
	writer.writeGauge("majority_replicas", "Replicas that a group needs to commit.", float64(m.Layout.RegionCount/2+1), nil)
	refusedCount, evictedCount := m.sources.Clients.GetCloseCounts()
	for action, count := range map[string]uint64{"refused": refusedCount, "evicted": evictedCount} {
		writer.writeCounter("connection_limit_closes_total", "New (refused) and idle (evicted) client connections closed at the limit on open files.",
			count, prometheus.Labels{"action": action})
	}
	for name, totals := range m.ClientLoads.GetTotals() {
		for outcome, count := range map[string]uint64{"write": totals.Writes, "read": totals.Reads, "refusal": totals.Refusals} {
			writer.writeCounter("client_calls_total", "Results of writes and reads, and calls that ended as overloaded, unavailable, frozen or unknown, by certificate name.",
				count, prometheus.Labels{"client": name, "outcome": outcome})
		}
	}
	c.collectNode(writer)
	c.collectMaintenance(writer)
	c.collectTopology(writer)

	disk := m.storageMetrics.Load()
	writer.writeFlag("disk_full", "The disk is full or nearly so.", m.Storage.IsLowOnSpace(), nil)
	writer.writeGauge("disk_size_bytes", "Size of the data directory's file system.", float64(disk.DiskBytes), nil)
	writer.writeGauge("disk_available_bytes", "Free space of the data directory's file system.", float64(disk.AvailableBytes), nil)
	for kind, byteCount := range map[string]int64{"log": disk.LogBytes, "records": disk.RecordBytes, "state": disk.StateBytes} {
		writer.writeGauge("disk_usage_bytes", "Size of the data directory.", float64(byteCount), prometheus.Labels{"kind": kind})
	}
	writer.writeGauge("compaction_debt_bytes", "Estimated compaction work outstanding.", float64(disk.CompactionDebtBytes), nil)
	writer.writeGauge("state_levels", "Levels that a read of the ordered index may search.", float64(disk.LevelCount), nil)
	for cause, byteCount := range map[string]int64{"flush": disk.FlushedBytes, "compaction": disk.CompactedBytes} {
		writer.writeCounter("state_written_bytes_total", "Bytes written to tables and row files.", uint64(byteCount), prometheus.Labels{"cause": cause})
	}
	writer.writeCounter("snapshot_mismatches_total", "Differences found between the peers of a snapshot.", uint64(disk.SnapshotMismatchCount), nil)
	writer.writeCounter("state_reads_total", "Keys read.", uint64(disk.ReadCount), nil)
	writer.writeCounter("state_uncached_reads_total", "Keys read or prefetched from files.", uint64(disk.StateReadCount), nil)
	writer.writeCounter("state_ordered_reads_total", "Uncached keys that needed the ordered index, and so several disk reads.", uint64(disk.OrderedReadCount), nil)
	writer.writeGauge("state_row_files", "Row files of the store, which can have 65,536.", float64(disk.RowFileCount), nil)
	writer.writeGauge("state_point_index_bytes", "Memory of the point index.", float64(disk.PointIndexBytes), nil)
	writer.writeGauge("state_garbage_bytes", "Estimated size of the deleted and overwritten rows on disk.", float64(max(disk.RowBytes-disk.LiveRowBytes, 0)), nil)
	writer.writeCounter("disk_read_bytes_total", "Bytes read from disks, not from the page cache.", uint64(disk.DiskReadBytes), nil)
	writer.writeCounter("disk_written_bytes_total", "Bytes written to all files.", uint64(disk.WrittenBytes), nil)

	network := m.Transport.GetStats()
	writer.writeGauge("peer_connections", "Open peer sockets.", float64(network.ConnectionCount), nil)
	writer.writeCounter("peer_sent_bytes_total", "Bytes sent to peers.", network.SentBytes, nil)
	writer.writeCounter("cross_region_sent_bytes_total", "Bytes sent to other regions, snapshots included, without TLS and TCP headers.", network.RemoteSentBytes, nil)
	writer.writeCounter("peer_sent_frames_total", "Frames sent to peers.", network.SentFrames, nil)
	writer.writeCounter("peer_received_bytes_total", "Bytes received from peers.", network.ReceivedBytes, nil)
	writer.writeCounter("peer_unsent_frames_total", "Frames dropped because the peer was disconnected or slow.", network.DroppedFrames, nil)
	writer.writeCounter("peer_failed_handshakes_total", "Peer handshakes that failed.", network.FailedHandshakes, nil)
	writer.writeCounter("peer_corrupt_frames_total", "Received frames with an invalid length or checksum.", network.CorruptFrames, nil)
	writer.writeCounter("peer_loss_stalls_total", "Delays of received frames with the signature of a TCP retransmission.", network.LossStalls, nil)
	writer.writeFlag("peer_redundancy_requested", "The node asks other regions to send each frame twice, because of packet loss.", network.RequestsRedundancy, nil)
}

func (c statusCollector) collectNode(writer metricWriter) {
	m := c.monitor
	status := m.sources.Replica.GetStatus()
	writer.writeFlag("ready", "The node admits requests.", m.isReady(), nil)
	writer.writeFlag("frozen", "The replica's group refuses writes until it is unfrozen.", status.IsFrozen, nil)
	writer.writeGauge("cluster_epoch", "Epoch of the latest cluster state that the node knows.", float64(status.ClusterEpoch), nil)
	writer.writeFlag("voting", "The replica votes.", status.Voting, nil)
	writer.writeFlag("rebuilding", "The replica has not durably applied every slot from before its start.", status.Rebuilding, nil)
	writer.writeFlag("needs_attestation", "The group has no quorum until an operator attests this node.", status.Membership.NeedsAttestation, nil)
	writer.writeFlag("disk_stalled", "A write of the vote log takes over 2 seconds, so the replica does not vote.", status.IsDiskStalled, nil)
	writer.writeFlag("store_stalled", "The replica has decided slots for 20 seconds, but its store has made none durable.", m.GetNodeStatus().StoreStalled, nil)
	slowness := m.slowness.Load()
	writer.writeFlag("slow", "The node has been stalled or has trailed its peers for much of the last 10 seconds.", slowness.GetIsSlow(), nil)
	for cause, share := range map[string]float64{"stalled": slowness.GetStalledShare(), "trailing": slowness.GetTrailingShare()} {
		writer.writeGauge("slow_ratio", "Share of the last 10 seconds in which the process could not run (stalled), or its execution trailed its peers.",
			share, prometheus.Labels{"cause": cause})
	}
	writer.writeFlag("clock_synchronized", "Cluster time follows a majority of reference clocks.", status.Synchronized, nil)
	writer.writeGauge("clock_offset_seconds", "Cluster time minus the wall clock.", status.ClockOffset.Seconds(), nil)
	writer.writeGauge("headroom_seconds", "Distance of a new timestamp from cluster time.", status.Headroom.Seconds(), nil)
	writer.writeGauge("decision_lag_seconds", "Cluster time since the end of the last decided slot.", status.GetDecisionLag().Seconds(), nil)
	writer.writeGauge("execution_lag_seconds", "Age of the oldest decided slot that is not executed.", status.ExecutionLag.Seconds(), nil)
	writer.writeGauge("in_flight_calls", "Calls that this coordinator has not answered.", float64(status.InFlightCount), nil)
	longestQueue := 0
	for _, hot := range status.HotPartitions {
		longestQueue = max(longestQueue, hot.QueueLength)
	}
	writer.writeGauge("hot_partition_queue_length", "Longest execution queue of a partition. The status names the partition.", float64(longestQueue), nil)
	for _, peer := range status.Peers {
		labels := prometheus.Labels{"peer": m.GetName(peer.Node)}
		writer.writeFlag("link_responsive", "The peer's heartbeats arrive.", peer.Responsive, labels)
		writer.writeFlag("link_slow", "The peer's execution trails that of its region.", peer.Slow, labels)
		writer.writeGauge("link_round_trip_seconds", "Round trip to the peer.", peer.RoundTrip.Seconds(), labels)
	}
	for name, count := range status.Counters {
		writer.writeCounter("protocol_events_total", "Occurrences of each protocol event.", count, prometheus.Labels{"event": name})
	}
}

type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeGauge(name, help string, value float64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(metrics.Prefix+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (w metricWriter) writeCounter(name, help string, value uint64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(metrics.Prefix+name, help, nil, labels), prometheus.CounterValue, float64(value))
}

func (w metricWriter) writeFlag(name, help string, isSet bool, labels prometheus.Labels) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value, labels)
}
