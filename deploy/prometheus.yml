# Example scrape configuration for cluster.toml. The certificate comes from
# "forestamp cert client prometheus".
rule_files: [alerts.yml, archive_alerts.yml]
scrape_configs:
  - job_name: forestamp
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: certs/ca.crt
      cert_file: certs/client.prometheus.crt
      key_file: certs/client.prometheus.key
    static_configs:
      - targets: ["us-east-0.forestamp.example:7600", "us-east-1.forestamp.example:7600"]
        labels: {region: us-east}
      - targets: ["us-west-0.forestamp.example:7600", "us-west-1.forestamp.example:7600"]
        labels: {region: us-west}
      - targets: ["eu-0.forestamp.example:7600", "eu-1.forestamp.example:7600"]
        labels: {region: eu}
      - targets: ["sa-0.forestamp.example:7600", "sa-1.forestamp.example:7600"]
        labels: {region: sa}
      - targets: ["ap-0.forestamp.example:7600", "ap-1.forestamp.example:7600"]
        labels: {region: ap}
  # Without "forestamp archive run --listen-http :7610", remove this job and archive_alerts.yml.
  - job_name: forestamp-archive
    scrape_interval: 15s
    static_configs:
      - targets: ["archiver.forestamp.example:7610"]
