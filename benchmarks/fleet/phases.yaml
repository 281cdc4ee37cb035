# Every phase of the 200-group run, after one another, on a quarter of the usual background load.
# The kills, the catalog's outage and the scheduler's pause come from outside; see docs/scale.md.
name: fleet-phases
duration: 315s
seed: 1
timeout: 1s

datasets:
  - {name: users, key: "user/{i:09}", count: 4000000, value_size: 128, preload: true, presplit: true}
  - {name: event-1, key: "event/0011/seat/{i:06}", count: 200000, value_size: 128}
  - {name: event-2, key: "event/0012/seat/{i:06}", count: 200000, value_size: 128}
  - {name: event-3, key: "event/0013/seat/{i:06}", count: 200000, value_size: 128}
  - {name: event-4, key: "event/0014/seat/{i:06}", count: 200000, value_size: 128}
  - {name: stock, key: "stock/{i:04}", count: 1000, counter: 0}
  - {name: carts, key: "user/00{n:03}0000/cart/{i:04}", instances: 300, count: 1000, value_size: 128}

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: zipf, theta: 0.7, scramble: true}
    rate: [[0s, 0], [5s, 500000]]
  - name: sale
    dataset: event-1
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[20s, 0], [30s, 300000], [90s, 300000], [90s, 0]]
  - name: hot-key
    dataset: stock
    operations: {increment: 1}
    distribution: {type: hot_keys, indexes: [500], share: 0.8}
    rate: [[95s, 0], [100s, 150000], [115s, 150000], [115s, 0]]
  - name: sale-with-faults
    dataset: event-2
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[120s, 0], [130s, 300000], [150s, 300000], [150s, 0]]
  - name: sale-with-churn
    dataset: event-3
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[160s, 0], [170s, 300000], [195s, 300000], [195s, 0]]
  - name: storm
    dataset: carts
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[268s, 0], [268s, 2500], [293s, 2500], [293s, 0]]
  - name: sale-paused
    dataset: event-4
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[298s, 0], [308s, 300000]]

faults:
  - {at: 157s, every: 7s, until: 193s, action: transfer_leadership, target: catalog_leader}
  - {at: 162s, every: 5s, until: 193s, action: transfer_leadership, target: hottest_group_leader}
  - {at: 156s, every: 2s, until: 193s, action: transfer_leadership, target: random_group_leader}
