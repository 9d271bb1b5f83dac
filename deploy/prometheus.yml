# Scrapes one cluster, and loads its alert rules. See docs/run/deploy.md.
global:
  scrape_interval: 5s # The shortest alerts wait 15 s.
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: picket
    scheme: https
    # From: picket certs monitor --ca ca --out monitor monitor
    tls_config: {ca_file: monitor/ca.crt, cert_file: monitor/tls.crt, key_file: monitor/tls.key}
    static_configs:
      # Every manager, at its --listen port plus 2.
      - targets: ["10.0.1.10:6902", "10.0.2.10:6902", "10.0.3.10:6902"]
      # Every node, at its --listen port plus 3.
      - targets: ["10.0.1.11:7003", "10.0.1.12:7003", "10.0.2.11:7003", "10.0.2.12:7003", "10.0.3.11:7003"]
