# One key has 80% of a range's load: first at 0.4 C, then above C.
# It gets its own route in one change, is never cut again, and its neighbors stay clean.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: hot-key
seed: 1
duration: 20s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 120000
    value_size: 128
    preload: true
    presplit: true
  - name: stock
    key: "event/0001/stock/{i:04}"
    count: 1000
    counter: 0

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: hot-key
    dataset: stock
    operations: {increment: 1}
    distribution: {type: hot_keys, indexes: [500], share: 1}
    rate: [[2s, 0], [2s, 0.32], [10s, 0.32], [10s, 2.4]]
  - name: neighbors
    dataset: stock
    operations: {increment: 1}
    distribution: {type: window, start: 0.501, width: 0.998, speed: 0}
    rate: [[2s, 0], [2s, 0.08], [10s, 0.08], [10s, 0.6]]
