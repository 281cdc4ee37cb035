# Writes to one event step from nothing to twice the capacity of its group. The result's first
# episode of the stream "sale" is the time to relief.
#
# Rates assume a group capacity of 100,000 puts/s. For a capacity C from "workload calibrate", pass
# --rate-scale C/100000.
name: step
seed: 1
duration: 20s
timeout: 1s

datasets:
  - name: users
    key: "user/{i:09}"
    count: 200000
    value_size: [64, 256]
    preload: true
    presplit: true
  - name: seats
    key: "event/{n:04}/seat/{i:06}"
    count: 200000
    value_size: 128
    preload: true

streams:
  - name: browse
    dataset: users
    operations: {get: 3, put: 1}
    distribution: {type: zipf, theta: 0.99, scramble: true}
    rate: [[0s, 20000]]
  - name: sale
    dataset: seats
    operations: {put: 1}
    distribution: {type: uniform}
    rate: [[5s, 0], [5s, 200000]]
