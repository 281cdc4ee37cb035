# Sales, every operation type, transactions and continuous route changes, for a fleet whose machines and network
# are made to fail from outside. Play it from one generator with --check.
name: machine-faults
seed: 1
duration: 110s
timeout: 1s

datasets:
  - name: items
    key: "item/{i:05}"
    count: 2000
    value_size: [16, 256]
    preload: true
    presplit: true
  - name: holds
    key: "hold/{i:04}"
    count: 500
    value_size: 32
  - name: counters
    key: "counter/{i:03}"
    count: 200
    counter: 20
    presplit: true
  - name: archive
    key: "archive/{i:07}"
    count: 100000
    value_size: 256
    preload: true
  - {name: blocks, key: "event/0001/seat/{i:05}", count: 20000, value_size: 32, presplit: true}
  - {name: orders, key: "order/{u}", count: 1000, value_size: 32, presplit: true}
  - {name: seats, key: "event/0002/seat/{i:06}", count: 200000, value_size: 128}

streams:
  - name: sale
    dataset: seats
    operations: {put: 8, get: 1, cas: 1}
    distribution: {type: uniform}
    rate: [[5s, 0], [15s, 200000], [45s, 200000], [50s, 0], [60s, 0], [61s, 200000]]
  - name: items
    dataset: items
    operations: {get: 40, put: 30, cas: 20, delete: 8, scan: 2}
    scan_limit: 20
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: 12000
  - name: holds
    dataset: holds
    operations: {hold: 5, get: 4, delete: 1}
    ttl: 1500ms
    distribution: {type: uniform}
    rate: 3000
  - name: counters
    dataset: counters
    operations: {increment: 4, take: 4, get: 1}
    distribution: {type: hot_keys, indexes: [7, 150], share: 0.5}
    rate: 4000
  - name: archive
    dataset: archive
    operations: {get: 1, put: 1}
    distribution: {type: window, start: 0, width: 0.1, speed: 0.02}
    rate: 2000
  - name: transactions
    dataset: blocks
    operations: {hold_block: 3, order: 2, get_block: 2}
    block_size: [2, 6]
    order_dataset: orders
    ttl: 1500ms
    rate: 2000

route_changes:
  - {every: 800ms, dataset: blocks, actions: [split, move, merge]}
  - {every: 500ms, dataset: items, actions: [split, move, merge]}
  - {every: 900ms, dataset: holds, actions: [split, move, merge]}
  - {every: 700ms, dataset: counters, actions: [split, move, merge]}
  - {every: 3s, dataset: archive, actions: [split, move, merge]}

