# With these intervals, a lost quorum raises its alert within two slots of 12 s.
global:
  scrape_interval: 6s
  evaluation_interval: 6s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: dutyd
    # With a token that has no clusters, add: authorization: {credentials_file: /path/to/token}
    # For operators with different tokens, copy this job under other names and keep the label below.
    static_configs:
      - targets: ["127.0.0.1:3700"]
        labels: {job: dutyd}
  # "dutyd quorum --exporter-listen". Delete this job if you cannot read the APIs of a cluster's other operators.
  - job_name: dutyd-quorum
    scrape_interval: 3s
    static_configs:
      - targets: ["127.0.0.1:3702"]
