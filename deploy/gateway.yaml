# A Redis gateway. The settings are the flags of "hollowbrook gateway --help".
listen: 0.0.0.0:6379
relay: 0.0.0.0:7400 # Go clients and other gateways, which find it through the catalog.
http: 0.0.0.0:8100 # /metrics, /livez and /readyz.
endpoints:
  - catalog-a.db.example.com:7000
  - catalog-b.db.example.com:7000
  - catalog-c.db.example.com:7000
credentials: /etc/hollowbrook/gateway.pem
