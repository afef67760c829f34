# Example Prometheus rules for "forestamp archive run". They expect the scrape job "forestamp-archive",
# whose archivers share one archive, so a single working one suffices. Load them only if you keep an
# archive. After an edit, run "promtool test rules archive_alerts_test.yml".
groups:
  - name: forestamp-archive
    rules:
      - alert: ForestampArchiverDown
        expr: absent(up{job="forestamp-archive"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No archiver answers scrapes."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/backup.md#archive-alerts
      - alert: ForestampArchiveLagging
        expr: min(forestamp_archive_lag_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind the cluster."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/backup.md#archive-alerts
      - alert: ForestampArchiveNeedsBase
        expr: min(forestamp_archive_needs_base) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The newest changes lack a verified base backup."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/backup.md#archive-alerts
      - alert: ForestampArchiveBaseOverdue
        expr: forestamp_archive_base_age_seconds > 2 * (forestamp_archive_base_interval_seconds > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The newest base backup is {{ $value | humanizeDuration }} old."
          runbook_url: https://github.com/forestamp/forestamp/blob/main/docs/backup.md#archive-alerts
