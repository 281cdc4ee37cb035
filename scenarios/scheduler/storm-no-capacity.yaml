# 300 ranges on 30 groups become hot at once.
# No group has spare capacity, so there are skips and no changes.
# For simulate --groups 200 --routes 50000. Rates are in units of one group's capacity: pass --rate-scale C.
name: storm-no-capacity
seed: 1
duration: 30s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 48000000
    value_size: 128
    preload: true
    presplit: true
  - name: seats
    key: "event/{n:04}/seat/{i:06}"
    instances: 2000
    count: 1000
    value_size: 128
    preload: true
    presplit: true

streams:
  - name: browse
    dataset: users
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[0s, 180]]
  - name: large-sales
    dataset: seats
    instances: [0, 99]
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[3s, 0], [3s, 0.3]]
  - name: small-sales
    dataset: seats
    instances: [100, 299]
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[3s, 0], [3s, 0.15]]
