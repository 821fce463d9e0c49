rule_files: [alerts.yml]

scrape_configs:
  - job_name: weightline
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: ca.pem}
    # A file with a `metrics` token from tokens.toml. It opens /metrics and /v1/metrics/..., and nothing else.
    authorization: {credentials_file: metrics.token}
    static_configs:
      - targets: [ctl1.example.com:7401, ctl2.example.com:7401, ctl3.example.com:7401]

  # A controller lists the agents, and passes each scrape on over the agent's own connection.
  - job_name: weightline-agents
    scrape_interval: 60s
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: metrics.token}
    http_sd_configs:
      # Name a load balancer here if you have one. Naming several controllers would scrape each agent twice.
      - url: https://ctl1.example.com:7401/v1/metrics/targets
        tls_config: {ca_file: ca.pem}
        # Prometheus 2.42 has no default for the type here.
        authorization: {type: Bearer, credentials_file: metrics.token}
