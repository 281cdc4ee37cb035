# A presale, a lull of three minutes, then the main sale as a step. The presale's cuts are still there.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate for this mix:
#   hollowbrook workload calibrate --operations hold=4,cas=2,delete=1,get=3 --keys 500000 --zipf 0.8
name: lull
seed: 1
duration: 205s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:06}", count: 500000, value_size: 128, preload: true}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - name: sale
    dataset: seats
    operations: {hold: 4, cas: 2, delete: 1, get: 3}
    ttl: 5s
    distribution: {type: zipf, theta: 0.8, scramble: true}
    rate: [[2s, 0], [7s, 2], [15s, 2], [15s, 0], [195s, 0], [195s, 2]]
