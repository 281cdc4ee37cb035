# One event is offered twice what the cluster carries. The other keys stay clean.
#
# For three groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: oversized
seed: 1
duration: 15s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:06}", count: 200000, value_size: 128, preload: true}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - {name: sale, dataset: seats, operations: {put: 1}, rate: [[3s, 0], [3s, 6]]}
