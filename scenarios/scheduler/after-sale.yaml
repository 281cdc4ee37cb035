# A sale ends. After five quiet minutes its routes merge back.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: after-sale
seed: 1
duration: 6m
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

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[2s, 0], [7s, 2], [12s, 2], [12s, 0]]
