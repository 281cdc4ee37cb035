rule_files:
  - alerts.yaml

scrape_configs:
  - job_name: hollowbrook
    scrape_interval: 10s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/hollowbrook/ca.crt
    basic_auth:
      username: prometheus
      password_file: /etc/prometheus/hollowbrook/metrics.password
    static_configs:
      - targets:
          - catalog-a.db.example.com:8000
          - catalog-b.db.example.com:8000
          - catalog-c.db.example.com:8000
          - store-a1.db.example.com:8200
          - store-b1.db.example.com:8200
          - store-c1.db.example.com:8200
          - gateway-a.db.example.com:8100
