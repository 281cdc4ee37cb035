# A hot window of 1.6 C drifts through a range. The cuts follow it, and route growth is bounded.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: drift
seed: 1
duration: 30s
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
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: window, start: 0, width: 0.2, speed: 0.02}
    rate: [[3s, 0], [3s, 1.6]]
