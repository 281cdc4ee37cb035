# Puts ramp to 1.8 C two seconds after a paced move of their 220 MB route began. The move goes to a
# random group: check the decisions for it.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate of puts, from "hollowbrook workload calibrate".
name: ramp-during-move
seed: 1
duration: 24s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:07}", count: 1450000, value_size: 128, preload: true}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: window, start: 0.4, width: 0.14}
    rate: [[3s, 0], [13s, 1.8]]

route_changes:
  - {at: 1s, dataset: seats, actions: [move]}
