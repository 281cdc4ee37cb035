# An even load of 1.4 C on every group. No change helps, so no more fails than with the scheduler paused.
#
# For three groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: saturated
seed: 1
duration: 15s

datasets:
  - {name: users, key: "user/{i:09}", count: 600000, value_size: 128, preload: true, presplit: true}

streams:
  - {name: browse, dataset: users, operations: {put: 1}, rate: [[2s, 1], [2s, 4.2]]}
