# A sale opens as a step to 2 C on keys that no cache holds. To start cold, run "workload setup", restart
# the cluster, drop its files from the page cache, and pass --skip-setup.
#
# For six groups. Rates are multiples of C: pass --rate-scale C.
# C is one group's clean rate for this mix on cold keys:
#   hollowbrook workload calibrate --operations hold=4,cas=2,delete=1,get=3 --keys 3000000
name: cold-step
seed: 1
duration: 12s

datasets:
  - {name: users, key: "user/{i:09}", count: 120000, value_size: 128, preload: true, presplit: true}
  - {name: seats, key: "event/0001/seat/{i:07}", count: 3000000, value_size: 128, preload: true}

streams:
  - {name: browse, dataset: users, operations: {get: 1, put: 1}, rate: 0.1}
  - name: sale
    dataset: seats
    operations: {hold: 4, cas: 2, delete: 1, get: 3}
    ttl: 5s
    distribution: {type: uniform}
    rate: [[3s, 0], [3s, 2]]
