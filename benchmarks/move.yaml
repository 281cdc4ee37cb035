# An operator moves a loaded span of 20 MiB, beside load on every group. --count-scale 13 makes it 256 MiB.
# The rate scale is the span's rate. For several groups, with --no-auto-split.
name: move
seed: 1
duration: 6s
datasets:
  - {name: users, key: "user/{i:09}", count: 200000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/1/seat/{i:09}", count: 140000, value_size: 128, preload: true}
streams:
  - {name: neighbors, dataset: users, operations: {get: 3, put: 1}, rate: 1}
  - {name: span, dataset: seats, operations: {get: 1, put: 1}, rate: 1}
route_changes:
  - {at: 2s, dataset: seats, actions: [move]}
