# A catalog node. The settings are the flags of "hollowbrook catalog --help".
# Flags override HOLLOWBROOK_* environment variables, which override this file.
name: catalog-a
zone: a
listen: 0.0.0.0:7000
advertise: catalog-a.db.example.com:7000
http: 0.0.0.0:8000 # The dashboard, /metrics, /livez and /readyz.
endpoints:
  - catalog-a.db.example.com:7000
  - catalog-b.db.example.com:7000
  - catalog-c.db.example.com:7000
credentials: /etc/hollowbrook/node.pem
