# Short bursts far above the capacity cause one split, which serves all the later ones.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: bursts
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
    rate: [[2000ms, 0.1], [2000ms, 3], [2200ms, 3], [2200ms, 0.1],
      [5030ms, 0.1], [5030ms, 2], [5480ms, 2], [5480ms, 0.1],
      [8070ms, 0.1], [8070ms, 1.5], [8550ms, 1.5], [8550ms, 0.1],
      [11010ms, 0.1], [11010ms, 4], [11310ms, 4], [11310ms, 0.1]]
