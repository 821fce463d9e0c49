rule_files: [alerts.yml]

scrape_configs:
  - job_name: weightline
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: ca.pem}
    # A file with a `metrics` token from tokens.toml. It opens /metrics and nothing else.
    authorization: {credentials_file: metrics.token}
    static_configs:
      - targets: [ctl1.example.com:7401, ctl2.example.com:7401, ctl3.example.com:7401]
