# Bounded decrements of one key at 0.4 C, each with its own idempotency key, for longer than the
# retention of those keys. The counter is moved by hand once a minute.
#
# For three groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: idempotent-counter
seed: 1
duration: 12m

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: stock, key: "event/0001/stock", count: 1, counter: 1000000000000}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - {name: sale, dataset: stock, operations: {take: 1}, idempotent: true, rate: 0.4}

route_changes:
  - {at: 60s, every: 60s, dataset: stock, actions: [move]}
