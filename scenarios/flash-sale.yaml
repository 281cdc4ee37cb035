# A sale opens on one event, whose keys start on one group. Within ten seconds it reaches twice what
# that group can carry, while other users keep browsing on all groups.
#
# Rates assume a group capacity of 100,000 puts/s. For a capacity C from "workload calibrate", pass
# --rate-scale C/100000.
name: flash-sale
seed: 1
duration: 35s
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
  - name: stock
    key: "event/{n:04}/stock/{i:02}"
    count: 1
    counter: 200000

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
    rate: [[5s, 0], [15s, 200000]]
  - name: checkout
    dataset: seats
    operations: {get: 2, cas: 1, hold: 1}
    ttl: 5s
    distribution: {type: uniform}
    rate: [[5s, 0], [15s, 4000]]
  - name: admission
    dataset: stock
    operations: {take: 1}
    distribution: {type: uniform}
    rate: [[5s, 0], [15s, 4000]]
