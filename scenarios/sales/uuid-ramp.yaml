# Holds of new UUID keys ramp to 0.6 C, which is more than one group carries of them.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: uuid-ramp
seed: 1
duration: 25s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: holds, key: "hold/{u}", count: 1000000000, value_size: 128}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - name: sale
    dataset: holds
    operations: {hold: 1}
    ttl: 30s
    distribution: {type: sequential}
    rate: [[2s, 0], [12s, 0.6]]
