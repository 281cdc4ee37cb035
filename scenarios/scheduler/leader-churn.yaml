# A step to 2 C while the catalog's and the groups' leaders keep changing.
# Relief slips by at most an election and half a second, and no decision uses another term's window.
# For 6 groups. Rates are in units of one group's capacity: pass --rate-scale C.
name: leader-churn
seed: 1
duration: 25s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 120000
    value_size: 128
    preload: true
    presplit: true
  - name: seats
    key: "event/0001/seat/{i:06}"
    count: 200000
    value_size: 128

streams:
  - name: browse
    dataset: users
    operations: {get: 1, put: 1}
    distribution: {type: uniform}
    rate: [[0s, 0.1]]
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[3s, 0], [3s, 2]]

faults:
  - {at: 3010ms, every: 7s, action: pause, target: catalog_leader, duration: 2s}
  - {at: 3900ms, every: 5s, action: transfer_leadership, target: hottest_group_leader}
  - {at: 15s, action: pause, target: hottest_group_leader, duration: 2s}
