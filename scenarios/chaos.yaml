# Every operation and transaction, feeds, continuous splits, moves and merges, and overlapping faults. Operations
# fail in this scenario; with --check, none may return a wrong result. It needs a local cluster of at
# least two groups, and a spare for the replacements.
# For a longer run, pass --duration.
name: chaos
seed: 1
duration: 60s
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
  - name: seats
    key: "seat/{i:04}"
    count: 1500
    value_size: 32
    presplit: true
  - name: orders
    key: "order/{u}"
    count: 1000
    value_size: 64

streams:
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
  - name: seats
    dataset: seats
    operations: {hold_block: 3, order: 3, get_block: 3, hold: 1, get: 2}
    block_size: [2, 8]
    order_dataset: orders
    ttl: 200ms
    distribution: {type: uniform}
    rate: 1500

# A feed in memory would lose its cursors in the kill of all nodes. The orders would outgrow a snapshot.
feeds:
  - {prefix: item/, retention: 5m}
  - {prefix: hold/, retention: 5m}
  - {prefix: counter/, retention: 5m}
  - {prefix: seat/, retention: 5m}

route_changes:
  - {every: 500ms, dataset: items, actions: [split, move, merge]}
  - {every: 900ms, dataset: holds, actions: [split, move, merge]}
  - {every: 700ms, dataset: counters, actions: [split, move, merge]}
  - {every: 3s, dataset: archive, actions: [split, move, merge]}
  - {every: 600ms, dataset: seats, actions: [split, move, merge]}
  - {every: 2s, dataset: orders, actions: [split, move, merge]}

faults:
  - {at: 2s, every: 7s, action: kill, target: random_node, duration: 1500ms}
  - {at: 4s, every: 11s, action: pause, target: random_group_leader, duration: 1500ms}
  - {at: 6s, every: 13s, action: kill, target: handoff_source_leader, duration: 500ms}
  - {at: 8s, every: 17s, action: kill, target: handoff_target_leader, duration: 500ms}
  - {at: 10s, every: 19s, action: isolate, target: hottest_group_leader, duration: 2s}
  - {at: 12s, every: 23s, action: kill, target: catalog_leader, duration: 1s}
  - {at: 14s, every: 29s, action: wipe, target: random_node, duration: 500ms}
  - {at: 3s, every: 5s, action: transfer_leadership, target: random_group_leader}
  - {at: 20s, every: 31s, action: isolate, target: catalog_leader, duration: 2s}
  - {at: 25s, every: 37s, action: pause, target: handoff_target_leader, duration: 3s}
  - {at: 45s, every: 127s, action: kill, target: all_nodes, duration: 500ms}
  - {at: 16s, every: 41s, action: replace, target: random_node}
  - {at: 30s, every: 53s, action: kill, target: random_node, duration: 20s}
