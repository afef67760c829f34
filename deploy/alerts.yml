# Example Prometheus rules. They expect the scrape job "forestamp", with a
# "region" label on each target and one cluster; see prometheus.yml. After an edit,
# run "promtool test rules alerts_test.yml".
groups:
  - name: forestamp
    rules:
      - alert: ForestampNodeDown
        expr: up{job="forestamp"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#failures
      - alert: ForestampClusterDown
        expr: absent(up{job="forestamp"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node answers scrapes."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#failures
      # A replica that is cut off still votes, so it counts only while it decides slots.
      # A joining or removed group must not stand in for one that has failed. The fifth release has no forestamp_group_serving.
      - record: group:forestamp_working_replicas:sum
        expr: |
          sum by (group) (forestamp_voting * (forestamp_decision_lag_seconds < bool 5)
            * on (instance) (forestamp_group_serving or on (instance) forestamp_node_info)
            * on (instance) group_left (group) forestamp_node_info)
      - alert: ForestampGroupWithoutQuorum
        # A group whose nodes are all down has no series, so the others are counted. A node that is cut off may have an outdated count.
        expr: |
          max(forestamp_cluster_groups and on (instance) forestamp_cluster_epoch == scalar(max(forestamp_cluster_epoch)))
            - (count(group:forestamp_working_replicas:sum >= scalar(max(forestamp_majority_replicas))) or vector(0)) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Groups that are down or have no quorum: {{ $value }}. `forestamp status` names them."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#failures
      - alert: ForestampGroupAtQuorumLimit
        # With one region every group is always at the limit.
        expr: group:forestamp_working_replicas:sum == scalar(max(forestamp_majority_replicas > 1))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has {{ $value }} working replicas, and stops if one more fails."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#failures
      - alert: ForestampTailLatencyHigh
        expr: |
          histogram_quantile(0.9999, sum by (region, le) (rate(forestamp_client_latency_seconds_bucket[5m])))
            > 2.5 * max by (region) (min_over_time(forestamp_link_round_trip_seconds[5m]))
            and on () max(forestamp_majority_replicas) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "p99.99 in {{ $labels.region }} is {{ $value | humanizeDuration }}, over 2.5 round trips."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#latency-and-refusals
      - alert: ForestampCallsFailing
        expr: |
          sum by (region) (rate(forestamp_call_errors_total{code=~"overloaded|unavailable|unknown"}[5m]))
            > 0.001 * sum by (region) (rate(forestamp_results_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of the calls in {{ $labels.region }} are refused or end without a known outcome."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#latency-and-refusals
      - alert: ForestampDiskFull
        expr: forestamp_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a full or nearly full disk. If most replicas of its group have, writes are refused."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#disk-space
      - alert: ForestampDiskStalled
        expr: forestamp_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot sync its vote log, so it does not vote. Do not restart other replicas of its group."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#node-states
      - alert: ForestampStoreStalled
        expr: forestamp_store_stalled == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} makes nothing durable, and stops executing once its buffers are full."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#node-states
      - alert: ForestampDiskFilling
        expr: |
          forestamp_disk_available_bytes < 0.15 * forestamp_disk_size_bytes
            or forestamp_disk_available_bytes < 0.5 * forestamp_disk_size_bytes and predict_linear(forestamp_disk_available_bytes[15m], 4 * 3600) < 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has less than 15% free, or fills within 4 hours. A group that is down keeps the others from deleting records."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#disk-space
      - alert: ForestampReplicaRebuilding
        expr: forestamp_rebuilding == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still rebuilding. Do not restart or replace other replicas of its group."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#outages-and-rebuilds
      - alert: ForestampGroupNeedsAttestation
        expr: forestamp_needs_attestation == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The group of {{ $labels.instance }} waits for an operator. Reconnect that node's previous machine, or run `forestamp attest` for it if that is gone for good. `forestamp status` has the commands."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#replace-a-machine
      - alert: ForestampReplicasDiffer
        expr: forestamp_mismatched_shards > 0 or increase(forestamp_scrub_mismatches_total[1h]) > 0 or increase(forestamp_protocol_events_total{event="read_mismatches"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Replicas in the group of {{ $labels.instance }} differ. Its log and `forestamp status` name the shard and the replica."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#compare-replicas
      - alert: ForestampReplicaQuarantined
        expr: forestamp_quarantined == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has corrupt data and serves nothing. `forestamp status` says how to rebuild it."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#compare-replicas
      - alert: ForestampSnapshotPeersDiffer
        expr: increase(forestamp_snapshot_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The peers from which {{ $labels.instance }} copies a snapshot differ. Its log names them."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#outages-and-rebuilds
      - alert: ForestampSnapshotUnverified
        expr: increase(forestamp_unverified_snapshots_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has installed a snapshot that no second peer confirmed. Run `forestamp checksum` once its group is complete."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#outages-and-rebuilds
      - alert: ForestampTooManyRowFiles
        expr: forestamp_state_row_files > 49152
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over three quarters of the 65,536 row files at which it would exit. A rebuild merges them."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/storage-format.md#row-files
      - alert: ForestampScrubTimingOut
        expr: forestamp_scrub_consecutive_timeouts > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not compared with its group, because its scrub rounds time out. Check its disk."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#compare-replicas
      - alert: ForestampErasureLate
        expr: forestamp_erasure_lag_seconds > 0.75 * forestamp_erasure_bound_seconds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} may keep deleted values for longer than erasure_bound_s."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#erase-deleted-values
      - alert: ForestampReplicaLagging
        expr: forestamp_decision_lag_seconds + forestamp_execution_lag_seconds > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#node-states
      - alert: ForestampNodeSlow
        expr: avg_over_time(forestamp_slow[2m]) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} stays slow. Check its CPU, its host and its disk; `forestamp status` gives the kind of delay."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#node-states
      - alert: ForestampConfigurationsDiffer
        # A rolling upgrade ends sooner.
        expr: max(forestamp_configuration_digest) != min(forestamp_configuration_digest)
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The nodes differ in their version, settings or addresses. `forestamp status` names them."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#rolling-restart
      - alert: ForestampLinkBroken
        expr: forestamp_link_responsive == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear {{ $labels.peer }}."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#failures
      - alert: ForestampRestampsFrequent
        expr: rate(forestamp_restamped_results_total[10m]) > 0.001 * sum without (outcome) (rate(forestamp_results_total[10m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 0.1% of the requests of {{ $labels.instance }} miss their timestamp. Check its links and CPU."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#latency-and-refusals
      - alert: ForestampLogSyncSlow
        expr: histogram_quantile(0.99, rate(forestamp_log_sync_duration_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "p99 of the log sync on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#latency-and-refusals
      - alert: ForestampEventLoopSaturated
        expr: rate(forestamp_loop_iteration_duration_seconds_sum[5m]) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} role of {{ $labels.instance }} is {{ $value | humanizePercentage }} busy."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#latency-and-refusals
      - alert: ForestampClockOffsetLarge
        expr: abs(forestamp_clock_offset_seconds) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from cluster time. Conditions on time need most clocks within 250 ms."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#clocks
      - alert: ForestampClusterTimeWrong
        expr: quantile(0.5, abs(forestamp_clock_offset_seconds)) > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Cluster time is {{ $value | humanizeDuration }} from most wall clocks. If those are ahead, correct them within the hour."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#clocks
      - alert: ForestampConnectionLimitReached
        expr: sum without (action) (increase(forestamp_connection_limit_closes_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} closes client connections. Raise its limit on open files."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#open-files
      - alert: ForestampTopologyChangeWaiting
        expr: max(forestamp_topology_change_waiting) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The change of the topology does not advance. `forestamp topology status` names the reason."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/operations.md#add-and-remove-groups
      - alert: ForestampCertificateExpiring
        expr: forestamp_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} or an authority in its ca.crt expires in {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/security.md#renew-and-revoke
