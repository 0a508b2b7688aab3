# The least configuration that scrapes `graywire metrics --listen 127.0.0.1:9464`. Agents that have
# `--metrics` go in a second job, named graywire-agent.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: graywire
    static_configs:
      - targets: ["127.0.0.1:9464"]
