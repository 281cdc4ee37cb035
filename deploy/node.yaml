# A storage node. The settings are the flags of "hollowbrook node --help".
# Flags override HOLLOWBROOK_* environment variables, which override this file.
name: store-a1 # Unique. Keep it when the disk or the address changes; if both do, choose a new one.
zone: a
# host: rack-7-machine-2 # Defaults to the host name. Set it where virtual machines share a host.
listen: 0.0.0.0:7200
advertise: store-a1.db.example.com:7200
http: 0.0.0.0:8200 # /metrics, /livez and /readyz.
endpoints:
  - catalog-a.db.example.com:7000
  - catalog-b.db.example.com:7000
  - catalog-c.db.example.com:7000
credentials: /etc/hollowbrook/node.pem
memory-mib: 4096
