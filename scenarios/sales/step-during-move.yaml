# A sale on the whole of a 220 MB route opens as a step to 2 C, two seconds after a paced move of that route
# began. The move goes to a random group: check the decisions for it.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate for this mix:
#   hollowbrook workload calibrate --operations hold=4,cas=2,delete=1,get=3 --keys 1450000 --zipf 0.8
name: step-during-move
seed: 1
duration: 10s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:07}", count: 1450000, value_size: 128, preload: true}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - name: sale
    dataset: seats
    operations: {hold: 4, cas: 2, delete: 1, get: 3}
    ttl: 5s
    distribution: {type: zipf, theta: 0.8, scramble: true}
    rate: [[3s, 0], [3s, 2]]

route_changes:
  - {at: 1s, dataset: seats, actions: [move]}
