# Gets of 32 KiB values ramp to 0.1 C, so that the returned bytes saturate the group.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: large-gets
seed: 1
duration: 20s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: posters, key: "event/0001/poster/{i:05}", count: 1000, value_size: 32768, preload: true}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - {name: sale, dataset: posters, operations: {get: 1}, rate: [[2s, 0], [12s, 0.1]]}
