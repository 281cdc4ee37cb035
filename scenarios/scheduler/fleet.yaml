# Ten minutes of a large deployment: 20 C of background load, and a sale of 3 C for five minutes.
# For simulate --groups 200 --routes 50000. Rates are in units of one group's capacity: pass --rate-scale C.
name: fleet
seed: 1
duration: 600s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 40000000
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
    rate: [[0s, 20]]
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[60s, 0], [70s, 3], [360s, 3], [370s, 0]]
