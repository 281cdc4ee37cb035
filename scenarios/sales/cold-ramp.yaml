# Puts ramp to C over 5 million stored keys, which outgrow the cache.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: cold-ramp
seed: 1
duration: 30s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:07}", count: 5000000, value_size: 128, preload: true}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - {name: sale, dataset: seats, operations: {put: 1}, rate: [[2s, 0], [12s, 1]]}
