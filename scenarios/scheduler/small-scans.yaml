# Every scan reads most of one small range. A cut would only make each scan visit more groups.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: small-scans
seed: 1
duration: 10s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 120000
    value_size: 128
    preload: true
    presplit: true
  - name: leaderboard
    key: "event/0001/rank/{i:03}"
    count: 100
    value_size: 128
    preload: true

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: scans
    dataset: leaderboard
    scan_limit: 100
    operations: {scan: 1}
    distribution: {type: uniform}
    rate: [[3s, 0], [3s, 0.15]]
