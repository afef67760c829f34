# Two groups of three replicas. Minutes 0-9: healthy. 10-19: node b2 is down.
# 20-29: b0 and b1 are cut off from each other. 30-39: all of group 1 is down.
# From 40: every node is down.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'forestamp_clock_offset_seconds{job="forestamp", instance="a0"}', values: '-0.3+0x5'}
      - {series: 'forestamp_clock_offset_seconds{job="forestamp", instance="a1"}', values: '0.2+0x5'}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (instance) (ALERTS{alertstate="firing", alertname="ForestampClockOffsetLarge"})
        exp_samples: [{labels: '{instance="a0"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'forestamp_needs_attestation{job="forestamp", instance="a0"}', values: '0 1 0 1 1'}
    promql_expr_test:
      - eval_time: 2m
        expr: count by (instance) (ALERTS{alertstate="firing", alertname="ForestampGroupNeedsAttestation"})
        exp_samples: []
      - eval_time: 4m
        expr: count by (instance) (ALERTS{alertstate="firing", alertname="ForestampGroupNeedsAttestation"})
        exp_samples: [{labels: '{instance="a0"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="forestamp", instance="a0"}', values: '1+0x39 0+0x40'}
      - {series: 'forestamp_node_info{job="forestamp", instance="a0", group="0"}', values: '1+0x39 stale'}
      - {series: 'forestamp_voting{job="forestamp", instance="a0"}', values: '1+0x39 stale'}
      - {series: 'forestamp_decision_lag_seconds{job="forestamp", instance="a0"}', values: '0+0x39 stale'}
      - {series: 'up{job="forestamp", instance="a1"}', values: '1+0x39 0+0x40'}
      - {series: 'forestamp_node_info{job="forestamp", instance="a1", group="0"}', values: '1+0x39 stale'}
      - {series: 'forestamp_voting{job="forestamp", instance="a1"}', values: '1+0x39 stale'}
      - {series: 'forestamp_decision_lag_seconds{job="forestamp", instance="a1"}', values: '0+0x39 stale'}
      - {series: 'up{job="forestamp", instance="a2"}', values: '1+0x39 0+0x40'}
      - {series: 'forestamp_node_info{job="forestamp", instance="a2", group="0"}', values: '1+0x39 stale'}
      - {series: 'forestamp_voting{job="forestamp", instance="a2"}', values: '1+0x39 stale'}
      - {series: 'forestamp_decision_lag_seconds{job="forestamp", instance="a2"}', values: '0+0x39 stale'}
      - {series: 'up{job="forestamp", instance="b0"}', values: '1+0x29 0+0x40'}
      - {series: 'forestamp_node_info{job="forestamp", instance="b0", group="1"}', values: '1+0x29 stale'}
      - {series: 'forestamp_voting{job="forestamp", instance="b0"}', values: '1+0x29 stale'}
      - {series: 'forestamp_decision_lag_seconds{job="forestamp", instance="b0"}', values: '0+0x19 60+60x9 stale'}
      - {series: 'up{job="forestamp", instance="b1"}', values: '1+0x29 0+0x40'}
      - {series: 'forestamp_node_info{job="forestamp", instance="b1", group="1"}', values: '1+0x29 stale'}
      - {series: 'forestamp_voting{job="forestamp", instance="b1"}', values: '1+0x29 stale'}
      - {series: 'forestamp_decision_lag_seconds{job="forestamp", instance="b1"}', values: '0+0x19 60+60x9 stale'}
      - {series: 'up{job="forestamp", instance="b2"}', values: '1+0x9 0+0x40'}
      - {series: 'forestamp_node_info{job="forestamp", instance="b2", group="1"}', values: '1+0x9 stale'}
      - {series: 'forestamp_voting{job="forestamp", instance="b2"}', values: '1+0x9 stale'}
      - {series: 'forestamp_decision_lag_seconds{job="forestamp", instance="b2"}', values: '0+0x9 stale'}
      - {series: 'forestamp_cluster_groups{job="forestamp", instance="a0"}', values: '2+0x39 stale'}
      - {series: 'forestamp_cluster_epoch{job="forestamp", instance="a0"}', values: '1+0x39 stale'}
      - {series: 'forestamp_majority_replicas{job="forestamp", instance="a0"}', values: '2+0x39 stale'}
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        exp_samples: []
      - eval_time: 15m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        exp_samples: [{labels: '{alertname="ForestampGroupAtQuorumLimit"}', value: 1}]
      - eval_time: 25m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        exp_samples: [{labels: '{alertname="ForestampGroupWithoutQuorum"}', value: 1}]
      - eval_time: 39m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        exp_samples: [{labels: '{alertname="ForestampGroupWithoutQuorum"}', value: 1}]
      - eval_time: 50m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        exp_samples: [{labels: '{alertname="ForestampClusterDown"}', value: 1}]
  # Groups of one replica. Group 2 is removed, but its node runs, and an isolated node has missed that. Group 1 is down from minute 5.
  - interval: 1m
    input_series:
      - {series: 'forestamp_cluster_groups{instance="a0"}', values: '2+0x10'}
      - {series: 'forestamp_cluster_epoch{instance="a0"}', values: '9+0x10'}
      - {series: 'forestamp_cluster_groups{instance="isolated"}', values: '3+0x10'}
      - {series: 'forestamp_cluster_epoch{instance="isolated"}', values: '2+0x10'}
      - {series: 'forestamp_majority_replicas{instance="a0"}', values: '1+0x10'}
      - {series: 'forestamp_node_info{instance="a0", group="0"}', values: '1+0x10'}
      - {series: 'forestamp_voting{instance="a0"}', values: '1+0x10'}
      - {series: 'forestamp_decision_lag_seconds{instance="a0"}', values: '0+0x10'}
      - {series: 'forestamp_group_serving{instance="a0"}', values: '1+0x10'}
      - {series: 'forestamp_node_info{instance="b0", group="1"}', values: '1+0x4 stale'}
      - {series: 'forestamp_voting{instance="b0"}', values: '1+0x4 stale'}
      - {series: 'forestamp_decision_lag_seconds{instance="b0"}', values: '0+0x4 stale'}
      - {series: 'forestamp_node_info{instance="c0", group="2"}', values: '1+0x10'}
      - {series: 'forestamp_voting{instance="c0"}', values: '1+0x10'}
      - {series: 'forestamp_decision_lag_seconds{instance="c0"}', values: '0+0x10'}
      - {series: 'forestamp_group_serving{instance="c0"}', values: '0+0x10'}
    promql_expr_test:
      - eval_time: 4m
        expr: count(ALERTS{alertname="ForestampGroupWithoutQuorum"})
        exp_samples: []
      - eval_time: 8m
        expr: count(ALERTS{alertstate="firing", alertname="ForestampGroupWithoutQuorum"})
        exp_samples: [{labels: '{}', value: 1}]
  # Disks of 1,000 bytes: one is stable at 60% used, one at 90%, and one fills in 3 hours.
  - interval: 1m
    input_series:
      - {series: 'forestamp_disk_size_bytes{instance="stable"}', values: '1000+0x20'}
      - {series: 'forestamp_disk_available_bytes{instance="stable"}', values: '400+0x20'}
      - {series: 'forestamp_disk_size_bytes{instance="low"}', values: '1000+0x20'}
      - {series: 'forestamp_disk_available_bytes{instance="low"}', values: '100+0x20'}
      - {series: 'forestamp_disk_size_bytes{instance="filling"}', values: '1000+0x20'}
      - {series: 'forestamp_disk_available_bytes{instance="filling"}', values: '400-2x20'}
    promql_expr_test:
      - eval_time: 20m
        expr: count by (instance) (ALERTS{alertstate="firing", alertname="ForestampDiskFilling"})
        exp_samples: [{labels: '{instance="low"}', value: 1}, {labels: '{instance="filling"}', value: 1}]
  # Node a0 is slow for one scrape, and from minute 10 on. It has another configuration throughout.
  - interval: 15s
    input_series:
      - {series: 'forestamp_slow{instance="a0"}', values: '0+0x19 1 0+0x18 1+0x600'}
      - {series: 'forestamp_quarantined{instance="a1"}', values: '0+0x400 1+0x200'}
      - {series: 'forestamp_configuration_digest{instance="a0"}', values: '7+0x600'}
      - {series: 'forestamp_configuration_digest{instance="a1"}', values: '8+0x600'}
      - {series: 'up{job="forestamp", instance="a0"}', values: '1+0x600'}
    promql_expr_test:
      - eval_time: 10m
        expr: count_over_time(ALERTS{alertname="ForestampNodeSlow"}[10m])
        exp_samples: []
      - eval_time: 1h
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="ForestampNodeSlow"}', value: 1}]
      - eval_time: 125m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="ForestampNodeSlow"})
        exp_samples:
          - {labels: '{alertname="ForestampConfigurationsDiffer"}', value: 1}
          - {labels: '{alertname="ForestampReplicaQuarantined"}', value: 1}
  # From minute 5, the disk of one node is stalled and that of another is too slow for the scrubber. A third pauses once.
  - interval: 1m
    input_series:
      - {series: 'up{job="forestamp", instance="stalled"}', values: '1+0x10'}
      - {series: 'forestamp_disk_stalled{instance="stalled"}', values: '0+0x4 1+0x5'}
      - {series: 'forestamp_scrub_consecutive_timeouts{instance="slow"}', values: '0+0x4 3+3x5'}
      - {series: 'forestamp_disk_stalled{instance="paused"}', values: '0+0x6 1 0'}
      - {series: 'forestamp_scrub_consecutive_timeouts{instance="paused"}', values: '0+0x6 1 0'}
    promql_expr_test:
      - eval_time: 7m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="ForestampDiskStalled", instance="stalled"}', value: 1}
          - {labels: '{alertname="ForestampScrubTimingOut", instance="slow"}', value: 1}
