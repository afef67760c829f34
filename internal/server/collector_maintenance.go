package server

// collectMaintenance exports the state of catch-up, erasure and scrubbing.
func (c statusCollector) collectMaintenance(writer metricWriter) {
	s, disk := c.server, c.server.storageMetrics.Load()
	writer.writeGauge("records_start_timestamp_seconds", "Cluster time after which this node has all slot records, from which a peer catches up.",
		disk.CompactedSlot.GetEndTime().Seconds(), nil)
	writer.writeGauge("catch_up_remaining_seconds", "Estimated time left of the snapshot copy or catch-up that is running, or 0.",
		s.catchUp.progress.Load().GetRemainingS(), nil)

	var erasureLag float64
	if disk.ErasedSlot > 0 {
		erasureLag = max(s.GetClusterTime()-disk.ErasedSlot.GetEndTime(), 0).Seconds()
	}
	writer.writeGauge("erasure_lag_seconds", "Age of the oldest deletion that may not be erased from the tables and record files.", erasureLag, nil)
	writer.writeGauge("erasure_bound_seconds", "The setting erasure_bound_s.", float64(s.cluster.Load().ErasureBoundSeconds), nil)

	writer.writeCounter("scrub_rounds_total", "Rounds in which this group compared its replicas' checksums.", s.scrub.comparedRoundCount.Load(), nil)
	writer.writeCounter("scrub_mismatches_total", "Shards of this group in which replicas were found to differ.", s.scrub.mismatchReportCount.Load(), nil)
	writer.writeGauge("scrub_consecutive_timeouts", "Consecutive scrub rounds in which this replica hashed nothing in time.", float64(s.scrub.timeoutCount.Load()), nil)
	writer.writeFlag("quarantined", "A majority of the group contradicts this replica's data, so it serves nothing.", s.isQuarantined(), nil)
	writer.writeGauge("mismatched_shards", "Shards of this group whose replicas differ now. The status names them.", float64(len(s.listShardMismatches())), nil)
}
