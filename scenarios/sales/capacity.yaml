# A sale ramps up for ten seconds and holds its peak for 60 s. The sale capacity is the highest rate
# scale at which every second is clean. Add "presplit: true" to compare with a split by hand.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate for this mix:
#   hollowbrook workload calibrate --operations hold=4,cas=2,delete=1,get=3 --keys 500000 --zipf 0.8
name: capacity
seed: 1
duration: 70s

datasets:
  - {name: seats, key: "event/0001/seat/{i:06}", count: 500000, value_size: 128, preload: true}

streams:
  - name: sale
    dataset: seats
    operations: {hold: 4, cas: 2, delete: 1, get: 3}
    ttl: 5s
    distribution: {type: zipf, theta: 0.8, scramble: true}
    rate: [[0s, 0], [10s, 1]]
