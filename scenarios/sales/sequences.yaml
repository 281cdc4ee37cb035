# Six ascending sequences of orders in one route step to 0.6 C each. One change separates them.
# New keys cost more than C's, so play it on a cluster with --capacity-limit C, or in the simulator.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: sequences
seed: 1
duration: 12s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: orders, key: "order/{n:02}/{i:010}", instances: 6, count: 1000000000, value_size: 128}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - name: sale
    dataset: orders
    operations: {put: 1}
    distribution: {type: sequential}
    rate: [[3s, 0], [3s, 0.6]]
