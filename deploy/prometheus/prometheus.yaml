# With these intervals, a lost quorum raises its alert within two slots of 12 s.
global:
  scrape_interval: 6s
  evaluation_interval: 6s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: dutyd
    # Adds a series per cluster, from which the quorum rules learn each cluster's operators.
    params: {clusters: ["true"]}
    # With --auth-token-file, add: authorization: {credentials_file: /path/to/token}
    # For operators with different tokens, copy this job under other names and keep the label below.
    static_configs:
      # List every operator of your clusters to get the quorum alerts.
      - targets: ["127.0.0.1:3700"]
        labels: {job: dutyd}
