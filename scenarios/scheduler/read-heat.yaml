# Gets and scans, not writes, overload one group.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: read-heat
seed: 1
duration: 15s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 120000
    value_size: 128
    preload: true
    presplit: true
  - name: seats
    key: "event/0001/seat/{i:06}"
    count: 200000
    value_size: 128
    preload: true

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: gets
    dataset: seats
    operations: {get: 1}
    distribution: {type: zipf, theta: 0.8}
    rate: [[2s, 0], [7s, 3]]
  - name: scans
    dataset: seats
    operations: {scan: 1}
    distribution: {type: uniform}
    rate: [[2s, 0], [7s, 0.1]]
