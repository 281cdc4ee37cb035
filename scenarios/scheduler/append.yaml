# Keys are appended faster than one group can take them. No cut helps, so a skip names the cause.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: append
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
  - name: orders
    key: "order/{i:010}"
    count: 1000000000
    value_size: 128

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: orders
    dataset: orders
    operations: {put: 1}
    distribution: {type: sequential}
    rate: [[3s, 0], [3s, 1.2]]
