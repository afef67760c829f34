rule_files: [archive_alerts.yml]
evaluation_interval: 1m
tests:
  # Archiver b lags throughout. From minute 10, a lags too and needs a base. From minute 20, both are down.
  - interval: 1m
    input_series:
      - {series: 'up{job="forestamp-archive", instance="a"}', values: '1+0x19 0+0x10'}
      - {series: 'up{job="forestamp-archive", instance="b"}', values: '1+0x19 0+0x10'}
      - {series: 'forestamp_archive_lag_seconds{instance="a"}', values: '2+0x9 11+0x9 stale'}
      - {series: 'forestamp_archive_lag_seconds{instance="b"}', values: '60+0x19 stale'}
      - {series: 'forestamp_archive_needs_base{instance="a"}', values: '0+0x9 1+0x9 stale'}
      - {series: 'forestamp_archive_base_age_seconds{instance="a"}', values: '0+60x19 stale'}
      - {series: 'forestamp_archive_base_interval_seconds{instance="a"}', values: '300+0x19 stale'}
      - {series: 'forestamp_archive_base_age_seconds{instance="b"}', values: '0+60x19 stale'}
      - {series: 'forestamp_archive_base_interval_seconds{instance="b"}', values: '0+0x19 stale'}
    promql_expr_test:
      - eval_time: 9m
        expr: ALERTS
        exp_samples: []
      - eval_time: 18m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="ForestampArchiveLagging"}', value: 1}
          - {labels: '{alertname="ForestampArchiveNeedsBase"}', value: 1}
          - {labels: '{alertname="ForestampArchiveBaseOverdue"}', value: 1}
      - eval_time: 25m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="ForestampArchiverDown"}', value: 1}]
