package monitoring

// collectMaintenance exports the state of catch-up, erasure, scrubbing and their pacer.
func (c statusCollector) collectMaintenance(writer metricWriter) {
	m, disk := c.monitor, c.monitor.storageMetrics.Load()
	writer.writeGauge("records_start_timestamp_seconds", "Cluster time after which this node has all slot records, from which a peer catches up.",
		disk.CompactedSlot.GetEndTime().Seconds(), nil)
	writer.writeGauge("catch_up_remaining_seconds", "Estimated time left of the snapshot copy or catch-up that is running, or 0.",
		m.sources.Replica.GetCatchUpProgress().GetRemainingS(), nil)

	var erasureLag float64
	if disk.ErasedSlot > 0 {
		erasureLag = max(m.sources.Replica.GetClusterTime()-disk.ErasedSlot.GetEndTime(), 0).Seconds()
	}
	writer.writeGauge("erasure_lag_seconds", "Age of the oldest deletion that may not be erased from the tables and record files.", erasureLag, nil)
	writer.writeGauge("erasure_bound_seconds", "The setting erasure_bound_s.", float64(m.GetCluster().ErasureBoundSeconds), nil)

	writer.writeGauge("background_rate_limit_bytes_per_second", "Rate that the background work of the disk shares.", m.Storage.GetBackgroundRate(), nil)

	scrub := m.sources.Scrubber.GetStats()
	writer.writeCounter("scrub_rounds_total", "Rounds in which this group compared its replicas' checksums.", scrub.ComparedRoundCount, nil)
	writer.writeGauge("scrub_pass_start_timestamp_seconds", "Cluster time since which all replicas of this group have agreed on every shard, or 0.", scrub.AgreedTime.Seconds(), nil)
	writer.writeCounter("scrub_mismatches_total", "Shards of this group in which replicas were found to differ.", scrub.MismatchReportCount, nil)
	writer.writeGauge("scrub_consecutive_timeouts", "Consecutive scrub rounds in which this replica hashed nothing in time.", float64(scrub.TimeoutCount), nil)
	writer.writeFlag("quarantined", "A majority of the group contradicts this replica's data, so it serves nothing.", m.sources.Scrubber.IsQuarantined(), nil)
	writer.writeGauge("mismatched_shards", "Shards of this group whose replicas differ now. The status names them.", float64(scrub.MismatchCount), nil)
}
