# A few writes of 32 KiB overload one group.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: large-values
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
  - name: posters
    key: "event/0001/poster/{i:05}"
    count: 2000
    value_size: 32768

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: uploads
    dataset: posters
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[2s, 0], [7s, 0.025]]
