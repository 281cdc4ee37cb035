# Forty warm ranges overload one group together, and none does by itself.
# With simulate --routes 240 each is a route, and whole routes move.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: warm-routes
seed: 1
duration: 15s
timeout: 1s

datasets:
  - name: seats
    key: "event/{n:04}/seat/{i:06}"
    instances: 240
    count: 1000
    value_size: 128
    preload: true
    presplit: true

streams:
  - name: sales
    dataset: seats
    instances: [0, 39]
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[3s, 0], [3s, 0.04]]
