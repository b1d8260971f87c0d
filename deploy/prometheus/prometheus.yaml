global:
  scrape_interval: 12s
  evaluation_interval: 12s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: dutyd
    # With --auth-token-file, add: authorization: {credentials_file: /path/to/token}
    static_configs:
      - targets: ["127.0.0.1:3700"]
